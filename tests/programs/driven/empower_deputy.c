// Behind its keeper's back, has the first deputy of the only job enter a user namespace, and keep CAP_FSETID there.
#include "check.h"
#include <linux/capability.h>
#include <linux/futex.h>
#include <sys/shm.h>

// As in `roam_stub::layout`.
#define CODE 0x6a0000000000
enum { MAILBOXES = 3 * PAGE, EMPTY = 0, POSTED = 1, DONE = 2 };

typedef struct {
    atomic_uint state;
    long number, arguments[6], result;
} Mailbox;

static void call(Mailbox *mailbox, long number, long first, long second) {
    mailbox->number = number, mailbox->arguments[0] = first, mailbox->arguments[1] = second;
    mailbox->state = POSTED;
    OK(syscall(SYS_futex, &mailbox->state, FUTEX_WAKE, 1));
    while (mailbox->state != DONE) sleep_for(MS);
    EQ(mailbox->result, 0);
    mailbox->state = EMPTY;
}

int main(void) {
    struct shmid_ds status;
    char *segment = OK(shmat(OK(shmctl(0, SHM_STAT, &status)), NULL, 0));
    Mailbox *mailbox = (Mailbox *)(segment + MAILBOXES);
    while (mailbox->state != EMPTY) sleep_for(MS);
    call(mailbox, SYS_unshare, CLONE_NEWUSER, 0);
    // A header and two sets, among the mailboxes that nobody has.
    uint32_t capabilities[8] = {_LINUX_CAPABILITY_VERSION_3, 0, 1 << CAP_FSETID, 1 << CAP_FSETID};
    memcpy(segment + MAILBOXES + PAGE, capabilities, sizeof capabilities);
    call(mailbox, SYS_capset, CODE + MAILBOXES + PAGE, CODE + MAILBOXES + PAGE + 8);
}
