// A read that fails for a bad buffer leaves its bytes in the pipe or the socket, also if another thread has closed its descriptor meanwhile.
//
// $ roam run
// $ roam run --on n1
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

static int ends[2];
static char *buffer;

static void *take(void *unused) { return (void *)(read(ends[0], buffer, 100) < 0 ? (long)errno : 0); }

int main(void) {
    for (int form = 0; form < 4; form++) {
        pthread_t reader;
        void *error;
        buffer = mmap(NULL, 4096, form % 2 ? PROT_READ : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (form / 2 ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends)) return 2;
        int kept = dup(ends[0]), left = 0;
        if (pthread_create(&reader, NULL, take, NULL)) return 2;
        usleep(200000), close(ends[0]), usleep(50000);
        if (write(ends[1], "bytes", 5) != 5 || pthread_join(reader, &error) || ioctl(kept, FIONREAD, &left)) return 2;
        // A reader that was slow to start finds its descriptor closed.
        if (left != 5 || ((long)error != EFAULT && (long)error != EBADF))
            return printf("form %d: error %ld, and %d of 5 bytes are left\n", form, (long)error, left), 1;
    }
    puts("the bytes are left");
}
