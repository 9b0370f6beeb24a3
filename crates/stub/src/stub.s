.pushsection .rodata.roam_stub, "a"
.balign 16

# Makes the labelled place known to code.rs.
.macro site name
    .globl roam_stub_\name
    .hidden roam_stub_\name
    roam_stub_\name:
.endm

# Loads a call from the seven words at \at.
.macro load_call at
    mov rax, [\at]
    mov rdi, [\at + 8]
    mov rsi, [\at + 16]
    mov rdx, [\at + 24]
    mov r10, [\at + 32]
    mov r8, [\at + 40]
    mov r9, [\at + 48]
.endm

# A stand-in for a vDSO function first saves the arguments that it may change, so that it can be undone.
.macro function name
    site \name
    mov [rsp - 8], rdi
    mov [rsp - 16], rsi
    mov [rsp - 24], rcx
.endm

# Reads the clock whose ID is in edi: seconds in rax, nanoseconds in rdx.
.macro read_clock
    mov r9d, edi
    imul r9, r9, {line}
    lea rax, [rip + roam_stub_start + {clocks}]
    add r9, rax
    mov eax, {clock_gettime}
    mov edi, {raw_clock}
    lea rsi, [rsp - 40]
    syscall
    imul rax, [rsp - 40], 1000000000
    add rax, [rsp - 32]
    mov rdx, rax
    shr rdx, {drift_shift}
    sub rax, rdx
    add rax, [r9]
    cmp rax, [r9 + 8]
    cmovb rax, [r9 + 8]
    # Divides by a billion, which is 2^9 times 5^9.
    mov rcx, rax
    shr rax, 9
    mov rdx, 0x44b82fa09b5a53
    mul rdx
    shr rdx, 11
    mov rax, rdx
    imul rdx, rdx, -1000000000
    add rdx, rcx
.endm

# Makes the call for real. Being outside the gate, it goes to the runner.
.macro ask nr
    mov eax, \nr
    syscall
    ret
.endm

site start

# ---- The gate: from here a body's filter allows a few more calls.

# Runs r12 calls from the list at rbx.
site script
    load_call rbx
    syscall
    mov [rbx + 56], rax
    add rbx, 64
    dec r12
    jnz roam_stub_script
    jmp roam_stub_halt

# Makes the call in the registers and leaves its result in r12.
site call
    syscall
site called
    mov r12, rax
    jmp roam_stub_halt

function clock_gettime
    cmp edi, {clock_ids}
    jae .Lnot_kept
    mov eax, edi
    imul rax, rax, {line}
    lea rdx, [rip + roam_stub_start + {clocks}]
    cmp qword ptr [rdx + rax], 0
    je .Lnot_kept
    read_clock
    mov rsi, [rsp - 16]
    mov [rsi], rax
    mov [rsi + 8], rdx
    xor eax, eax
    ret
.Lnot_kept:
    jmp .Lask_clock_gettime

function gettimeofday
    test rsi, rsi
    jnz .Lask_gettimeofday
    test rdi, rdi
    jz .Lask_gettimeofday
    mov edi, {wall_clock}
    read_clock
    mov rdi, [rsp - 8]
    mov [rdi], rax
    imul rdx, rdx, 274877907
    shr rdx, 38
    mov [rdi + 8], rdx
    xor eax, eax
    ret

function time
    mov edi, {coarse_wall_clock}
    read_clock
    mov rdi, [rsp - 8]
    test rdi, rdi
    jz .Ltime_done
    mov [rdi], rax
.Ltime_done:
    ret

# ---- The end of the gate.

function clock_getres
    ask {clock_getres}

function getcpu
    ask {getcpu}

function getrandom
    # Declines to set up a generator inside the process, so that the C library uses the call.
    mov rax, -{enosys}
    cmp r8, -1
    je .Lgetrandom_done
    mov eax, {getrandom}
    syscall
.Lgetrandom_done:
    ret

# The ends of two of the functions above.
.Lask_clock_gettime:
site clock_gettime_tail
    ask {clock_gettime}
.Lask_gettimeofday:
site gettimeofday_tail
    ask {gettimeofday}
site functions_end

# Both filters turn this call into a ptrace stop: a way to stop that involves no signal.
site halt
    mov eax, {halt_call}
    syscall
site halted
    jmp roam_stub_halt

# A deputy thread's whole life. rbx is its mailbox.
site serve
    mov edx, [rbx + {state}]
    cmp edx, {posted}
    je .Lposted
    mov eax, {futex}
    mov rdi, rbx
    mov esi, {futex_wait}
    xor r10d, r10d
    syscall
    jmp roam_stub_serve
.Lposted:
    load_call rbx + {call}
    cmp eax, {change_call}
    jae roam_stub_access
site serving
    syscall
site served
    mov [rbx + {result}], rax
    # An exchange, so that the keeper cannot both miss this and be missed in the next line.
    mov edx, {done}
    xchg [rbx + {state}], edx
site delivered
    cmp dword ptr [rbx + {polled}], 0
    jne roam_stub_serve
    lea rdi, [rip + roam_stub_start + {doorbell}]
    lock inc dword ptr [rdi]
    mov eax, {futex}
    mov esi, {futex_wake}
    mov edx, 1
    syscall
    jmp roam_stub_serve

# Applies an access::Change to a word of shared memory, and leaves what the word held in rax. Only the exchange has an
# effect, so a thread that is stopped anywhere else can be taken out as if it had not begun.
site access
    xor r11d, r11d
    cmp eax, {exchange_call}
    cmove r11, rsi
    mov rax, [rdi]
    test rsi, rsi
    jz roam_stub_served
.Lchange:
    mov rcx, rax
    xor rcx, r9
    test rcx, r11
    jnz roam_stub_served
    mov rcx, rax
    and rcx, rdx
    xor rcx, r10
    add rcx, r8
    xor rcx, rax
    and rcx, rsi
    xor rcx, rax
    lock cmpxchg [rdi], rcx
site changed
    jz roam_stub_served
    jmp .Lchange
site access_end

# In a body: room for one instruction of the program's, which the runner has pointed at a copy of its operand.
site redirected
    .skip 16, 0xcc

site end
.purgem site
.purgem load_call
.purgem function
.purgem read_clock
.purgem ask
.popsection
