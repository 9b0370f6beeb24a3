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

# Tells the runner that the program is about to learn something. It stores only if it must, since all threads share the word.
.macro inform
    cmp byte ptr [rip + roam_stub_start + {uninformed}], 0
    je 3f
    mov byte ptr [rip + roam_stub_start + {uninformed}], 0
3:
.endm

# Reads the clock whose ID is in edi: seconds in rax, nanoseconds in rdx. Jumps to \ask if the runner has not published it.
.macro read_clock ask
    mov r9d, edi
    imul r9, r9, {line}
    lea rax, [rip + roam_stub_start + {clocks}]
    add r9, rax
    cmp qword ptr [r9], 0
    je \ask
    cmp byte ptr [rip + roam_stub_start + {clocks_closed}], 0
    jne \ask
    mov eax, {clock_gettime}
    mov edi, {raw_clock}
    lea rsi, [rsp - 40]
    syscall
    inform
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
    # Room for a patch.
    .byte 0x0f, 0x1f, 0x84, 0, 0, 0, 0, 0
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
