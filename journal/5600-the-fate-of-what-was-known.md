# 5600. The fate of what was known

Status: current

At 1fa55793 the project knew of 83 bugs, limits and weak checks, which other entries call K1 to K83. Of these, 20 are fixed, 31 are partly fixed, 12 are impossible to fix, 8 break no promise, and 12 are open.

The fates come from reading the entries beside the present documents. The tests that they name were looked up, and doubtful rows were followed into the code. Nothing was run.
*Impossible* means that the promises ask for opposite things in cases that the nodes cannot tell apart. *Listed* means that the [known issues](../docs/known-issues.md) have it.
*No record* means that no entry from 3000 on deals with it.

## Lost data

| | what it was | fate | what changed, and what remains | entries |
|---|---|---|---|---|
| K1 | All copies in one third, just after a removal | fixed | Removals wait for the copies, and so does the end of a join | [3106](bugs/3106-a-third-just-after-a-removal.md), [4200](4200-a-join-ends-when-the-copies-suit-it.md), [4201](bugs/4201-a-join-was-over-before-the-copies-moved.md) |
| K2 | Confirmation in a single rack | partly fixed | Batches and anchors need two racks. Other commits may stay in one, and can be recomputed. Under three labels are still ignored, which P79 allows | [3103](bugs/3103-confirmed-in-one-rack.md), [3100](3100-who-counts-and-what-a-rack-is.md) |
| K3 | A mistaken `declare-lost` | partly fixed | The command finds later machines, and refuses a voter that answers. It cannot know of a machine that nobody lists or reaches. Listed | [3112](bugs/3112-declare-lost-missed-machines.md), [5001](bugs/5001-a-running-voter-could-be-declared-lost.md), [4205](4205-waits-and-losses-that-no-rule-removes.md) |
| K4 | Founding twice from the first copy | partly fixed | Cluster folders record that the cluster has formed. A second cluster still forms if both machines have lost that record, and no seed knows better | [3110](bugs/3110-an-image-founded-a-cluster.md), [3111](bugs/3111-a-second-found-on-the-first-copy.md), [4202](bugs/4202-a-second-found-with-one-seed.md) |
| K5 | Less tolerance while the log spreads | partly fixed | New machines count once they have their copies. A cluster's first moments and a pair's survivor have no further disk to use | [4201](bugs/4201-a-join-was-over-before-the-copies-moved.md), [4204](bugs/4204-a-fifth-machine-left-three-voters.md), [5002](5002-a-second-reading-of-the-voters-limits.md) |
| K6 | What a rescue loses | partly fixed | Archived commits are kept. What only the destroyed voters knew cannot be, and is listed. Taking revocations from the archive was not built | [4401](bugs/4401-a-rescue-gave-up-archived-commits.md), [4402](4402-what-a-rescue-cannot-keep.md), [5002](5002-a-second-reading-of-the-voters-limits.md) |
| K7 | A backup without `stratus restore` | impossible | It looks like a power cut. Listed | [4205](4205-waits-and-losses-that-no-rule-removes.md), [5002](5002-a-second-reading-of-the-voters-limits.md) |
| K8 | One damaged file stopped a restore | fixed | What cannot be recomputed has two copies, and pages are read before the restore ends | [4400](bugs/4400-one-damaged-file-stopped-a-restore.md), [3323](bugs/3323-a-restore-ended-before-it-had-its-history.md) |
| K9 | Gaps in what is archived | partly fixed | Commits before a `set_aside` and the service's files are safe. A restore still lacks the last seconds, which P82 does not cover | [3206](bugs/3206-archive-forgot-commits-before-set-aside.md), [4734](bugs/4734-upgraded-archive-lacks-tag.md), [3405](bugs/3405-repeated-cycles-lost-files.md) |
| K10 | Slurm's scratch disks; SIGINT in a drain | open: no record | SIGINT in a drain still exits with 0, which P51 takes for a disk that may be discarded. A lone job has nowhere to put its data, and says so. Only faults of handovers were fixed | [3650](bugs/3650-two-slurm-jobs-handed-over-to-each-other.md), [3651](bugs/3651-a-slurm-job-that-could-not-hand-over-exited-with-0.md), [5403](bugs/5403-a-slurm-job-stopped-while-its-successor-started.md) |
| K11 | Three flipped bits around a release | breaks no promise | Two damaged copies are promised, and a scenario tries every pair | [4301](4301-limits-of-redundancy-and-of-timeouts.md), [5104](5104-a-second-look-at-four-limits.md) |

