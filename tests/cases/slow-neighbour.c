// Once the file `go` is there, a child writes and reads 64 MB at a time, and its parent 3 MB. Exits 0 if the parent's calls are prompt.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

enum { SOME = 3 << 20, MANY = 64 << 20, PATIENCE_SECONDS = 20 };
static char bytes[MANY];
static int zero;
static pid_t child;

static void give_up(int number) {
    kill(child, SIGKILL);
    dprintf(1, "ten writes and reads of 3 MB did not end in %d s beside a sibling on a slow link\n", PATIENCE_SECONDS);
    _exit(1);
}

static void *read_many(void *unused) {
    while (read(zero, bytes, MANY) > 0) {}
    return 0;
}

int main(void) {
    pthread_t thread;
    child = fork();
    zero = open("/dev/zero", O_RDWR);
    if (child) dprintf(open("child", O_WRONLY | O_CREAT, 0644), "%d\n", child);
    while (access("go", F_OK) != 0) usleep(100000);
    if (!child) {
        pthread_create(&thread, 0, read_many, 0), pthread_create(&thread, 0, read_many, 0);
        usleep(200000);
        for (;;) (void)!write(zero, bytes, MANY);
    }
    sleep(2);
    signal(SIGALRM, give_up), alarm(PATIENCE_SECONDS);
    time_t start = time(0);
    for (int round = 0; round < 10; round++)
        if (write(zero, bytes, SOME) != SOME || read(zero, bytes, SOME) != SOME) return 2;
    kill(child, SIGKILL);
    printf("ten writes and reads of 3 MB took %ld s beside a sibling on a slow link\n", time(0) - start);
    return 0;
}
