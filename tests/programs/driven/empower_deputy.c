// empower_deputy PID: behind its keeper's back, has a deputy enter a user namespace, and keep CAP_FSETID there.
// Its user could do so through /proc/PID/mem. Root can map the mailbox, which makes the deputy easier to wake.
#include "mailbox.h"
#include <linux/capability.h>

static void call(Mailbox *mailbox, long number, long first, long second) {
    mailbox->number = number, mailbox->arguments[0] = first, mailbox->arguments[1] = second;
    mailbox->state = POSTED;
    OK(syscall(SYS_futex, &mailbox->state, FUTEX_WAKE, 1));
    while (mailbox->state != DONE) sleep_for(MS);
    EQ(mailbox->result, 0);
    mailbox->state = EMPTY;
}

int main(int argc, char **argv) {
    EQ(argc, 2);
    char *segment = map_segment(atoi(argv[1]));
    Mailbox *mailbox = (Mailbox *)(segment + MAILBOXES);
    while (mailbox->state != EMPTY) sleep_for(MS);
    call(mailbox, SYS_unshare, CLONE_NEWUSER, 0);
    // A header and two sets, among the mailboxes that nobody has.
    uint32_t capabilities[8] = {_LINUX_CAPABILITY_VERSION_3, 0, 1 << CAP_FSETID, 1 << CAP_FSETID};
    memcpy(segment + MAILBOXES + PAGE, capabilities, sizeof capabilities);
    call(mailbox, SYS_capset, CODE + MAILBOXES + PAGE, CODE + MAILBOXES + PAGE + 8);
}