## Wrong answers

| | what it was | fate | what changed, and what remains | entries |
|---|---|---|---|---|
| K12 | A miscompiled model of 0.2.0 ran on | impossible | `run` warns. The model still runs, since a module does not show what its source meant | [3015](bugs/3015-a-miscompiled-model-ran-on-in-silence.md), [6401](6401-what-remains-of-k12-k19-and-k21.md) |
| K13 | An analysis with part of a file | fixed | One entry acknowledges all the parts | [3406](bugs/3406-part-of-a-file-counted.md), [3410](3410-the-service-keeps-a-record.md) |
| K14 | A wrong halo in the next commit | fixed | Receipts carry the digests that a step read | [4300](bugs/4300-a-wrong-halo-entered-the-next-commit.md) |
| K15 | A faulty processor with no twin | breaks no promise | Processors are trusted, as the README says | [4301](4301-limits-of-redundancy-and-of-timeouts.md), [5203](5203-a-faulty-processor-and-a-hot-block.md) |
| K16 | Stop rules in a script that runs again | fixed | A handle follows its script through the history. That took several attempts | [3012](bugs/3012-stop-rules-gave-other-commits-and-ended-other-runs.md), [4500](bugs/4500-a-stop-rule-gave-the-newest-commit-to-a-script-that-ran-again.md), [5726](bugs/5726-rule-returns-an-old-commit.md), [5746](bugs/5746-rerun-rules-give-other-commits.md) |
| K17 | Exports that xarray had opened | partly fixed | Lazy arrays are checked. In a loaded array, a wrong chunk cannot be told from an edit, so no further fix is possible | [3014](bugs/3014-an-export-that-xarray-had-opened-was-not-checked.md), [4502](bugs/4502-lazy-arrays-of-an-export-were-not-checked.md), [6300](6300-what-no-reader-can-tell.md) |
| K18 | Cut or miscoded radar files | partly fixed | Cut sweeps and visible lost codes are refused, also in a quantity that was added to a tree. Cuts between sweeps, flipped values and filled gaps have the bytes of sound input. The first is listed | [3508](bugs/3508-lost-codes-and-cut-volumes.md), [3521](3521-defaults-that-stay.md), [6305](bugs/6305-an-added-quantity-kept-its-code.md), [6300](6300-what-no-reader-can-tell.md) |
| K19 | Pitfalls of `assign` | partly fixed | A repeat with no id counts once. Nothing tells what else `at=t` or unlabelled members might mean | [3013](bugs/3013-a-script-that-ran-again-changed-the-result-or-stopped.md), [6401](6401-what-remains-of-k12-k19-and-k21.md) |
| K20 | A large `initial` was only sampled | fixed | Every cell is compared | [3013](bugs/3013-a-script-that-ran-again-changed-the-result-or-stopped.md) |
| K21 | The cross-check is a sample | partly fixed | Its time, its 125 cells and `cluster.open` are as before, since only a sample can be compared. Other gaps were closed. Two tighter tolerances refused sound models, and were undone | [3007](bugs/3007-a-pass-of-the-cross-check-said-more-than-was-compared.md), [4510](bugs/4510-the-cross-check-passed-any-small-statistic-or-diagnostic.md), [6401](6401-what-remains-of-k12-k19-and-k21.md) |
| K22 | Silent defaults | partly fixed | Comments, totals, -999, old files and outages are handled. Quanta, dates with no zone, skipped notes, folded velocities and units stay. They break no promise, and no reader can tell them from sound input | [3511](bugs/3511-silent-defaults-of-tables.md), [5725](bugs/5725-csv-rows-and-codes-pass-silently.md), [3402](bugs/3402-cycles-had-the-wrong-files-or-dates.md), [3521](3521-defaults-that-stay.md), [6300](6300-what-no-reader-can-tell.md) |

## Waits

