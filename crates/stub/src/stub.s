# The rest of the stub, after start.s and answer.s. It begins inside the gate, with the stand-ins for the vDSO.

function clock_gettime
    cmp edi, {clock_ids}
    jae .Lask_clock_gettime
    read_clock .Lonto_tape
    mov rsi, [rsp - 16]
    mov [rsi], rax
    mov [rsi + 8], rdx
    xor eax, eax
    ret
.Lonto_tape:
    cmp rdi, {clock_ids}
    jae .Lask_clock_gettime
    mov r8, [rip + roam_stub_start + {tape_count}]
    cmp r8, [rip + roam_stub_start + {tape_limit}]
    jae .Lask_clock_gettime
    add edi, {tape_first_line}
    read_clock .Lnot_for_tape
    mov rsi, [rsp - 16]
    mov [rsi], rax
    mov [rsi + 8], rdx
    and r8d, {tape_slot_count} - 1
    shl r8d, 4
    lea r9, [rip + roam_stub_start + {tape_slots}]
    mov [r9 + r8], rax
    mov [r9 + r8 + 8], edx
    mov edx, [rsp - 8]
    mov [r9 + r8 + 12], edx
    xor eax, eax
    inc qword ptr [rip + roam_stub_start + {tape_count}]
site taped
    ret
.Lnot_for_tape:
    mov rdi, [rsp - 8]
    jmp .Lask_clock_gettime

function gettimeofday
    test rsi, rsi
    jnz .Lask_gettimeofday
    test rdi, rdi
    jz .Lask_gettimeofday
    mov edi, {wall_clock}
    read_clock .Lask_gettimeofday
    mov rdi, [rsp - 8]
    mov [rdi], rax
    imul rdx, rdx, 274877907
    shr rdx, 38
    mov [rdi + 8], rdx
    xor eax, eax
    ret

function time
    mov edi, {coarse_wall_clock}
    read_clock .Lask_time
    # Home's coarse clock lies between this one and the fine one. If a second ends between them, only home can tell.
    cmp edx, 900000000
    jb .Ltime_known
    mov r8, rax
    mov edi, {wall_clock}
    read_clock .Lask_time
    cmp rax, r8
    jne .Lask_time
.Ltime_known:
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

# The ends of three of the functions above.
.Lask_clock_gettime:
site clock_gettime_tail
    ask {clock_gettime}
.Lask_gettimeofday:
site gettimeofday_tail
    mov rdi, [rsp - 8]
    ask {gettimeofday}
.Lask_time:
site time_tail
    mov rdi, [rsp - 8]
    ask {time}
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
    cmp qword ptr [rbx + {sequel}], {take}
    jne .Lfinished
    test rax, rax
    jz .Lwoken
    cmp rax, -{eagain}
    je .Lwoken
.Lfinished:
    mov r12, rax
    # From here on the result is in r12.
site looking
    mov rdi, [rbx + {sequel}]
    cmp rdi, {take}
    jbe .Llooked
    # Requeues nobody if the value is zero, and fails if not. Unlike a load, that cannot raise a signal.
    mov eax, {futex}
    mov esi, {futex_compare}
    xor edx, edx
    xor r10d, r10d
    mov r8, rdi
    xor r9d, r9d
    syscall
    mov [rbx + {look}], rax
.Llooked:
    mov [rbx + {result}], r12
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
    mov r12d, eax
    xor r11d, r11d
    cmp eax, {exchange_call}
    cmove r11, rsi
    je .Lplain
    cmp eax, {change_call}
    jne .Lload
.Lplain:
    test rsi, rsi
    jz .Lload
    # tmpfs sets a file's times only if a page's first fault is for a store.
    lock or qword ptr [rdi], 0
.Lload:
    mov rax, [rdi]
    test rsi, rsi
    jz .Lfinished
.Lchange:
    cmp r12d, {post_call}
    je .Lpost
    test eax, eax
    jnz .Lcompare
    cmp r12d, {take_call}
    je .Lempty
.Lcompare:
    mov rcx, rax
    xor rcx, r9
    test rcx, r11
    jnz .Lfinished
    mov rcx, rax
    and rcx, rdx
    xor rcx, r10
    add rcx, r8
    xor rcx, rax
    and rcx, rsi
    xor rcx, rax
.Lexchange:
    lock cmpxchg [rdi], rcx
site changed
    jz .Lfinished
    jmp .Lchange
.Lempty:
    cmp qword ptr [rbx + {sequel}], {take}
    je .Lposted
    jmp .Lfinished
.Lwoken:
    mov eax, {take_call}
    mov rsi, -1
    mov rdx, rsi
    xor r10d, r10d
    mov r8, -{taken_by_waiter}
    jmp roam_stub_access
.Lpost:
    lea rcx, [rax + 1]
    cmp rax, {full}
    jb .Lexchange
    # There are waiters. The kernel adds and wakes in one call, so that no signal or move can come between the two. But it would
    # not stop at the greatest value.
    cmp eax, {full} / 2
    jae .Lfinished
    mov esi, [rdi + {scope}]
    and esi, {futex_private}
    xor esi, {futex_private} | {futex_wake_op}
    mov eax, {futex}
    jmp roam_stub_serving
site access_end

# In a body: room for one instruction of the program's, which the runner has pointed at a copy of its operand.
site redirected
    .skip 16, 0xcc

site end
.purgem site
.purgem load_call
.purgem function
.purgem read_clock
.purgem inform
.purgem ask
.popsection
