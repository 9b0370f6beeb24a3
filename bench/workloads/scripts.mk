# Each rule is a few shell commands around a simulation that writes a checkpoint. scripts.sh starts this.

RUNS := $(addprefix run-,$(INDEXES))

.PHONY: all $(RUNS)
all: $(RUNS)

$(RUNS): run-%:
	mkdir -p runs/$*
	echo 'SEED INDEX STEPS MB' | sed 's/SEED/$(SEED)/; s/INDEX/$*/; s/STEPS/$(STEPS)/; s/MB/$(MB)/' >runs/$*/parameters
	cd runs/$* && ../../checkpoint_point $$(cat parameters) >log && test -s checkpoint
	echo "$$(tail -n 1 runs/$*/log) $$(cksum <runs/$*/checkpoint)" >>results
	rm -r runs/$*