| | what it was | fate | what changed, and what remains | entries |
|---|---|---|---|---|
| K23 | A stall at 48 nodes with a lost rack | open | Seven runs of a quarter of the job did not show it. The cause is unknown, and the full job and slow flushes were not tried | [4108](4108-dark-and-cut-racks-at-48-nodes-end.md) |
| K24 | A voter's drain beside a rack that is down | fixed | It ends, or stops with status 3. | [3109](bugs/3109-a-drain-beside-a-rack-that-is-down.md), [4203](bugs/4203-a-drain-beside-two-running-machines.md), [4763](bugs/4763-drain-never-ends-on-racks-3-1-1.md), [4766](bugs/4766-drain-of-five-stops-batches.md) |
| K25 | Racks of 4, 1 and 1 never replaced a voter | partly fixed | Three voters share two votes, which brought two regressions: [5754](bugs/5754-trio-two-disks-need-rescue.md) and [5755](bugs/5755-trio-restart-of-one-hangs.md). The large rack's loss still stops commits | [5000](5000-three-voters-of-a-rack-share-two-votes.md), [4205](4205-waits-and-losses-that-no-rule-removes.md) |
| K26 | Waits after a demotion or a power cut | impossible | Going on would lose commits to one old disk. Listed for uneven racks | [3115](bugs/3115-uneven-racks-have-too-few-voters.md), [4205](4205-waits-and-losses-that-no-rule-removes.md), [5002](5002-a-second-reading-of-the-voters-limits.md) |
| K27 | Recoveries that need `declare-lost` | impossible | An empty folder may be only mislaid | [4205](4205-waits-and-losses-that-no-rule-removes.md), [5002](5002-a-second-reading-of-the-voters-limits.md) |
| K28 | A large assignment stood still | fixed | A piece is taken only if the rest fits | [4102](bugs/4102-an-assignment-that-could-not-fit-stood-still.md) |
| K29 | Turns that double | partly fixed | A run repays the time that it overstays. The other may still wait for one slow iteration, as under any schedule | [5103](bugs/5103-a-slow-run-took-nearly-all-the-time.md), [4107](4107-two-waits-for-room-that-stay.md) |
| K30 | Bookings that a later iteration cannot hold | partly fixed | They are refused. A run that fits no node stays paused, and says why | [4003](bugs/4003-bookings-that-a-later-iteration-could-not-hold.md), [5104](5104-a-second-look-at-four-limits.md) |
| K31 | Three starts that need an operator | impossible | The node has no address to call, may be an old copy, or would erase another cluster's data | [4205](4205-waits-and-losses-that-no-rule-removes.md), [5002](5002-a-second-reading-of-the-voters-limits.md) |
| K32 | Dependence on the archive | partly fixed | A restored cluster runs without it, and a lost batch is loaded again. Disks still fill while it is away, or else commits would be lost | [3323](bugs/3323-a-restore-ended-before-it-had-its-history.md), [3324](bugs/3324-a-restore-waited-for-a-lost-batch.md), [3330](bugs/3330-full-disks-did-not-name-the-archive.md), [4104](bugs/4104-commits-that-wait-for-the-archive-were-not-charged.md) |
| K33 | Two waits of 10 s | breaks no promise | Each ends while its fault lasts. Judged by reading alone | [4301](4301-limits-of-redundancy-and-of-timeouts.md), [5104](5104-a-second-look-at-four-limits.md) |

## Security

