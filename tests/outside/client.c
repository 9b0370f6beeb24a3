// client NAME MEGABYTES HABIT:MEGABYTES:STEPS...: a job. It fills some memory, forks a worker for each argument, and waits.
// At each step a worker computes, rewrites and checks some of its memory, and does what its habit is.
// Every thread appends numbered lines to standard output, which is the job's log:  WRITER NUMBER PAST MONO REAL KIND KEY=VALUE...
// PAST is a checksum of its previous line. An answer that is wrong by itself gives a line of the kind `wrong`.
#define _GNU_SOURCE
#include <cpuid.h>
#include <ctype.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fenv.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <setjmp.h>
#include <signal.h>
#include <spawn.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
#include <x86intrin.h>

typedef uint64_t word;
enum { PIPE = 3, PAGE = 4096, WORDS = PAGE / 8, MB = 1 << 20, MOST_PAGES = 1 << 18, BUFFER = 4 * MB, DATA = 8 * MB, RING = 256 };
static const word ODD = 0x9e3779b97f4a7c15; // word i of /home/data, and of a stream, is i * ODD

// What the watcher reads from outside, in every copy. A beat is a millisecond or two of computing, and leaves its number and a
// random one in the ring. So a beat that two copies have run shows. No request depends on the ring.
static volatile struct { char name[48]; word returned, ring[RING]; char name_again[48]; } *card;
static char process[48];
static word beats, is_unwatched, pages, goal, *memory, *version;
static __thread struct { char name[64], tried[256]; long lines, piped, step; uint32_t past; word random, *buffer; } me;

static word mix(word x) { return x = (x ^ x >> 31) * ODD, x = (x ^ x >> 29) * ODD, x ^ x >> 32; }
static word below(word limit) { return mix(++me.random) % limit; }
static long now(clockid_t clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec * 1000000000L + t.tv_nsec;
}
static uint32_t adler(const void *bytes, size_t size) {
  word a = 1, b = 0;
  for (size_t i = 0; i < size; i++) a += ((const uint8_t *)bytes)[i], b += a;
  return b % 65521 << 16 | a % 65521;
}

static void say(const char *format, ...) {
  char line[800];
  int size = sprintf(line, "%s %ld %u %ld %ld ", me.name, me.lines, me.past, now(CLOCK_MONOTONIC), now(CLOCK_REALTIME));
  va_list values;
  va_start(values, format), size += vsprintf(line + size, format, values), va_end(values);
  line[size++] = '\n';
  if (write(1, line, size) != size) _exit(99);
  me.past = adler(line, size - 1), me.lines++;
  if (!strcmp(me.name, process)) card->returned = me.lines;
}
// Each step's line names the promises that were checked in it.
#define CHECK(id, holds, ...) \
  ((void)(strstr(me.tried, id ",") || strcat(me.tried, id ",")), (holds) || (say("wrong id=" id " " __VA_ARGS__), 0))
#define MUST(call) ({ long got = (long)(call); if (!CHECK("P2", got != -1, "%s: errno %d", #call, errno)) _exit(98); got; })
#define WHOLE(call, size) ({ long got = (call); CHECK("P2", got == (long)(size), "%s: %ld of %ld, errno %d", #call, got, (long)(size), errno); })

static void tell(const char *what) { // numbered lines to the user's pipe
  char line[200];
  int size = sprintf(line, "%s %ld %ld %ld %d %s\n", me.name, me.piped++, me.lines, now(CLOCK_MONOTONIC), getpid(), what);
  WHOLE(write(PIPE, line, size), size);
}
static void *map(size_t size, int flags) {
  void *area = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
  if (!CHECK("P12", area != MAP_FAILED, "mmap: errno %d", errno)) _exit(98);
  return area;
}

// ---- Computing and memory ----

// The same sums at every beat, in vector, x87 and integer registers, rounded upward.
static void beat(int times) {
  typedef double vector __attribute__((vector_size(32)));
  static volatile double seed = 0.1;
  static __thread word known;
  while (times--) {
    vector v = {seed, 2 * seed, 3 * seed, 4 * seed};
    long double wide = seed;
    word x = 1, sum;
    for (int i = 0; i < 300000; i++) v = v * 0.9999999 + 0.1, wide += 0.1L, x = x * ODD + 1;
    memcpy(&sum, &(double){v[0] + v[1] + v[2] + v[3] + (wide - 30000)}, 8), sum += x;
    CHECK("B13", sum == (known = known ?: sum), "the same sum came out differently");
    unsigned random;
    if (!is_unwatched && !strcmp(me.name, process) && _rdrand32_step(&random)) beats++, card->ring[beats % RING] = beats << 32 | random;
  }
}

// A page's version says what it holds: zeros, a page of /home/data, noise, or something that compresses.
static word expected(word page, word i) {
  word v = version[page];
  return !v ? 0 : v % 8 == 1 ? (v / 8 % (DATA / PAGE) * WORDS + i) * ODD : v % 2 ? v + page : (v + i) * (ODD + 2 * page);
}
static void check_page(word page) {
  word i = 0;
  while (i < WORDS && memory[page * WORDS + i] == expected(page, i)) i++;
  CHECK("P10", i == WORDS, "word %lu of page %lu holds %lx, not %lx", i, page, memory[page * WORDS + i], expected(page, i));
}
static void store(word page) {
  version[page] = mix(++me.random) | 2;
  for (word i = 0; i < WORDS; i++) memory[page * WORDS + i] = expected(page, i);
}
static void grow_to(word size) {
  while (pages < size) store(pages++);
}
static void rewrite(int count) {
  static int data;
  data = data ?: MUST(open("/home/data", O_RDONLY | O_CLOEXEC));
  while (pages && count--) {
    word page = below(pages), way = below(500);
    check_page(page);
    if (way == 0) version[page] = 0, MUST(madvise(memory + page * WORDS, PAGE, MADV_DONTNEED));
    else if (way == 1) version[page] = below(1 << 20) * 8 + 1, WHOLE(pread(data, memory + page * WORDS, PAGE, version[page] / 8 % (DATA / PAGE) * PAGE), PAGE);
    else store(page);
  }
}

// ---- Processes ----

