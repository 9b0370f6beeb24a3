// waiting-mapper WAY FILE SERVER: a second thread sleeps in a mapping call until the first has run a handler and then lets it go.
// With "populate" it waits for FILE, whose server has the PID SERVER. With "userfault" it waits for its event to be read.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define LEN (1 << 20)

static int file;

static void *populate(void *unused) {
    return mmap(NULL, LEN, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file, 0);
}

static void *discard(void *pages) {
    return madvise(pages, LEN, MADV_DONTNEED) ? MAP_FAILED : pages;
}

static void handle(int signal) {}

int main(int argc, char **argv) {
    int populates = strcmp(argv[1], "populate") == 0, server = atoi(argv[3]);
    void *pages = mmap(NULL, LEN, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    file = populates ? open(argv[2], O_RDONLY) : syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY);
    struct uffdio_api api = {UFFD_API, UFFD_FEATURE_EVENT_REMOVE};
    struct uffdio_register range = {{(unsigned long)pages, LEN}, UFFDIO_REGISTER_MODE_MISSING};
    if (file < 0 || (populates ? kill(server, SIGSTOP) : ioctl(file, UFFDIO_API, &api) || ioctl(file, UFFDIO_REGISTER, &range)))
        return 2;
    signal(SIGUSR1, handle);
    pthread_t thread;
    pthread_create(&thread, NULL, populates ? populate : discard, pages);
    for (int round = 0; round < 10; round++)
        usleep(100000), raise(SIGUSR1);
    struct uffd_msg event;
    if (populates ? kill(server, SIGCONT) : read(file, &event, sizeof event) < 0)
        return 2;
    pthread_join(thread, &pages);
    return pages == MAP_FAILED;
}
