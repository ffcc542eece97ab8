# Every verb does its own set-up, into .venv. It needs Python 3.11+, Rust and a C compiler.

PYTHON ?= python3
BIN := $(CURDIR)/.venv/bin
export PATH := $(BIN):$(PATH)
INSTALL = $(BIN)/uv pip install --quiet --python $(BIN)/python --constraints constraints.txt

# A test may start a dozen nodes, so there is one test process for every four cores.
TEST_PROCESSES ?= $(shell echo $$(( ($$(nproc) + 7) / 4 )))

.PHONY: audit browser fuzz test lint demo bench soak planted launchers setup dependencies lock

## Lint everything, then run the Rust and the Python tests.
test: lint
	cargo test --workspace --locked
	$(BIN)/pytest -n $(TEST_PROCESSES) --dist worksteal $(ARGS)

lint: setup
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

## Analyse a storm on a small local cluster, and draw it.
demo: setup
	$(BIN)/stratus demo $(ARGS)

## Time the main job: make bench ARGS="--nodes 16 --size stand-in --scenario calm"
bench: EXTRA_GROUPS = $(if $(findstring --peers,$(ARGS)),--group peers)
bench: setup
	$(BIN)/python -m bench $(ARGS)

## The fault tests that run for minutes.
soak: setup
	cargo run --locked --profile soak -p stratus-simulator -- --seeds 10000
	STRATUS_SEEDS=10000 STRATUS_FIRST_SEED=$$(date +%s) \
		cargo test --locked -p stratus-consensus --test simulation random_faults
	$(BIN)/pytest -m soak $(ARGS)

## Check each promise from outside, under load and faults: make audit ARGS="--seed 1 --duration-s 300"
audit: setup
	PYTHONPATH=tests $(BIN)/python -m audit $(ARGS)

## Plant known bugs, one at a time, and require the simulations to catch each.
planted:
	tests/planted/run $(ARGS)

## A cycle under a real Slurm and a real Ray, on this machine. As root, on Debian or Ubuntu.
launchers: EXTRA_GROUPS = --extra ray
launchers: setup
	which slurmd slurmctld || { apt-get update && apt-get install -y slurmctld slurmd slurm-client; }
	$(BIN)/pytest -m launchers $(ARGS)

## Test the dashboard in Chromium, which must be installed.
browser: EXTRA_GROUPS = --group browser
browser: setup
	$(BIN)/pytest -m browser $(ARGS)

## Fuzz the HTTP interface and every decoder, each for FUZZ_S seconds. It needs a C++ compiler.
FUZZ_S ?= 600
COVERAGE = level=4 inline-8bit-counters pc-table trace-compares
fuzz: setup
	RUSTFLAGS="-Cpasses=sancov-module $(COVERAGE:%=-Cllvm-args=-sanitizer-coverage-%)" \
	CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0 cargo build --locked -p stratus-fuzz \
		--features libfuzzer --target-dir target/fuzz --target $$(rustc --print host-tuple)
	STRATUS_FUZZ_S=$(FUZZ_S) $(BIN)/pytest -m fuzz tests/fuzz -n $(TEST_PROCESSES) -rP $(ARGS)

## Install the package in place, with a release build of the node if any Rust has changed.
setup: dependencies .venv/built

dependencies: $(BIN)/uv
	$(INSTALL) -r pyproject.toml --extra netcdf --extra radar --group dev $(EXTRA_GROUPS)

# uv's cache would keep every build of the node, so only the dependencies go through it.
.venv/built: pyproject.toml Cargo.toml Cargo.lock $(shell find crates python/stratus.data) | dependencies
	@echo "Building the node. The first time, this takes a few minutes."
	MATURIN_PEP517_ARGS="--compression-method stored" \
		$(INSTALL) --no-deps --no-cache --no-build-isolation --reinstall --editable .
	@touch $@

## Choose versions for what pyproject.toml asks for. A uv.lock would also pin download addresses.
lock: $(BIN)/uv
	$(BIN)/uv pip compile pyproject.toml --quiet --universal --all-extras --group dev --group peers \
		--group browser --no-annotate --custom-compile-command "make lock" -o constraints.txt

$(BIN)/uv:
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet uv