static void work(const char *spec), become(const char *name), step(void);
static void finish(void) {
  for (word page = 0; page < pages; page++) check_page(page);
  step();
  int code = adler(process, strlen(process)) % 50;
  say("exit code=%d", code), _exit(code);
}
static posix_spawn_file_actions_t *before_exec;
static pid_t spawn(const char *spec) { // a fork, or with + a new program
  static int children;
  char name[48];
  snprintf(name, sizeof name, "%.40s.%d", process, children++ % 1000);
  pid_t child = -1;
  if (*spec == '+') posix_spawn(&child, "/home/client", before_exec, 0, (char *[]){"/home/client", name, "again", (char *)++spec, "0 0 0 0 0", 0}, environ);
  else if (!(child = fork())) children = 0, become(name), work(spec);
  if (CHECK("P12", child > 0, "fork: errno %d", errno)) say("born child=%s pid=%d spec=%s", name, child, spec);
  return child;
}
// The end is logged before the child is reaped, so that it is logged by somebody even if this process is lost.
static int reap(void) {
  siginfo_t info;
  struct rusage used;
  if (waitid(P_ALL, 0, &info, WEXITED | WSTOPPED | WNOWAIT)) return CHECK("P2", errno == ECHILD, "waitid: errno %d", errno), 0;
  pid_t child = info.si_pid;
  if (info.si_code == CLD_STOPPED) return say("stopped pid=%d", child), waitid(P_PID, child, &info, WSTOPPED | WNOHANG), 1;
  say("ended pid=%d status=%d", child, info.si_code == CLD_EXITED ? info.si_status : -info.si_status);
  MUST(wait4(child, 0, 0, &used));
  say("used pid=%d cpu=%ld", child, (used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1000000000 + (used.ru_utime.tv_usec + used.ru_stime.tv_usec) * 1000);
  return 1;
}
static void name_thread(const char *name) {
  me = (typeof(me)){.random = mix(adler(name, strlen(name))), .buffer = map(3 * BUFFER, MAP_NORESERVE)};
  strcpy(me.name, name);
}
static void become(const char *name) {
  card->name[0] = card->name_again[0] = 0, card->returned = beats = 0;
  for (int i = 0; i < RING; i++) card->ring[i] = 0;
  strcpy(process, name), name_thread(name);
  for (int i = 47; i >= 0; i--) card->name[i] = card->name_again[i] = i < strlen(name) ? name[i] : 0;
}
static void step(void) {
  char host[64];
  gethostname(host, sizeof host);
  say("step pid=%d ppid=%d tid=%d uid=%d host=%s cpu=%ld own_cpu=%ld tried=%s", getpid(), getppid(), gettid(), getuid(), host,
      now(CLOCK_PROCESS_CPUTIME_ID), now(CLOCK_THREAD_CPUTIME_ID), me.tried);
  me.tried[0] = 0;
}

// ---- Habits: each is one step's worth ----

static void compute(void) { beat(40), rewrite(2000); }
static void chatty(void) {
  for (int i = 0; i < 20; i++) beat(1), say("note"), tell("note");
}
static void bulk(void) { // a large append to a file that others append to
  int file = MUST(open("bulk", O_WRONLY | O_APPEND | O_CREAT, 0644));
  word size = 8 * (1 + below(below(8) ? 20000 : BUFFER / 8));
  for (word i = 0; i < size / 8; i++) me.buffer[16 + i] = mix(me.random + i);
  memset(me.buffer, ' ', 128), sprintf((char *)me.buffer, "%s %ld %lu %u", me.name, me.step, size, adler(me.buffer + 16, size));
  WHOLE(write(file, me.buffer, 128 + size), 128 + size);
  say("appended number=%ld", me.step), close(file), beat(20);
}
static int stream[2];
static void source(void) { // large writes to a child's pipe or socket
  static word sent;
  if (!stream[1]) MUST(below(2) ? pipe(stream) : socketpair(AF_UNIX, SOCK_STREAM, 0, stream)), signal(SIGPIPE, SIG_IGN), spawn("sink:0:1000000"), close(stream[0]);
  word size = 1 + below(BUFFER / 32);
  for (word i = 0; i < size; i++) me.buffer[i] = sent++ * ODD;
  long done = write(stream[1], me.buffer, 8 * size);
  for (long at = done, more = 1; at >= 0 && at < 8 * size && more > 0; at += more) // natively only the sink's death cuts it short
    more = write(stream[1], (char *)me.buffer + at, 8 * size - at), CHECK("P2", more < 0 && (errno == EPIPE || errno == ECONNRESET), "a write to a pipe gave %ld of %lu", at, 8 * size);
  CHECK("P2", done >= 0 || errno == EPIPE || errno == ECONNRESET, "a write to a pipe: errno %d", errno), beat(10);
}
static void sink(void) {
  static word taken;
  if (stream[1]) close(stream[1]), stream[1] = 0;
  for (int reads = 0; reads < 10; reads++) {
    long size = MUST(read(stream[0], me.buffer, 1 + below(200000))), right = 0;
    if (!size) finish();
    while (right < size && ((uint8_t *)me.buffer)[right] == (uint8_t)(taken / 8 * ODD >> taken % 8 * 8)) right++, taken++;
    if (!CHECK("B4", right == size, "byte %lu of a stream is not what was sent", taken)) finish();
  }
  beat(1);
}
static void checkpoint(void) { // write, rename, read back, patch, read back
  char name[80], fresh[90];
  for (char *at = name + sprintf(name, "%s.checkpoint", me.name); at > name; at--) *at = *at == '/' ? '-' : *at;
  sprintf(fresh, "%s.new", name);
  word size = 2 + below(below(8) ? 8000 : BUFFER / 8), at = 1 + below(size - 1), *back = me.buffer + BUFFER / 8 + 1;
  for (word i = 0; i < size; i++) me.buffer[i] = i ? mix(me.random + i) : me.step;
  int file = MUST(open(fresh, O_WRONLY | O_CREAT | O_EXCL, 0644));
  for (word done = 0, part; done < size; done += part) // some small writes, and then the rest
    part = done < 600 && size - done > 100 ? 1 + below(100) : size - done, WHOLE(write(file, me.buffer + done, 8 * part), 8 * part);
  if (!below(10)) MUST(fsync(file));
  MUST(close(file)), MUST(rename(fresh, name));
  say("saved file=%s number=%ld", name, me.step), beat(10);
  file = MUST(open(name, O_RDWR));
  me.buffer[at]++, WHOLE(pwrite(file, me.buffer + at, 8, 8 * at), 8);
  WHOLE(read(file, back, BUFFER + PAGE), 8 * size);
  CHECK("A1", !memcmp(me.buffer, back, 8 * size), "checkpoint %ld reads back differently", me.step), close(file);
}
static void locks(void) {
  static int file;
  file = file ?: MUST(open("flock-counter", O_RDWR));
  for (int i = 0; i < 4; i++) {
    word value;
    MUST(flock(file, LOCK_EX)), WHOLE(pread(file, &value, 8, 0), 8), beat(1);
    value++, WHOLE(pwrite(file, &value, 8, 0), 8), MUST(flock(file, LOCK_UN));
    say("counted file=flock-counter value=%lu", value), beat(4);
  }
}
static word *share(const char *name) { return (word *)MUST(mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, MUST(open(name, O_RDWR)), 0)); }
static void shared(void) {
  static word *counter;
  counter = counter ?: share("shared-counter");
  for (int i = 0; i < 4; i++) {
    word value = i % 2 ? __atomic_fetch_add(counter, 1, __ATOMIC_SEQ_CST) : 0;
    while (i % 2 == 0 && !__atomic_compare_exchange_n(counter, &value, value + 1, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) {}
    say("counted file=shared-counter value=%lu", value + 1), beat(5);
  }
}

static sigset_t queued; // blocked from the start
static struct { int value, sender; long real; } caught[4096];
static volatile word catches;
static void on_queued(int, siginfo_t *info, void *) {
  caught[catches % 4096] = (typeof(*caught)){info->si_int, info->si_code == SI_QUEUE ? info->si_pid : -1, now(CLOCK_REALTIME)}, catches++;
}
static void log_signals(void) {
  static word logged;
  for (; logged < catches; logged++) say("caught value=%d sender=%d at=%ld", caught[logged % 4096].value, caught[logged % 4096].sender, caught[logged % 4096].real);
}
static void take_signals(void) {
  sigprocmask(SIG_BLOCK, &queued, 0), say("draining");
  for (siginfo_t info; sigtimedwait(&queued, &info, &(struct timespec){0}) > 0; log_signals()) on_queued(0, &info, 0);
  log_signals(), say("drained");
}
static void handler(void) { sigprocmask(SIG_UNBLOCK, &queued, 0), beat(20), rewrite(500), log_signals(); } // at any instruction
static void sigwaits(void) { // only at known points, so that a replay can be exact
  beat(20), rewrite(500);
  if (below(2)) take_signals();
  else sigprocmask(SIG_UNBLOCK, &queued, 0), sigprocmask(SIG_BLOCK, &queued, 0), log_signals();
}
static volatile long fired;
static void on_timer(int) { fired++; }
static void timers(void) {
  static long armed;
  int which = below(3), micros = 1000 + below(8000);
  signal((int[]){[ITIMER_REAL] = SIGALRM, [ITIMER_VIRTUAL] = SIGVTALRM, [ITIMER_PROF] = SIGPROF}[which], on_timer);
  long start = now(CLOCK_MONOTONIC);
  armed++, MUST(setitimer(which, &(struct itimerval){.it_value.tv_usec = micros}, 0));
  while (fired < armed) beat(1);
  CHECK("C4", which != ITIMER_REAL || now(CLOCK_MONOTONIC) - start >= micros * 1000L, "a timer fired early"), beat(8);
  if (!CHECK("C4", fired == armed, "%ld one-shot timers fired %ld times; the last was of kind %d", armed, fired, which)) armed = fired;
}
static void clocks(void) {
  static long last[15];
  for (int round = 0; round < 10; round++, beat(2))
    for (int i = 0; i < 15; i++) {
      struct rusage used;
      struct timeval day;
      long reading = i == 8 ? (gettimeofday(&day, 0), day.tv_sec * 1000000 + day.tv_usec)
                     : i == 9 ? time(0) : i == 10 ? (long)__rdtsc() : i == 12 ? clock()
                     : i > 12 ? (getrusage(RUSAGE_SELF, &used), day = i == 13 ? used.ru_utime : used.ru_stime, day.tv_sec * 1000000 + day.tv_usec)
                     : now(i);
      CHECK("B9", reading >= last[i], "clock %d went from %ld to %ld", i, last[i], reading), last[i] = reading;
    }
}
static void sleeps(void) {
  static __thread int waiter;
  waiter = waiter ?: MUST(epoll_create1(EPOLL_CLOEXEC));
  long way = below(4), millis = 1 + below(below(10) ? 30 : 400), start = now(CLOCK_MONOTONIC);
  int result = way == 0 ? usleep(millis * 1000) : way == 1 ? poll(0, 0, millis)
               : way == 2 ? epoll_wait(waiter, &(struct epoll_event){0}, 1, millis) : select(0, 0, 0, 0, &(struct timeval){0, millis * 1000});
  long took = now(CLOCK_MONOTONIC) - start;
  if (CHECK("P2", !result, "a wait of kind %ld: errno %d", way, errno)) CHECK("C3", took >= millis * 1000000, "a wait of kind %ld for %ld ms took %ld ns", way, millis, took);
  beat(5);
}

// The user changes files, and then says so in `news`: 2n when there is an input.n of version 0, and 2n + 1 when that is 1.
static word news(void) {
  static word *page;
  static int file;
  word heard;
  page = page ?: share("news"), file = file ?: MUST(open("news", O_RDONLY));
  return below(2) ? *(volatile word *)page : (WHOLE(pread(file, &heard, 8, 0), 8), heard);
}
static void reader(void) { // of files that change in place
  static word number = -1, *mapped;
  static char name[40];
  static int file;
  for (int round = 0; round < 8; round++, beat(2)) {
    word heard = news(), value;
    for (int i = 0; file && i < 8; i++) {
      struct stat status;
      word least = heard > 2 * number;
      WHOLE(pread(file, &value, 8, 0), 8), CHECK("F1", value >= least, "a read of %s is older than the news %lu", name, heard);
      MUST(i % 2 ? stat(name, &status) : fstat(file, &status)), CHECK("F1", status.st_size >= PAGE + least, "the size of %s is older than the news %lu", name, heard);
      if (mapped) CHECK("C5", *(volatile word *)mapped >= least, "a mapping of %s is older than the news %lu", name, heard);
    }
    if (heard / 2 == number) continue;
    if (file) close(file), mapped && munmap(mapped, PAGE);
    sprintf(name, "input.%lu", number = heard / 2), file = MUST(open(name, O_RDONLY));
    mapped = below(4) ? 0 : (word *)MUST(mmap(0, PAGE, PROT_READ, MAP_PRIVATE, file, 0));
  }
}
static void renamed(void) { // of a file that is replaced, and of one that never changes
  static word position;
  static int data;
  word heard = news(), value;
  struct stat status;
  for (int i = 0; i < 4; i++) MUST(stat("current", &status)), CHECK("F1", status.st_size >= 8 + heard, "the size of `current` is older than the news %lu", heard);
  int file = MUST(open("current", O_RDONLY));
  WHOLE(read(file, &value, 8), 8), CHECK("F1", value >= heard, "`current` holds %lu after the news %lu", value, heard), close(file);
  data = data ?: MUST(open("/home/data", O_RDONLY));
  for (int i = 0; i < 40; i++, beat(i % 3 == 0)) {
    word size = 1 + below(below(10) ? 500 : 30000), right = 0;
    if (position + size > DATA / 8) MUST(lseek(data, 0, SEEK_SET)), position = 0;
    WHOLE(read(data, me.buffer, 8 * size), 8 * size);
    while (right < size && me.buffer[right] == (position + right) * ODD) right++;
    if (!CHECK("F3", right == size, "a read at word %lu gave other bytes", position)) finish();
    position += size;
  }
}

// The user's `shelf` changes a step at a time, and each step is announced in `shelved`. Book n goes through six:
enum { MADE, REWRITTEN, BARRED, ALLOWED, RENAMED, REMOVED, FATES };
static long shelved(void) {
  static int file;
  long steps;
  file = file ?: MUST(open("shelved", O_RDONLY));
  return WHOLE(pread(file, &steps, 8, 0), 8), steps;
}
// Each look gives the set of fates that would explain it. One of them must have been the book's between two readings of the news.
static int open_book(long book, int is_renamed) {
  const int present = is_renamed ? 1 << RENAMED : (1 << RENAMED) - 1, way = below(5);
  char name[60];
  struct stat status;
  sprintf(name, "shelf/%ld.%s", book, is_renamed ? "old" : "new");
  int file = way == 0 ? stat(name, &status) : way == 1 ? access(name, R_OK) : open(name, O_RDONLY | O_CLOEXEC);
  if (file < 0) return errno == ENOENT ? ~present : errno == EACCES && way ? present & 1 << BARRED : 0;
  if (way < 2) return present & (way || status.st_mode & S_IRUSR ? ~(1 << BARRED) : 1 << BARRED);
  word *words = way == 2 ? (word *)MUST(mmap(0, 3 * PAGE, PROT_READ, MAP_PRIVATE, file, 0)) : me.buffer;
  MUST(fstat(file, &status));
  if (way != 2) WHOLE(read(file, words, 4 * PAGE), 3 * PAGE);
  MUST(close(file)), CHECK("F3", status.st_size == 3 * PAGE && words[2 * WORDS] == book, "%s holds another book", name);
  int fates = present & (words[0] ? ~(1 << MADE | 1 << BARRED) : 1 << MADE);
  return way == 2 && munmap(words, 3 * PAGE), fates;
}
static int list_shelf(long book) {
  int folder = MUST(open("shelf", O_RDONLY | O_DIRECTORY | O_CLOEXEC)), fates = 1 << REMOVED, fixed = 0;
  for (long size; (size = MUST(getdents64(folder, me.buffer, 32768)));)
    for (struct dirent64 *entry = (void *)me.buffer; (char *)entry < (char *)me.buffer + size; entry = (void *)entry + entry->d_reclen) {
      fixed += entry->d_name[0] == '.' || !strcmp(entry->d_name, "lasting");
      if (isdigit(entry->d_name[0]) && atol(entry->d_name) == book) fates = strstr(entry->d_name, "old") ? 1 << RENAMED : (1 << RENAMED) - 1;
    }
  return MUST(close(folder)), fixed == 3 ? fates : 0;
}
static void browses(void) { // as an interpreter does at its start
  for (int round = 0; round < 3; round++, beat(4)) {
    char name[60];
    long number = below(8), before = shelved(), book = before / FATES + !below(4), looks[8];
    sprintf(name, "shelf/lasting/%ld", number);
    int kept = MUST(open(name, O_RDONLY)); // across calls that only home can answer
    WHOLE(read(kept, me.buffer, 8), 8);
    for (int i = 0; i < 8; i++) looks[i] = i % 4 ? open_book(book, !below(3)) : list_shelf(book);
    long after = shelved() + 1, fates = 0;
    for (long step = before; step <= after; step++) fates |= 1 << (step / FATES == book ? step % FATES : REMOVED);
    for (int i = 0; i < 8; i++) CHECK("F1", looks[i] & fates, "look %d at book %ld fits the fates %#lx, between steps %ld and %ld", i, book, looks[i] & 63, before, after);
    int twin = MUST(dup(kept));
    CHECK("P10", twin > kept && fcntl(kept, F_GETFD) == 0, "descriptor %d has the duplicate %d, or other flags", kept, twin);
    WHOLE(read(twin, me.buffer, 8), 8), CHECK("F3", *me.buffer == number + 1, "%s goes on with %lu", name, *me.buffer), close(twin), close(kept);
  }
  if (me.step % 10 == 9) for (spawn("+browses:0:2"); reap();) {}
}

// Word i of module n is (n + i) * ODD. Nothing that this habit reads changes in place, so it must be recovered.
static void imports(void) {
  char name[60];
  struct stat status;
  for (word number = me.step ? 110 : 0; number < 120; number++) {
    word size = 1 + number * number * 3, right = 0, heard = number % 40 == 39 ? news() : 0, value;
    sprintf(name, "/home/library/%lu.so", number), CHECK("F5", stat(name, &status) && errno == ENOENT, "%s is not missing", name);
    sprintf(name, "/home/library/%lu", number);
    int file = MUST(open(name, O_RDONLY | O_CLOEXEC));
    word *words = number % 9 ? me.buffer : (word *)MUST(mmap(0, 8 * size, PROT_READ, MAP_PRIVATE, file, 0));
    MUST(fstat(file, &status));
    if (number % 9) WHOLE(read(file, words, BUFFER), 8 * size);
    MUST(close(file));
    while (right < size && words[right] == (number + right) * ODD) right++;
    CHECK("F5", right == size && status.st_size == 8 * size, "%s has %ld bytes, of which %lu words are right", name, status.st_size, right);
    if (number % 9 == 0) munmap(words, 8 * size);
    if (!heard) continue;
    int again = MUST(open("current", O_RDONLY));
    WHOLE(read(again, &value, 8), 8), close(again);
    CHECK("F5", again == file, "an open gave %d, and %d was free", again, file), CHECK("F1", value >= heard, "`current` holds %lu after the news %lu", value, heard);
  }
  beat(15);
  if (me.step % 16 != 2) return;
  for (int i = 0; i < 10; i++) spawn("+imports:0:2");
  while (reap()) {}
}
// A hoarder replaces, renames, bars and removes the files of its own den, and the den itself. It keeps files open through all that, changes its
// limit on descriptors, and at times uses up the last. A model says what each call must give, down to the number of a descriptor.
enum { NOOKS = 6, SLOTS = 200, FOREIGN = -1 };
static struct {
  struct { word edition, is_barred; } files[4096];
  struct { long file; word position; } slots[SLOTS];
  long nooks[NOOKS], made, wing, is_barred, limit; // a nook or a slot has the number of a file, or 0
} den;
static word words_of(long file) { return 2 + den.files[file].edition % (file % 8 ? 2000 : 60000); }
static char *in_den(char *path, long wing, long nook) { return sprintf(path, nook < 0 ? "%s.den%ld" : "%s.den%ld/%ld", process, wing, nook), path; }
static void edit(int slot, long file) {
  den.files[file].edition = mix(++me.random);
  for (word i = 0; i < words_of(file); i++) me.buffer[i] = den.files[file].edition + i;
  WHOLE(write(slot, me.buffer, 8 * words_of(file)), 8 * words_of(file)), MUST(close(slot));
}
static void check_edition(const word *words, long file, word from, word count) {
  word right = 0;
  while (right < count && words[right] == den.files[file].edition + from + right) right++;
  CHECK("F8", right == count, "word %lu of file %ld is not of its edition", from + right, file);
}
static long free_slot(void) {
  long slot = 0;
  while (slot < SLOTS && den.slots[slot].file) slot++;
  return slot;
}
static void let_go(long slot) {
  if (den.slots[slot].file > 0) MUST(close(slot)), den.slots[slot].file = 0;
}
static int gives(long got, long right, int error, const char *call, const char *path) {
  int found = got < 0 ? errno : 0;
  if (!CHECK("F8", found == error && (error || got == right), "%s of %s gave %ld and errno %d, for %ld and errno %d", call, path, got, found, right, error)) _exit(98);
  return !error;
}
static void read_on(long slot) {
  long file = den.slots[slot].file;
  if (file <= 0) return;
  struct stat status;
  word size = words_of(file), at = den.slots[slot].position, asked = 1 + below(size), count = at >= size ? 0 : asked < size - at ? asked : size - at;
  gives(read(slot, me.buffer, 8 * asked), 8 * count, 0, "read", "an open file"), check_edition(me.buffer, file, at, count), den.slots[slot].position += count;
  MUST(fstat(slot, &status)), CHECK("F8", status.st_size == 8 * size && (!(status.st_mode & S_IRUSR)) == den.files[file].is_barred, "descriptor %ld has an old status", slot);
}
enum { STAT, ACCESS, LIST, MAP, KEEP, READ };
static void look_in_den(int way) {
  char path[80];
  struct stat status;
  long wing = den.wing ^ !below(12), nook = way == LIST ? -1 : (long)below(NOOKS), file = way == LIST ? 0 : den.nooks[nook], slot = free_slot();
  int error = way > ACCESS && slot >= den.limit ? EMFILE : wing != den.wing ? ENOENT : den.is_barred ? EACCES : way == LIST ? 0
              : !file ? ENOENT : way != STAT && den.files[file].is_barred ? EACCES : 0;
  in_den(path, wing, nook);
  if (way == STAT) {
    if (gives(stat(path, &status), 0, error, "stat", path))
      CHECK("F8", status.st_size == 8 * words_of(file) && (!(status.st_mode & S_IRUSR)) == den.files[file].is_barred, "%s has an old status", path);
  } else if (way == ACCESS) gives(access(path, R_OK), 0, error, "access", path);
  if (way <= ACCESS || slot == SLOTS || !gives(open(path, O_RDONLY | O_CLOEXEC | (way == LIST ? O_DIRECTORY : 0)), slot, error, "open", path)) return;
  if (way == LIST) {
    long listed = 0, present = 0;
    for (long size; (size = MUST(getdents64(slot, me.buffer, 32768)));)
      for (struct dirent64 *entry = (void *)me.buffer; (char *)entry < (char *)me.buffer + size; entry = (void *)entry + entry->d_reclen)
        listed += isdigit(entry->d_name[0]) ? 1 << atoi(entry->d_name) : 0;
    for (int i = 0; i < NOOKS; i++) present += !!den.nooks[i] << i;
    CHECK("F8", listed == present, "%s lists the files %#lx, and has %#lx", path, listed, present), MUST(close(slot));
    return;
  }
  den.slots[slot].file = file, den.slots[slot].position = 0;
  word *mapped = way == MAP ? (word *)MUST(mmap(0, 8 * words_of(file), PROT_READ, MAP_PRIVATE, slot, 0)) : (read_on(slot), NULL);
  if (way != KEEP) let_go(slot);
  if (mapped) check_edition(mapped, file, 0, words_of(file)), MUST(munmap(mapped, 8 * words_of(file)));
}
static void change_den(int may_rewrite) {
  char path[80], other[80];
  long nook = below(NOOKS), target = below(NOOKS), file = den.nooks[nook], way = den.is_barred ? 0 : below(10), can_open = free_slot() < den.limit;
  in_den(path, den.wing, way < 2 ? -1 : nook);
  if (way == 0) MUST(chmod(path, (den.is_barred ^= 1) ? 0 : 0755));
  else if (way == 1) MUST(rename(path, in_den(other, den.wing ^= 1, -1)));
  else if (way == 2 && file) MUST(chmod(path, (den.files[file].is_barred ^= 1) ? 0200 : 0644));
  else if (way == 3 && file) MUST(unlink(path)), den.nooks[nook] = 0;
  else if (way == 4 && file) MUST(rename(path, in_den(other, den.wing, target))), den.nooks[nook] = 0, den.nooks[target] = file;
  else if (way < 7 && file && can_open && may_rewrite) edit(MUST(open(path, O_WRONLY | O_TRUNC)), file);
  else if (can_open) edit(MUST(open(in_den(other, den.wing, NOOKS), O_WRONLY | O_CREAT, 0644)), den.nooks[nook] = ++den.made), MUST(rename(other, path));
}
static void hoard(int may_rewrite) {
  struct rlimit limit;
  if (!me.step) {
    MUST(mkdir(in_den((char[80]){0}, 0, -1), 0755)), MUST(getrlimit(RLIMIT_NOFILE, &limit)), den.limit = limit.rlim_cur;
    for (int slot = 0; slot < 32; slot++) den.slots[slot].file = fcntl(slot, F_GETFD) < 0 ? 0 : FOREIGN;
    while (den.made < NOOKS) change_den(0);
  }
  for (int i = 0; i < 60; i++) {
    long way = below(600);
    if (way < 540) look_in_den(way < 20 ? KEEP : way < 300 ? READ : way % KEEP);
    else if (way < 580) read_on(below(16)), let_go(below(16));
    else if (way < 596) change_den(may_rewrite);
    else MUST(getrlimit(RLIMIT_NOFILE, &limit)), limit.rlim_cur = den.limit = below(2) ? 1000 : 4 + below(below(2) ? 20 : SLOTS - 5), MUST(setrlimit(RLIMIT_NOFILE, &limit));
  }
  if (den.is_barred) change_den(0);
  int fills = den.limit < SLOTS && !below(5);
  for (int i = 0; fills && i < 2 * den.limit + 20; i++) look_in_den(KEEP);
  beat(12);
  for (int slot = 0; fills && slot < SLOTS; slot++) read_on(slot), slot < 8 ? look_in_den(below(READ + 1)) : let_go(slot);
}
static void hoards(void) { hoard(0); } // nothing changes in place, so it must be recovered
static void rewrites(void) { hoard(1); }

// `table` begins as /home/data. The user's revision n stores n in one word of it, and is then announced in `revised`.
static void table(void) {
  static int file, revised;
  file = file ?: MUST(open("table", O_RDONLY)), revised = revised ?: MUST(open("revised", O_RDONLY));
  for (int round = 0; round < 3; round++, beat(6)) {
    word size = 1 + below(below(4) ? 40000 : DATA / 8), at = below(DATA / 8 - size + 1), right = 0, before, after;
    WHOLE(pread(revised, &before, 8, 0), 8), WHOLE(pread(file, me.buffer, 8 * size, 8 * at), 8 * size), WHOLE(pread(revised, &after, 8, 0), 8);
    for (word n = 1, spot; n <= after + 1; n++)
      if ((spot = n * 331999 % (DATA / 8)) - at < size)
        CHECK("F1", n > before || me.buffer[spot - at] == n, "the table lacks revision %lu of %lu", n, before), me.buffer[spot - at] = spot * ODD;
    while (right < size && me.buffer[right] == (at + right) * ODD) right++;
    CHECK("F6", right == size, "word %lu of the table is %lx, with %lu revisions announced", at + right, me.buffer[right], after);
  }
}
static void turns(void) { // at a pool's lock. One that is lost with it leaves the others to time out
  static word *page;
  page = page ?: share("pool-counter");
  for (int i = 0; i < 4; i++, beat(4)) {
    long end = now(CLOCK_REALTIME) + 30000000;
    if (sem_timedwait((sem_t *)(page + 8), &(struct timespec){end / 1000000000, end % 1000000000})) {
      if (CHECK("P2", errno == ETIMEDOUT, "sem_timedwait: errno %d", errno)) CHECK("C3", now(CLOCK_REALTIME) >= end, "sem_timedwait ended early");
      continue;
    }
    word value = *(volatile word *)page + 1;
    *(volatile word *)page = value, MUST(sem_post((sem_t *)(page + 8))), say("counted file=pool-counter value=%lu", value);
  }
}
static void pool(void) {
  beat(10), rewrite(200);
  if (me.step % 24 != 1) return;
  for (int i = 0; i < 4; i++) spawn("turns:0:12");
  while (reap()) {}
}
// Three threads whose calls depend on the order in which they take a lock, and have no effect for 5 s.
static struct { pthread_mutex_t lock; word order, turns; long last, end; } race;
static void *racer(void *number) {
  word own = 0;
  for (int is_over = 0; !is_over; own++) {
    beat(1), pthread_mutex_lock(&race.lock);
    long reading = now(CLOCK_MONOTONIC);
    race.order = mix(race.order + (word)number + 1), race.turns += reading >= race.last, race.last = reading, is_over = reading > race.end;
    if (race.order % 2) now(CLOCK_REALTIME);
    pthread_mutex_unlock(&race.lock), usleep(3000);
  }
  return (void *)own;
}
static void races(void) {
  pthread_t others[2];
  race.turns = 0, race.end = now(CLOCK_MONOTONIC) + 5000000000;
  for (long i = 0; i < 2; i++)
    if (!CHECK("P12", !pthread_create(others + i, 0, racer, (void *)i + 1), "no thread was to be had")) _exit(98);
  word sum = (word)racer(0);
  void *own;
  for (int i = 0; i < 2; i++) pthread_join(others[i], &own), sum += (word)own;
  CHECK("B13", sum == race.turns, "of %lu turns, %lu were counted with a clock that ran forward", sum, race.turns), say("raced order=%lu", race.order), rewrite(300);
  if (me.step == 2) finish();
}

static void grow(void) { grow_to(me.step < 10 ? pages : pages + 6000 < goal ? pages + 6000 : goal), compute(); }
static void populate(void) { // all at once, in one call
  if (me.step == 15 && goal > pages)
    MUST(mmap(memory + pages * WORDS, (goal - pages) * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_POPULATE, -1, 0)), grow_to(goal);
  compute();
}
static void *thread(void *number) {
  char name[64];
  sprintf(name, "%s/%ld", process, (long)number), name_thread(name);
  for (void (*habit)(void) = (void (*[])(void)){chatty, sleeps, checkpoint}[(long)number % 3]; me.step < 8; me.step++) habit(), step();
  return munmap(me.buffer, 3 * BUFFER), NULL;
}
static void threads(void) {
  static pthread_t running[3];
  if (me.step % 8 == 0)
    for (long i = 0; i < 3; i++) CHECK("P12", !pthread_create(running + i, 0, thread, (void *)(me.step / 8 * 3 + i)), "no thread was to be had");
  beat(10), rewrite(500);
  for (int i = 0; i < 3 && me.step % 8 == 7; i++) pthread_join(running[i], 0);
}
static void forks(void) {
  compute();
  if (me.step % 8 == 3) spawn((char *[]){"compute:0:3", "chatty:0:3", "checkpoint:0:5", "execs:0:12"}[below(4)]);
  if (me.step % 8 == 7) while (reap()) {}
}
static void spawns(void) {
  beat(10), rewrite(200);
  if (me.step % 3 == 0) spawn((char *[]){"+compute:1:1", "+chatty:0:1"}[below(2)]);
  if (me.step % 6 == 5) while (reap()) {}
}
static void tick(int micros) { signal(SIGALRM, on_timer), setitimer(ITIMER_REAL, &(struct itimerval){{0, micros}, {0, micros}}, 0); }
static void ticking(void) { // writes under a hail of signals whose handler does nothing
  if (!me.step) tick(23000);
  below(4) ? chatty() : checkpoint();
}
static void heap(void) { // blocks that come, grow, shrink and go, by brk, mmap and mremap
  static struct { word *words, size, key; } blocks[24];
  for (int round = 0; round < 6; round++, beat(3)) {
    typeof(*blocks) *block = blocks + below(24);
    word size = below(4) ? 1 + below(below(3) ? 12000 : 300000) : 0, right = 0;
    block->words = size ? realloc(block->words, 8 * size) : (free(block->words), NULL);
    block->size = size < block->size ? size : block->size;
    while (right < block->size && block->words[right] == block->key + right) right++;
    CHECK("P10", right == block->size, "word %lu of a block of the heap has changed", right);
    for (block->key = mix(me.random), block->size = 0; block->size < size; block->size++) block->words[block->size] = block->key + block->size;
  }
  rewrite(300);
}
static void memmap(void) { // results in a mapped file: now a few words, and now so many that it must go home
  static word *mapped;
  static int file;
  if (!file) file = MUST(open(".", O_RDWR | O_TMPFILE, 0600)), MUST(ftruncate(file, MB)), mapped = (word *)MUST(mmap(0, MB, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  word size = 1 + below(below(25) ? 8 : 20000), at = below(MB / 8 - size);
  for (word i = 0; i < size; i++) mapped[at + i] = me.buffer[i] = mix(me.random + i);
  WHOLE(pread(file, me.buffer + size, 8 * size, 8 * at), 8 * size);
  CHECK("C2", !memcmp(me.buffer, me.buffer + size, 8 * size), "a file lacks what was stored in its mapping"), beat(20), rewrite(300);
}
static pthread_barrier_t barrier;
static pthread_mutex_t mutex;
static word total;
static void add_up(void) {
  pthread_barrier_wait(&barrier);
  for (int i = 0; i < 5; i++) beat(1), pthread_mutex_lock(&mutex), total++, pthread_mutex_unlock(&mutex);
  pthread_barrier_wait(&barrier);
}
static void *member(void *) {
  for (;;) add_up();
  return 0;
}
static void team(void) { // as with OpenMP: only the first thread makes calls
  if (!me.step) pthread_barrier_init(&barrier, 0, 3);
  for (int i = 0; i < 2 && !me.step; i++) CHECK("P12", !pthread_create(&(pthread_t){0}, 0, member, 0), "no thread was to be had");
  add_up(), add_up(), rewrite(500), CHECK("B13", total == 30 * (me.step + 1), "three threads counted %lu", total);
}
static void looks(void) { // at what must not change
  static unsigned first[4];
  unsigned seen[4], unused;
  cpu_set_t cpus;
  struct rlimit stack;
  __cpuid_count(7, 0, unused, seen[0], unused, unused);
  rewrite(500), beat(15);
  MUST(sched_getaffinity(0, sizeof cpus, &cpus)), MUST(getrlimit(RLIMIT_STACK, &stack));
  seen[1] = CPU_COUNT(&cpus), seen[2] = stack.rlim_cur, close(seen[3] = MUST(dup(1)));
  if (!me.step) memcpy(first, seen, sizeof seen);
  CHECK("X1", seen[0] == first[0], "CPUID has changed"), CHECK("C8", seen[1] == first[1] && seen[2] == first[2], "its CPUs or its limits have changed");
  CHECK("P10", seen[3] == first[3], "its first free descriptor was %u, and is %u", first[3], seen[3]);
}
static void entropy(void) { // which no replay can repeat
  unsigned random;
  compute(), _rdrand32_step(&random), say("drew random=%010u", random);
}
static void execs(void) { beat(20), rewrite(500); }

// The user rains SIGWINCH, SIGURG, SIGCHLD, SIGUSR2 and SIGUSR1 on these three threads. Natively an ignored signal wakes nobody, unless the first
// thread blocks it and another does not. So the first thread blocks only SIGUSR1, which the others always block, and which alone has a handler at times.
static volatile int drop = -1;
static void on_drop(int, siginfo_t *info, void *) { drop = drop < 0 ? info->si_int : drop; }
static void mask(int how, int number) {
  sigset_t one;
  sigemptyset(&one), sigaddset(&one, number), pthread_sigmask(how, &one, 0);
}
static void times_out(void) { // calls that Linux never restarts
  static __thread int silent[2];
  sigset_t never;
  if (!silent[0]) MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, silent)), MUST(setsockopt(silent[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 20000}, sizeof(struct timeval)));
  sigemptyset(&never), sigaddset(&never, SIGRTMAX);
  long way = below(2), got = way ? read(silent[0], me.buffer, 1) : sigtimedwait(&never, 0, &(struct timespec){0, 20000000});
  CHECK("P19", got == -1 && errno == EAGAIN, "a timeout of kind %ld gave %ld: errno %d", way, got, errno);
}
static void *in_the_rain(void *is_sender) {
  char name[64];
  sprintf(name, "%s/%d", process, !is_sender), name_thread(name);
  for (;; step(), me.step++, pthread_barrier_wait(&barrier)) {
    pthread_barrier_wait(&barrier);
    mask(below(3) ? SIG_UNBLOCK : SIG_BLOCK, (int[]){SIGWINCH, SIGURG, SIGCHLD, SIGUSR2}[below(4)]);
    long words = 1 + mix(me.step) % (BUFFER / 32), right = 0;
    for (long i = 0; i < words; i++) me.buffer[i] = is_sender ? (me.step + i) * ODD : 0;
    if (!below(2)) sleeps(); // so that the other one waits in its call
    for (long at = 0, left = 8 * words, got; left; at += got, left -= got) {
      got = is_sender ? write(stream[1], (char *)me.buffer + at, left) : recv(stream[0], (char *)me.buffer + at, left, MSG_WAITALL);
      if (!CHECK("P19", got == left, "a %s a pipe gave %ld of %ld, errno %d", is_sender ? "write to" : "receipt from", got, left, errno) && got <= 0) _exit(98);
    }
    while (right < words && me.buffer[right] == (me.step + right) * ODD) right++;
    CHECK("B4", right == words, "word %ld of a message is not what was sent", right), times_out();
  }
  return 0;
}
static void rain(void) {
  static int rained;
  word rounds;
  if (!me.step) {
    sigset_t all, old;
    rained = MUST(open("rained", O_RDONLY)), MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, stream)), pthread_barrier_init(&barrier, 0, 3);
    sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, &old);
    for (long i = 0; i < 2; i++) CHECK("P12", !pthread_create(&(pthread_t){0}, 0, in_the_rain, (void *)i), "no thread was to be had");
    pthread_sigmask(SIG_SETMASK, &old, 0);
  }
  pthread_barrier_wait(&barrier);
  signal(below(2) ? SIGURG : SIGWINCH, below(2) ? SIG_IGN : SIG_DFL);
  WHOLE(pread(rained, &rounds, 8, 0), 8); // these have been sent, and so ignored
  sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = on_drop, .sa_flags = SA_SIGINFO}, 0), beat(4), signal(SIGUSR1, SIG_IGN);
  CHECK("P19", drop < 0 || drop >= rounds, "a handler that was set after %lu signals got number %d", rounds, drop), drop = -1;
  if (below(2)) mask(SIG_BLOCK, SIGUSR1);
  sleeps(), times_out(), mask(SIG_UNBLOCK, SIGUSR1), rewrite(200);
  pthread_barrier_wait(&barrier);
}
static void pidfds(void) { // as an event loop reaps
  beat(10), rewrite(200);
  if (me.step % 3) return;
  pid_t child = spawn((char *[]){"compute:0:1", "chatty:0:1", "+compute:1:1", "threads:0:1"}[below(4)]);
  int file = MUST(syscall(SYS_pidfd_open, child, 0));
  siginfo_t info = {0};
  MUST(poll(&(struct pollfd){file, POLLIN}, 1, -1));
  MUST(below(2) ? waitid(P_PIDFD, file, &info, WEXITED | WNOHANG | WNOWAIT) : waitid(P_PID, child, &info, WEXITED | WNOHANG | WNOWAIT));
  CHECK("C10", info.si_pid == child, "the pidfd of %d was readable, and a wait gave %d", child, info.si_pid), close(file);
  while (reap()) {}
}
// Its child waits at a FIFO, before its exec, while the user kills this parent. The orphan's replay would repeat the parent's beats, so they leave no mark.
static void doomed(void) {
  is_unwatched = 1, beat(20), rewrite(200);
  if (me.step != 4) return;
  char gate[80], mark[80];
  posix_spawn_file_actions_t actions;
  sprintf(gate, "%s.gate", process), sprintf(mark, "%s.mark", process), MUST(mkfifo(gate, 0600));
  posix_spawn_file_actions_init(before_exec = &actions);
  posix_spawn_file_actions_addopen(&actions, 20, mark, O_WRONLY | O_CREAT, 0644), posix_spawn_file_actions_addopen(&actions, 21, gate, O_RDONLY, 0);
  tell("gate"), spawn("+compute:1:5");
}
// Guard regions come and go below a thread's stack, in its mapping.
enum { GUARD_INSTALL = 102, GUARD_REMOVE, GUARDABLE = 32, STACK = 64 };
static struct { volatile word *area; word held[GUARDABLE]; char is_guard[GUARDABLE]; sigjmp_buf back; } guards;
static void on_fault(int) { siglongjmp(guards.back, 1); }
static int faults(volatile word *place) { return sigsetjmp(guards.back, 1) ? (fesetround(FE_UPWARD), 1) : (*place, 0); } // a handler resets the rounding
static void *above_guards(void *first) {
  static int data;
  me = *(typeof(me) *)first; // it goes on with the first thread's lines
  data = data ?: MUST(open("/home/data", O_RDONLY));
  for (int i = 0; i < 6; i++, beat(3)) {
    word page = below(GUARDABLE);
    volatile word *place = guards.area + page * WORDS;
    int is_guard = guards.is_guard[page], is_refused = below(2) ? faults(place) : pread(data, (word *)place + 1, 8, 0) == -1 && errno == EFAULT;
    if (!CHECK("C11", is_refused == is_guard, "page %lu is %s guard, and acts otherwise", page, is_guard ? "a" : "no")) continue;
    if (!is_guard) CHECK("C11", *place == guards.held[page], "page %lu beside the guards has changed", page), *place = guards.held[page] = mix(me.random);
    if (below(2)) MUST(madvise((word *)place, PAGE, is_guard ? GUARD_REMOVE : GUARD_INSTALL)), guards.is_guard[page] ^= 1, guards.held[page] = 0;
  }
  *(typeof(me) *)first = me;
  return 0;
}
static void guarded(void) {
  pthread_attr_t stack;
  pthread_t one;
  if (!me.step) {
    guards.area = map((GUARDABLE + STACK) * PAGE, MAP_STACK), signal(SIGSEGV, on_fault);
    guards.is_guard[0] = !madvise((word *)guards.area, PAGE, GUARD_INSTALL);
    if (!guards.is_guard[0]) CHECK("P2", errno == EINVAL, "a guard: errno %d", errno), guards.area = 0; // before Linux 6.13
  }
  rewrite(300);
  if (!guards.area) return beat(20);
  pthread_attr_init(&stack), pthread_attr_setstack(&stack, (word *)guards.area, (GUARDABLE + STACK) * PAGE);
  if (pthread_create(&one, &stack, above_guards, &me)) CHECK("P12", 0, "no thread was to be had");
  else pthread_join(one, 0);
}
static void large(void) { // one write and one read of 2 to 32 MB
  beat(20), rewrite(200);
  if (me.step % 16 != 3) return;
  word size = MB / 4 + below(30 * MB / 8), key = mix(me.random), right = 0, *block = map(8 * size, 0);
  int file = MUST(open(".", O_RDWR | O_TMPFILE, 0600));
  for (word i = 0; i < size; i++) block[i] = (key + i) * ODD;
  WHOLE(write(file, block, 8 * size), 8 * size), memset(block, 0, 8 * size), WHOLE(pread(file, block, 8 * size, 0), 8 * size);
  while (right < size && block[right] == (key + right) * ODD) right++;
  CHECK("P20", right == size, "word %lu of %lu reads back differently", right, size), WHOLE(lseek(file, 0, SEEK_CUR), 8 * size);
  close(file), munmap(block, 8 * size);
}