| | what it was | fate | what changed, and what remains | entries |
|---|---|---|---|---|
| K34 | The decoder could read secrets | partly fixed | It has a seccomp filter. On a kernel without seccomp it runs as before | [3657](bugs/3657-the-table-decoder-could-read-the-clusters-secrets.md), [5402](5402-a-second-look-at-the-limits-of-access.md) |
| K35 | `ca.key` cannot be rotated | breaks no promise | Nodes are trusted with everything | [4610](4610-what-access-does-not-promise.md), [5402](5402-a-second-look-at-the-limits-of-access.md) |
| K36 | Certificates with no name constraints | breaks no promise | Stratus puts `ca.pem` in no store of trust | [4610](4610-what-access-does-not-promise.md), [5402](5402-a-second-look-at-the-limits-of-access.md) |
| K37 | One lab certificate for two clusters | breaks no promise | The operator has given both the same key | [4610](4610-what-access-does-not-promise.md), [5402](5402-a-second-look-at-the-limits-of-access.md) |
| K38 | `STRATUS_PLAIN_HTTP=1` | breaks no promise | Whoever sets it gives up P74, on loopback alone | [4610](4610-what-access-does-not-promise.md), [5402](5402-a-second-look-at-the-limits-of-access.md) |
| K39 | A revoked token at a node that is cut off | fixed | With no leader, a named token gets 503 | [4602](bugs/4602-a-cut-off-node-showed-simulations-to-a-revoked-token.md), [5400](bugs/5400-a-cut-off-node-showed-the-nodes-to-a-revoked-token.md) |
| K40 | Open metrics of the service and the forecast | partly fixed | They need a reader's token, and TLS beyond loopback. While the cluster is away, the service honours a token that it had admitted. Refusals still name the owner | [3409](bugs/3409-analyses-and-metrics-were-wrong.md), [4406](bugs/4406-every-token-saw-the-forecast.md), [4737](bugs/4737-service-metrics-open-to-all.md), [5402](5402-a-second-look-at-the-limits-of-access.md) |
| K41 | Secrets in a file, a link and the archive | partly fixed | The pickled token is encrypted. The link and the unencrypted archive stay, and break no promise | [4601](bugs/4601-pickling-left-a-token-in-a-file.md), [4610](4610-what-access-does-not-promise.md) |
| K42 | Floods, the shared pool, and forks that crash nodes | partly fixed | Each user has a floor in the pool. The other two stay, and break no promise | [5102](bugs/5102-three-users-filled-the-pool.md), [4610](4610-what-access-does-not-promise.md) |

## Other promises

| | what it was | fate | what changed, and what remains | entries |
|---|---|---|---|---|
| K43 | Small nodes passed `--memory` | partly fixed | The audit held in seven runs of seven. A run that only just fits a busy node can still pass it. Listed | [4000](4000-requests-borrow-the-memory-of-runs.md), [4006](bugs/4006-a-run-ignored-the-requests-that-held-its-memory.md), [5406](bugs/5406-a-lone-run-leaves-a-busy-process-too-little.md) |
| K44 | Memory that was not counted | fixed | Decoders, compilers, the archive and all reads reserve it first | [4010](bugs/4010-a-lone-helper-grew-beside-a-full-pool.md), [5401](bugs/5401-a-compiler-grew-before-it-was-measured.md), [5402](bugs/5402-some-responses-to-reads-were-not-counted.md), [5712](bugs/5712-forecasts-decoders-pass-memory.md), [5713](bugs/5713-lone-decoder-passes-memory.md) |
| K45 | 503 for a large cone on full disks | open | A replay in the memory of all nodes was weighed twice, and not built. Listed | [4107](4107-two-waits-for-room-that-stay.md), [5104](5104-a-second-look-at-four-limits.md) |
| K46 | Leases ended on tight disks | partly fixed | None is ended for room, but a replay may still wait for a run. The new rules brought two regressions that are mended, [5756](bugs/5756-full-disks-stop-reads.md) and [5757](bugs/5757-read-succeeds-but-renews-nothing.md), and a listed wait of the forecast | [3609](bugs/3609-a-lease-ends-on-tight-disks.md), [4100](4100-a-lease-is-never-ended-for-room.md), [5100](5100-a-read-that-succeeds-keeps-its-lease.md), [5101](5101-room-for-a-lease-is-decided-when-it-is-granted.md) |
| K47 | One user's small batches kept out another's | fixed | An owner may hold only as many as stay free. The cluster's limit stays | [4009](bugs/4009-one-users-small-batches-kept-out-anothers.md) |
| K48 | `set_aside` hid diagnostics and ended URLs | fixed | The simulation keeps its record and its instance | [3200](3200-set-aside-keeps-the-simulation.md), [3202](bugs/3202-commits-before-set-aside-seemed-expired.md) |
| K49 | A restored fork's options; running a recalled copy | fixed | Manifests have the options, and a copy cannot be changed | [3322](bugs/3322-manifests-lacked-the-origin-and-the-stop.md), [3321](bugs/3321-copies-outlived-the-right-to-read.md) |
| K50 | A false quarantine; a hot block left whole | breaks no promise | The first had been fixed already. A split would lose time, or gain under half a millisecond | [4301](4301-limits-of-redundancy-and-of-timeouts.md), [5203](5203-a-faulty-processor-and-a-hot-block.md) |
| K51 | Missed targets of speed | open | The refused candidate met that of a cycle, but its speed work was not taken | [3000](3000-what-the-refused-candidate-holds.md), [1871](1871-the-figures-of-0-3-0.md) |
| K52 | Four stale statements | fixed | None is in today's pages | [1411](1411-one-accounting-for-the-new-data.md) |

