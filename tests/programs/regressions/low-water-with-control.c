// Expected to fail.
// Known issue (answer, rare): A move or an ignored signal can end a `recvmsg` that has a control buffer with fewer bytes than its socket's `SO_RCVLOWAT`.
// As low-water-recvmsg, with room for control messages.
// $ roam run --shuffle 50
#include <sys/socket.h>
#include <unistd.h>

static char control[64];
#define read(socket, bytes, len) recvmsg(socket, &(struct msghdr){NULL, 0, &(struct iovec){bytes, len}, 1, control, sizeof control}, 0)
#include "low-water-cut-short.c"
