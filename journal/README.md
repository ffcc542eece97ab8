# The journal

One entry for each key decision: the problem and how we knew, each option with its numbers, and the
wrong guesses. An entry is true of the commit that it names; the [documents](../README.md#documents)
are true of the present one. Numbers group the entries and are not dates. The line under each title says whether the
decision is current, was replaced, or was not built. Entries below 400 say "the archive" for what is now called the batch and commit tables.
Reports of single bugs, and of the checks that found them, are in [bugs/](bugs/README.md), and share these numbers.

## Start here

These decisions explain today's design.

| entry | the decision | changed or extended by |
|---|---|---|
| [1](001-pull-by-name.md) | Every value has a name, and whoever needs it asks for it | [1540](1540-twins-by-cost.md) |
| [2](002-one-ledger.md) | Every node keeps the ledger, and a restart is a new incarnation | [121](121-departed-members.md), [123](123-shared-snapshots.md) |
| [3](003-async-without-io.md) | The protocol does no I/O, and is written as async functions | [1560](1560-the-protocols-own-cost.md) |
| [22](022-simulating-the-protocol.md) | A seeded simulator runs that protocol, and checks the promises |  |
| [8](008-gather-or-scatter.md) | Observations are copied at a border, so transitions never travel | [11](011-the-cost-of-gathering.md) |
| [133](133-when-an-iteration-starts.md) | An iteration's batches are fixed only when a block is ready for it | [340](340-slack.md) |
| [30](030-two-layers.md) | Plans have two layers, and start from the last plan | [1540](1540-twins-by-cost.md), [1870](1870-relief-within-a-cycle.md) |
| [1540](1540-twins-by-cost.md) | The planner chooses whether a second holder computes its block | [1541](1541-when-twins-disagree.md) |
| [152](152-one-measure-of-slowness.md) | One measure says which nodes are slow | [1502](1502-a-full-link-is-no-fault.md) |
| [1450](1450-one-fault-model-for-the-voters.md) | Only a voter's own log answers for it. This replaces [15](015-disks-that-forget.md) | [1451](1451-a-silent-voter-gives-up-its-vote.md), [1500](1500-a-sole-voter-needs-a-word.md) |
| [1475](1475-racks.md) | Copies and votes lie in different racks | [1501](1501-a-lost-rack-costs-one-timeout.md) |
| [205](205-epochs-for-restores.md) | Epochs separate a restored cluster from the history that it abandoned | [1640](1640-one-owner-of-an-archive.md) |
| [215](215-a-change-carries-its-callers-sequence-number.md) | A change carries its caller's sequence number |  |
| [210](210-checkpoints-are-never-replaced.md) | A checkpoint is never replaced |  |
| [290](290-a-recomputed-block-counts-once-it-is-verified.md) | A recomputed block counts only once it is verified | [661](bugs/661-a-commit-lists-digests-unless-it-was-placed-once.md) |
| [173](173-dependency-cones.md) | An old window is computed from its dependency cone | [1490](1490-a-lease-keeps-its-anchor.md) |
| [119](119-reserving-disk-for-reads.md) | Disk is reserved for reading retained commits | [1490](1490-a-lease-keeps-its-anchor.md), [7500](7500-a-lease-gives-way.md) |
| [21](021-one-file-no-index.md) | The store is one file with no index | [170](170-direct-writes.md), [1582](1582-several-disks.md) |
| [156](156-a-fitted-recurrence.md) | A block is coded by a predictor that is fitted to each tile | [1561](1561-history-by-what-is-scarce.md), [1580](1580-the-coder-written-once.md) |
| [125](125-archive-of-ids-and-commits.md) | Batch ids and old commits are on disk, and not in the ledger |  |
| [300](300-one-memory-pool.md) | One pool accounts for a node's memory | [1561](1561-history-by-what-is-scarce.md) |
| [25](025-link.md) | The link frames its own calls, inside rustls | [1480](1480-tls-on-every-listener.md), [1581](1581-votes-beside-data.md) |
| [280](280-relays.md) | The leader hears from one node in every 20 |  |
| [231](231-a-front-end-of-our-own.md) | Stratus compiles models itself, and checks them against plain Python ([104](104-cross-check.md)) | [1421](1421-exact-sums-replace-the-gauges.md) |
| [250](250-formulas.md) | A fast path computes formulas that are derived from the module | [1520](1520-the-order-of-a-step.md), [1521](1521-the-assembled-aggregate.md) |
| [821](821-reading-the-previous-format.md) | Every release reads the earlier formats | [1410](1410-old-logs-after-the-merge.md) |

## The protocol

- [1](001-pull-by-name.md) Everything is pulled by name
- [2](002-one-ledger.md) Every node keeps the ledger, and a restart is a new incarnation
- [121](121-departed-members.md) Forget departed members, and never reuse an id
- [122](122-idle-simulations.md) Idle simulations cost nothing for each entry
- [123](123-shared-snapshots.md) Stream one shared snapshot to every node that is behind
- [124](124-ledger-checksums.md) Replicas compare a checksum of the ledger
- [3](003-async-without-io.md) A protocol with no I/O, written as async functions
- [6](006-send-or-recompute.md) Send the second copy, or have its holder compute it again?
- [8](008-gather-or-scatter.md) Copy the observations at a border, or send totals across it?
- [11](011-the-cost-of-gathering.md) What gathering costs
- [133](133-when-an-iteration-starts.md) Start an iteration only when a block is ready for it
- [134](134-forks-and-retention.md) A fork depends on its commit alone, and a retention can change
- [173](173-dependency-cones.md) Recompute a dependency cone, not the grid
- [62](062-sharing-a-cluster.md) Sharing a cluster
- [135](135-the-forecast-beside-forty-users.md) The forecast beside forty users: limit the leader's work, not the nodes'
- [210](210-checkpoints-are-never-replaced.md) A checkpoint is never replaced
- [211](211-a-forks-batches.md) One rule chooses a fork's batches
- [215](215-a-change-carries-its-callers-sequence-number.md) A change carries its caller's sequence number
- [290](290-a-recomputed-block-counts-once-it-is-verified.md) A recomputed block counts only once it is verified
- [332](332-a-block-counts-only-if-it-was-compared.md) A computed block counts only if it was compared *(replaced by 661)*
- [461](461-a-block-of-an-existing-checkpoint-is-stored-whole.md) A block of an existing checkpoint is stored whole *(replaced by 971)*
- [492](492-a-block-on-a-doubtful-base-is-rewritten.md) A block on a doubtful base is rewritten before it is claimed *(replaced by 976)*
- [341](341-deleting-backup-steps.md) Backup steps are deleted
- [420](420-rescue.md) A rescue founds a new cluster from the newest surviving ledger
- [490](490-a-rescue-can-be-interrupted.md) A rescue can be interrupted at any step
- [11001](11001-one-way-to-take-iterations-back.md) One function takes iterations back, and waiting input moves up with them

## Consensus

- [15](015-disks-that-forget.md) A restarted voter counts only in a wide quorum *(replaced by 1450)*
- [114](114-empty-disks-and-quorums.md) An empty disk does not widen a quorum
- [113](113-voters-that-are-down.md) A voter that is down keeps its seat *(replaced by 201)*
- [112](112-one-founding-for-each-folder.md) Bind each folder to one founding of its cluster
- [17](017-failover-time.md) Failing over within 3 s on disks that take 300 ms to flush
- [8400](8400-a-silent-leader.md) A silent leader is missed after 0.4 s, and its successor keeps the plan
- [200](200-voter-ids-are-never-reused.md) A voter's id is never given to another disk
- [201](201-voters-follow-the-enrolled-machines.md) The number of voters follows the enrolled machines
- [205](205-epochs-for-restores.md) Epochs separate a restored cluster from the history that it abandoned
- [291](291-the-leader-names-the-process-to-recruit.md) The leader names the process to recruit
- [311](311-a-moved-node-shows-no-lost-disk.md) A node that has moved does not show that a voter's disk is lost
- [320](320-what-a-declaration-of-loss-can-promise.md) What a declaration of loss can promise *(replaced by 602)*
- [321](321-a-leader-is-not-replaced-on-its-own-machine.md) A leader transfers leadership before a node of its own machine replaces it *(replaced by 603)*
- [330](330-a-declaration-is-sent-to-the-running-voter.md) A declaration of loss is sent to the running voter *(replaced by 602)*
- [331](331-a-machine-never-gains-a-second-vote.md) A machine never gains a second vote *(replaced by 603)*
- [460](460-the-membership-records-each-voters-machine.md) The membership records each voter's machine *(replaced by 601)*

## Plans and slow nodes

- [30](030-two-layers.md) Plan in two layers, starting from the last plan
- [85](085-one-territory.md) Where shares are small, give each node one territory
- [172](172-crowded-cells-and-chunked-files.md) A crowded cell, and an initial state that is compressed by level
- [31](031-noisy-measurements.md) Believe a measurement only where noise cannot explain it
- [4](004-when-to-take-over.md) When to take over, and when to wait *(replaced by 152)*
- [76](076-what-to-believe.md) Most of what the leader saw on shared machines was noise *(replaced by 152 and 153)*
- [165](165-backup-steps.md) Let either holder run a block *(replaced by 1760)*
- [152](152-one-measure-of-slowness.md) One measure of slowness, in place of eight detectors
- [153](153-learning-speeds.md) Learn each machine's speed in small steps, and keep it in the ledger
- [462](462-a-forecasts-speeds-survive-a-change-of-leader.md) A forecast's speeds survive a change of leader
- [493](493-short-cycles-learn-from-the-last-commit.md) Short cycles learn from the last commit
- [261](261-moving-blocks-within-a-cycle.md) Move blocks within a cycle only if that repays the moves
- [270](270-overhead-explains-busy-time.md) A node's overhead explains its busy time
- [271](271-who-takes-a-backup-step.md) Only the second holder takes a backup step, and a short pause is waited out
- [342](342-a-cycle-after-slack.md) A cycle on 18 machines after the slack: about 4% faster, and 0.66 of 0f04562
- [350](350-trials-of-links-and-disks.md) Test a doubtful link with bytes that no iteration waits for
- [351](351-a-paused-node-is-waited-for.md) Wait three iterations for a silent node; a commit still needs a paused one
- [352](352-a-rebuild-beside-a-takeover.md) A rebuild of lost blocks competes with the takeover
- [353](353-the-cost-of-each-fault.md) The cost of each fault, on 16 machines
- [8401](8401-wait-as-long-as-the-takeover-takes.md) Wait for a stalled node as long as its takeover would take
- [8402](8402-a-machine-that-is-slower-than-its-speed.md) A machine that is slower than its speed, and one that returns empty
- [8403](8403-the-long-gap-on-one-machine.md) The long gap on one machine is its disk's rate; what a read costs
- [8404](8404-a-stop-is-not-a-failed-link.md) A stop is not a failed link
- [9701](9701-a-planned-stop-waits-for-the-end-of-the-cycle.md) A planned stop waits for the end of the cycle

## Disks and memory

- [21](021-one-file-no-index.md) The store: one file, overwritten in place, with no index
- [170](170-direct-writes.md) Direct writes win, if the buffer is in huge pages
- [7](007-raw-or-differences.md) Raw blocks, or differences?
- [20](020-predicting-cells.md) Fewer bytes to flush: predict each value from its own past *(replaced by 156)*
- [81](081-a-fifth-fewer-bytes.md) A fifth fewer bytes *(replaced by 156)*
- [156](156-a-fitted-recurrence.md) A predictor that is fitted to each tile
- [157](157-the-start-of-a-chain.md) What the start of a chain costs
- [158](158-coding-halos.md) Halos as differences from their own past
- [159](159-what-stays-decoded.md) What a node keeps decoded
- [71](071-a-lease-that-cost-nothing.md) One full disk, and every reader's commit was computed again
- [125](125-archive-of-ids-and-commits.md) Keep batch ids, old commits and modules on disk, not in the ledger
- [93](093-out-of-full-disks.md) Getting a run out of disks that are all full
- [117](117-a-folder-deleted-under-a-running-node.md) A folder deleted under a running node
- [118](118-the-size-of-a-cluster.md) Machines that are down still count towards the cluster's size
- [119](119-reserving-disk-for-reads.md) Reserving the disk that retained commits need to be read
- [72](072-the-fourth-cycle.md) The fourth cycle: what readers kept, and what a disk minds
- [26](026-allocator.md) jemalloc, in one arena, without huge pages
- [206](206-an-older-copy-over-an-open-store.md) A generation number shows an older copy written over an open store
- [220](220-what-a-drain-may-count.md) A drain counts only holders that have reported since it began
- [221](221-files-page-by-page.md) Files of a bounded size, repaired page by page
- [222](222-verifying-archives-after-joining.md) Verify the archive's pages after joining
- [262](262-page-faults-and-peak-memory.md) Page faults and peak memory
- [300](300-one-memory-pool.md) One memory pool, and admission of runs
- [325](325-a-disk-that-fails-every-read.md) A disk that fails every read stops its node *(replaced by 660)*
- [328](328-what-slowed-an-old-clusters-restart.md) What slowed an old cluster's restart
- [360](360-why-the-disks-grew.md) Why the disks grew: the benchmark's retention, and files that kept their greatest size
- [370](370-one-footprint.md) One footprint for the quota, the reservation and the chains *(replaced by 730)*
- [371](371-what-forty-users-take-from-the-forecast.md) What forty users take from the forecast
- [452](452-a-smaller-share-for-a-busy-leader.md) A smaller share for a busy leader did not pay *(not built)*
- [372](372-helpers-and-the-ledger-in-the-pool.md) Helper processes and the ledger in the memory pool
- [410](410-the-archive.md) The archive
- [821](821-reading-the-previous-format.md) Reading the previous format
- [11500](11500-a-copy-counts-once-it-is-whole.md) A copy replaces another only once it is whole

## Models and kernels

- [13](013-a-compiler-process.md) Numba as a front end, in a process of its own *(replaced by 231)*
- [104](104-cross-check.md) Check each new model against plain Python, on a sample of its input
- [105](105-random-models.md) Random models, in which an error counts only where the generator expected one
- [10](010-the-host-folds.md) The module computes; the host folds
- [14](014-the-plain-loop.md) A plain loop fills a box
- [12](012-failing-the-same-way.md) A model fails in every layout, or in none
- [100](100-a-subset-of-numba.md) The compiler accepts a subset of Numba *(replaced by 231)*
- [101](101-when-a-loop-may-be-clipped.md) A loop is clipped only if its turns touch nothing that can change *(replaced by 232)*
- [80](080-where-a-step-goes.md) Where a step's time goes *(replaced by 181)*
- [143](143-folding-spreads-together.md) Fold the spreads of one cell together *(replaced by 251)*
- [144](144-totals-that-do-not-depend-on-the-state.md) Caching the total weight would save about 2%, so it is not built *(replaced by 250)*
- [145](145-extremes-and-decimal-quanta.md) Vector loops for `Min`, `Max` and decimal quanta *(replaced by 251)*
- [146](146-ordering-transitions.md) Sort observations, not transitions, for `Ordered` fields
- [147](147-interpolating-in-the-host.md) The host interpolates the state at each observation
- [148](148-copies-and-prefetching.md) Copies, prefetching and page faults in a step *(replaced by 250)*
- [149](149-native-kernels.md) Native kernels would save 7% of a step, so models stay in WebAssembly *(replaced by 250)*
- [150](150-separable-loops.md) Compile separable loops to spreads, and warn about slow lines
- [181](181-the-profile-after-the-fold.md) The profile after entries 143 to 159, and why no single change reaches three times the limit
- [182](182-huge-pages-again.md) Huge pages speed up a step, and slow down the first cycle *(not built)*
- [183](183-larger-blocks.md) Larger blocks would save under 1%, so the sizes stay *(not built)*
- [129](129-compiling-in-a-child-process.md) Compile models in a child process, with limits
- [130](130-preempting-steps.md) Pause, share and cancel running steps
- [131](131-simulations-that-crash-nodes.md) Mark a simulation failed when its work keeps crashing nodes
- [230](230-what-the-cross-check-missed.md) What the cross-check missed
- [231](231-a-front-end-of-our-own.md) A front end of our own, in place of Numba
- [232](232-loops-are-analysed-after-inlining.md) Loops are analysed after inlining
- [250](250-formulas.md) Derive formulas from a module, and compute them outside the sandbox
- [251](251-one-general-fold.md) The sandbox keeps one general fold
- [252](252-the-assembler.md) The assembler is worth 8% of a cycle, so it stays
- [253](253-trusting-a-formula.md) What makes a formula safe outside the sandbox
- [380](380-vector-fields.md) Vector fields are scalar fields to the nodes
- [381](381-exact-sums.md) A sum is exact unless it has a quantum
- [382](382-linear-algebra-in-the-host.md) Linear algebra runs in the host
- [383](383-stencils-by-formula.md) Stencils are formulas, computed along rows
- [390](390-global-sums-come-from-the-ledger.md) Global sums come from the ledger
- [491](491-a-stop-rules-result-comes-from-the-history.md) A stop rule's result comes from the history
- [391](391-parameters-are-a-table.md) Float parameters are a table in the module
- [392](392-diagnostics-on-demand.md) Diagnostics are computed on demand
- [393](393-stages-are-ordinary-steps.md) A stage is an ordinary step on a larger region
- [394](394-random-numbers.md) Random numbers are a function of the place
- [395](395-the-retrieval.md) The multi-Doppler retrieval
- [510](510-cheaper-rows-and-fewer-cuts.md) Stencils: transposing with permutations, and fewer cuts
- [8600](8600-products-are-passes-of-ordinary-models.md) A product is some passes of ordinary models, in tiles beside the blocks
- [8601](8601-what-models-lacked.md) Extremes in statistics, stages after the aggregate, surfaces, and forks with other fields
- [8700](8700-meshes-in-slots.md) A mesh's columns get slots in a regular grid

## Clients

- [41](041-hedging-client.md) The client asks a second node when the first is late
- [35](035-a-process-for-each-table.md) Each table is decoded in a process of its own
- [82](082-small-batches.md) Small batches: the nodes were starting processes
- [161](161-prefetching-a-cycle.md) Plan from the first batches, and prefetch while the rest arrive
- [162](162-the-cost-of-a-batch.md) A batch's cost was in fresh memory, not in sorting
- [36](036-what-a-reader-sees.md) Reading: URLs that cannot mix, errors that cannot be missed, and two routes
- [37](037-how-stale-a-token-may-be.md) How stale may a node's list of tokens be?
- [107](107-inputs-read-by-their-labels.md) Read inputs by their labels, units and masks, or refuse them
- [108](108-quotas.md) One table of quotas, with a reserve for the forecast
- [48](048-radar-files.md) Radar files: one adapter, judged by Py-ART
- [191](191-pacing-ordinary-work.md) Pace ordinary work where it enters, and count all that a simulation holds
- [216](216-run-returns-the-commit-that-it-asked-for.md) `run` returns the commit that it asked for
- [260](260-ingest-and-the-clients-machines.md) Keep the cluster's traffic off the machines that send batches
- [326](326-the-cycling-service.md) The cycling service keeps almost no state
- [400](400-assignments.md) An assignment is a batch of cells
- [401](401-real-data.md) Static fields, missing values, levels and dropped rows
- [402](402-probes.md) Probes are part of the commit
- [403](403-a-series-of-commits.md) A series of commits costs one replay

## Many nodes, and separate machines

- [25](025-link.md) The link frames its own calls, inside rustls
- [27](027-a-thousand-nodes.md) What a thousand nodes on one machine pay for *(replaced by 70)*
- [70](070-a-thousand-nodes-again.md) A thousand nodes, again: the profile was not flat
- [171](171-many-cores-in-one-node.md) Many cores in one node, and the cost of everything but steps
- [47](047-first-separate-machines.md) What separate machines showed that one box had hidden *(replaced by 187)*
- [75](075-full-size.md) The first cycle at full size ran every machine out of memory *(replaced by 187)*
- [77](077-two-hundred-machines.md) Two hundred machines: the leader's core, and the slowest machine's pace *(replaced by 187)*
- [140](140-the-full-size-simulator.md) Simulate the full-size job with the real protocol and no cell data *(replaced by 190)*
- [141](141-what-limits-400-nodes.md) What else limits a cycle on 400 nodes
- [142](142-plans-as-differences.md) Log a plan as its difference from the one before
- [185](185-one-pressing-entry-an-iteration.md) Send nodes one entry an iteration, not two
- [187](187-270-machines.md) Forecast days on 270 machines, and what the simulator predicted
- [263](263-where-a-cycle-goes.md) Where a cycle's time goes on separate machines, before and after *(replaced by 342)*
- [280](280-relays.md) Relays: the leader hears from one node in every 20
- [281](281-a-thousand-nodes-with-fewer-plans.md) A thousand nodes: raw halos, one plan, and longer rests
- [193](193-270-machines-again.md) Forecast days on 270 machines again: 42 s at real load, and 64 s at full size
- [340](340-slack.md) Let nodes work ahead of one that is briefly slow
- [361](361-one-box-what-did-not-pay.md) On one machine the profile is flat, and no further change paid
- [450](450-an-unchecked-day-on-270-machines.md) Four cycles on 270 machines, whose answers were never checked
- [451](451-the-release-on-18-machines.md) The release on 18 machines: a calm cycle is no slower, and three faults miss their target

## Testing

- [22](022-simulating-the-protocol.md) Simulating the protocol, and what that found
- [126](126-the-ageing-run.md) The ageing run: how to compare a young cluster with an old one
- [120](120-seeds-that-guarded-nothing.md) Replacing old failing seeds with scenarios and planted bugs
- [184](184-review-of-changed-fault-tests.md) A review of the fault tests that were changed
- [16](016-simulating-consensus.md) Simulating consensus with one paused runtime for each node
- [115](115-model-checking-the-voters.md) Model-checking the rules for old and empty disks
- [116](116-consensus-seeds-that-replay.md) Consensus seeds that replay, and scenarios in place of kept seeds
- [32](032-faults-on-real-processes.md) Check the promises from the clients' side, on real processes *(replaced by 310)*
- [5](005-power-cuts.md) Power cuts on separate machines
- [38](038-fuzzing.md) What fuzzing found, and a fuzzer that passed by doing nothing
- [109](109-definitions-at-their-limits.md) Two valid definitions that aborted nodes, and a fuzzer for their kind
- [60](060-audit.md) The audit from outside
- [180](180-auditing-forks-cones-and-full-disks.md) Auditing forks, cones and full disks
- [225](225-cutting-the-power-of-real-processes.md) Cutting the power of real processes
- [226](226-a-machine-that-computes-wrong-bits.md) A machine that computes wrong bits
- [227](227-three-scenarios-on-other-seeds.md) Three scenarios that failed on other seeds, and three looser tests
- [292](292-what-fresh-seeds-found.md) What fresh seeds found after the safety fixes
- [293](293-what-the-full-ageing-run-showed.md) What the full ageing run showed
- [310](310-one-fault-rig.md) One fault rig on real processes
- [312](312-review-of-changed-fault-tests.md) A review of the fault tests that changed since 0f04562
- [315](315-last-audit-and-review.md) The last audit of 0.2, and a second review of changed fault tests
- [470](470-a-third-review-of-changed-fault-tests.md) A third review of changed fault tests, and two tests that failed now and then
- [530](530-a-fourth-review-of-changed-fault-tests.md) A fourth review of changed fault tests, and two planted bugs that were missed
- [480](480-an-outside-check-of-the-archive-and-the-rescue.md) An outside check of the archive and the rescue
- [323](323-ids-from-another-cluster.md) Six lost or forked histories came from another cluster's voter ids
- [324](324-known-defects.md) The last sweep, and the defects that are still open
- [328](328-what-slowed-an-old-clusters-restart.md) What slowed an old cluster's restart
- [540](540-what-the-long-tests-found.md) What the long tests found before the release
- [541](541-three-seeds-in-twenty-thousand.md) Three seeds in 20,000: a voter that moved, and a drain that took the last sound copy
- [186](186-one-box-before-and-after.md) One box, before and after: only three nodes got faster
- [329](329-what-the-sweeps-found.md) What the sweeps found after the voters changed
- [430](430-audit-on-separate-machines.md) The audit on separate machines, and of the features of 0.2
- [500](500-an-audit-of-the-release.md) An outside audit of 0.2.0, where its newest features meet
- [11501](11501-phases-for-moves-cancels-and-verdicts.md) Phases of the simulator for moves, cancels and verdicts
- [11502](11502-outside-tests-of-0-3-0-and-of-the-first-fixes.md) Outside tests of 0.3.0, and of the first fixes

## Measuring

- [45](045-checking-at-any-size.md) A workload that can be made again in pieces, and a check that fits any size
- [46](046-baseline.md) The baseline
- [86](086-what-the-figures-hid.md) Three figures of balance that misled us
- [169](169-the-limit-and-the-rival.md) New yardsticks: the arithmetic in C, and a rival in C and MPI
- [190](190-deleting-the-performance-simulator.md) Delete the performance simulator, and the one-off tools

## Installing, starting and reading it

- [40](040-one-wheel.md) One wheel, with a Rust program and a Python command
- [42](042-local-cluster.md) A local cluster: no orphans, and ports that stay put
- [43](043-what-the-launchers-found.md) Real Slurm and real Ray found two ways to stall the coordinator
- [61](061-a-first-attempt.md) A first attempt, from the documents alone
- [90](090-walking-the-house.md) A walk through the whole tree
- [91](091-the-first-five-minutes.md) The first five minutes
- [92](092-a-second-walk.md) A second walk: reading the newest code for bugs
- [192](192-restructuring-and-renaming.md) Order the modules, and rename by rule
- [240](240-the-wheel.md) One wheel for glibc 2.28, linked by zig, under the name stratus-sim
- [1920](1920-checking-release-0-3.md) Checking release 0.3: its golden folder, the wheel, and the compiler's cycle
- [241](241-golden-folders.md) A golden cluster folder for each release
- [242](242-the-site.md) The site is built from the repository's Markdown files where they lie
- [327](327-what-an-operator-can-see.md) Metrics that tell the truth without a leader, and alerts that are fired in a test
- [9800](9800-the-manual-by-task.md) The manual is arranged by task
- [9801](9801-circles-of-python-files.md) Circles of Python files, and a refusal that took 220 s

## Rules in place of detectors, ensembles, and files

- [1400](1400-the-protocol-after-two-lines-of-work.md) The protocol after two lines of work
- [1410](1410-old-logs-after-the-merge.md) Old logs, after assignments, probes and exact sums
- [1411](1411-one-accounting-for-the-new-data.md) Charging assignments, probes and exact sums
- [1420](1420-a-stored-model-is-recognised-by-its-bytes.md) A stored model is recognised by compiling for its interface
- [1421](1421-exact-sums-replace-the-gauges.md) Exact sums replace the gauges
- [1422](1422-uneven-levels-have-no-one-spacing.md) Uneven levels have no one spacing
- [1430](1430-the-archive-and-the-rescue-are-switched-off.md) The archive and the rescue are switched off
- [1431](1431-clients-state-their-version.md) Clients state their version
- [1440](1440-an-export-is-checked-as-it-is-read.md) An export is checked as it is read, and a fill value is missing
- [1441](1441-a-time-names-one-iteration.md) A time names one iteration, for every input
- [1442](1442-members-go-by-their-labels.md) Members go by their labels
- [1443](1443-unreleased-features-in-the-client.md) Unreleased features are absent from the client
- [1450](1450-one-fault-model-for-the-voters.md) Only a voter's own log answers for it
- [1451](1451-a-silent-voter-gives-up-its-vote.md) Every machine votes, and a silent voter gives up its vote
- [1460](1460-a-reader-for-each-radar-format.md) Each radar format is read from its own headers
- [1461](1461-the-file-says-which-gates-are-empty.md) The file says which radar gates are empty
- [1465](1465-csv-is-read-by-the-models-types.md) CSV is read by the model's types
- [1466](1466-only-a-stated-altitude-is-an-altitude.md) A state lies where its file says
- [1467](1467-the-sandbox-under-a-limit-on-addresses.md) The sandbox under a limit on addresses
- [1475](1475-racks.md) Racks: two holders must be apart
- [1480](1480-tls-on-every-listener.md) TLS on every listener
- [1481](1481-five-warnings-became-defaults.md) Five warnings became defaults
- [1490](1490-a-lease-keeps-its-anchor.md) A lease keeps what its commit is recomputed from, and a copy is checked before another is given up
- [1491](1491-the-founders-first-copy-beside-an-empty-folder.md) The founder's first copy, beside an empty folder *(replaced by 1500)*
- [1500](1500-a-sole-voter-needs-a-word.md) A restarted sole voter leads only on an operator's word
- [1495](1495-what-a-radar-file-does-not-state.md) A radar file that is incomplete, or has lost its codes
- [7300](7300-unfolding-radial-velocities.md) Unfolding radial velocities
- [11200](11200-unfolding-only-on-evidence.md) Unfolding only on evidence
- [1496](1496-a-wide-reach-is-checked-on-a-cropped-grid.md) A wide reach is checked on a cropped grid
- [1499](1499-what-the-merge-cost.md) What the merge and the new rules cost the main job
- [11310](11310-one-function-places-an-array.md) One function places an array

## Many cores, the filter and the service

- [1500](1500-a-sole-voter-needs-a-word.md) A restarted sole voter leads only on an operator's word
- [1501](1501-a-lost-rack-costs-one-timeout.md) A lost rack costs one timeout
- [1502](1502-a-full-link-is-no-fault.md) A full link is no fault, and a verdict can be undone
- [1503](1503-a-drain-beside-a-rack-that-is-down.md) A drain beside a rack that is down has to wait
- [1520](1520-the-order-of-a-step.md) Slide the dense fold, and fold sparse spreads a band at a time
- [1521](1521-the-assembled-aggregate.md) The aggregate's loads and stores are assembled too
- [1522](1522-no-cliffs-in-the-fold.md) Exact sums, extremes and decimal quanta share the fold's loops
- [1540](1540-twins-by-cost.md) Let the planner choose twins
- [1541](1541-when-twins-disagree.md) Let a third machine decide between twins
- [1560](1560-the-protocols-own-cost.md) Cut what the protocol's thread does for each block and each event
- [1561](1561-history-by-what-is-scarce.md) Choose each block's history by what is scarce, and admit runs by what they hold at once
- [1580](1580-the-coder-written-once.md) The coder keeps its lanes, and is written once
- [1581](1581-votes-beside-data.md) Where a report or a vote waits behind data
- [1582](1582-several-disks.md) Several disks are striped, and fail together
- [1600](1600-a-row-crosses-each-link-once.md) A row crosses each link once, coded
- [1601](1601-moving-a-state-by-blocks.md) Move a state by whole blocks, and hash it once
- [1620](1620-a-reach-for-each-batch-and-kind.md) A reach for each batch and each kind
- [1621](1621-lists-in-tiles.md) Ordered lists are built in tiles
- [1622](1622-member-files-and-observation-files.md) Member files, heights by column, and observation files
- [1623](1623-the-filter-against-pdaf.md) The filter solves with a square root, and needs no eigenvectors
- [1640](1640-one-owner-of-an-archive.md) An archive has one owner, and a restore appears at once
- [1641](1641-setting-a-batch-aside.md) A simulation sets a batch aside by becoming its own fork
- [1642](1642-the-service-replays-its-journal.md) The cycling service replays its journal
- [1690](1690-six-machines-of-eight-cores.md) Six machines of eight cores
- [1691](1691-replays-take-turns-in-rounds.md) Replays take turns in rounds
- [1692](1692-fifty-machines-of-eight-cores.md) The full forecast on fifty machines of eight cores
- [1700](1700-a-shorter-step.md) A shorter step, and why it cannot be halved
- [1701](1701-the-limit-and-the-variants.md) A limit that is a floor again, and a judge for the storm's variants
- [1720](1720-why-cheaper-parts-gained-nothing.md) Why cheaper parts gained nothing in a whole cycle
- [1721](1721-records-must-not-evict-the-history.md) Records must not evict the history
- [1722](1722-large-blocks-in-a-forecast-day.md) Large blocks in a forecast day
- [1740](1740-one-batch-stage-by-stage.md) One batch, stage by stage
- [1741](1741-touching-memory-before-a-cycle.md) Touching memory before a cycle
- [1760](1760-where-a-forecast-day-waits.md) Where a forecast day's cores wait
- [1761](1761-a-takeover-uses-every-link.md) A takeover uses every link, and stays until the cycle ends
- [1762](1762-a-machine-that-loses-its-cores.md) A machine that loses its cores to its host
- [1780](1780-turns-for-work-that-does-not-fit.md) The last six known issues: turns, one queue, and two limits
- [1781](1781-one-block-for-each-of-many-nodes.md) Where shares are thin, each node runs one block
- [1782](1782-small-runs-in-a-large-cluster.md) A small run is paced by the nodes that it uses
- [1783](1783-what-stops-4000-machines.md) What stops 4,000 machines
- [1800](1800-tls-and-packing-without-the-gil.md) The client encrypts and packs in an extension
- [1801](1801-member-files-and-one-member.md) Member files in a pipeline, and what one member costs
- [1820](1820-vectors-are-logged-once.md) An observation's vectors are logged once
- [1821](1821-larger-blocks-for-substeps.md) A cut is costly from 4% of overlap
- [1840](1840-a-restore-reads-an-index.md) A restore lists the archived tables, and fetches them afterwards
- [1841](1841-the-service-shows-its-progress-and-divides-files.md) The service shows its progress to monitoring, and divides large files
- [1842](1842-archiving-yields-to-steps.md) Archiving yields to steps, and is done where the data is
- [1843](1843-auditing-racks-twins-and-restores.md) Auditing racks, twins, restores, the service and upgrades
- [1860](1860-the-long-changelog.md) The long changelog of the first releases
- [1861](1861-fifty-machines-again.md) Fifty machines again
- [1862](1862-racks-at-48-nodes-and-fresh-seeds.md) Racks at 48 nodes, and what fresh seeds found
- [1863](1863-the-figures-of-0-2-0.md) The figures of 0.2.0
- [1870](1870-relief-within-a-cycle.md) Relief within a cycle
- [1871](1871-the-figures-of-0-3-0.md) The figures of 0.3.0
- [1900](1900-a-chain-is-decoded-in-passes.md) A small node decodes a chain in passes
- [1901](1901-one-lease-ended-the-others.md) One lease that did not fit ended the others
- [1910](1910-a-draining-voter-passes-its-vote.md) A draining voter passes its vote to a silent learner
- [1911](1911-what-the-rules-deleted.md) What the rules deleted: 2,475 lines, against a target of 2,500
- [1912](1912-a-test-for-each-gap-and-loss.md) A test for each gap of the merge, each former loss and each wait
- [1913](1913-a-third-of-the-names-after-a-removal.md) A third of the names, just after a removal
- [1920](1920-checking-release-0-3.md) Checking release 0.3
- [1930](1930-tests-that-had-stopped-catching-their-bugs.md) Tests that had stopped catching their planted bugs
- [1940](1940-a-client-on-a-starved-machine.md) A client on a starved machine
- [1950](1950-an-export-near-the-disks-rate.md) An export goes before the third copy, and mostly without the GIL
- [1951](1951-a-cheaper-archive.md) The archive uses LZ4, and takes batches from memory
- [1960](1960-the-audit-of-release-0-3.md) The audit of release 0.3

## The bugs of 1fa55793

- [3000](3000-what-the-refused-candidate-holds.md) What the refused candidate for 0.3.0 holds
- [3001](3001-what-the-fixes-cost.md) What the fixes of 1fa55793's bugs cost the forecast
- [3100](3100-who-counts-and-what-a-rack-is.md) Who counts, and what a rack is
- [3200](3200-set-aside-keeps-the-simulation.md) Setting a batch aside keeps the simulation
- [3300](3300-five-rules-for-the-archive.md) Five rules for the archive
- [3410](3410-the-service-keeps-a-record.md) The service keeps a record, and the ledger confirms a file's parts together
- [3520](3520-a-member-file-records-its-analysis.md) A member file records its analysis
- [3521](3521-defaults-that-stay.md) Defaults of the readers that stay
- [3600](3600-a-lack-of-room-evicts-a-leased-commit.md) A lack of room evicts a leased commit, and its lease goes on
- [3670](3670-limits-of-access-that-stay.md) Limits of access that stay
- [4000](4000-requests-borrow-the-memory-of-runs.md) Requests borrow the memory of runs
- [4100](4100-a-lease-is-never-ended-for-room.md) A lease is never ended for room
- [4107](4107-two-waits-for-room-that-stay.md) Two waits for room that stay
- [4108](4108-dark-and-cut-racks-at-48-nodes-end.md) Dark and cut racks at 48 nodes end
- [4200](4200-a-join-ends-when-the-copies-suit-it.md) A join ends when the copies suit it
- [4205](4205-waits-and-losses-that-no-rule-removes.md) Waits and losses of the voters that no rule removes
- [4301](4301-limits-of-redundancy-and-of-timeouts.md) Four known limits that break no promise, or that no rule removes
- [4302](4302-a-review-of-faults-and-checks.md) A review of the faults that were left out, and of the checks that changed
- [4402](4402-what-a-rescue-cannot-keep.md) What a rescue cannot keep (K6)
- [4410](4410-leads-on-the-archive-and-the-service.md) Leads on the archive and the service
- [4500](4500-leads-about-the-client-and-models.md) Leads about the client and models
- [4610](4610-what-access-does-not-promise.md) What access does not promise
- [4611](4611-leads-about-operations.md) Leads about operations
- [5000](5000-three-voters-of-a-rack-share-two-votes.md) Three voters of a rack share two votes
- [5002](5002-a-second-reading-of-the-voters-limits.md) A second reading of the voters' limits
- [7400](7400-the-frontier.md) Every node keeps the frontier, and no voter leads behind it
- [7401](7401-no-second-found.md) A founder that restarts alone makes a new cluster
- [5100](5100-a-read-that-succeeds-keeps-its-lease.md) A read that succeeds keeps its lease
- [5101](5101-room-for-a-lease-is-decided-when-it-is-granted.md) The room for a lease on a forecast is decided when it is granted
- [7500](7500-a-lease-gives-way.md) A lease on an expired commit gives way to other work
- [6201](6201-a-second-look-at-readers-on-tight-disks.md) A second look at readers who hold up a forecast
- [5104](5104-a-second-look-at-four-limits.md) A second look at the limits that were said to stay
- [5203](5203-a-faulty-processor-and-a-hot-block.md) A block that is computed once, and one that stays whole
- [5204](5204-a-second-review-of-faults-and-checks.md) A second review of the faults and checks
- [5310](5310-leads-and-sweeps-of-the-archive.md) Leads and sweeps of the archive
- [5311](5311-leads-and-sweeps-of-the-service.md) Leads and sweeps of the cycling service
- [5400](5400-every-node-times-the-commits.md) Every node times the commits
- [5401](5401-the-leads-about-operations-were-tried.md) The leads about operations were tried
- [5402](5402-a-second-look-at-the-limits-of-access.md) A second look at the limits of access
- [5500](5500-leads-about-files-and-the-filter.md) Leads about files and the filter
- [5600](5600-the-fate-of-what-was-known.md) The fate of what was known
- [7800](7800-labels-count-for-all-or-none.md) Labels count for all machines or for none
- [9700](9700-two-rooms-and-a-witness.md) Two rooms and a witness
- [11700](11700-what-waits-for-a-room.md) What waits for a room that is out
- [11701](11701-labels-that-contradict.md) Labels that contradict each other
- [10601](10601-a-folder-knows-how-far-it-got.md) A folder knows how far it got, and joins no history that ended sooner
- [7801](7801-ordinary-runs-take-turns.md) Ordinary runs take turns
- [7802](7802-a-translation-is-reused-while-its-reads-are-unchanged.md) A translation is reused while what it read is unchanged
- [5601](5601-seeds-that-still-fail.md) Seeds that still fail
- [6500](6500-tags-change-at-once.md) Tags change at once, and only the freeing waits
- [7100](7100-scripts-say-what-they-mean.md) A script says what it means, or is refused
- [6300](6300-what-no-reader-can-tell.md) What no reader can tell (K17, K18, K22, K64)
- [6401](6401-what-remains-of-k12-k19-and-k21.md) What remains of K12, K19 and K21
- [6001](6001-the-silent-voter-beside-a-trio-is-a-reserve.md) The silent voter beside a trio is a reserve
- [6104](6104-a-second-reading-of-two-checks.md) A second reading of two of the simulator's checks
- [7600](7600-one-sound-state.md) A file is set aside only if it fails on one state that is taken to be sound
- [7700](7700-ask-the-archive-before-going-on.md) Ask the archive before going on
- [7200](7200-a-repeat-is-stated-or-refused.md) Whether a table or a file is a repeat is stated, or the call is refused
- [7950](7950-a-second-reading-of-the-changed-checks.md) A second reading of the checks that changed after 7741e765
- [7900](7900-an-outside-check-of-the-new-rules-together.md) An outside check of the new rules, used together
- [7000](7000-steady-tests.md) Each test process has its own cores
- [8000](8000-where-a-full-cycles-time-goes.md) Where a full cycle's time goes
- [8801](8801-where-a-drains-time-goes.md) A drain has each chain read once, and hands over small blocks together
- [8100](8100-a-step-writes-over-its-oldest-state.md) A step writes over its oldest state
- [8101](8101-three-states-and-a-quick-coding.md) Three states and a quick coding, where bytes are cheap
- [8102](8102-an-anchor-after-the-commit.md) A run's last anchor is made whole after its commit
- [8200](8200-the-step-is-bound-by-its-operations.md) The step is bound by its count of operations
- [8201](8201-observations-in-every-iteration.md) Observations that arrive in every iteration
- [8202](8202-vectors-on-the-fast-path.md) Vector fields take the fast path, and what stencils still cost
- [8203](8203-a-profile-for-users.md) A profile is summed from real steps
- [8300](8300-what-limits-ingest.md) What limits ingest, and why rows still cross three links
- [8301](8301-cheaper-rows.md) Cheaper rows, and one cached copy of a parcel
- [8302](8302-keys-for-the-first-plan.md) More keys for a cycle's first plan
- [8500](8500-what-a-copy-costs.md) What a copy costs
- [8501](8501-sixteen-shares-on-small-disks.md) Sixteen shares on small disks
- [8502](8502-the-leader-of-200-machines.md) The leader of 200 machines
- [8503](8503-short-iterations.md) Short iterations
- [8900](8900-an-outside-check-of-the-faster-paths.md) An outside check of the faster paths, products and meshes
- [9000](9000-the-two-builds-in-turn.md) The two builds in turn: the loss was noise
- [9001](9001-fifty-machines-again.md) Fifty machines are now limited by their processors, and two hundred by a few starved ones
- [9002](9002-earlier-targets.md) Earlier targets, and how they ended
- [9100](9100-a-sieve-for-narrow-residuals.md) Two bits for most residuals, where the disk has room
- [10100](10100-a-chain-spends-its-space.md) Three states while a chain fits its space
- [12300](12300-a-chain-keeps-its-space.md) A chain keeps its space to its end, so three states are back
- [12301](12301-what-busy-machines-still-do.md) What busy machines still do: touched memory, the newest states, and what did not pay
- [10101](10101-copies-on-idle-links.md) Idle links should not take copies in place of twins
- [9101](9101-what-the-kernel-did-not-gain.md) Several iterations in a sweep, and the bracket, do not pay
- [9500](9500-reads-with-no-lease.md) Reads with no lease, and what is newest with no entry
- [9501](9501-small-models-reviewed.md) The wide window of small models, reviewed, and where their time goes
- [9502](9502-member-files-and-advection.md) Member files and advection both miss their targets
- [9503](9503-three-shelved-changes.md) What was taken of three shelved changes
- [9300](9300-what-the-last-client-waits-for.md) The last client waits for its link
- [9301](9301-the-two-bursts-of-writes.md) Why disks stall, and the last anchor as a difference everywhere
- [9200](9200-relief-within-the-open-iterations.md) Relief moves blocks within the open iterations, and keeps their twins
- [9400](9400-requests-for-rows-share-a-pass.md) Requests for rows share a pass: the first iteration of 1,000 nodes
- [9401](9401-what-grows-with-the-plan.md) What grows with the plan, on 200 machines
- [9402](9402-where-a-nodes-memory-goes.md) Where a node's memory goes
- [9403](9403-two-and-sixteen-shares.md) Two shares a machine, and sixteen
- [9600](9600-checksums-that-follow-a-step.md) Checksums that follow a step
- [10200](10200-checks-that-stay-in-the-cache.md) Checks that stay in the cache, and a digest in four chains
- [9601](9601-samples-and-doubt.md) A self-test, samples, and commits in doubt
- [9900](9900-an-outside-check-of-reads-rooms-and-faulty-machines.md) An outside check of reads, rooms and faulty machines
- [10800](10800-an-outside-check-of-release-0-3-0.md) An outside check of release 0.3.0
- [9201](9201-what-a-lost-rack-and-leader-cost.md) What a lost rack and a lost leader cost
- [10700](10700-a-rule-for-centres-on-one-circle.md) A stated rule for centres that lie on one circle
- [10500](10500-a-read-renews-under-its-readers-number.md) A read renews its lease under its reader's number
- [10501](10501-three-comparisons-with-the-last-release.md) A stencil of 512 x 512, reads on 1,000 nodes, and 2,000 forks
- [10300](10300-a-window-for-avx2.md) A window of totals makes a dense step 12% cheaper on Zen 3
- [10301](10301-what-the-first-iteration-adds.md) The first iteration adds the work of one more, and steady observations still cost 1.6 times
- [10701](10701-checking-products-meshes-and-the-release.md) Products, meshes and the release, checked once more
- [10400](10400-starved-machines-are-left-out.md) Starved machines are left out of the next cycles
- [10401](10401-two-loosened-tests-and-two-known-issues.md) Two loosened tests, and two known issues that had no test
- [10000](10000-the-last-days-at-full-size.md) The last days at full size
- [10402](10402-keeping-a-restarting-nodes-place.md) Keeping a restarting node's place was tried, and not taken
- [11400](11400-the-service-blames-a-step-and-not-an-error.md) The service blames a step, and not the class of an error
- [11600](11600-a-repeat-has-the-same-path-and-bytes.md) A repeat has the same path and the same bytes
- [11100](11100-where-repair-spent-its-time.md) Where repair spent its time on saturated processors
- [11104](11104-three-failures-whose-output-was-lost.md) Three failures whose output was lost
- [11800](11800-a-second-reading-of-changed-tests.md) A second reading of changed tests
- [12200](12200-a-wider-window-behind-input.md) A wider window behind a cycle's first iteration
- [12201](12201-substitutes-for-a-stalled-disk.md) Substitutes for a stalled disk
- [12202](12202-what-a-second-lost-rack-cost.md) What a second lost rack cost
- [12400](12400-where-0-3-0s-forecast-day-goes.md) Where the time of 0.3.0's forecast day goes
- [12401](12401-the-planner-fed-on-its-own-mistakes.md) The planner fed on its own mistakes
- [12100](12100-a-sample-never-clears.md) A sample can accuse, but never clears
- [12101](12101-a-checksum-with-weights.md) A checksum with weights
- [12402](12402-the-forecast-day-against-0-3-0.md) The forecast day against 0.3.0
