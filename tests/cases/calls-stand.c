/* In each round one thread waits for a byte from a named pipe, and another for a message. `calls-stand BYTE` sends both, and
 * fails if the pipe has no reader. */
#include <sys/msg.h>

#include "../programs/check.h"

static struct { long type; char byte; } message = {1};

static int queue(void) { return OK(msgget(77, IPC_CREAT | 0600)); }

static void *await_pipe(void *unused UNUSED) {
    char bytes[2];
    int reader = OK(open("fifo", O_RDONLY));
    EQ(read_to_end(reader, bytes, sizeof bytes), 1);
    OK(close(reader));
    return (void *)(long)bytes[0];
}

static void *await_message(void *unused UNUSED) {
    EQ(TEMP_FAILURE_RETRY(msgrcv(queue(), &message, 1, 0, 0)), 1);
    return (void *)(long)message.byte;
}

int main(int count, char **words) {
    if (count > 1) {
        message.byte = words[1][0];
        put(OK(open("fifo", O_WRONLY | O_NONBLOCK)), words[1]);
        return msgsnd(queue(), &message, 1, 0);
    }
    OK(mkfifo("fifo", 0600));
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    for (int byte = 0; byte != '.';) {
        pthread_t reader = start_thread(await_pipe, 0), receiver = start_thread(await_message, 0);
        byte = join(reader);
        EQ(join(receiver), byte);
        dprintf(STDOUT_FILENO, "got %c\n", byte);
    }
}
