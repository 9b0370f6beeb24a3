// Hundreds of megabytes that do not compress, and that are rewritten and checked all the time.
// A page's bytes follow from its version, so one that is stale, torn or in the wrong place shows.
#pragma once

#include "entry.h"

#include <sys/mman.h>

enum { PAGE_BYTES = 4096, PAGE_WORDS = 512, PAGES_PER_MB = 256 };

struct dataset {
    u64 seed, pages, filled, checked, rewrites, (*words)[PAGE_WORDS];
    // 0 stands for a page of zeros.
    u64 *versions;
};

static struct dataset open_dataset(u64 token, u64 seed, u64 megabytes) {
    struct dataset data = {.seed = seed, .pages = megabytes * PAGES_PER_MB};
    data.words = mmap(NULL, data.pages * PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    data.versions = calloc(data.pages, sizeof(u64));
    EXPECT(token, data.words != MAP_FAILED && data.versions);
    return data;
}

static void close_dataset(u64 token, struct dataset *data) {
    if (data->pages) EXPECT(token, !munmap(data->words, data->pages * PAGE_BYTES));
    free(data->versions);
    *data = (struct dataset){0};
}

static void make_page(const struct dataset *data, u64 page, u64 *words) {
    u64 x = mix(mix(data->seed + page) + data->versions[page]), factor = data->versions[page] ? 0x94d049bb133111eb : 0;
    for (int i = 0; i < PAGE_WORDS; i++, x += 0x9e3779b97f4a7c15) words[i] = (x ^ x >> 29) * factor;
}

static void check_page(u64 token, const struct dataset *data, u64 page) {
    u64 due[PAGE_WORDS];
    make_page(data, page, due);
    EXPECT(token, !memcmp(due, data->words[page], PAGE_BYTES));
}

// Goes on where the last call stopped.
static void check_pages(u64 token, struct dataset *data, u64 count) {
    while (data->filled && count--) check_page(token, data, data->checked++ % data->filled);
}

static void fill_pages(u64 token, struct dataset *data, u64 count) {
    for (; count && data->filled < data->pages; count--, data->filled++) {
        data->versions[data->filled] = token;
        make_page(data, data->filled, data->words[data->filled]);
    }
}

// Most pages are stored to. A few are given back or zeroed, and with a `file` the others are read in from there.
static void rewrite_page(u64 token, struct dataset *data, int file) {
    u64 chance = mix(token + ++data->rewrites), way = (chance >> 48) % 256, words[PAGE_WORDS];
    // Half of the writes go to a sixteenth of the pages.
    u64 page = (chance >> 1) % (chance % 2 ? data->filled : data->filled / 16 + 1);
    check_page(token, data, page);
    data->versions[page] = way < 2 ? 0 : chance | 1;
    if (way == 0) {
        EXPECT(token, !madvise(data->words[page], PAGE_BYTES, MADV_DONTNEED));
    } else if (file >= 0) {
        make_page(data, page, words);
        EXPECT(token, pwrite(file, words, PAGE_BYTES, way * PAGE_BYTES) == PAGE_BYTES);
        EXPECT(token, pread(file, data->words[page], PAGE_BYTES, way * PAGE_BYTES) == PAGE_BYTES);
        check_page(token, data, page);
    } else {
        make_page(data, page, data->words[page]);
    }
}
