// System V messages and semaphores, with the undo that the kernel makes at exit, and POSIX message queues.
#include "check.h"
#include <mqueue.h>
#include <sys/msg.h>
#include <sys/sem.h>

int main(void) {
    int queue = OK(msgget(IPC_PRIVATE, 0600)), semaphores = OK(semget(IPC_PRIVATE, 1, 0600));
    struct {
        long type;
        char text[8];
    } message = {7, "hello"};
    pid_t child = IN_CHILD({
        OK(semop(semaphores, &(struct sembuf){0, 2, SEM_UNDO}, 1));
        move_point();
        EQ(semctl(semaphores, 0, GETVAL), 2);
        OK(msgsnd(queue, &message, 6, 0));
    });
    memset(&message, 0, sizeof message);
    EQ(msgrcv(queue, &message, sizeof message.text, 7, 0), 6);
    TEXT_EQ(message.text, "hello");
    reap(child);
    EQ(semctl(semaphores, 0, GETVAL), 0);
    FAILS(semtimedop(semaphores, &(struct sembuf){0, -1, 0}, 1, &(struct timespec){0, 50 * MS}), EAGAIN);
    OK(msgctl(queue, IPC_RMID, NULL));
    OK(semctl(semaphores, 0, IPC_RMID));

    char name[32];
    snprintf(name, sizeof name, "/queue.%d", getpid());
    mqd_t posix = OK(mq_open(name, O_RDWR | O_CREAT, 0600, &(struct mq_attr){.mq_maxmsg = 2, .mq_msgsize = 8}));
    OK(mq_unlink(name));
    OK(mq_send(posix, "low", 4, 1));
    OK(mq_send(posix, "high", 5, 9));
    unsigned priority;
    EQ(mq_receive(posix, message.text, sizeof message.text, &priority), 5);
    EQ(priority, 9);
    return passed();
}
