#include "../programs/check.h"

int main(void) {
    char folder[] = "links.XXXXXX", link[32];
    CHECK(mkdtemp(folder));
    OK(chdir(folder));
    OK(mkdir("here", 0700));
    pid_t renamer = IN_CHILD(while (rename("here", "there") == 0) OK(rename("there", "here")));
    int error = 0;
    for (int call = 0; call < 5000 && !error; call++) {
        sprintf(link, "here/%d", call);
        if (symlink("target", link) && errno != ENOENT) error = errno;
    }
    end_child(renamer);
    if (error) return printf("symlink: %s\n", strerror(error)), 1;
    return passed();
}
