/* A thread that waits for commands in the call that its argument names. */
#include <sys/msg.h>

#include "../programs/check.h"

static void *await_commands(void *call) {
    long message[2];
    mkfifo("commands", 0600);
    if (!strcmp(call, "msgrcv")) OK(msgrcv(OK(msgget(IPC_PRIVATE, 0600)), message, 1, 0, 0));
    else OK(strcmp(call, "open") ? pause() : open("commands", O_RDONLY));
    return NULL;
}
