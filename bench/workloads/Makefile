# Builds the workloads into target/workloads. They are ordinary programs that know nothing of roam.

OUT ?= ../../target/workloads
CFLAGS := -O2 -g -std=gnu11 -Wall -Wextra -Werror -D_GNU_SOURCE

# Only the benchmark needs Open MPI, and installs it.
MPI := $(wildcard /usr/lib/x86_64-linux-gnu/libmpi.so.40)
SOURCES := $(filter-out $(if $(MPI),,mpi_point.c),$(wildcard *.c))

.PHONY: all
all: $(addprefix $(OUT)/,$(basename $(SOURCES)) $(wildcard *.sh *.py *.mk) photons job.sh)

VPATH := ../../examples

$(OUT)/mpi_point: LIBRARIES := $(MPI)

$(OUT)/%: %.c work.h | $(OUT)
	$(CC) $(CFLAGS) -o $@ $< $(LIBRARIES) -lm -pthread

$(OUT)/%.sh: %.sh | $(OUT)
	install $< $@

$(OUT)/%.py: %.py | $(OUT)
	install $< $@

$(OUT)/%.mk: %.mk | $(OUT)
	install -m 644 $< $@

$(OUT):
	mkdir -p $@
