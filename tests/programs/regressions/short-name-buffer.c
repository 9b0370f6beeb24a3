// A move cuts in two a recvfrom with MSG_WAITALL whose buffer is too short for the sender's name. The keeper read as many bytes
// from that as the name has, and the process was lost if they were not there.
//
// $ roam run --shuffle 30
//
// Waits for all the bytes of a sender that has a name, with room for none or four of that name's bytes at the end of a mapping.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

int main(void) {
    char bytes[2], *pages = mmap(0, 3 * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED || munmap(pages + 4096, 4096)) return 2;
    for (int round = 0; round < 6; round++) {
        int ends[2];
        struct sockaddr_un sender = {AF_UNIX};
        socklen_t sender_len = sizeof sender, room = round % 2 * 4, len = room;
        if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 2;
        // The kernel picks the name.
        if (bind(ends[1], &sender, sizeof(sa_family_t)) || getsockname(ends[1], &sender, &sender_len)) return 2;
        if (fork() == 0) _exit(write(ends[1], "a", 1) != 1 || usleep(300000) || write(ends[1], "b", 1) != 1);
        char *name = memset(pages + 4096 - room, 0, room);
        long count = recvfrom(ends[0], bytes, sizeof bytes, MSG_WAITALL, (struct sockaddr *)name, &len);
        if (count != sizeof bytes || len != sender_len || memcmp(name, &sender, room)) {
            printf("with room for %u bytes of the name: %ld bytes, and a name of %u\n", room, count, len);
            return 1;
        }
    }
    puts("all names were right");
}
