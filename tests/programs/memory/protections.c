// Pages keep their data and their protection, unreadable and executable ones too, and holes stay holes.
#include "check.h"

static sigjmp_buf faulted;

static void on_fault(int signal UNUSED, siginfo_t *info, void *context UNUSED) { siglongjmp(faulted, info->si_code); }

static int fault_of(volatile char *address, bool write) {
    int code = sigsetjmp(faulted, 1);
    if (code) return code;
    char value = *address;
    if (write) *address = value;
    return 0;
}

int main(void) {
    handle(SIGSEGV, on_fault, 0);
    char *pages = map_anonymous(5 * PAGE), *none = pages, *read_only = pages + PAGE, *hole = pages + 2 * PAGE;
    char *code = pages + 3 * PAGE;
    fill(none, PAGE, 1);
    fill(read_only, PAGE, 2);
    memcpy(code, "\xb8\x2a\0\0\0\xc3", 6); // mov $42, %eax; ret
    OK(mprotect(none, PAGE, PROT_NONE));
    OK(mprotect(read_only, PAGE, PROT_READ));
    OK(munmap(hole, PAGE));
    OK(mprotect(code, PAGE, PROT_READ | PROT_EXEC));
    move_point();

    EQ(fault_of(none, false), SEGV_ACCERR);
    EQ(fault_of(read_only, true), SEGV_ACCERR);
    EQ(fault_of(hole, false), SEGV_MAPERR);
    EQ(((int (*)(void))code)(), 42);
    CHECK(is_filled(read_only, PAGE, 2));
    OK(mprotect(none, PAGE, READ_WRITE));
    move_point();
    CHECK(is_filled(none, PAGE, 1));
    return passed();
}
