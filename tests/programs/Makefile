# Builds the test programs into target/programs. `make check` runs the self-checking ones natively.

OUT ?= ../../target/programs
CFLAGS := -O2 -g -std=gnu11 -Wall -Wextra -Werror -D_GNU_SOURCE -pthread -frounding-math -I.

# These check themselves and need no arguments. Those in driven/ play a part in one test or another.
SELF_CHECKING := $(wildcard cpu/*.c memory/*.c files/*.c signals/*.c time/*.c processes/*.c threads/*.c ipc/*.c)
SOURCES := $(SELF_CHECKING) $(wildcard driven/*.c driven/*.f90)
binaries = $(addprefix $(OUT)/,$(basename $(notdir $(1))))
VPATH := $(sort $(dir $(SOURCES)))

.PHONY: all check
all: $(call binaries,$(SOURCES))

check: all
	@for program in $(call binaries,$(SELF_CHECKING)); do $$program >/dev/null || { echo "$$program failed"; exit 1; }; done

$(OUT)/static_binary: LDFLAGS += -static
# Hosts patch only the C library, so this passes for one.
$(OUT)/hot_calls: LDFLAGS += -Wl,-soname,libc.so.hot
$(OUT)/vsyscall: LDFLAGS += -no-pie
$(OUT)/openmp_%: OPENMP := -fopenmp
$(OUT)/count_cpus: OPENMP := -fopenmp
$(OUT)/positions $(OUT)/read_on $(OUT)/busy_reader: records.h
$(OUT)/empower_deputy: mailbox.h
$(OUT)/hostile_guest: stub.h
$(OUT)/random_calls: random_arguments.h random_steps.h random_rare_steps.h
$(OUT)/random_threads: random_waits.h random_transfers.h random_signals.h

$(OUT)/%: %.c check.h | $(OUT)
	$(CC) $(CFLAGS) $(OPENMP) $(LDFLAGS) -o $@ $< -lm

$(OUT)/%: %.f90 | $(OUT)
	gfortran -O2 -Wall -Werror $(OPENMP) -o $@ $<

$(OUT):
	mkdir -p $@
