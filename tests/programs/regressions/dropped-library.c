// A program may drop clean pages of the C library, also after a call there has become frequent and has been patched.
//
// $ roam run --on n1
// $ roam run --on n1 --patch-libc
//
// Makes a call of the C library often, and then drops that library's pages one by one with madvise, as a program that
// wants to look small may. The kernel reads each from the file again, and the call goes on working.
#include <link.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static long first_page, end;

static int find_code(struct dl_phdr_info *library, size_t size, void *unused) {
    for (const Elf64_Phdr *part = library->dlpi_phdr; part < library->dlpi_phdr + library->dlpi_phnum; part++)
        if (strstr(library->dlpi_name, "libc.so") && part->p_type == PT_LOAD && part->p_flags & PF_X)
            first_page = library->dlpi_addr + part->p_vaddr, end = first_page + part->p_memsz;
    return 0;
}

int main(void) {
    uid_t uid = getuid();
    long wrong = 0;
    dl_iterate_phdr(find_code, NULL);
    for (long page = (end - 1) & -4096; page >= first_page; page -= 4096) {
        for (int call = 0; call < 40; call++) wrong += getuid() != uid;
        if (madvise((void *)page, 4096, MADV_DONTNEED)) return 2;
    }
    printf("%ld calls were wrong\n", wrong);
    return wrong != 0;
}
