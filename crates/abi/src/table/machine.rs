//! Questions about the machine, its administration, and numbers that the kernel no longer answers.

use linux_raw_sys::system::{new_utsname, sysinfo};

use super::words::*;

const MOUNTS: Rule<Entry> = home("manages mounts");
const ADMINISTERS: Rule<Entry> = home("administers the machine");
const PORTS: Rule<Entry> = pin("opens the machine's I/O ports");
const PROBES: Rule<Entry> = home("belongs to the kernel's probes");
/// The home kernel says `ENOSYS` itself, without a look at the arguments.
const RETIRED: Rule<Entry> = deputy(&[]);
const HOST_NAME: Arg = In(int(1).at_most(64));

calls! {
    63 uname => deputy(&[writes::<new_utsname>()]),
    99 sysinfo => deputy(&[writes::<sysinfo>()]),
    318 getrandom => BODY,
    170 sethostname => deputy(&[HOST_NAME, Int]),
    171 setdomainname => deputy(&[HOST_NAME, Int]),
    103 syslog => deputy(&[Int, Update(int(2)), Int]),
    153 vhangup => deputy(&[]),
    139 sysfs => home("lists the kinds of file system"),
    461 lsm_list_modules => deputy(&[Update(int_at(1)), updates::<u32>(), Int]),
    470 listns => home("lists namespaces"),

    165 mount => MOUNTS,
    166 umount2 => MOUNTS,
    155 pivot_root => MOUNTS,
    428 open_tree => MOUNTS,
    467 open_tree_attr => MOUNTS,
    429 move_mount => MOUNTS,
    430 fsopen => MOUNTS,
    431 fsconfig => MOUNTS,
    432 fsmount => MOUNTS,
    433 fspick => MOUNTS,
    442 mount_setattr => MOUNTS,
    457 statmount => MOUNTS,
    458 listmount => MOUNTS,

    163 acct => ADMINISTERS,
    167 swapon => ADMINISTERS,
    168 swapoff => ADMINISTERS,
    169 reboot => ADMINISTERS,
    175 init_module => ADMINISTERS,
    313 finit_module => ADMINISTERS,
    176 delete_module => ADMINISTERS,
    179 quotactl => ADMINISTERS,
    443 quotactl_fd => ADMINISTERS,
    246 kexec_load => ADMINISTERS,
    320 kexec_file_load => ADMINISTERS,
    321 bpf => ADMINISTERS,
    172 iopl => PORTS,
    173 ioperm => PORTS,
    335 uretprobe => PROBES,
    336 uprobe => PROBES,

    134 uselib => RETIRED,
    156 _sysctl => RETIRED,
    174 create_module => RETIRED,
    177 get_kernel_syms => RETIRED,
    178 query_module => RETIRED,
    180 nfsservctl => RETIRED,
    181 getpmsg => RETIRED,
    182 putpmsg => RETIRED,
    183 afs_syscall => RETIRED,
    184 tuxcall => RETIRED,
    185 security => RETIRED,
    212 lookup_dcookie => RETIRED,
    214 epoll_ctl_old => RETIRED,
    215 epoll_wait_old => RETIRED,
    236 vserver => RETIRED,
}