#define HABIT(name) {#name, name}
static const struct { const char *name; void (*act)(void); } HABITS[] = {
    HABIT(compute), HABIT(chatty), HABIT(bulk), HABIT(source), HABIT(sink), HABIT(checkpoint), HABIT(locks), HABIT(shared), HABIT(handler), HABIT(sigwaits),
    HABIT(timers), HABIT(clocks), HABIT(sleeps), HABIT(reader), HABIT(renamed), HABIT(grow), HABIT(populate), HABIT(threads), HABIT(forks), HABIT(execs),
    HABIT(spawns), HABIT(ticking), HABIT(heap), HABIT(memmap), HABIT(team), HABIT(looks), HABIT(entropy),
    HABIT(rain), HABIT(pidfds), HABIT(doomed), HABIT(guarded), HABIT(large), HABIT(browses),
    HABIT(imports), HABIT(table), HABIT(turns), HABIT(pool), HABIT(races), HABIT(hoards), HABIT(rewrites)};

static void work(const char *spec) {
  char name[20], state[200];
  long steps, number = 0;
  sscanf(spec, "%[a-z]:%lu:%ld", name, &goal, &steps), goal = pages + goal * MB / PAGE;
  while (strcmp(HABITS[number].name, name)) number++;
  void (*act)(void) = HABITS[number].act;
  step(), tell(name);
  if (!strstr("source sink timers sleeps threads execs rain pidfds guarded turns races", name) && !below(4)) tick(200000); // as for a display of progress
  if (act != grow && act != populate) grow_to(goal);
  while (me.step < steps && (act == sink || (act == threads && me.step % 8) || access("/home/stop", F_OK))) {
    act(), step(), me.step++;
    if (act == threads) steps = (steps + 7) / 8 * 8;
    if (act != execs || me.step % 10) continue;
    sprintf(state, "%ld %ld %ld %u %lu", me.lines, me.piped, me.step, me.past, beats);
    MUST(execl("/home/client", "/home/client", process, "again", spec, state, NULL));
  }
  if (act == handler || act == sigwaits) take_signals();
  if (act == source && stream[1]) close(stream[1]);
  while (reap()) {}
  finish();
}

