# Every verb does its own set-up, into .venv. It needs Python 3.11+, Rust and a C compiler.

PYTHON ?= python3
BIN := $(CURDIR)/.venv/bin
export PATH := $(BIN):$(PATH)
# The demo alone needs no linter and no radar library, which are a third of the download.
PACKAGES = $(if $(filter-out demo,$(MAKECMDGOALS)),--extra netcdf --extra radar --group dev,--group build)
# Some verbs need more. `dependencies` runs only once, so it installs those of every verb on the command line.
PACKAGES += $(addprefix --group ,$(filter browser docs fuzz hooks wheel,$(MAKECMDGOALS:test-wheel=wheel)))
PACKAGES += $(if $(filter launchers,$(MAKECMDGOALS)),--extra ray)

# rustup looks for its toolchains in the home folder. Under sudo, or with another HOME, use the
# toolchains beside the `cargo` that is on the PATH.
ifeq ($(RUSTUP_HOME)$(wildcard $(HOME)/.rustup),)
TOOLCHAINS := $(realpath $(dir $(shell command -v cargo))../../.rustup)
$(if $(TOOLCHAINS),$(eval export RUSTUP_HOME := $(TOOLCHAINS)))
endif

# Installs Debian packages, with sudo for a user other than root.
APT_INSTALL = $(if $(filter 0,$(shell id -u)),,sudo) env DEBIAN_FRONTEND=noninteractive \
	sh -c 'apt-get update && apt-get install -y --no-install-recommends "$$@"' -

# A test may start a dozen nodes, so each test process has about three cores of its own.
TEST_PROCESSES ?= $(shell echo $$(( ($$(nproc) + 1) / 3 > 1 ? ($$(nproc) + 1) / 3 : 1 )))
# Some of these fill memory on purpose, so they run after the other tests, and fewer at a time.
KNOWN_ISSUES = $(BIN)/pytest tests/known_issues -m known_issue -rxX -n $$(( ($(TEST_PROCESSES) + 1) / 2 ))

.PHONY: help audit browser fuzz test lint demo bench soak random-models planted launchers setup dependencies lock tools
.PHONY: alerts quick test-arm docs wheel test-wheel licences hooks golden known-issues
.PHONY: rust-tests simulations python-tests

help:
	@awk -F: '/^## /{about = substr($$0, 4)} /^[a-z-]+:/ && about {printf "%-14s %s\n", $$1, about; about = ""}' Makefile

