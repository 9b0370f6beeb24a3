# Builds the workloads into target/workloads. They are ordinary programs that know nothing of roam.

OUT ?= ../../target/workloads
CFLAGS := -O2 -g -std=gnu11 -Wall -Wextra -Werror -D_GNU_SOURCE

.PHONY: all
all: $(addprefix $(OUT)/,$(basename $(wildcard *.c)) $(wildcard *.sh *.py) photons job.sh)

VPATH := ../../examples

$(OUT)/%: %.c work.h | $(OUT)
	$(CC) $(CFLAGS) -o $@ $< -lm -pthread

$(OUT)/%.sh: %.sh | $(OUT)
	install $< $@

$(OUT)/%.py: %.py | $(OUT)
	install $< $@

$(OUT):
	mkdir -p $@
