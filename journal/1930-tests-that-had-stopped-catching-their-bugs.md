# 1930. Tests that had stopped catching their planted bugs

Status: current

**Problem.** Many patches in `tests/planted` had been refitted until they applied, and never run.
`make random-models` had not run since LLVM's loop vectoriser was switched on.

## Planted bugs

All 334 were caught, and each test passed without its bug: 277 on 321ad9c0, and 57 on commits from edc3f197 to
cd865202, whose nodes are the release's. **The command was not run as a whole.** We estimate 25,000 processor
seconds for it. No patch was deleted, and no defect of the product was found. These 16 had to be mended first:

| bug | why it was not caught | the change |
|---|---|---|
| `hearsay-revives-a-lost-leader` | its one seed had another history | a scenario with a learner that was never admitted |
| `health-keeps-a-pair-that-is-cut` | the test outlasted the quarantine | a second test within it |
| `handovers-outlast-a-calm` | the bug costs 15 s, and the test allowed 60 | each cut is compared with the first |
| `replaced-record-is-kept` | the bad page had no replaced record | the page is looked up, and stored bytes are compared |
| `surplus-copy-is-released-unchecked` | the value survived the wrong release | a scenario whose other holders have nothing in memory |
| `lost-lease-awaited-for-ever` | no scenario lost the lease's anchor too | one does |
| `rows-in-one-response` | both machines had the parcel | a case with four |
| `rebuild-reads-records-in-turn` | two reads were adjacent anyway | eight must be |
| `verdict-keeps-wrong-blocks` | receipts came before any step used the wrong halo | a scenario with slow flushes |
| `memory-steps-outrun-the-disk` | steps were counted before the iteration had started | they are counted from the first. Only one seed of six catches it |
| `lone-founder-serves-clients` | a restarted sole voter refuses clients for another reason | a test with no restart |
| `abandoned-voter-is-heard` | the test hung | it has a limit |
| `memory-every-run-admitted` | the patch applied in the wrong place, and did not build | refitted |
| `raw-halos-wait-for-the-commit` | the patched request no longer waited | the patch waits |
| `joined-node-keeps-an-open-wrong-base` | `release_leftovers` is a second guard | the patch removes both |
| `spare-copy-released-before-the-join` | it did not build, and `is_at_rest` is a second guard | the patch removes both |

The last three patches became stronger bugs. In the last two, the first guard by itself has no test.

**Six bugs moved from the random sweep to scenarios.** The sweep had not found `late-cancel-applied` after 20
processor minutes, or `unverified-block-counts` after ten minutes on a busy machine. The four other
`late-*-applied` bugs of the sweep moved with the first, untried. So nothing shows that random faults find these six.
The sweep finds `fork-commits-with-a-hole` at seed 103, and `drain-leaves-with-the-last-copy` at seed 565.

### The runner

| processor seconds, on a busy machine | first build | rebuild after a patch | the test |
|---|---|---|---|
| a scenario, incremental, without local LTO (chosen) | 330 | 33 to 39 | 4 to 6 |
| the same, not optimised | 140 | 10 to 16 | 21 to 50 |
| a sweep, incremental, with local LTO | 550 | 134 | 2.4 a seed |

Each copy of the source used to make every kind of first build. Now the bugs that need one build share a copy.
Of a sweep, only the seed that failed is run without the bug, which saves 2,500 seeds. Twelve bugs name one test
in place of a suite that took up to four minutes.

One cache of dependencies for all builds failed: two builds of `serde_core` have the same name, and the crates
that were compiled against one refuse the other. Each kind of build now has its own cache.

## Random models

The command failed for two reasons of its own. Pythons 3.12 and 3.13 could not read the package's version. And the
planner keeps a small grid whole if its halves would overlap almost entirely, which 3 of 666 models met and the
test forbids. Those grids are now longer. Fast models had also run under only one instruction set.

| models, under three Pythons | commit | first seed | wrong answers |
|---|---|---|---|
| 2,000 fast, each with AVX-512, AVX2 and portable code | 7ff0cad5 | 383250670 | 0 |
| 1,448 general, stopped by a time limit | cd6846b8 | 237025641 | 0 |

The compiler's files were reorganised between those two commits.
