// An instruction does the same to shared memory as to private memory: the same bytes, registers and flags.
#include "check.h"

enum { ROOM = 192, ARITHMETIC_FLAGS = 0x8d5, BULK = 600000 };

typedef struct {
    uint64_t rax, rcx, flags;
    uint8_t vector[16];
} State;

typedef void Case(char *operand, State *state);

static struct {
    const char *name, *needs;
    Case *run;
    int offset;
} cases[128];
static int case_count;

// Runs with the operand's address in rdi, a mask in k1 where there is one, and the carry flag set.
#define CASE_NAMED(name, feature, at, code) \
    static void name(char *operand, State *state) { \
        __asm__ volatile("lea -128(%%rsp), %%rsp; movdqu (%4), %%xmm0; cmp %%eax, %%eax; stc\n" code \
                         "\npushf; pop %2; movdqu %%xmm0, (%4); lea 128(%%rsp), %%rsp" \
                         : "+a"(state->rax), "+c"(state->rcx), "=&d"(state->flags), "+D"(operand) \
                         : "b"(state->vector) \
                         : "xmm0", "xmm1", "memory", "cc"); \
    } \
    __attribute__((constructor)) static void add_##name(void) { \
        __builtin_cpu_init(); \
        if (__builtin_cpu_supports(feature)) cases[case_count++] = (typeof(*cases)){code, feature, name, at}; \
    }
#define JOIN(one, other) one##other
#define NUMBERED(number) JOIN(case_, number)
#define EXPANDED(...) CASE_NAMED(__VA_ARGS__)
#define WITH(feature, at, code) EXPANDED(NUMBERED(__COUNTER__), feature, at, code)
#define CASE(at, code) WITH("sse2", at, code)
#define EVERY_SIZE(instruction) \
    CASE(3, instruction " %%ch, (%%rdi)") \
    CASE(2, instruction " %%cx, (%%rdi)") \
    CASE(4, instruction " %%ecx, (%%rdi)") \
    CASE(8, instruction " %%rcx, (%%rdi)")

EVERY_SIZE("mov")
EVERY_SIZE("xchg")
EVERY_SIZE("lock xadd")
EVERY_SIZE("lock cmpxchg")
EVERY_SIZE("mov (%%rdi), %%rax; lock cmpxchg")
EVERY_SIZE("lock sub")
EVERY_SIZE("cmp")
CASE(1, "mov (%%rdi), %%al")
CASE(2, "movzwl (%%rdi), %%eax")
CASE(5, "movsbq (%%rdi), %%rax")
CASE(5, "mov (%%rdi), %%rax")
CASE(61, "mov %%rax, (%%rdi)")
CASE(0, "movq $-2, (%%rdi)")
CASE(0, "mov %%rdi, (%%rdi); sub %%rdi, (%%rdi)")
CASE(0, "mov $3, %%ecx; add 8(%%rdi, %%rcx, 8), %%rcx")
CASE(4, "lock addl $-7, (%%rdi)")
CASE(1, "lock adc %%cx, (%%rdi)")
CASE(0, "lock sbb %%ecx, (%%rdi)")
CASE(6, "lock incw (%%rdi)")
CASE(0, "movb $0, (%%rdi); lock decb (%%rdi)")
CASE(2, "lock negl (%%rdi)")
CASE(7, "lock notb (%%rdi)")
CASE(4, "lock and %%ecx, (%%rdi)")
CASE(0, "lock or %%cx, (%%rdi)")
CASE(0, "lock xorq $0x55, (%%rdi)")
CASE(4, "mov $17, %%ecx; lock bts %%ecx, (%%rdi); lock btr %%ecx, (%%rdi); lock btcl $3, (%%rdi)")
CASE(0, "push (%%rdi); pop %%rax")
CASE(0, "cmovc (%%rdi), %%rax; setc 9(%%rdi)")
CASE(0, "imul (%%rdi), %%rcx; test %%rcx, %%rcx")
CASE(0, "movss %%xmm0, (%%rdi); addsd 8(%%rdi), %%xmm0")
CASE(16, "pxor (%%rdi), %%xmm0; movntdq %%xmm0, 16(%%rdi); sfence")
CASE(0, "mov $0xa5a5a5a5, %%eax; movd %%eax, %%xmm0; movups %%xmm0, 3(%%rdi)")
CASE(0, "fld1; fildl (%%rdi); fstpt 16(%%rdi); fistpl 4(%%rdi)")
CASE(3, "mov $9, %%ecx; rep stosl; stosb")
WITH("avx", 7, "vmovdqu (%%rdi), %%ymm1; vmovdqu %%ymm1, 40(%%rdi); vzeroupper")
WITH("avx", 0, "vmaskmovps %%xmm0, %%xmm0, (%%rdi); vbroadcastss 4(%%rdi), %%xmm0")
WITH("avx512bw", 1, "kmovq %%rcx, %%k1; vmovdqu8 (%%rdi), %%zmm16; vmovdqu8 %%zmm16, 64(%%rdi)%{%%k1%}")
WITH("avx512bw", 0, "kmovq %%rcx, %%k1; vpcmpeqb (%%rdi), %%zmm0, %%k2%{%%k1%}; kmovq %%k2, %%rax")

static void compare(int index, char *private, char *shared) {
    State states[2];
    char *memories[] = {private, shared}, bytes[2][ROOM];
    for (int i = 0; i < 2; i++) {
        fill(&states[i], sizeof *states, index);
        fill(bytes[i], ROOM, ~index);
        memcpy(memories[i], bytes[i], ROOM);
        cases[index].run(memories[i] + cases[index].offset, &states[i]);
        memcpy(bytes[i], memories[i], ROOM);
        states[i].flags &= ARITHMETIC_FLAGS;
    }
    if (memcmp(&states[0], &states[1], sizeof *states)) FAIL("`%s` leaves other registers", cases[index].name);
    if (memcmp(bytes[0], bytes[1], ROOM)) FAIL("`%s` leaves other bytes", cases[index].name);
}

static void move_bytes(char *to, const char *from, size_t length) {
    __asm__ volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(length) : : "memory");
}

// The shared pages lie between private ones, and the copies run across both edges.
static void copy_in_bulk(void) {
    char *area = map_anonymous(MB), *private = map_anonymous(MB), *start = area + PAGE - 5;
    OK(mmap(area + PAGE, 128 * PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    fill(private, BULK, 1);
    move_bytes(start, private, BULK);
    move_bytes(private + 1, start, BULK);
    CHECK(is_filled(private + 1, BULK, 1));

    // A copy onto its own end repeats the pattern.
    move_bytes(area + PAGE + 1000, area + PAGE, 3000);
    move_bytes(private, area + PAGE, 4000);
    for (int i = 0; i < 3000; i++) EQ(private[i + 1000], private[i]);
}

int main(void) {
    char *private = map_anonymous(PAGE), *shared = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    for (int index = 0; index < case_count; index++) compare(index, private, shared);
    copy_in_bulk();
    return passed();
}
