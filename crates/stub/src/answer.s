# Answers a call inside the process, if the runner has published how. answer.rs has the layouts, and takes a thread out.
#
# It is entered in place of a `syscall` instruction, with rcx pointing at a real one. It jumps there if it cannot answer,
# and past it if it can. Like the instruction, it changes only rax, rcx and r11, and uses none of the stack.
# Its variables are in the one frame that the process has. A thread that finds that taken leaves its call to the runner.

.macro saved_argument register, index
    mov \register, [rip + roam_stub_start + {f_args} + 8 * \index]
.endm

# Gives the program its flags and registers back, except rax.
.macro restore
    mov r11, [rip + roam_stub_start + {f_flags}]
    mov eax, r11d
    # Overflows if the overflow flag was set. sahf brings back the others.
    and ah, 8
    add ah, 0x78
    mov ah, al
    sahf
    saved_argument rdi, 0
    saved_argument rsi, 1
    saved_argument rdx, 2
    saved_argument r10, 3
    saved_argument r8, 4
    saved_argument r9, 5
    mov rcx, [rip + roam_stub_start + {f_return}]
.endm

# Leaves the reading of the host's clock with the ID in edi in rax, in nanoseconds.
.macro read_host_clock
    mov eax, {clock_gettime}
    lea rsi, [rip + roam_stub_start + {f_scratch}]
    syscall
    test rax, rax
    jnz roam_stub_answer_declined
    imul rax, [rsi], 1000000000
    add rax, [rsi + 8]
.endm

# Adds the whole seconds in the `timeval` at this offset from rsi to its seconds.
.macro carry_microseconds at
    cmp qword ptr [rsi + \at + 8], 1000000
    jb 2f
    sub qword ptr [rsi + \at + 8], 1000000
    inc qword ptr [rsi + \at]
2:
.endm

site answer
    mov r11, rcx
    mov ecx, 1
    xchg ecx, [rip + roam_stub_start + {f_lock}]
site answer_tried
    jrcxz roam_stub_answer_locked
    jmp r11
site answer_locked
    mov [rip + roam_stub_start + {f_args}], rdi
    mov [rip + roam_stub_start + {f_result}], rax
    mov [rip + roam_stub_start + {f_nr}], rax
    mov [rip + roam_stub_start + {f_return}], r11
site answer_began
    mov eax, {gettid}
    syscall
    mov [rip + roam_stub_start + {f_flags}], r11
    mov [rip + roam_stub_start + {f_args} + 8], rsi
    mov [rip + roam_stub_start + {f_args} + 16], rdx
    mov [rip + roam_stub_start + {f_args} + 24], r10
    mov [rip + roam_stub_start + {f_args} + 32], r8
    mov [rip + roam_stub_start + {f_args} + 40], r9
site answer_saved

    # Finds this thread's entry for the call. From here on r9 is the table, and r8 the entry.
    mov r10, rax
    lea r9, [rip + roam_stub_start + {table}]
    lea r8, [r9 + {entries} - {entry_len}]
.Lnext_entry:
    add r8, {entry_len}
    mov rax, [r8 + {e_tid}]
    test rax, rax
    jz roam_stub_answer_declined
    cmp rax, r10
    jne .Lnext_entry
    mov rax, [rip + roam_stub_start + {f_nr}]
    cmp rax, [r8 + {e_nr}]
    jne .Lnext_entry
    xor ecx, ecx
.Lnext_argument:
    mov rax, [r9 + 8 * rcx + {f_args} - {table}]
    and rax, [r8 + 8 * rcx + {e_masks}]
    cmp rax, [r8 + 8 * rcx + {e_args}]
    jne .Lnext_entry
    inc ecx
    cmp ecx, 6
    jb .Lnext_argument
    mov rcx, [r8 + {e_path_argument}]
    cmp rcx, 6
    jae .Lfound
    mov rsi, [r9 + 8 * rcx + {f_args} - {table}]
    xor ecx, ecx
.Lnext_letter:
    movzx eax, byte ptr [rsi + rcx]
    cmp al, [r8 + rcx + {e_path}]
    jne .Lnext_entry
    inc ecx
    test al, al
    jnz .Lnext_letter

    # The entry holds while its guard has the same serial number, and the cache the same generation.
.Lfound:
    mov rax, [r8 + {e_guard}]
    mov rax, [r9 + rax]
    mov [rip + roam_stub_start + {f_guard}], rax
    shr rax, {position_bits}
    cmp rax, [r8 + {e_serial}]
    jne roam_stub_answer_declined
    cmp qword ptr [r8 + {e_generation}], 0
    je .Lholds
    mov edi, {boot_clock}
    read_host_clock
    cmp rax, [rip + roam_stub_start + {lease_end}]
    jae roam_stub_answer_declined
    mov rax, [rip + roam_stub_start + {evictions}]
    mov [rip + roam_stub_start + {f_evictions}], rax
    mov rax, [r8 + {e_generation}]
    cmp rax, [rip + roam_stub_start + {generation}]
    jne roam_stub_answer_declined
.Lholds:
    mov rax, [r8 + {e_result}]
    mov [rip + roam_stub_start + {f_result}], rax
    # The position, for the kinds that have one.
    mov r10, [rip + roam_stub_start + {f_guard}]
    shl r10, 64 - {position_bits}
    shr r10, 64 - {position_bits}
    mov rax, [r8 + {e_kind}]
    cmp eax, {k_read}
    je .Lread
    cmp eax, {k_read_at}
    je .Lread_at
    cmp eax, {k_seek}
    je .Lseek
    cmp eax, {k_usage}
    je .Lusage
    cmp eax, {k_cpu_clock}
    je .Lcpu_clock
    lea rsi, [r8 + {e_data}]

    # Copies the call's output from rsi.