## Limits that followed a failing run

| | what it was | fate | what changed, and what remains | entries |
|---|---|---|---|---|
| K53 | P79 needs three machines left | impossible | What two machines confirm cannot outlast two lost disks | [4205](4205-waits-and-losses-that-no-rule-removes.md), [5002](5002-a-second-reading-of-the-voters-limits.md) |
| K54 | P50 lets a rack have two votes of four | impossible | As K53 | [4205](4205-waits-and-losses-that-no-rule-removes.md), [5002](5002-a-second-reading-of-the-voters-limits.md) |
| K55 | P25 and P42 allow a declaration | impossible | As K27 | [4205](4205-waits-and-losses-that-no-rule-removes.md), [5002](5002-a-second-reading-of-the-voters-limits.md) |
| K56 | A lost voter kept its vote | partly fixed | As K25. The lost machine keeps a fifth seat until it is removed | [5000](5000-three-voters-of-a-rack-share-two-votes.md), [5754](bugs/5754-trio-two-disks-need-rescue.md) |
| K57 | Four bugs were filed as waits | partly fixed | K24 and K47 are fixed, and K29 in part. K45 is listed as a bug again | [4203](bugs/4203-a-drain-beside-two-running-machines.md), [4009](bugs/4009-one-users-small-batches-kept-out-anothers.md), [5103](bugs/5103-a-slow-run-took-nearly-all-the-time.md), [4107](4107-two-waits-for-room-that-stay.md) |
| K58 | Most machines may lack most votes | impossible | As K26 and K53 | [4205](4205-waits-and-losses-that-no-rule-removes.md), [5002](5002-a-second-reading-of-the-voters-limits.md) |
| K59 | A restarted founder needs `stratus found` | impossible | As K31. K4 has the harm of a false one | [4205](4205-waits-and-losses-that-no-rule-removes.md), [4202](bugs/4202-a-second-found-with-one-seed.md) |
| K60 | An upgrade waits for voters that are off | impossible | As K27 | [4205](4205-waits-and-losses-that-no-rule-removes.md) |
| K61 | Readers got no turn | fixed | A window has one after 5 s | [4000](4000-requests-borrow-the-memory-of-runs.md), [4006](bugs/4006-a-run-ignored-the-requests-that-held-its-memory.md) |
| K62 | The client may hold over two members | open: no record | The guide to ensembles still allows 80 MB, or eight copies | [1801](1801-member-files-and-one-member.md) |
| K63 | The README allowed an excess of memory | fixed | It allows none, and names the rest of K43 as a bug | [4000](4000-requests-borrow-the-memory-of-runs.md), [5406](bugs/5406-a-lone-run-leaves-a-busy-process-too-little.md) |
| K64 | Lost codes of ODIM were values | partly fixed | A file is refused if the code shows in its values, and is otherwise trusted, since a sound file can have the same bytes. Listed | [3508](bugs/3508-lost-codes-and-cut-volumes.md), [6300](6300-what-no-reader-can-tell.md) |

## Loosened checks