int main(int count, char **words) {
  if (!strcmp(words[1], "owner")) { // client owner MEGABYTES: takes a core, and 100 MB a second
    for (long left = atol(words[2]); ; left--)
      for (long end = (left > 0 && memset(map(MB, 0), 1, MB), now(CLOCK_MONOTONIC) + 10000000); now(CLOCK_MONOTONIC) < end;) {}
  }
  card = mmap((void *)0x200000000, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  become(words[1]), fesetround(FE_UPWARD);
  memory = map((size_t)MOST_PAGES * PAGE, MAP_NORESERVE), version = map(MOST_PAGES * 8, 0);
  signal(SIGUSR1, SIG_IGN), signal(SIGUSR2, SIG_IGN);
  sigaddset(&queued, SIGRTMIN), sigprocmask(SIG_BLOCK, &queued, 0);
  sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = on_queued, .sa_flags = SA_SIGINFO | SA_RESTART}, 0);
  if (!strcmp(words[2], "again")) sscanf(words[4], "%ld %ld %ld %u %lu", &me.lines, &me.piped, &me.step, &me.past, &beats), work(words[3]);
  step(), tell("leader"), grow_to(atol(words[2]) * MB / PAGE);
  for (int i = 3; i < count; i++) spawn(words[i]);
  while (reap()) {}
  finish();
}
