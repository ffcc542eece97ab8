name: Prepare
description: Installs Python and Rust, and restores built crates. The make verbs do all other set-up.
runs:
  using: composite
  steps:
    - uses: actions/setup-python@v6
      with:
        python-version: "3.11"
    # A newer clippy has new warnings, so this version is raised by hand.
    - run: rustup default 1.95.0 && rustup component add clippy rustfmt
      shell: bash
    - uses: Swatinem/rust-cache@v2
