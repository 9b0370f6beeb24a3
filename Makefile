# Everything is built in the release profile: the tests drive the binary that users get.

export PATH := $(PATH):$(or $(CARGO_HOME),$(HOME)/.cargo)/bin:/usr/sbin:/sbin
# Tests lose hundreds of processes, of which this terminal need not hear.
export ROAM_QUIET = 1
# A failed test names its line, and a backtrace would bury that.
export RUST_BACKTRACE = 0
# Tests that this machine cannot run list themselves here.
export ROAM_NOT_RUN = $(CURDIR)/target/not-run

# A test keeps about two cores busy, and two tests can share the smallest machine.
TEST_THREADS ?= $(shell echo $$(($$(nproc) / 2 + 1)))
# `make test ONLY=lab::` runs the tests and cases whose names contain that.
ONLY ?=
# Passed to the benchmark: `make bench BENCH="sweep --nodes 8 --runs 1"`. See `make bench BENCH=--help`.
BENCH ?=
# For `make check-promises`, `check-large`, `check-recovery`, `check-outside` and `check-routine`: a storm for each seed, and how many runs go side by side. Each wants about six cores.
SEEDS ?= 1 2 3 4
JOBS ?= 1
# For `make fuzz`: how long each target runs, JOBS at a time. ONLY names some of them. Also for `make check-random` and `check-crossing`.
SECONDS ?= 600

.NOTPARALLEL:
.PHONY: build deb rpm check-package faulty test test-quick test-faults check-promises check-large check-recovery check-outside check-routine check-planted-bugs check-saturation check-stress check-random check-crossing check-physics fuzz bench plots demo lint packages tools

build:
	@scripts/install-missing build
	cargo build --release --locked

deb: build
	packaging/build-deb target/debian

rpm: build
	@scripts/install-missing rpm
	packaging/build-rpm target/rpm

# The same program with fault points and planted bugs. It shares the compiled libraries of `make build`.
faulty:
	cargo build --release --locked --features roam-cli/faults --target-dir target/faulty --config 'build.build-dir="target"'

test: packages tools lint build faulty
	@: >"$(ROAM_NOT_RUN)"
	cargo nextest run --release --locked --workspace --test-threads $(TEST_THREADS) -E 'not test(matrix::further)' $(if $(ONLY),--no-tests pass $(ONLY))
	@cat "$(ROAM_NOT_RUN)"
	tests/cases/run --containing '$(ONLY)'

# For each step of a change. `make test` is for its end.
test-quick: packages tools lint build
	@: >"$(ROAM_NOT_RUN)"
	cargo nextest run --release --locked --workspace --test-threads $(TEST_THREADS) --profile quick
	@cat "$(ROAM_NOT_RUN)"
	tests/cases/run --programs

# Every kind of fault at every fault point, and again while processes change tracing threads. `make test` has the crashes, pauses and cuts.
test-faults: packages tools build faulty
	cargo nextest run --release --locked --workspace --test-threads $(TEST_THREADS) -E 'binary(faults)' $(ONLY)
	ROAM_PLANTED_BUG=RestlessTracers cargo nextest run --release --locked --workspace --test-threads $(TEST_THREADS) -E 'binary(faults)' $(ONLY)

check-promises: packages build
	scripts/check-promises $(JOBS) $(SEEDS)

# The same with processes like real ones. It wants 8 cores and 50 GB, and takes 7 minutes for each seed.
check-large: packages build
	scripts/check-large $(SEEDS)

# Storms with `--recover`. They want six cores, and take 4 minutes for each seed.
check-recovery: packages build
	scripts/check-recovery $(SEEDS)

# The check that shares no code with roam. It wants six cores, and takes 3 minutes for each seed and 4 more. A whole round is eight seeds in a row.
check-outside: build
	@scripts/install-missing lab test outside
	@failed=0; for seed in $(SEEDS); do for flag in '' --recover; do tests/outside/run --seed $$seed $$flag || failed=1; done; done; \
		tests/outside/commands && exit $$failed

# Shutdowns, suspends, drains and restarts of daemons, which must lose no process. Odd seeds have links of 100 Mbit/s. Some 8 minutes for each seed.
check-routine: build
	@scripts/install-missing lab test outside
	@failed=0; for seed in $(SEEDS); do for flag in '' --recover; do \
		tests/outside/run --weather routine --seconds 90 --seed $$seed $$flag || failed=1; done; done; exit $$failed

check-planted-bugs: packages tools build faulty
	cargo nextest run --release --locked --workspace --test-threads $(TEST_THREADS) --test planted_bugs

check-saturation: packages build
	target/release/roam-check run saturation --nodes $$(($$(nproc) < 3 ? 3 : $$(nproc))) --seconds 600
	target/release/roam-check run crowding --nodes $$(($$(nproc) < 3 ? 3 : $$(nproc))) --seconds 600

# Installs the package on three emulated machines with systemd and Debian's kernel.
check-package: deb
	@scripts/install-missing lab machines
	packaging/check/run target/debian/roam_*.deb

fuzz: packages
	scripts/fuzz $(JOBS) $(SECONDS) $(ONLY)

check-stress: packages tools build
	cargo nextest run --release --locked --package roam-tests --test-threads $(TEST_THREADS) \
		--ignore-default-filter --success-output final stress_ng:: cpython::long_cases::

# Compares random programs with their native runs for SECONDS, with new seeds. The ten comparisons run side by side.
check-random: packages tools build
	RANDOM_SECONDS=$(SECONDS) cargo nextest run --release --locked --package roam-tests --test-threads 10 \
		--ignore-default-filter --success-output final random_calls::new_seeds::$(ONLY)

# Crosses calls with moves, signals and faults for SECONDS, with new seeds.
check-crossing: packages build
	tests/crossing/run --seconds $(SECONDS) --labs $$((2 * $$(nproc)))

# Julia, PyTorch, JAX, ROOT and Apptainer from conda-forge, or ONLY some. It wants micromamba, 3 GB in /opt, and about ten minutes.
check-physics: build
	@scripts/install-missing lab cases
	tests/physics/run $(ONLY)

# Their driver alone is not built for release, where a panic would abort and leave its lab up.
bench: packages build faulty
	@scripts/install-missing bench
	cargo run --quiet --locked --package roam-bench -- $(BENCH)

plots:
	@scripts/install-missing plots
	scripts/plot

demo:
	@scripts/install-missing build lab
	cargo build --release --locked
	@cargo run --quiet --locked --package roam-bench -- demo

lint: tools
	scripts/check-scripts
	scripts/check-docs
	cargo fmt --all --check
	scripts/check-imports home host image
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	cargo deny --locked check licenses bans sources

packages:
	@scripts/install-missing build lab test cases suites rpm

tools:
	@scripts/install-missing build tools
