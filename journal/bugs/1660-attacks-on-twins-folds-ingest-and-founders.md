# 1660. Attacks on twins, folds, ingest, disks and founders

Status: current

Area: checks and costs

A tester who wrote none of this code staged faults on real processes, on three busy cores, and read the tests that changed after e8a45c21.
The nodes were working builds from about 39b688b6 to 6f741bba. Only the rescue's case was repeated after 8cd3fed6.
Most clusters outside the audits kept their folders in memory, so none of this tests a flush.

## Found

**A rescue's founder lost a confirmed batch.** [1500](../1500-a-sole-voter-needs-a-word.md) had exempted it, and the rescue was then released.
One survivor was rescued and its folder copied. Four machines joined, and confirmed a batch and commit 3. After all were killed, that copy and an empty
folder started first, and confirmed another batch and another commit 3. When the three sound voters returned, all five served the second history.
Since 8cd3fed6 the order permits one start. The same script then kept the batch, and it is now a test in `tests/cluster/test_rescue.py`.

**The audit reported P19 and P42 wrongly.** Python's `Ack` had gained fields that HTTP omits when they are unset. The recorder now omits them too.
The kept record passes once `"reach": null` is taken out of it.

## Held

| attack | size | compared with |
|---|---|---|
| Twins on a loopback device of 60 MB/s: two chaotic periodic models, with exact sums, statistics that are read, vectors, stages and substeps. Batches, reaches, assignments of members, forks and old reads went on throughout | 2 runs, 28 faults (kills of one, two or all; pauses; stutters; one wipe), 692 commits. 125 of 127 plans that were sampled had twins | the reference's digests, and its bits for 16 reads |
| Folds: totals near 2^31 and 2^50 to 2^62 quanta, ties, signed zeros, subnormals, quanta from 2^-328 to 2^328, decimal quanta, extremes, reaches to 40, odd and periodic shapes | 392 models, 332 on the fast path: 222 with the widest vectors, 122 with AVX2, 48 portable. Five failed alike in both | the sandbox's digests; 234 also with plain Python's values |
| `random_models --fast`, from seed 9166000 | 53 models | plain Python |
| Such folds, compiled and begun by bce1a305, and finished by new nodes | 24 simulations | that release's digests |
| Ingest to a nearby node on its own address, with random bits in every column type. A node was often killed or paused meanwhile, and two were wiped after the last acknowledgment | 18 clusters, 144 batches, 11.8 million rows | NumPy |
| Loading, `assign(member=)`, parts, indexed reads and exports; seven forms of source | 64 simulations, 1,408 reads | NumPy |
| `observe(reach=)`, kinds and rows outside, through forks to other models, cones, `set_aside` and a restore | one script, with 19 refusals | NumPy |
| `--data-dir`: ten mistaken starts, four kinds of damage under a running node, a restored backup | eight starts were refused and changed nothing. With `--dir` and `--data-dir` exchanged, and put back, the node starts | the reference |
| The founder's copy from after a lone restart, beside an empty folder; a pair's survivor that restarts after a declaration | no second cluster. Each needed one more declaration, as documented | the reference |

| audit seed | scenario | requests | batches | commits | faults | violations |
|---|---|---|---|---|---|---|
| 916601 | plain, `--forecast` | 20,705 | 2,515 | 1,602 | 7 | only the recorder's, above |
| 916602 | experiments | 14,601 | 1,779 | 926 | 11 | none |
| 916603 | twins | 5,942 | 1,031 | 614 | 3 | none |
| 916604 | twins; kills, stutters and old disks | 3,112 | 376 | 233 | 7 | none |

"Twins" is `Scenario((8, 400, 480), nodes=5, room="1500MB")` on that capped device; 113 of its 130 plans had twins. The audit's own scenarios are too small to get any.
Not staged: a twin that computes wrongly, which only the simulator can make.

## The changed tests, up to 8cd3fed6

| as strict as before | |
|---|---|
| The coder's two packing tests; `cells_of_any_fields_...`; `assert_same_as_sandbox` | stricter: a plain definition, a guard, more cases |
| The catalog's and the halo's unit tests; `repair_leaves_most_...`; the power cuts; mocks and signatures | moved or adapted, with the same assertions |
| `fixed_totals_are_cached_...`; `every_holder_serves_...`; two tests of lists in `test_memory.py`; two in `test_initial_state.py`; `test_a_forecast_that_changes_...` | the same property, staged for the new design |
| The two known issues that became tests; founding again on the first copy; the founder that was given up | the same assertions or more. The tag's test now runs in the simulator |
| The service's tests; the archive's damage, backup and rescue tests | the same or more, under the new rules |
| `starting.rs::a_batch_joins_...` | b7536c78 loosened it, by pinning the network. 5f0e3321 gave each seed its network back, with a longer iteration |
| The radar's tests | dropping rows with no `dbz` loosened the sector's test, which now checks those rows too |

| not comparable: the rule changed | |
|---|---|
| Signs of eigenvectors; a bad observation in the LETKF; `no_node_is_spared_...`; `sparse_blocks_have_twins_...` | each asserts the new rule as closely |
| The two tests of the switch for unreleased parts | deleted with it |

| looser | |
|---|---|
| The dashboard of a thousand nodes | only the tiles must fit on the screen, not the page |
| The simulator's check of reads | it trusts the request's span, so only tests on real nodes would show a wrong one |
| `test_radar.py::columns` | it drops rows with nulls, so those tests do not check the new rows, beyond one count |

The consensus simulation and the fuzzer always permit leading alone. That is their old behaviour, but random faults never exercise the founder's rule.
The refitted planted patches were not reviewed.
