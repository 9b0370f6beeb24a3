//! Names, folders, attributes and watches.

use linux_raw_sys::general::{
    AT_HANDLE_MNT_ID_UNIQUE, XATTR_NAME_MAX, XATTR_SIZE_MAX, stat, statfs, statx, xattr_args,
};

use super::words::*;

const NAME: Arg = Text(XATTR_NAME_MAX + 1);
const fn value(size_arg: usize) -> Len {
    size(size_arg).at_most(XATTR_SIZE_MAX)
}
const VALUE_LEN: Len = field(8, Width::Unsigned).at_most(XATTR_SIZE_MAX);
const VALUE_IN: Record = Record::of::<xattr_args>(&[(0, In(VALUE_LEN))]);
const VALUE_OUT: Record = Record::of::<xattr_args>(&[(0, fills(VALUE_LEN))]);
const XATTR_ARGS_SIZE: usize = size_of::<xattr_args>();

/// A file handle starts with the length of what follows its header, which is 128 bytes at most.
const fn handle(arg: usize) -> Len {
    int_at(arg).plus(8).at_most(8 + 128)
}

calls! {
    2 open => deputy(&[Path, Int, Int]),
    85 creat => deputy(&[Path, Int]),
    257 openat => deputy(&[Fd, Path, Int, Int]),
    437 openat2 => deputy(&[Fd, Path, In(extensible(3)), Int]),
    303 name_to_handle_at => cases! {
        has!(4: AT_HANDLE_MNT_ID_UNIQUE) => deputy(&[Fd, Path, Update(handle(2)), updates::<u64>(), Int]),
        else deputy(&[Fd, Path, Update(handle(2)), updates::<i32>(), Int]),
    },
    304 open_by_handle_at => deputy(&[Fd, In(handle(1)), Int]),

    4 stat => deputy(&[Path, writes::<stat>()]),
    5 fstat => deputy(&[Fd, writes::<stat>()]),
    6 lstat => deputy(&[Path, writes::<stat>()]),
    262 newfstatat => deputy(&[Fd, Path, writes::<stat>(), Int]),
    332 statx => deputy(&[Fd, Path, Int, Int, writes::<statx>()]),
    137 statfs => deputy(&[Path, writes::<statfs>()]),
    138 fstatfs => deputy(&[Fd, writes::<statfs>()]),
    136 ustat => deputy(&[Int, overwrites::<[u64; 4]>()]),
    21 access => deputy(&[Path, Int]),
    269 faccessat => deputy(&[Fd, Path, Int]),
    439 faccessat2 => deputy(&[Fd, Path, Int, Int]),
    89 readlink => deputy(&[Path, fills(int(2)), Int]),
    267 readlinkat => deputy(&[Fd, Path, fills(int(3)), Int]),
    78 getdents => deputy(&[Fd, Update(unsigned(2)), Int]),
    217 getdents64 => deputy(&[Fd, Out(unsigned(2), Filled::Entries), Int]),

    79 getcwd => deputy(&[fills(size(1).at_most(PATH_MAX)), Int]),
    80 chdir => deputy(&[Path]),
    81 fchdir => deputy(&[Fd]),
    161 chroot => deputy(&[Path]),
    95 umask => deputy(&[Int]),

    83 mkdir => deputy(&[Path, Int]),
    258 mkdirat => deputy(&[Fd, Path, Int]),
    84 rmdir => deputy(&[Path]),
    133 mknod => deputy(&[Path, Int, Int]),
    259 mknodat => deputy(&[Fd, Path, Int, Int]),
    86 link => deputy(&[Path, Path]),
    265 linkat => deputy(&[Fd, Path, Fd, Path, Int]),
    88 symlink => deputy(&[Path, Path]),
    266 symlinkat => deputy(&[Path, Fd, Path]),
    87 unlink => deputy(&[Path]),
    263 unlinkat => deputy(&[Fd, Path, Int]),
    82 rename => deputy(&[Path, Path]),
    264 renameat => deputy(&[Fd, Path, Fd, Path]),
    316 renameat2 => deputy(&[Fd, Path, Fd, Path, Int]),

    76 truncate => deputy(&[Path, Int]),
    77 ftruncate => deputy(&[Fd, Int]),
    90 chmod => deputy(&[Path, Int]),
    91 fchmod => deputy(&[Fd, Int]),
    268 fchmodat => deputy(&[Fd, Path, Int]),
    452 fchmodat2 => deputy(&[Fd, Path, Int, Int]),
    92 chown => deputy(&[Path, Int, Int]),
    93 fchown => deputy(&[Fd, Int, Int]),
    94 lchown => deputy(&[Path, Int, Int]),
    260 fchownat => deputy(&[Fd, Path, Int, Int, Int]),
    132 utime => deputy(&[Path, reads::<[i64; 2]>()]),
    235 utimes => deputy(&[Path, reads::<[timeval; 2]>()]),
    261 futimesat => deputy(&[Fd, Path, reads::<[timeval; 2]>()]),
    280 utimensat => deputy(&[Fd, Path, reads::<[timespec; 2]>(), Int]),
    468 file_getattr => deputy(&[Fd, Path, Overwrite(extensible(3), Written::OnSuccess), Int, Int]),
    469 file_setattr => deputy(&[Fd, Path, In(extensible(3)), Int, Int]),

    188 setxattr => deputy(&[Path, NAME, In(value(3)), Int, Int]),
    189 lsetxattr => deputy(&[Path, NAME, In(value(3)), Int, Int]),
    190 fsetxattr => deputy(&[Fd, NAME, In(value(3)), Int, Int]),
    463 setxattrat => cases! {
        is!(5: XATTR_ARGS_SIZE) => deputy(&[Fd, Path, Int, NAME, one(&VALUE_IN), Int]),
        else UNKNOWN_REQUEST,
    },
    191 getxattr => deputy(&[Path, NAME, fills(value(3)), Int]),
    192 lgetxattr => deputy(&[Path, NAME, fills(value(3)), Int]),
    193 fgetxattr => deputy(&[Fd, NAME, fills(value(3)), Int]),
    464 getxattrat => cases! {
        is!(5: XATTR_ARGS_SIZE) => deputy(&[Fd, Path, Int, NAME, one(&VALUE_OUT), Int]),
        else UNKNOWN_REQUEST,
    },
    194 listxattr => deputy(&[Path, fills(value(2)), Int]),
    195 llistxattr => deputy(&[Path, fills(value(2)), Int]),
    196 flistxattr => deputy(&[Fd, fills(value(2)), Int]),
    465 listxattrat => deputy(&[Fd, Path, Int, fills(value(4)), Int]),
    197 removexattr => deputy(&[Path, NAME]),
    198 lremovexattr => deputy(&[Path, NAME]),
    199 fremovexattr => deputy(&[Fd, NAME]),
    466 removexattrat => deputy(&[Fd, Path, Int, NAME]),

    253 inotify_init => deputy(&[]),
    294 inotify_init1 => deputy(&[Int]),
    254 inotify_add_watch => deputy(&[Fd, Path, Int]),
    255 inotify_rm_watch => deputy(&[Fd, Int]),
    300 fanotify_init => deputy(&[Int, Int]),
    301 fanotify_mark => deputy(&[Fd, Int, Int, Fd, Path]),
}
