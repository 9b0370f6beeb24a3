// Pipes block, fill, drain and end as they do natively.
#include "check.h"

int main(void) {
    int there[2], back[2], waiting;
    OK(pipe(there));
    OK(pipe(back));
    pid_t echo = IN_CHILD({
        OK(close(there[1]));
        for (char byte; OK(read(there[0], &byte, 1)) == 1;) EQ(write(back[1], &byte, 1), 1);
    });
    OK(close(back[1]));
    for (char word[] = "a"; *word < 'f'; ++*word) {
        put(there[1], word);
        expect(back[0], word);
    }
    OK(close(there[1]));
    static char bytes[MB];
    EQ(read(back[0], bytes, 1), 0);
    reap(echo);

    OK(pipe2(there, O_NONBLOCK));
    FAILS(read(there[0], bytes, 1), EAGAIN);
    EQ(fcntl(there[1], F_SETPIPE_SZ, 8 * PAGE), 8 * PAGE);
    fill(bytes, MB, 1);
    EQ(write(there[1], bytes, MB), 8 * PAGE);
    FAILS(write(there[1], bytes, 1), EAGAIN);
    OK(ioctl(there[0], FIONREAD, &waiting));
    EQ(waiting, 8 * PAGE);
    memset(bytes, 0, MB);
    EQ(read(there[0], bytes, MB), 8 * PAGE);
    CHECK(is_filled(bytes, 8 * PAGE, 1) && is_zero(bytes + 8 * PAGE, MB - 8 * PAGE));
    FAILS(lseek(there[0], 0, SEEK_SET), ESPIPE);
    return passed();
}