| | what it was | fate | what changed, and what remains | entries |
|---|---|---|---|---|
| K65 | A wrong step's halos were cut off | fixed | They leave the machine again | [4300](bugs/4300-a-wrong-halo-entered-the-next-commit.md), [5204](5204-a-second-review-of-faults-and-checks.md) |
| K66 | A wrong twin struck only a sound cluster | partly fixed | The simulator draws it among all faults. The audit still runs it alone | [4301](4301-limits-of-redundancy-and-of-timeouts.md), [5204](5204-a-second-review-of-faults-and-checks.md) |
| K67 | The simulated operator removed machines | partly fixed | It no longer does for want of seats. It still does if too few are left, and before it takes a rack away | [4302](4302-a-review-of-faults-and-checks.md), [5000](5000-three-voters-of-a-rack-share-two-votes.md) |
| K68 | A sole voter could always lead | fixed | The simulation withdraws that word at the second voter | [4205](4205-waits-and-losses-that-no-rule-removes.md), [5204](5204-a-second-review-of-faults-and-checks.md) |
| K69 | Deleted scenarios, and losses that pass | impossible | They required the recoveries of K27. Each history has a successor, and the losses are listed | [4205](4205-waits-and-losses-that-no-rule-removes.md), [5204](5204-a-second-review-of-faults-and-checks.md) |
| K70 | Faults left out of the audit | partly fixed | The faults and the lessee are back, but no run of those faults beside racks is recorded. A second voter's answer is still not judged | [4302](4302-a-review-of-faults-and-checks.md), [5204](5204-a-second-review-of-faults-and-checks.md) |
| K71 | Tests that avoided tight leases | fixed | Their cases are back, and the renewal is gone | [4100](4100-a-lease-is-never-ended-for-room.md), [5204](5204-a-second-review-of-faults-and-checks.md) |
| K72 | Two loosened bounds | partly fixed | Anchors are counted at once. Repair's bound of three still applies to a sum, with a bound of two for each seed | [4302](4302-a-review-of-faults-and-checks.md) |
| K73 | The checker's excuses | partly fixed | A conflict needs an overlapping run. The other four were judged sound, and stay | [4302](4302-a-review-of-faults-and-checks.md), [5204](5204-a-second-review-of-faults-and-checks.md) |
| K74 | The default sum and rows with nulls were untested | fixed | The power cuts use that sum, and the radar tests keep every row | [4302](4302-a-review-of-faults-and-checks.md), [5204](5204-a-second-review-of-faults-and-checks.md) |
| K75 | A lax expected failure; skipped tests | partly fixed | Each accepts only its own error, though two tests of memory may also pass. The slow tests and those that need `unshare` are as before | [4302](4302-a-review-of-faults-and-checks.md), [5204](5204-a-second-review-of-faults-and-checks.md) |
| K76 | Sweeps and audits that were not run | open: no record | Only the refused candidate had audits of `disk`, `shared` and upgrades | [1960](1960-the-audit-of-release-0-3.md) |

## Tests that failed now and then

| | what it was | fate | what changed, and what remains | entries |
|---|---|---|---|---|
| K77 | A compressed batch outgrew the node | fixed | Each buffer is reserved before it is made | [3000](bugs/3000-decoding-a-table-took-three-times-what-it-reserved.md) |
| K78 | A rescue was refused under load | open: no record | It was not staged again. Another cause of that refusal was fixed, with a unit test | [1862](1862-racks-at-48-nodes-and-fresh-seeds.md), [3719](bugs/3719-rescue-refused-for-an-old-log.md) |
| K79 | A forwarder took 130 of 128 MiB | open: no record | A likely cause had been fixed, and the test is unchanged | [1401](bugs/1401-responses-to-reads-had-no-account.md) |
| K80 | Readings through kills and a restart | open: no record | A likely cause had been fixed, and the test is unchanged | [1403](bugs/1403-expiry-waits-for-repair.md) |
| K81 | A fold's hot block stayed whole | open: no record | The test is unchanged. The planner's cases were examined alone | [1402](bugs/1402-fine-cuts-can-gain-nothing.md), [5203](5203-a-faulty-processor-and-a-hot-block.md) |
| K82 | The client's memory; forty users | partly fixed | The first had been fixed already. No record for the second | [1801](1801-member-files-and-one-member.md), [371](371-what-forty-users-take-from-the-forecast.md) |
| K83 | Scenarios that depend on their seeds | open: no record | The earlier entries have all that is known | [1412](bugs/1412-two-false-signs-of-slowness.md), [1670](bugs/1670-a-rack-that-moved-with-a-disk.md) |

## Later changes, and the outside scripts

K10's SIGINT is fixed ([6100](bugs/6100-sigint-in-a-drain-exited-with-0.md)), and so are the regressions of K25 and K56 ([6001](6001-the-silent-voter-beside-a-trio-is-a-reserve.md)). The rest of K4 is listed.
K40's default reader is back ([6502](bugs/6502-alerts-did-not-see-a-default-forecast.md)). K78 to K82 each passed 20 runs of 20, and K83 passed 20 seeds, at commits before 6e6e6bac.

At af4a8c1f, 263 of the 265 scripts that showed the bugs of 1fa55793 pass. That of four or six labelled machines after a power cut is K26.
That of a late cycle cannot run, since it reads the service's metrics with no token, which another script forbids.
