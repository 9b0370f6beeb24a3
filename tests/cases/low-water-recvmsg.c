// low-water-cut-short, with `recvmsg` in place of `read`.
#include <sys/socket.h>
#include <unistd.h>

#define read(socket, bytes, len) recvmsg(socket, &(struct msghdr){.msg_iov = &(struct iovec){bytes, len}, .msg_iovlen = 1}, 0)
#include "low-water-cut-short.c"
