// probe CALL INPUTS OUTPUTS SIZE WARM_UP ROUNDS HABITS CONTROL CHANNEL
//
// Makes one kind of call over and over, and prints a digest of each result. That output depends only on the arguments and the
// inputs, whatever signals come. On the socket CONTROL it waits twice for its driver, and tells it when its rounds began and ended.
#include <dirent.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include "../programs/check.h"

static char *inputs, input[256], *buffer;
static long size;
static int control, channel, in = -1, out = -1;
static FILE *results;

static void note(long result) { fprintf(results, " %ld", result < 0 ? -errno : result); }

static void note_bytes(const char *bytes, long count) {
    uint64_t digest = 0;
    for (long i = 0; i < count; i++) digest = (digest ^ (uint8_t)bytes[i]) * 0x100000001b3;
    note(count);
    fprintf(results, "=%lx", digest);
}

static char *in_inputs(const char *name) {
    static char path[256];
    snprintf(path, sizeof path, "%s/%s", inputs, name);
    return path;
}

static int reading(void) { return in < 0 ? in = OK(open(input, O_RDONLY)) : in; }
static int writing(int flags) { return out < 0 ? out = OK(open("output", flags | O_CREAT, 0644)) : out; }
static char *filled(int round) { return fill(buffer, size, round), buffer; }

static struct iovec *halves(char *bytes, long count) {
    static struct iovec vectors[2];
    vectors[0] = (struct iovec){bytes, count / 2};
    vectors[1] = (struct iovec){bytes + count / 2, count - count / 2};
    return vectors;
}

static void read_whole(int round) {
    if (round) note(lseek(reading(), 0, SEEK_SET));
    note_bytes(buffer, read(reading(), buffer, size + MB));
}

static void read_on(int round) {
    long count = read(reading(), buffer, size / 16 + 1);
    note_bytes(buffer, count);
    if (count == 0) note(lseek(in, round % size, SEEK_SET));
}

static void read_at(int round) { note_bytes(buffer, pread(reading(), buffer, size, round * (PAGE - 1) % size)); }

static void read_vectors(int round) {
    if (round) note(lseek(reading(), round % 2, SEEK_SET));
    note_bytes(buffer, readv(reading(), halves(buffer, size + PAGE), 2));
}

static void reopen(int round) {
    struct stat status;
    int fd = OK(open(input, O_RDONLY));
    note(fd);
    note(fstat(fd, &status) ?: status.st_size);
    note_bytes(buffer, read(fd, buffer, size + 1));
    note(close(fd));
}

static void look_up(int round) {
    struct stat status;
    note(stat(input, &status) ?: status.st_size);
    note(access(in_inputs("missing"), R_OK));
    note_bytes(buffer, readlink(in_inputs("link"), buffer, PAGE));
}

static void list(int round) {
    DIR *folder = opendir(inputs);
    CHECK(folder);
    for (int pass = 0; pass <= round % 2; pass++, rewinddir(folder)) {
        long total = 0;
        struct stat status;
        for (struct dirent *entry; (entry = readdir(folder));)
            total += atol(entry->d_name) + 1 + (round % 3 ? 0 : fstatat(dirfd(folder), entry->d_name, &status, 0));
        note(total);
    }
    note(closedir(folder));
}

static void map(int round) {
    char *bytes = OK(mmap(NULL, size, READ_WRITE, MAP_PRIVATE, reading(), 0));
    bytes[round % size]++;
    note_bytes(bytes, size);
    note(munmap(bytes, size));
}

static void append(int round) { note(write(writing(O_WRONLY | O_APPEND), filled(round), size)); }
static void write_at(int round) { note(pwrite(writing(O_WRONLY), filled(round), size, round * (size / 2 + 1))); }
static void write_vectors(int round) { note(writev(writing(O_WRONLY), halves(filled(round), size), 2)); }

static void reread(int round) {
    if (round % 32 == 0) note(pwrite(writing(O_RDWR), filled(round), size, 0));
    note_bytes(buffer, pread(out, buffer, size + PAGE, round % 2));
}

static void store(int round) {
    note(ftruncate(writing(O_RDWR), size + round));
    char *bytes = OK(mmap(NULL, size, READ_WRITE, MAP_SHARED, out, 0));
    bytes[round * (PAGE - 1) % size]++;
    note(munmap(bytes, size));
}

static void rename_about(int round) {
    char name[32];
    sprintf(name, "done-%d", round);
    note(close(open("new", O_WRONLY | O_CREAT | O_EXCL, 0644)));
    note(link("new", "second"));
    note(rename("new", name));
    note(access("new", F_OK));
    note(unlink("second"));
}

static void nap(int round) {
    long start = now(CLOCK_MONOTONIC);
    for (struct timespec left = timespec_of(2 * MS); nanosleep(&left, &left);) EQ(errno, EINTR);
    note(now(CLOCK_MONOTONIC) - start >= 2 * MS);
}

