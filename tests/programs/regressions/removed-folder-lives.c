// A folder that has been removed while it is open has no links, and cannot be listed.
//
// $ roam run --on n1
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    int ask[2], done[2];
    char name[32], listing[4096], byte;
    struct stat status;
    sprintf(name, "folder-%d", getpid());
    if (pipe(ask) || pipe(done)) return 2;
    // A call of its own to `rmdir` would leave all of a guest's descriptors to home.
    if (!fork()) {
        close(ask[1]);
        while (read(ask[0], &byte, 1) == 1)
            if (rmdir(name) || write(done[1], "", 1) != 1) return 2;
        return 0;
    }
    close(done[1]);
    for (int round = 0; round < 4; round++) {
        // Only a folder that has been read since it last changed is cached.
        if (mkdir(name, 0755) || usleep(20000)) return 2;
        int folder = open(name, O_RDONLY | O_NOFOLLOW);
        if (getdents64(folder, listing, sizeof listing) <= 0 || close(folder)) return 2;
        folder = open(name, O_RDONLY | O_DIRECTORY);
        if (write(ask[1], "", 1) != 1 || read(done[0], &byte, 1) != 1 || fstat(folder, &status)) return 2;
        long listed = getdents64(folder, listing, sizeof listing);
        if (status.st_nlink || listed != -1 || errno != ENOENT)
            return printf("it has %ld links, and a listing of %ld bytes\n", status.st_nlink, listed), 1;
        close(folder);
    }
    close(ask[1]);
    wait(NULL);
    puts("each removed folder was gone");
}