# Simulations have a clock of their own, so they can take the cores that tests on real nodes leave idle.
SIMULATIONS = scenarios seeds simulation
RUST_SUITES = $(basename $(notdir $(wildcard crates/*/tests/*.rs) $(subst /main.rs,,$(wildcard crates/*/tests/*/main.rs))))
CARGO_TEST = cargo test --workspace --locked

## Lint everything, and run the Rust and the Python tests.
test: tools
	$(MAKE) -j lint rust-tests
	$(MAKE) -j simulations python-tests

rust-tests:
	$(CARGO_TEST) --no-run
	$(CARGO_TEST) --lib --bins $(addprefix --test ,$(filter-out $(SIMULATIONS),$(RUST_SUITES)))
	$(CARGO_TEST) --doc

simulations:
	nice -n 19 $(CARGO_TEST) --quiet $(addprefix --test ,$(SIMULATIONS))
	nice -n 19 cargo simulate-consensus --quiet a_seed_replays

python-tests: setup
	$(BIN)/pytest -n $(TEST_PROCESSES) --dist worksteal $(ARGS)
	$(KNOWN_ISSUES)

## Show each open bug. Every one of these tests is expected to fail.
known-issues: setup
	$(KNOWN_ISSUES) $(ARGS)

## The unit tests and a few on real nodes: under two minutes on a built tree.
QUICK_TESTS = tests/client tests/formats tests/cluster/test_vectors.py tests/http_api/test_reading.py \
	tests/programs/test_documents.py::test_the_readme_runs
quick: setup
	cargo test --workspace --locked --lib --quiet
	$(BIN)/pytest -q -n $(TEST_PROCESSES) --dist worksteal $(QUICK_TESTS) $(ARGS)

## rustfmt, clippy, ruff and mypy.
lint: setup
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

## Analyse a storm on a small local cluster, and draw it.
demo: setup
	@$(BIN)/stratus demo $(ARGS)
	@echo "Next: source .venv/bin/activate, and docs/tutorial.md."

## Time the main job: make bench ARGS="--nodes 16 --size stand-in --scenario calm"
bench: setup
	$(BIN)/python -m bench $(ARGS)

PROPERTY_TESTED = codec grid http kernel ledger planner rpc
## The fault tests that run for minutes, new seeds for the property tests, and 2,000 random models. It needs minio or micromamba.
soak: random-models .venv/bin/minio
	cargo run --locked --profile soak -p stratus-simulator -- --seeds 10000
	STRATUS_SEEDS=10000 STRATUS_FIRST_SEED=$$(date +%s) cargo simulate-consensus random_faults
	STRATUS_SEEDS=2000 STRATUS_FIRST_SEED=$$(date +%s) cargo simulate-consensus churn
	STRATUS_SEEDS=500 STRATUS_FIRST_SEED=$$(date +%s) cargo simulate-consensus a_seed_replays
	cargo test --locked -p stratus-consensus --lib larger_models -- --ignored --nocapture
	cargo test --locked --profile soak -p stratus-ledger -- --ignored --nocapture
	PROPTEST_RNG_SEED=$$(date +%s) cargo test --locked $(PROPERTY_TESTED:%=-p stratus-%)
	$(BIN)/pytest -m "soak or hypothesis" --hypothesis-profile fresh $(ARGS)

# The S3 server of the archive's tests. Debian has none, so it comes from conda-forge.
.venv/bin/minio: | $(BIN)/uv
	command -v minio || { micromamba create -y -p $(CURDIR)/.venv/minio --override-channels -c conda-forge \
		minio-server && ln -s ../minio/bin/minio $@; }

## Compare random models in Python, in the reference and on a cluster, under each installed Python.
MODELS ?= --models 2000 --every-python
random-models: setup
	PYTHONPATH=tests $(BIN)/python -m random_models $(MODELS)
	PYTHONPATH=tests $(BIN)/python -m random_models --fast $(MODELS)
	PYTHONPATH=tests $(BIN)/python -m random_models.bare

## Check each promise from outside, under load and faults: make audit ARGS="--seed 1 --duration-s 300"
audit: setup
	PYTHONPATH=tests $(BIN)/python -m audit $(ARGS)

## Plant known bugs, and require a test to catch each: make planted ARGS="mixed-read health-*"
planted: setup
	PYTHONPATH=tests $(BIN)/python -m planted $(ARGS)

# Ray calls the clouds' metadata services when it starts, even with its usage statistics off.
OFFLINE = unshare --net sh -c 'ip link set lo up && ip address add 192.0.2.1/24 dev lo && "$$@"' -

## A cycle under a real Slurm and a real Ray, on this machine. As root, on Debian or Ubuntu.
launchers: setup
	which slurmd slurmctld sbatch munged ip || $(APT_INSTALL) slurmctld slurmd slurm-client munge iproute2
	$(OFFLINE) $(BIN)/pytest -m launchers $(ARGS)
	STRATUS_TEST_NETWORK=192.0.2 $(OFFLINE) $(BIN)/pytest -m launchers $(ARGS)

## Fire each alert in a real Prometheus, and verify the systemd units. It installs Debian's.
alerts: setup
	which prometheus systemd-analyze || $(APT_INSTALL) prometheus systemd
	$(BIN)/pytest -m alerts -n $(TEST_PROCESSES) $(ARGS)

## Test the dashboard in Chromium. If there is none, it installs Debian's.
browser: setup
	command -v chromium || command -v chromium-browser || command -v google-chrome || \
		$(APT_INSTALL) chromium
	$(BIN)/pytest -m browser $(ARGS)

## Fuzz the HTTP interface and every decoder, each for FUZZ_S seconds. It needs a C++ compiler.
FUZZ_S ?= 600
COVERAGE = level=4 inline-8bit-counters pc-table trace-compares
fuzz: setup
	RUSTFLAGS="-Cpasses=sancov-module $(COVERAGE:%=-Cllvm-args=-sanitizer-coverage-%)" \
	CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0 cargo build --locked -p stratus-fuzz \
		--config 'profile.dev.package."*".opt-level=2' \
		--features libfuzzer --target-dir target/fuzz --target $$(rustc --print host-tuple)
	STRATUS_FUZZ_S=$(FUZZ_S) $(BIN)/pytest -m fuzz tests/fuzz -n $(TEST_PROCESSES) -rP $(ARGS)

## Run the tests of the kernel, the codec and the grid on 64-bit ARM, under QEMU. On Debian or Ubuntu.
test-arm: | tools
	which qemu-aarch64 aarch64-linux-gnu-gcc || \
		$(APT_INSTALL) qemu-user gcc-aarch64-linux-gnu libc6-dev-arm64-cross
	tests/arm/run.sh $(ARGS)

## Build the documentation site into target/site. A broken link fails it.
docs: dependencies
	NO_MKDOCS_2_WARNING=1 PYTHONPATH=python $(BIN)/mkdocs build --strict $(ARGS)

## Build a wheel into dist/ that runs on any Linux with glibc 2.28 or later.
wheel: dependencies
	$(BIN)/python tests/release/licences.py --notices python/stratus/THIRD_PARTY_LICENCES.txt
	rm -f dist/*.whl
	$(BIN)/python python/build_backend.py --zig --compatibility manylinux_2_28 \
		--target-dir $(CURDIR)/target/wheel
	$(BIN)/maturin build --release --locked --zig --compatibility manylinux_2_28 \
		--target-dir target/wheel --out dist

## Check the wheel's symbols, install it where there is no compiler, and run the README and the tutorial.
test-wheel: wheel
	$(BIN)/pytest -m wheel tests/release $(ARGS)

## Check the licence of every Rust and Python package that users receive.
licences: dependencies
	$(BIN)/python tests/release/licences.py

## Write tests/formats/VERSION.tar.xz, the cluster folder that later versions must open.
golden: setup
	PYTHONPATH=tests $(BIN)/python -m formats

## Install the git hook that checks formatting before each commit.
hooks: dependencies
	$(BIN)/pre-commit install

## Install the package in place, with a release build of the node if any Rust has changed.
setup: dependencies .venv/built

# It judges the observation sequences that the tests write. Its own requirements would hold pandas back.
DART_READER = pydartdiags==0.7.1

# Where Python may not write bytecode, every process would otherwise spend seconds compiling pandas.
dependencies: $(BIN)/uv
	@echo "Checking the Python packages in .venv."
	@$(BIN)/uv pip install --quiet --python $(BIN)/python --constraints constraints.txt \
		--compile-bytecode -r pyproject.toml $(PACKAGES)
	@$(if $(filter dev,$(PACKAGES)),$(BIN)/uv pip install --quiet --python $(BIN)/python --no-deps $(DART_READER))

# uv's cache would keep every build of the node, so only the dependencies go through it.
.venv/built: pyproject.toml Cargo.toml Cargo.lock $(shell find crates python/stratus.data) | dependencies
	@echo "Building the node. The first time takes a few minutes, or a quarter of an hour on two cores."
	@$(BIN)/python python/build_backend.py --quiet --compatibility linux
	@UV_NO_CACHE=1 UV_OFFLINE=1 VIRTUAL_ENV=$(CURDIR)/.venv env -u CONDA_PREFIX \
		maturin develop --uv --group build --release --strip --compression-method stored
	@touch $@

# A uv.lock would also pin download addresses.
## Choose versions for what pyproject.toml asks for.
lock: $(BIN)/uv
	$(BIN)/uv pip compile pyproject.toml --quiet --universal --all-extras --group dev \
		--group browser --group fuzz --group docs --group wheel --group hooks \
		--no-annotate --custom-compile-command "make lock" -o constraints.txt

$(BIN)/uv: | tools
	@$(PYTHON) -m venv .venv
	@$(BIN)/python -m pip install --quiet --disable-pip-version-check uv

# Without one of these a build fails later, in the words of some other tool.
tools:
	@test -x $(BIN)/uv || $(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' || { \
		echo "Stratus needs Python 3.11 or later. Name one, as in: make demo PYTHON=python3.12"; false; }
	@cargo --version >/dev/null || { echo "Stratus needs Rust: see https://rustup.rs"; false; }
	@command -v cc >/dev/null || { echo "Stratus needs a C compiler, such as gcc."; false; }
