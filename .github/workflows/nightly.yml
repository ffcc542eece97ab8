# The checks that take too long for every change. Their seeds are new each night.
name: Nightly

on:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

env:
  CARGO_INCREMENTAL: "0"

jobs:
  check:
    name: make ${{ matrix.verb }}
    runs-on: ubuntu-24.04
    timeout-minutes: 360
    strategy:
      fail-fast: false
      matrix:
        verb: [soak, audit, planted, fuzz, alerts, launchers]
    steps:
      - uses: actions/checkout@v5
        with:
          persist-credentials: false
      - uses: ./.github/actions/prepare
      - if: matrix.verb != 'launchers'
        run: make ${{ matrix.verb }}
      # Slurm's daemons need root.
      - if: matrix.verb == 'launchers'
        run: make setup && sudo env "PATH=$PATH" make launchers