// A signal may cut these short natively too, so they go on until all is done, as a careful program does.
#define WHOLE(call) \
    for (long done = 0, left, count; (left = size - done); done += count) { \
        count = (call); \
        if (count < 0 && errno == EINTR) count = 0; \
        else BETWEEN(count, 1, left); \
    }
#define PUT(name, call) static void name(int round) { filled(round); WHOLE(call) }
#define GET(name, call) static void name(int round) { WHOLE(call) note_bytes(buffer, size); }
#define MESSAGE &(struct msghdr){.msg_iov = halves(buffer + done, left), .msg_iovlen = 2}

PUT(copy, sendfile(writing(O_WRONLY), reading(), &(off_t){done}, left))
PUT(put_plain, write(channel, buffer + done, left))
PUT(put_vectors, writev(channel, halves(buffer + done, left), 2))
PUT(put_message, sendmsg(channel, MESSAGE, 0))
PUT(put_file, sendfile(channel, reading(), &(off_t){done}, left))
GET(get_plain, read(channel, buffer + done, left))
GET(get_vectors, readv(channel, halves(buffer + done, left), 2))
GET(get_message, recvmsg(channel, MESSAGE, 0))
GET(get_all, recv(channel, buffer + done, left, MSG_WAITALL))
GET(get_polled, poll(&(struct pollfd){channel, POLLIN}, 1, 60000) < 0 ? -1 : read(channel, buffer + done, left))

#define CALL(name) {#name, name}
static const struct {
    const char *name;
    void (*make)(int round);
} CALLS[] = {
    CALL(read_whole), CALL(read_on), CALL(read_at), CALL(read_vectors), CALL(reopen), CALL(look_up), CALL(list), CALL(map), CALL(append),
    CALL(write_at), CALL(write_vectors), CALL(reread), CALL(store), CALL(rename_about), CALL(nap), CALL(copy), CALL(put_plain),
    CALL(put_vectors), CALL(put_message), CALL(put_file), CALL(get_plain), CALL(get_vectors), CALL(get_message), CALL(get_all),
    CALL(get_polled),
};

static void on_signal(int number) {
    int error = errno;
    if (number == SIGUSR1) move_point();
    if (number == SIGUSR2)
        for (pid_t child = OK(_Fork()); child ? waitpid(child, NULL, 0) != child : (_exit(0), 0);) EQ(errno, EINTR);
    errno = error;
}

static void await_driver(void) {
    char go;
    pid_t pid = getpid();
    EQ(TEMP_FAILURE_RETRY(write(control, &pid, sizeof pid)), sizeof pid);
    EQ(TEMP_FAILURE_RETRY(read(control, &go, 1)), 1);
}

// Goes on in a child that has an older sibling which computes, so that a limit on cores can hold it.
static void get_a_rival(void) {
    int status;
    pid_t rival = IN_CHILD(close(channel); close(control); prctl(PR_SET_PDEATHSIG, SIGKILL); for (;;) compute());
    pid_t worker = OK(fork());
    if (worker == 0) return;
    OK(waitpid(worker, &status, 0));
    kill(rival, SIGKILL);
    _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
}

int main(int count, char **words) {
    EQ(count, 10);
    void (*make)(int) = NULL;
    for (int i = 0; i < COUNT(CALLS); i++)
        if (strcmp(CALLS[i].name, words[1]) == 0) make = CALLS[i].make;
    CHECK(make);
    inputs = words[2], size = atol(words[4]), control = atoi(words[8]), channel = atoi(words[9]);
    int warm_up = atoi(words[5]), rounds = atoi(words[6]), round = 0;
    const char *habits = words[7];
    strcpy(input, in_inputs(words[4]));
    OK(chdir(words[3]));
    buffer = map_anonymous(size + MB);
    // In memory, since a call in between would hide what one call leaves behind for the next.
    char *text;
    size_t length;
    results = open_memstream(&text, &length);

    if (strstr(habits, "rival")) get_a_rival();
    struct sigaction action = {.sa_handler = on_signal, .sa_flags = strstr(habits, "restart") ? SA_RESTART : 0};
    OK(sigaction(SIGUSR1, &action, NULL));
    OK(sigaction(SIGUSR2, &action, NULL));
    if (strstr(habits, "sigcont")) OK(sigaction(SIGCONT, &action, NULL));

    await_driver();
    for (; round < warm_up; round++) make(round), fputc('\n', results);
    await_driver();
    long times[3] = {now(CLOCK_REALTIME)};
    for (; round < warm_up + rounds; round++) {
        if (round > warm_up && round % 4 == 0) compute();
        make(round), fputc('\n', results);
    }
    times[1] = now(CLOCK_REALTIME);
    for (int i = 0; i < 12; i++) compute();
    times[2] = now(CLOCK_REALTIME);

    int last = OK(open("last", O_WRONLY | O_CREAT, 0644));
    fill(buffer, MB, 1);
    note(write(last, buffer, MB));
    note(rename("last", "renamed"));
    make(round);
    fclose(results);
    EQ(write(STDOUT_FILENO, text, length), length);
    EQ(TEMP_FAILURE_RETRY(write(control, times, sizeof times)), sizeof times);
}