.Loutput:
    mov rcx, [r8 + {e_output_argument}]
    mov rdi, [r9 + 8 * rcx + {f_args} - {table}]
    mov rcx, [r8 + {e_output_len}]
.Lnext_word:
    cmp rcx, 8
    jb .Lnext_byte
    mov rax, [rsi]
    mov [rdi], rax
    add rsi, 8
    add rdi, 8
    sub rcx, 8
    jmp .Lnext_word
.Lnext_byte:
    test rcx, rcx
    jz roam_stub_answer_done
    dec rcx
    mov al, [rsi + rcx]
    mov [rdi + rcx], al
    jmp .Lnext_byte

.Lcpu_clock:
    saved_argument rdi, 0
    read_host_clock
    add rax, [r8 + {e_data}]
    xor edx, edx
    mov ecx, 1000000000
    div rcx
    mov [rsi], rax
    mov [rsi + 8], rdx
    jmp .Loutput

    # The sum of two `rusage`s, as in `Usage::added_to`.
.Lusage:
    mov eax, {getrusage}
    saved_argument rdi, 0
    lea rsi, [rip + roam_stub_start + {f_scratch}]
    syscall
    test rax, rax
    jnz roam_stub_answer_declined
    # The host's disk is nothing to the program.
    mov [rsi + 8 * 11], rax
    mov [rsi + 8 * 12], rax
    # The peak of resident memory is the larger of the two.
    mov rdx, [rsi + 8 * 4]
    cmp rdx, [r8 + {e_data} + 8 * 4]
    cmovb rdx, [r8 + {e_data} + 8 * 4]
    mov ecx, 18
.Lnext_counter:
    mov rax, [r8 + 8 * rcx + {e_data} - 8]
    add [rsi + 8 * rcx - 8], rax
    dec ecx
    jnz .Lnext_counter
    mov [rsi + 8 * 4], rdx
    carry_microseconds 0
    carry_microseconds 16
    jmp .Loutput

.Lseek:
    saved_argument rdx, 2
    xor ecx, ecx
    cmp edx, 1
    cmove rcx, r10
    cmp edx, 2
    cmove rcx, [r8 + {e_file_len}]
    ja roam_stub_answer_declined
    add rcx, [rip + roam_stub_start + {f_args} + 8]
    cmp rcx, [r8 + {e_file_len}]
    ja roam_stub_answer_declined
    mov [rip + roam_stub_start + {f_result}], rcx
    sub rcx, r10
    jmp .Lmove_position

.Lread_at:
    saved_argument r10, 3
.Lread:
    saved_argument rsi, 1
    saved_argument rdx, 2
    # The kernel refuses a buffer that reaches past the program's addresses, however little of it would be filled.
    mov rax, {user_end}
    sub rax, rsi
    jb roam_stub_answer_declined
    cmp rdx, rax
    ja roam_stub_answer_declined
    mov rax, [r8 + {e_file_len}]
    sub rax, r10
    jb roam_stub_answer_declined
    cmp rdx, rax
    cmova rdx, rax
    cmp rdx, {longest_read}
    ja roam_stub_answer_declined
    mov [rip + roam_stub_start + {f_result}], rdx
    test rdx, rdx
    jz roam_stub_answer_done
    add r10, [r8 + {e_file_start}]
    mov rcx, r10
    shr rcx, {block_bits}
    lea rdi, [r10 + rdx - 1]
    shr rdi, {block_bits}
    lea r11, [rip + roam_stub_start + {tags}]
.Lnext_block:
    mov eax, ecx
    and eax, {tag_count} - 1
    cmp rcx, [r11 + 8 * rax]
    jne roam_stub_answer_declined
    inc rcx
    cmp rcx, rdi
    jbe .Lnext_block
    mov eax, {pread}
    mov edi, {contents}
    syscall
    cmp rax, rdx
    jne roam_stub_answer_declined
    mov rax, [rip + roam_stub_start + {f_evictions}]
    cmp rax, [rip + roam_stub_start + {evictions}]
    jne roam_stub_answer_declined
    cmp qword ptr [r8 + {e_kind}], {k_read_at}
    je roam_stub_answer_done
    mov rcx, rdx

    # Adds rcx to the position, unless another thread has moved it or the runner has taken it back.
.Lmove_position:
    mov rax, [rip + roam_stub_start + {f_guard}]
    add rcx, rax
    mov rdx, [r8 + {e_guard}]
    lock cmpxchg [r9 + rdx], rcx
site answer_exchanged
    jne roam_stub_answer_declined

site answer_done
    inform
    lock inc qword ptr [r9 + {count_of_calls}]
    cmp qword ptr [r8 + {e_kind}], {k_read}
    jb .Lcounted
    mov rax, [rip + roam_stub_start + {f_result}]
    lock inc qword ptr [r9 + {count_of_reads}]
    lock add [r9 + {count_of_bytes}], rax
.Lcounted:
    restore
    mov rax, [rip + roam_stub_start + {f_result}]
    lea rcx, [rcx + 2]
    jmp roam_stub_answer_unlocking

site answer_declined
    restore
    mov rax, [rip + roam_stub_start + {f_nr}]
site answer_unlocking
    mov dword ptr [rip + roam_stub_start + {f_lock}], 0
    jmp rcx
site answer_end

.purgem saved_argument
.purgem restore
.purgem read_host_clock
.purgem carry_microseconds
