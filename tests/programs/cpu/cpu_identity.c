// A process sees one CPU for life, and asking for it disturbs nothing. Under a baseline each CPUID is a hidden fault.
#include "check.h"

#include <cpuid.h>

// All that programs choose their code and their block sizes by.
static uint64_t fingerprint(void) {
    unsigned leaves[][2] = {{0, 0}, {1, 0}, {7, 0}, {7, 1}, {13, 0}, {13, 1}, {13, 7}, {0x80000001, 0}, {0x80000006, 0}};
    uint64_t sum = 0;
    for (int i = 0; i < COUNT(leaves); i++) {
        unsigned words[4];
        __cpuid_count(leaves[i][0], leaves[i][1], words[0], words[1], words[2], words[3]);
        if (leaves[i][0] == 1) words[1] = 0; // The core's number.
        for (int word = 0; word < 4; word++) sum += words[word], sum = next_random(&sum);
    }
    return sum;
}

static uint64_t first;
static void check_cpu(void) { CHECK(fingerprint() == first); }
static void on_signal(int signal UNUSED, siginfo_t *info UNUSED, void *context UNUSED) { check_cpu(), handled++; }

static void *handler_of_segv(void) {
    struct sigaction action;
    OK(sigaction(SIGSEGV, NULL, &action));
    return action.sa_sigaction;
}

static void *worker(void *blocks) {
    sigset_t all;
    sigfillset(&all);
    if (blocks) EQ(pthread_sigmask(SIG_BLOCK, &all, NULL), 0);
    for (int i = 0; i < 5; i++) check_cpu(), EQ(is_blocked(SIGSEGV), blocks != NULL);
    return NULL;
}

int main(int argc, char **argv) {
    first = fingerprint();
    if (argc > 1) {
        CHECK(first == strtoull(argv[1], NULL, 16) && handler_of_segv() == SIG_IGN);
        return 0;
    }
    for (int i = 0; i < 8; i++) move_point(), check_cpu();
    reap(IN_CHILD(check_cpu()));
    join(start_thread(worker, true));

    handle(SIGSEGV, on_signal, 0);
    join(start_thread(worker, false)), join(start_thread(worker, true));
    change_mask(SIG_BLOCK, SIGSEGV);
    check_cpu();
    CHECK(is_blocked(SIGSEGV) && handler_of_segv() == on_signal);
    change_mask(SIG_UNBLOCK, SIGSEGV);
    // A handler runs with its own signal blocked.
    OK(raise(SIGSEGV)), OK(raise(SIGSEGV));
    CHECK(handled == 2 && !is_blocked(SIGSEGV));

    signal(SIGSEGV, SIG_IGN);
    check_cpu();
    CHECK(handler_of_segv() == SIG_IGN);
    char text[17];
    snprintf(text, sizeof text, "%lx", first);
    reap(IN_CHILD(OK(execl(argv[0], argv[0], text, NULL))));
    return passed();
}
