// To be run as the first process of a PID namespace. `stop`: a child sends it SIGSTOP, and it then ends with status 3.
// `thread`: its second thread meets a bad pointer. `trap`: it runs into a breakpoint.
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static void *crash(void *nowhere) { return *(void *volatile *)nowhere; }

int main(int count, char **words) {
    pthread_t second;
    if (getpid() != 1) return 2;
    if (!strcmp(words[1], "thread")) pthread_create(&second, NULL, crash, NULL), pause();
    if (!strcmp(words[1], "trap")) __asm__("int3");
    if (fork() == 0) return kill(1, SIGSTOP);
    wait(NULL);
    return 3;
}
