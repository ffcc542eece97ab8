# `make hooks` installs these. They use the tools in .venv, so their versions are those of `make lint`.
repos:
  - repo: local
    hooks:
      - id: ruff-check
        name: ruff check
        entry: .venv/bin/ruff check --fix --force-exclude
        language: system
        types: [python]
      - id: ruff-format
        name: ruff format
        entry: .venv/bin/ruff format --force-exclude
        language: system
        types: [python]
      - id: rustfmt
        name: rustfmt
        entry: cargo fmt --all
        language: system
        types: [rust]
        pass_filenames: false
      - id: conflict-markers
        name: no conflict markers
        entry: '^(<{7}|>{7}) '
        language: pygrep
        types: [text]
      - id: registry-addresses
        name: no private registry in a lock file
        entry: '^source = "(?!registry\+https://github.com/rust-lang/crates.io-index")|^--(extra-)?index-url|^--find-links'
        language: pygrep
        files: ^(Cargo\.lock|constraints\.txt)$
