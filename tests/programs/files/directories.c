// Names, links, listings and the working directory.
#include "check.h"
#include <dirent.h>

int main(void) {
    enter_scratch();
    OK(mkdir("a", 0700));
    int directory = OK(open("a", O_RDONLY | O_DIRECTORY));
    OK(close(OK(openat(directory, "file", O_CREAT | O_WRONLY, 0600))));
    OK(link("a/file", "a/hard"));
    OK(symlinkat("file", directory, "soft"));
    OK(mkfifo("a/fifo", 0600));
    OK(chdir("a"));
    OK(rename("../a", "../b"));

    char text[256];
    CHECK(getcwd(text, sizeof text));
    TEXT_EQ(text + strlen(scratch), "/b");
    FAILS(syscall(SYS_getcwd, text, 3), ERANGE);
    memset(text, '#', 8);
    EQ(readlink("soft", text, 3), 3);
    EQ(memcmp(text, "fil#", 4), 0);
    FAILS(renameat2(directory, "hard", directory, "soft", RENAME_NOREPLACE), EEXIST);
    FAILS(rmdir("../b"), ENOTEMPTY);
    FAILS(access("../a", F_OK), ENOENT);

    struct dirent **entries;
    int count = OK(scandir(".", &entries, NULL, alphasort));
    for (int i = 0; i < count; i++) {
        struct stat status;
        OK(lstat(entries[i]->d_name, &status));
        printf("%s %o\n", entries[i]->d_name, status.st_mode & S_IFMT);
    }

    // A buffer that holds one entry at a time: the position in the directory must carry over.
    int listed = 0;
    while (OK(getdents64(directory, text, 32)) > 0) listed++;
    EQ(listed, 6);

    OK(unlinkat(directory, "file", 0));
    FAILS(open("soft", O_RDONLY), ENOENT);
    OK(chdir("/"));
    OK(fchdir(directory));
    OK(access("hard", R_OK));
    return passed();
}
