// For cases about io_uring: a ring with room for one request.
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

// Returns a new ring, in whose queue this request waits to be submitted, or -1 if there is no io_uring.
static int ring_with(struct io_uring_sqe request) {
    struct io_uring_params layout = {0};
    int ring = syscall(SYS_io_uring_setup, 1, &layout);
    if (ring < 0) return -1;
    // The queue's one slot already names the first request.
    char *queue = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    *(struct io_uring_sqe *)mmap(NULL, sizeof request, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES) = request;
    *(volatile unsigned *)(queue + layout.sq_off.tail) = 1;
    return ring;
}
