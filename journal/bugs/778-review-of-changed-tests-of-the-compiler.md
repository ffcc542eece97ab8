# 778. A review of the tests that journal 765 to 773 changed

Status: current

Area: the compiler

The reviewer did not write those changes.

| test | change | verdict |
|---|---|---|
| `test_a_constant_that_only_the_client_could_compute_is_refused` | a second case | stricter |
| `model_of` in `test_small_sums.py` | takes a lifetime, with the old default | the same |
| `test_a_script_resumes_what_it_began_under_the_compiler_of_0_2` | `np.log` for `math.log`, a case of float32, and it expects the warning | as strict: it still asserts that the modules differ, the old bits, and the conflict. It no longer resumes `math.log` itself |
| the planted `formula-extreme-padded-with-zeros` | its context | the same bug |
| the known issue of the lost source | the source now reads the state | its old case is a regression test on a cluster |

Nothing else in `tests/model` or `tests/random_models` was changed, other than by additions.

The gauges were also staged on four real nodes, with a kill in each cycle and one restart of all. Two models, each in a run that
goes on and in one that stops, had the reference's bits, digests and error, and so had a fork of each. For 348 random triggers, the
gauges of the blocks added up to those of the whole grid.
