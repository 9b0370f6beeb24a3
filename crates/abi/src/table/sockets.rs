//! Sockets. Every descriptor is at home, so control messages, `SCM_RIGHTS` included, need no translation.

use std::mem::offset_of;

use linux_raw_sys::net::{MSG_TRUNC, mmsghdr, msghdr};

use super::sockopt::{GETSOCKOPT, SETSOCKOPT};
use super::words::*;
use crate::shape::Written::{Never, OnSuccess};

const MSG_ZEROCOPY: u32 = 0x400_0000;
const LENDS_PAGES: Rule<Entry> = home("lends the process's own pages to a socket");

/// The size of `sockaddr_storage`.
const MAX_ADDRESS: u32 = 128;
const fn address_in(len_arg: usize) -> Arg {
    In(int(len_arg).at_most(MAX_ADDRESS))
}
const fn address_out(len_arg: usize) -> Arg {
    Overwrite(int_at(len_arg).at_most(MAX_ADDRESS), Written::Counted)
}
const LENGTH: Arg = updates::<i32>();

const NAME: usize = offset_of!(msghdr, msg_name);
const NAME_LEN: usize = offset_of!(msghdr, msg_namelen);
const VECTORS: usize = offset_of!(msghdr, msg_iov);
const CONTROL: usize = offset_of!(msghdr, msg_control);
const CONTROL_LEN: usize = offset_of!(msghdr, msg_controllen);
const FLAGS: usize = offset_of!(msghdr, msg_flags);
const MESSAGE_LEN: usize = offset_of!(mmsghdr, msg_len);

const NAME_BYTES: Len = field(NAME_LEN, Width::Int).at_most(MAX_ADDRESS);
const CONTROL_BYTES: Len = field(CONTROL_LEN, Width::Long);
const VECTOR_COUNT: Len = field(offset_of!(msghdr, msg_iovlen), Width::Long).at_most(MAX_VECTORS);

const SENT: Record = Record {
    unread: &[(NAME_LEN + 4, 4, Never), (FLAGS, 8, Never)],
    ..Record::of::<msghdr>(&[
        (NAME, In(NAME_BYTES)),
        (CONTROL, In(CONTROL_BYTES)),
        (VECTORS, Records(VECTOR_COUNT, &VECTOR_IN)),
    ])
};
const RECEIVED: Record = Record {
    updated: &[(NAME_LEN, 4), (CONTROL_LEN, 8), (FLAGS, 4)],
    unread: &[(NAME_LEN + 4, 4, Never), (FLAGS, 4, OnSuccess), (FLAGS + 4, 4, Never)],
    ..Record::of::<msghdr>(&[
        (NAME, Overwrite(NAME_BYTES, Written::Counted)),
        (CONTROL, Overwrite(CONTROL_BYTES, Written::Control)),
        (VECTORS, Records(VECTOR_COUNT, &VECTOR_OUT)),
    ])
};
/// With `MSG_TRUNC` the result does not say what was written: TCP counts the bytes and throws them away.
const TRUNCATED: Record = Record {
    pointers: &[
        (NAME, Overwrite(NAME_BYTES, Written::Counted)),
        (CONTROL, Overwrite(CONTROL_BYTES, Written::Control)),
        (VECTORS, Records(VECTOR_COUNT, &VECTOR_UPDATE)),
    ],
    ..RECEIVED
};

const EACH_SENT: Record = Record {
    updated: &[(MESSAGE_LEN, 4)],
    unread: &[(MESSAGE_LEN, 4, OnSuccess), (MESSAGE_LEN + 4, 4, Never)],
    result_at: Some(MESSAGE_LEN),
    ..Record::of::<mmsghdr>(SENT.pointers)
};
const EACH_RECEIVED: Record = Record {
    updated: &[(NAME_LEN, 4), (CONTROL_LEN, 8), (FLAGS, 4), (MESSAGE_LEN, 4)],
    unread: &[
        (NAME_LEN + 4, 4, Never),
        (FLAGS, 4, OnSuccess),
        (FLAGS + 4, 4, Never),
        (MESSAGE_LEN, 4, OnSuccess),
        (MESSAGE_LEN + 4, 4, Never),
    ],
    result_at: Some(MESSAGE_LEN),
    ..Record::of::<mmsghdr>(RECEIVED.pointers)
};
const EACH_TRUNCATED: Record = Record { pointers: TRUNCATED.pointers, ..EACH_RECEIVED };

calls! {
    41 socket => deputy(&[Int, Int, Int]),
    53 socketpair => deputy(&[Int, Int, Int, overwrites::<[i32; 2]>()]),
    49 bind => deputy(&[Fd, address_in(2), Int]),
    42 connect => deputy(&[Fd, address_in(2), Int]),
    50 listen => deputy(&[Fd, Int]),
    43 accept => deputy(&[Fd, address_out(2), LENGTH]),
    288 accept4 => deputy(&[Fd, address_out(2), LENGTH, Int]),
    48 shutdown => deputy(&[Fd, Int]),
    51 getsockname => deputy(&[Fd, address_out(2), LENGTH]),
    52 getpeername => deputy(&[Fd, address_out(2), LENGTH]),
    54 setsockopt => SETSOCKOPT,
    55 getsockopt => GETSOCKOPT,

    44 sendto => cases! {
        has!(3: MSG_ZEROCOPY) => LENDS_PAGES,
        else deputy(&[Fd, In(size(2)), Int, Int, address_in(5), Int]),
    },
    46 sendmsg => cases! {
        has!(2: MSG_ZEROCOPY) => LENDS_PAGES,
        else deputy(&[Fd, one(&SENT), Int]),
    },
    307 sendmmsg => cases! {
        has!(3: MSG_ZEROCOPY) => LENDS_PAGES,
        else deputy(&[Fd, Records(unsigned(2).at_most(MAX_VECTORS), &EACH_SENT), Int, Int]),
    },
    45 recvfrom => cases! {
        has!(3: MSG_TRUNC) => deputy(&[Fd, Update(size(2)), Int, Int, address_out(5), LENGTH]),
        else deputy(&[Fd, fills(size(2)), Int, Int, address_out(5), LENGTH]),
    },
    47 recvmsg => cases! {
        has!(2: MSG_TRUNC) => deputy(&[Fd, one(&TRUNCATED), Int]),
        else deputy(&[Fd, one(&RECEIVED), Int]),
    },
    299 recvmmsg => cases! {
        has!(3: MSG_TRUNC) => deputy(&[Fd, Records(unsigned(2), &EACH_TRUNCATED), Int, Int, updates::<timespec>()]),
        else deputy(&[Fd, Records(unsigned(2), &EACH_RECEIVED), Int, Int, updates::<timespec>()]),
    },
}
