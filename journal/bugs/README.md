# Bug reports

Each entry says how a bug showed, what caused it, how it was fixed and which test shows it.

This index is generated. Give a new entry a line `Area: ...` that names one of the headings below,
and run `.venv/bin/python tests/programs/bug_index.py`.

## Voters and members

- [600](600-an-old-copy-of-the-founder.md) An old copy of the founder stays out of the real cluster
- [601](601-a-draining-machine-is-still-enrolled.md) A draining machine is enrolled until it has left
- [602](602-a-declaration-is-sent-to-the-running-voter.md) A declaration of loss is sent to the running voter
- [603](603-the-membership-records-machines.md) The membership records each voter's machine
- [604](604-the-label-of-a-folder.md) A label says which voter a folder holds *(replaced)*
- [605](605-a-damaged-log-is-never-an-older-one.md) A damaged log is never taken for an older one
- [606](606-a-voter-that-cannot-write-is-passed-over.md) A voter that cannot write its log is passed over
- [607](607-a-drain-ends-without-a-leader.md) A draining node stops if it has no leader
- [608](608-a-former-voter-finds-the-leader.md) A former voter is told where the voters are
- [609](609-room-for-the-log.md) A voter holds space for its log
- [610](610-limits-that-cannot-be-removed.md) The limits of the voters that cannot be removed
- [611](611-a-declaration-ends-when-it-is-not-needed.md) A declaration of loss ends when it is no longer needed
- [612](612-a-bad-sector-in-the-log.md) A bad sector in a voter's log is damage, and the log's room grows with it
- [613](613-a-longer-log-that-never-stands.md) A quorum does not wait for ever for a voter with a longer log
- [614](614-an-old-founder-answers-nothing.md) A founder that may be an old copy says nothing about simulations
- [615](615-what-the-simulated-operators-do.md) What the simulated operators may still do
- [616](616-a-late-drain-of-an-earlier-process.md) SIGTERM drains only the process that got it
- [617](617-an-absent-voter.md) Two of three voters may restart once the third has stopped *(replaced)*
- [624](624-a-mislaid-folder-during-an-absence.md) A folder that is mislaid while a voter is absent *(replaced)*
- [625](625-review-of-changed-checks.md) A review of 611 to 616, and of the checks that changed with them
- [626](626-a-pair-confirms-nothing-on-one-disk.md) The survivor of a pair confirms no change on its own disk *(replaced)*
- [870](870-a-pair-names-a-successor.md) The survivor of a pair names a successor, and commits nothing alone *(replaced)*
- [871](871-a-voter-that-is-left-out.md) A voter that is left out is not admitted *(replaced)*
- [872](872-a-log-knows-that-it-was-copied.md) A log knows that it was copied *(replaced)*
- [873](873-a-later-log-without-a-label.md) A later log is found by its epoch, if the folder has no label
- [874](874-the-waits-that-remain.md) The waits of the voters that remain, and why
- [875](875-a-disk-that-moves-beside-a-lost-one.md) A disk that moves beside a lost one leaves no machine behind *(replaced)*
- [876](876-an-excluded-voter-is-not-ready.md) An excluded voter is not reported as ready
- [877](877-a-former-copy-forgave-every-later-copy.md) A voter that began as a copy forgave every later copy
- [878](878-a-new-leader-confirms-its-second-voter.md) A new leader confirms its second voter before it takes commands
- [879](879-a-retired-voter-in-a-restore.md) A retired voter's marker stalls a restore of 0.2.0 *(replaced)*
- [880](880-a-second-reading-of-the-voters.md) A second reading of the voters' fixes, and of the tests that they changed
- [881](881-what-commits-after-a-declaration.md) What the survivor of a pair commits after a declaration
- [882](882-a-sound-folder-whose-log-is-ahead.md) A sound folder of 0.2.0 is refused if its snapshot is an epoch ahead
- [883](883-attacks-on-the-last-fixes.md) Attacks on 877, 878, 897, 898 and 985
- [1000](1000-a-new-disk-ended-another-machine.md) A new disk ended the membership of another machine
- [1001](1001-a-copy-that-is-written-in-place.md) A copy that is written into the existing files is noticed *(replaced)*
- [1002](1002-a-copy-from-before-the-upgrade.md) A folder from before the upgrade lost commits beside an empty one *(replaced)*
- [1003](1003-a-marker-gives-way-to-silence.md) A retired voter's marker no longer stalls a restore of 0.2.0
- [1004](1004-the-room-was-held-only-once.md) The room for a voter's next start was held only once
- [1005](1005-a-restart-renewed-the-wait-for-a-voter.md) A voter that could not write its log kept its seat by restarting
- [1006](1006-the-voters-limits-tried-again.md) The limits of the voters, tried again
- [1007](1007-attacks-on-the-voters.md) Attacks on the fixes of the voters that nobody had staged
- [1008](1008-a-recruit-waited-for-a-relabelled-voter.md) A recruit waited for a voter that had lost its label *(replaced)*
- [1009](1009-a-recruit-took-the-wrong-seat.md) A recruit took the seat of a voter that was only down *(replaced)*
- [1010](1010-a-label-at-another-address.md) A label at another address does not show that a log is lost
- [1011](1011-a-learner-with-the-newest-log.md) A learner with the newest log prevented every election
- [1200](1200-a-backup-of-0-2-beside-a-voter-that-missed-the-upgrade.md) A backup of 0.2.0 lost commits beside a voter that had missed the upgrade *(replaced)*
- [1201](1201-two-copies-were-taken-for-a-restore.md) Two copies from different times were taken for a restore *(replaced)*
- [1202](1202-the-witness-on-a-full-file-system.md) A copy in place went unnoticed on a full file system *(replaced)*
- [1203](1203-two-broken-nodes-took-turns.md) Two nodes that could not write a log took turns at one seat
- [1204](1204-the-voters-losses-read-again.md) The voters' losses, read again
- [1205](1205-a-quick-exchange-of-labels-left-three-voters.md) A quick exchange of labels left three voters of five
- [1206](1206-attacks-on-the-voters-last-fixes.md) Attacks on the voters' last fixes
- [1210](1210-a-voter-began-with-no-witness.md) A voter that began with no witness never got one *(replaced)*
- [1211](1211-a-stale-witness-outlasted-its-cause.md) A stale witness outlasted its cause *(replaced)*
- [1212](1212-a-moved-node-displaced-its-own-neighbour.md) A moved node displaced its own neighbour
- [1213](1213-attacks-on-1200-to-1205.md) Attacks on 1200 to 1205, and a second reading of their tests
- [1214](1214-a-log-that-is-copied-in-place-alone.md) A log that is copied in place alone *(replaced)*
- [1215](1215-the-witness-knows-how-far-the-log-got.md) The witness knows how far the log got *(replaced)*
- [1216](1216-attacks-on-1210-and-1211.md) Attacks on 1210 and 1211
- [3101](3101-two-copies-while-two-drain.md) Five machines confirmed a batch on two while two drained
- [3102](3102-a-drain-left-three-voters.md) An interrupted drain left five machines with three voters
- [3103](3103-confirmed-in-one-rack.md) Batches were confirmed in one rack while the others were down or drained
- [3104](3104-a-third-got-most-votes.md) An unlabelled third got most of the votes
- [3105](3105-no-label-was-a-second-rack.md) A machine with no label counted as a second rack *(replaced)*
- [3106](3106-a-third-just-after-a-removal.md) A removal put all the copies of a batch in one third
- [3107](3107-status-and-the-loss-of-a-rack.md) The status said that a rack could be lost when it could not
- [3108](3108-repair-and-drains-filled-the-disks.md) Repair and drains filled every disk
- [3109](3109-a-drain-beside-a-rack-that-is-down.md) A drain waited for ever for a voter that could not come
- [3110](3110-an-image-founded-a-cluster.md) An image of the founder's disk founded a second cluster
- [3111](3111-a-second-found-on-the-first-copy.md) A second `stratus found` on the first copy made a second cluster
- [3112](3112-declare-lost-missed-machines.md) `stratus declare-lost` missed machines that were off
- [3113](3113-a-slow-disk-prevented-elections.md) One slow disk of three prevented every election
- [3114](3114-a-hung-disk-kept-its-vote.md) A voter whose disk hung kept its vote
- [3115](3115-uneven-racks-have-too-few-voters.md) Uneven racks have too few voters for some recoveries
- [3116](3116-hedges-fed-a-draining-node.md) Hedged uploads kept a drain from ending
- [3605](3605-a-drain-needed-its-failing-disk.md) A drain of a node with a failing disk ended as a crash
- [3658](3658-an-ordered-drain-is-forgotten-when-its-node-restarts.md) An ordered drain is forgotten when its node restarts
- [4201](4201-a-join-was-over-before-the-copies-moved.md) A join was over before the copies had moved
- [4202](4202-a-second-found-with-one-seed.md) A second `stratus found` with one seed made a second cluster
- [4203](4203-a-drain-beside-two-running-machines.md) A drain waited for ever while most other machines were down
- [4204](4204-a-fifth-machine-left-three-voters.md) A fifth machine left the cluster with three voters
- [4206](4206-two-down-machines-claimed-one-seat.md) Two machines that were down claimed one seat, and no drain ended
- [4207](4207-status-ignored-the-memory-of-the-other-racks.md) The status ignored the memory of the other racks
- [4208](4208-a-leader-stood-for-the-next-term.md) A leader met a later candidacy of its own, which it had forgotten
- [4304](4304-a-ranking-left-a-seat-empty.md) With partial labels, the leader's ranking left a seat empty *(replaced)*
- [4605](4605-a-drain-beside-too-many-down-machines-exited-with-1.md) A drain beside too many down machines exited with 1
- [4711](4711-drain-never-ends-beside-short-runs.md) Without rack labels, a drain does not end for as long as users make short runs
- [4759](4759-join-never-ends-without-room.md) A join never ends if a batch does not fit on the new disks, and then no later machine's does
- [4762](4762-drain-gives-up-with-status-1.md) A drain that gives up beside down machines exits with status 1, not 3
- [4763](4763-drain-never-ends-on-racks-3-1-1.md) On racks of 3, 1 and 1 with one small rack down, a voter's drain neither ends nor stops
- [4766](4766-drain-of-five-stops-batches.md) With two of five machines down, a drain exits with 0 and leaves a cluster that takes no batch
- [5001](5001-a-running-voter-could-be-declared-lost.md) A voter that answered `stratus declare-lost` could be declared lost
- [5201](5201-a-join-took-two-seats-away.md) With partial labels, a join took two seats away *(replaced)*
- [5207](5207-a-drain-at-a-down-voters-address.md) A node at the address of a voter that is down cannot drain
- [5732](5732-drain-waits-for-slow-step.md) A drain waits for as long as any experiment's open iteration
- [5754](5754-trio-two-disks-need-rescue.md) With a trio, two destroyed disks need a rescue, where one declare-lost did on 7bbb2b74
- [5755](5755-trio-restart-of-one-hangs.md) With a trio, the restart of one voter stops a cluster that went on before
- [6000](6000-a-former-voters-old-copy-was-never-retired.md) The consensus simulation never retired a former voter's old copy
- [6002](6002-partial-labels-left-seats-empty-on-many-machines.md) With partial labels on over 12 machines, seats stayed empty *(replaced)*
- [6100](6100-sigint-in-a-drain-exited-with-0.md) SIGINT during a drain ended a node with status 0 (K10)
- [6102](6102-a-former-node-kept-a-draining-voters-seat.md) A machine's former node kept the seat of a voter that drained
- [6103](6103-a-drain-waited-for-ever-for-a-fourth-voter.md) A drain waited for ever for a fourth voter
- [6505](6505-seeds-about-voters.md) Three seeds break the simulator's checks of the voters
- [6724](6724-drain-waits-for-a-reader.md) After disks were replaced, a drain never ends while a reader keeps an old commit open
- [6725](6725-forgotten-node-of-the-release-is-called-off.md) Beside a voter that still runs 1fa55793, the health check says to start it, and `declare-lost` ends with a traceback
- [7004](7004-a-drain-under-load-took-over-two-minutes.md) A drain under load took over two minutes
- [10910](10910-a-moved-disk-cleared-a-faulty-node.md) A disk that moved to a faulty machine cleared that machine's node
- [11703](11703-one-host-name-in-two-racks.md) One host name in two racks put all copies in one
- [11704](11704-a-forgotten-label.md) One forgotten label let a rack have every copy
- [12404](12404-healthy-nodes-were-left-out-as-starved.md) Healthy nodes were left out as starved

## Leaders and links

- [630](630-a-postponed-shard-is-retried.md) A postponed shard is retried within its own task
- [631](631-nodes-are-unknown-without-a-leader.md) Without a leader, nodes are unknown and not up
- [632](632-a-hung-leader-hands-over.md) A hung leader hands over, and logging never blocks a node
- [633](633-a-leader-that-cannot-be-called.md) A leader that cannot be called hands over
- [634](634-failed-links-are-probed-and-bypassed.md) Failed links are probed, remembered and bypassed
- [635](635-only-a-report-ends-a-silence.md) Only a report ends a silence
- [636](636-the-benchmark-kept-everything.md) The benchmark kept every commit for ever
- [637](637-a-run-that-overstays-is-restarted.md) A run that overstays its turn is restarted
- [638](638-nobody-waits-for-a-hung-node.md) Nobody waits for ever at a node whose main thread hangs
- [639](639-rows-in-several-responses.md) A parcel's rows come in several responses
- [640](640-one-cut-off-node-moves-the-leader.md) One node that cannot call the leader is enough for a handover, once it is down
- [641](641-a-request-follows-its-node.md) A request ends when its node changes address
- [642](642-the-last-pair-must-be-linked.md) The last two working machines must reach each other
- [643](643-links-to-the-leader-count.md) A silent call to the leader counts as a failed link
- [644](644-partitioned-holders-are-not-awaited.md) Partitioned holders are awaited no longer than dead ones
- [645](645-overstays-outlast-a-term.md) A node remembers overstays from one of its terms to the next *(replaced)*
- [646](646-handovers-in-turn-stay-slow.md) Voters that hand over in turn do not speed up again
- [647](647-children-count-as-overhead.md) The time of child processes counts as the node's overhead
- [890](890-a-fourth-copy-outlasted-two-quarantines.md) A fourth copy outlasted two long quarantines
- [891](891-short-terms-starved-a-run.md) Short terms starved a run
- [892](892-old-handovers-delayed-a-new-one.md) The handovers for earlier faults delayed the next
- [893](893-a-long-iteration-kept-leaders-rotating.md) A long iteration kept the leadership rotating
- [894](894-the-simulators-checks-against-0-2-0.md) The simulator's checks, compared with those of 0.2.0
- [895](895-the-time-of-children-holds.md) An attack on the time of child processes
- [896](896-commits-during-faults-of-the-network.md) Commits during faults of the network, on real processes
- [897](897-overstays-are-in-the-ledger.md) The count of overstays is in the ledger
- [898](898-an-old-refusal-was-replayed-as-a-success.md) An old refusal was replayed as a success
- [899](899-attacks-on-copies-handovers-and-suspects.md) Attacks on slow holders, handovers and suspect blocks
- [1020](1020-the-ageing-run-timed-the-verification.md) The ageing run timed the verification of the tables
- [1021](1021-waits-beside-a-slow-run-still-double.md) Waits beside a slow run still double *(replaced)*
- [1022](1022-attacks-on-the-fixes-of-stalls.md) Attacks on the fixes of stalls
- [1023](1023-an-upgraded-log-is-not-a-restored-one.md) A folder of 0.2.0 went on with a later copy
- [1024](1024-attacks-on-the-newest-fixes-of-the-voters.md) Attacks on the newest fixes of the voters
- [1025](1025-the-log-took-the-room-of-its-next-start.md) The log took the room of its next start
- [1026](1026-a-reader-waited-for-a-cut-off-holder.md) A reader waited for a holder that nobody could call
- [1220](1220-a-reader-was-blamed-for-holders-that-nobody-could-call.md) A reader was blamed for holders that nobody could call
- [1221](1221-the-base-of-a-hidden-block-was-rewritten.md) The base of a hidden block was rewritten whole
- [1222](1222-a-replay-took-over-the-wrong-block-of-a-stopped-one.md) A replay took over the wrong block of a stopped one
- [1223](1223-a-failing-disk-hid-that-its-node-could-not-be-called.md) A failing disk hid that its node could not be called
- [1230](1230-one-large-read-on-full-disks-kept-the-others-waiting.md) One large read on full disks kept all other such reads waiting
- [1231](1231-a-read-waits-when-three-machines-with-its-anchor-fail.md) A read waits when the three machines with a block of its anchor fail
- [3607](3607-hedges-shared-a-slow-link.md) A client on a slow link sent a batch three times, and none arrived
- [3608](3608-copies-on-slow-links-are-given-up.md) A batch's copies on slow links were given up while they moved
- [3758](3758-lost-forecast-throttles-all-runs.md) After a rescue, a LOST forecast stays "running", and holds every ordinary run to two iterations a second
- [4300](4300-a-wrong-halo-entered-the-next-commit.md) A block that was left out of its commit entered the next one as a halo
- [4303](4303-a-holder-was-blamed-for-a-block-that-it-copied.md) A sound machine was named as faulty, for a block that it had only copied
- [5200](5200-a-node-uploaded-one-batch-several-times-at-once.md) On slow links, a node uploaded one batch several times at once
- [5718](5718-upload-sticks-to-slowest-peer.md) An upload that goes one copy at a time waits for the one peer with a bad link
- [5753](5753-hangs-after-slow-flush.md) A founder whose first election times out says that it has restarted, and a new cluster never starts
- [7001](7001-two-plans-alternate.md) Two plans can alternate for ever
- [10602](10602-a-wait-at-a-node-with-no-leader.md) A wait at a node of the losing room did not end, and the status named a useless rescue
- [12406](12406-sound-links-were-found-slow-while-nodes-prefetched.md) Sound links were found slow while nodes prefetched

## Copies and disks

- [660](660-a-record-that-cannot-be-read-is-withdrawn.md) A record that cannot be read is withdrawn, not released
- [661](661-a-commit-lists-digests-unless-it-was-placed-once.md) A commit lists its blocks' digests unless it was placed only once
- [662](662-a-durable-commit-depends-on-no-chain.md) A durable commit depends on no chain
- [663](663-the-placeholder-is-made-again.md) The placeholder is made again after a restart
- [664](664-a-read-has-a-time-limit.md) A read has a time limit
- [665](665-two-generation-pages-in-turn.md) Two generation pages, in turn
- [666](666-a-drain-reads-the-copies-that-stay.md) A drain to two machines reads the copies that stay
- [667](667-disk-accounts-for-two-anchors.md) Disk accounts: two anchors
- [668](668-untag-frees-batches.md) `untag` frees batches
- [669](669-health-waits-for-the-tables.md) Health waits for the tables
- [670](670-the-simulator-draws-read-errors.md) The simulator draws read errors and hung reads, and two checks are strict again
- [671](671-a-lease-on-an-expired-commit-is-spared.md) A lease on an expired commit is spared while the disks have room
- [672](672-a-disk-that-cannot-be-read-takes-no-work.md) A disk that cannot be read takes no work
- [673](673-tags-on-consecutive-commits.md) Tags on consecutive commits take what is reserved for them
- [674](674-a-tag-gets-its-third-copy.md) A tag gets its third copy after an interrupted recomputation
- [675](675-unequal-disks.md) Unequal disks admit only what has room for its copies
- [676](676-a-batch-that-fits-no-disk.md) A batch that fits no disk is refused
- [677](677-a-waiting-fork-holds-its-commit.md) A waiting fork holds its commit
- [678](678-a-limit-on-file-size-is-a-full-disk.md) A limit on file size is a full disk
- [679](679-a-withdrawn-block-keeps-its-base.md) A withdrawn block keeps its base
- [680](680-pages-that-fail-a-read-are-set-aside.md) Pages that fail a read are set aside
- [681](681-an-outage-is-measured-beyond-the-scan.md) An outage is measured beyond what the start reads
- [682](682-a-generation-after-the-last-group.md) A generation after the last group
- [683](683-scrubbing-is-watched.md) Scrubbing and the scan are watched
- [684](684-lacking-copies-leaves-out-new-anchors.md) `lacking_copies` leaves out the new anchors of a run
- [685](685-an-expired-lease-keeps-its-two-copies.md) A leased commit that has expired keeps its two copies
- [686](686-copies-beyond-the-third-are-given-up.md) Copies beyond the third are given up
- [687](687-waiting-tags-and-forks-keep-few-anchors.md) Waiting tags and forks keep few anchors
- [688](688-staged-suspicions-about-space-and-replays.md) Staged suspicions about space and replays
- [689](689-copies-move-from-full-disks.md) Copies move from full disks to machines that join
- [860](860-moves-that-never-ended.md) Moves of copies that never ended
- [861](861-a-read-waits-only-if-there-is-no-room.md) A read waits for the run only if there is no room for both
- [862](862-a-second-look-at-four-changed-checks.md) A second look at four changed checks
- [863](863-two-ways-to-lose-a-lease-that-stay.md) Two ways to lose a lease that stay *(replaced)*
- [910](910-a-leased-commit-gets-a-third-copy-before-it-expires.md) A leased commit gets a third copy before it expires *(replaced)*
- [911](911-a-lease-is-refused-and-not-ended-for-their-number.md) Too many leases refuse the next, and do not end the oldest
- [912](912-a-start-keeps-the-pages-that-it-could-not-read.md) A start keeps the pages that it could not read
- [913](913-an-anchor-is-charged-for-its-own-blocks.md) An anchor is charged for its own blocks
- [914](914-five-checks-made-strict-again.md) Five checks made strict again
- [915](915-a-running-node-finds-the-records-that-its-start-missed.md) A running node finds the records that its start missed
- [916](916-new-anchors-do-not-starve-a-third-copy.md) New anchors do not starve a leased commit's third copy
- [917](917-a-second-reading-of-910-to-914.md) A second reading of 910 to 914
- [1040](1040-a-spare-copy-was-released-while-a-promise-could-list-it.md) A spare copy was released while a promise could still list it
- [1041](1041-a-leased-commit-was-lost-to-a-start-that-could-not-read-it.md) A leased commit was lost to a start that could not read it
- [1042](1042-a-right-block-was-coded-against-a-wrong-one.md) A right block was coded against a wrong one
- [1043](1043-categories-of-intervals-had-no-default-id.md) Categories of intervals had no default id
- [1044](1044-attacks-on-915-916-975-976-and-987.md) Attacks on 915, 916, 975, 976 and 987
- [1045](1045-the-tests-of-660-to-677-fail-without-their-fixes.md) The tests of 660 to 677 fail without their fixes
- [1046](1046-a-full-disk-wrote-over-a-hidden-block.md) A full disk wrote over a hidden block
- [1047](1047-a-start-released-the-chain-of-a-hidden-block.md) A start released the chain of a hidden block
- [1048](1048-a-node-kept-differences-without-their-base.md) A node kept differences without their base
- [1240](1240-a-broken-chain-is-mended-from-both-holders.md) A leased commit was lost to two different damaged links *(replaced)*
- [1241](1241-a-found-record-outlived-its-replacement.md) A record that scrubbing found outlived its replacement
- [1242](1242-leases-on-replayed-commits-can-fill-the-disks.md) Leases on replayed commits can fill the disks
- [1243](1243-mended-blocks-filled-the-disks.md) Mended blocks filled the disks
- [1244](1244-damage-that-relied-on-a-fourth-copy.md) The simulator's damage relied on a fourth copy *(replaced)*
- [1250](1250-a-replay-left-every-iteration-as-a-remnant.md) A replay left every iteration as a remnant
- [1251](1251-a-node-left-with-the-links-of-a-broken-chain.md) A node left with the links of a broken chain
- [1252](1252-only-a-node-with-remnants-mended-a-chain.md) Only a node with remnants mended a chain
- [3601](3601-leases-ended-on-empty-disks.md) Leases ended on nearly empty disks
- [3602](3602-a-fork-starved-beside-readers.md) A fork starved beside readers while one disk was full
- [3603](3603-a-passing-figure-ended-leases.md) Room that fell for a moment ended leases
- [3604](3604-a-waiting-run-was-cancelled.md) A run that waited for room was cancelled when its owner freed some
- [3606](3606-a-power-cut-took-the-file-drained.md) A power cut took the file `drained`
- [3609](3609-a-lease-ends-on-tight-disks.md) On tight disks a lease ended with its retention
- [3724](3724-a-lease-uses-up-the-owners-quota.md) A reader's lease keeps expired batches charged to the owner, if they had their own lifetime
- [3727](3727-killed-assignments-keep-the-quota-for-ever.md) A script that is killed in `assign` leaves pieces that are charged for ever, and cannot be found
- [3752](3752-data-disk-one-flush-old-is-accepted.md) A data disk from before an acknowledged batch is accepted in silence
- [3757](3757-lease-ends-before-a-minute.md) A Dataset expires less than 60 s after its last read
- [4101](4101-an-anchor-that-could-not-fit-stopped-all-work.md) An anchor that could not fit stopped all other work
- [4102](4102-an-assignment-that-could-not-fit-stood-still.md) An assignment that could not fit stood still
- [4103](4103-earlier-readings-paused-a-run-for-good.md) Earlier readings paused the run that would have freed the disks
- [4104](4104-commits-that-wait-for-the-archive-were-not-charged.md) Commits that wait for the archive were not charged
- [4105](4105-unloaded-simulations-took-the-pool.md) Simulations that were never loaded took the users' pool
- [4106](4106-an-old-set-aside-limited-forks-and-quota.md) A `set_aside` of format 9 limited forks, and counted as a simulation
- [4305](4305-a-verdict-gave-a-commit-a-false-holder.md) A verdict gave another run's commit a holder that had no copy
- [4708](4708-lease-ends-beside-other-simulations.md) A cluster's only lease ends with 90% of the disks unreserved, because an idle simulation exists
- [4719](4719-lease-ends-just-after-disks-were-full.md) A lease ends on empty disks if a run passes an anchor within 10 s after they were full
- [4725](4725-read-at-a-cut-off-node-renews-no-lease.md) A read that a cut-off node serves never renews its lease *(replaced)*
- [4729](4729-restart-forgets-a-full-file-system.md) After one node restarts, batches pass the disk reservation for 10 s, and the run then stands still
- [4749](4749-reader-stops-the-forecast.md) A read-only user who keeps three analyses open stops the forecast for as long as they read *(replaced)*
- [4750](4750-leases-pass-the-quota.md) One user's leases hold three times their disk quota, and every other user is refused
- [5102](5102-three-users-filled-the-pool.md) Three users could fill the pool of all (K42)
- [5103](5103-a-slow-run-took-nearly-all-the-time.md) A run with slow iterations took nearly all of the time (K29)
- [5105](5105-a-leased-anchor-was-not-durable-data.md) An anchor that a lease kept was left out of the durable data
- [5205](5205-a-fourth-copy-stayed-for-good.md) With partial labels, a fourth copy stayed for good *(replaced)*
- [5703](5703-second-reader-ends-lease.md) A second reader makes a lease end under a reader at a cut-off node
- [5710](5710-tag-at-horizon-one-copy.md) A tag's state at the horizon of pruning had one copy
- [5724](5724-reader-of-diagnostics-stops-forecast.md) A read-only user's diagnostics stop the forecast, 23 s at a time
- [5730](5730-user-cannot-read-forecasts-series.md) An ordinary user cannot read a series of a forecast's retained commits
- [5741](5741-first-reader-is-charged-for-others.md) A user cannot read the forecast's newest commit while *another* user reads commits that she once opened
- [5756](5756-full-disks-stop-reads.md) Nodes that cannot write stop serving stored commits after 40 s
- [5757](5757-read-succeeds-but-renews-nothing.md) A pinned commit expires under a reader whose reads all succeed, with no fault
- [6101](6101-a-restart-dropped-blocks-after-a-set-aside.md) After a set-aside, a restart dropped committed blocks
- [6200](6200-readings-outgrew-the-disks-unseen.md) A run's readings outgrew the disks, and the run did not pause
- [6504](6504-a-run-is-refused-while-all-disks-fail.md) While all disks fail, a run can be refused for good
- [6714](6714-room-until-a-past-iteration-says-the-disks-are-full.md) On a fork with `keep_every`, a `room_until` before its first commit gets 503 for full disks
- [6726](6726-cycles-of-50-let-readings-outgrow-the-disks.md) Run in cycles of 50, a simulation's readings still outgrow the disks, and every node then fails every few seconds
- [7003](7003-a-join-claimed-an-abandoned-block.md) A join claimed a block that had been abandoned meanwhile
- [7005](7005-lowered-budgets-refused-a-run.md) Budgets that were lowered for a moment refused a run for good
- [9003](9003-a-fork-waited-behind-old-readers.md) A fork and a tag waited two minutes behind readers of old commits
- [10001](10001-a-fourth-copy-stayed-while-a-room-was-out.md) A fourth copy stayed while a room was out
- [10920](10920-the-simulator-damaged-every-copy-of-an-anchor.md) The simulator damaged every copy of an anchor *(replaced)*
- [10921](10921-a-cancelled-rewrite-left-its-record.md) A cancelled rewrite left its record on the disk
- [11008](11008-room-until-forgot-an-anchor.md) `room_until` took batches that left no room for the run
- [11101](11101-small-blocks-were-copied-at-the-pace-of-large-ones.md) Small blocks were copied at the pace of large ones
- [11102](11102-a-slow-log-put-off-repair.md) A slow log put off repair
- [11103](11103-repairs-and-readers-waited-for-needless-replays.md) Repairs and readers waited for needless replays
- [11500](11500-an-anchor-expired-before-its-successor-was-whole.md) An anchor expired before its successor was whole
- [11516](11516-a-tag-waited-for-copies-that-nobody-made.md) A tag waited for copies that nobody was making
- [11702](11702-a-room-that-was-out-lost-old-history.md) A room that was out for seconds lost old batches' history
- [12300](12300-a-lost-machine-began-every-chain-again.md) A lost machine began every chain again

## Memory

- [690](690-idle-workspaces.md) Idle workspaces took a node to three times a step
- [691](691-a-queue-for-loads.md) A run that resumed read every chain at once
- [692](692-reads-of-one-level.md) Reads of one level held every block that they crossed
- [693](693-paused-small-steps.md) The paused steps of a sweep filled the nodes
- [694](694-compressed-batches.md) A file of 170 kB took 256 MiB before it was refused
- [695](695-kernels-in-the-claim.md) An ensemble with a lookup table killed every node
- [696](696-admit-by-the-busiest-node.md) Admit a run by its busiest node, and pause one that cannot fit
- [697](697-takeovers-and-small-nodes.md) A takeover, or a small node, could not hold its share
- [698](698-shards-totals.md) Shards' totals took nodes to three times their memory
- [699](699-wide-halos.md) Wide halos took nodes to 2.6 times their memory
- [700](700-what-faults-on-small-nodes-found.md) What faults under load found on nodes of 128 MiB
- [701](701-a-restart-that-caused-the-next.md) A restart for memory caused the next one
- [702](702-the-rows-of-cones.md) Small reads of a superseded commit took nodes to 1.5 times their memory
- [703](703-blocks-in-transit.md) Blocks in transit took nodes past their memory
- [704](704-arrays-before-they-are-filled.md) A model's arrays were counted only after they were filled
- [705](705-paused-though-it-fits.md) Two kinds of run were paused for ever, though they fit
- [706](706-lists-before-they-grow.md) An ordered model's lists were counted only after they had doubled
- [707](707-forwarded-messages.md) A node that forwarded around a failed link held any amount
- [708](708-lists-beside-a-large-state.md) Ordered lists beside their own run's state can pass a node's memory
- [709](709-review-of-the-memory-fixes.md) A review of the fixes 701 to 705, and of their tests
- [710](710-a-forwarder-reserves-first.md) A paused caller stopped a forwarder, and a paused forwarder passed its memory
- [711](711-large-batches-on-small-nodes.md) Large batches took gateways and holders past their memory
- [712](712-check-of-the-memory-fixes.md) A check of the memory fixes and of their tests
- [713](713-reads-without-disks.md) A retained commit answered 503 on full disks, though it fitted in memory
- [714](714-an-unjudged-iteration.md) An iteration with a large batch opened before it was judged
- [715](715-a-large-parcel-in-slices.md) A node that was too small for a batch took it whole
- [716](716-a-drain-waited-for-other-work.md) A drain waited for a replay, and behind new anchors
- [717](717-reads-without-disks-over-http.md) No client could reach the fix for reads on full disks
- [718](718-a-grant-that-had-ended.md) Paused gateways used grants that had ended
- [719](719-files-for-small-nodes.md) `ingest` could not send a file of wide rows to a cluster with a small node
- [1060](1060-uploads-that-outlast-their-grants.md) Uploads that stopped halfway added up at a holder
- [1061](1061-batches-of-unknown-size-beside-a-run.md) The early 429 missed batches of unknown size, and struck beside idle rows
- [1062](1062-cones-at-a-small-gateway.md) A small gateway received cones that only the large nodes could hold
- [1063](1063-large-reads-on-full-disks-in-pieces.md) A large window of an old commit answered 503 on full disks
- [1064](1064-attacks-on-the-last-memory-fixes.md) Attacks on 715 to 719 and 997, and one more copy of a large parcel's rows
- [1065](1065-a-small-leader-passes-its-memory.md) A leader of 128 MiB passes its memory by a few percent
- [1121](1121-a-half-sent-file-beside-a-small-node.md) A half-sent file could not be finished beside a small node
- [1260](1260-two-runs-took-the-same-last-room.md) Two runs that took the same last room were opened on blocks that had no memory admitted
- [1261](1261-several-windows-beside-a-large-run.md) Several windows at once took a small node past its memory *(replaced)*
- [1262](1262-computed-reads-filled-the-share-for-requests.md) Two reads on full disks kept all other requests out of a node
- [1263](1263-many-small-batches-pass-a-nodes-memory.md) Many small batches take a node past its memory *(replaced)*
- [1264](1264-a-large-batch-beside-an-endless-run.md) A run of low priority keeps a large batch out of small nodes *(replaced)*
- [1265](1265-attacks-on-the-last-memory-fixes.md) Attacks on the last memory fixes, and the checks after them
- [1266](1266-two-audits-that-ran-out-of-time.md) Two audits ran out of time on a starved machine, and readers can keep a tag waiting
- [3000](3000-decoding-a-table-took-three-times-what-it-reserved.md) Decoding a table took three times what it reserved
- [3716](3716-killed-compilers-fail-a-sound-simulation.md) Compilers that are killed for a moment mark a sound simulation as failed, for good
- [3725](3725-lost-large-nodes-fail-a-sound-simulation.md) While the large nodes of a mixed cluster are down, a sound simulation is marked as failed
- [4001](4001-diagnostics-waited-for-their-own-memory.md) Diagnostics waited for their own memory
- [4002](4002-diagnostics-of-a-batch-that-small-nodes-hold.md) Small holders could not send a batch for its diagnostics
- [4003](4003-bookings-that-a-later-iteration-could-not-hold.md) Bookings were acknowledged that a later iteration could not hold (K30)
- [4004](4004-batches-that-were-given-up-were-not-counted.md) Batches whose clients had given up were not counted
- [4005](4005-metadata-took-twice-a-nodes-memory.md) Metadata within the quotas took twice a node's memory
- [4006](4006-a-run-ignored-the-requests-that-held-its-memory.md) A run that started ignored the requests that held its memory (K43, K61)
- [4007](4007-a-holder-loaded-all-the-parcels-of-a-request.md) A holder loaded all the parcels of a request at once
- [4008](4008-idle-connections-passed-a-small-nodes-memory.md) Idle connections passed a small node's memory
- [4009](4009-one-users-small-batches-kept-out-anothers.md) One user's small batches kept out another's (K47)
- [4010](4010-a-lone-helper-grew-beside-a-full-pool.md) A lone decoder, compiler or archive job grew beside a full pool (K44)
- [4011](4011-batches-took-a-headroom-that-was-gone.md) Batches took a headroom that was already used
- [4012](4012-probes-were-not-counted.md) The samples and coming readings of probes were not counted
- [4013](4013-a-response-counted-only-its-last-part.md) A response to a read counted only its last part
- [4765](4765-small-node-stops-the-forecasts-forks.md) After one small node has joined, a user's metadata keeps the forecast from forking
- [5401](5401-a-compiler-grew-before-it-was-measured.md) A compiler grew before it was measured (K44)
- [5402](5402-some-responses-to-reads-were-not-counted.md) Small reads, and reads of open iterations, were not counted at their holder (K44)
- [5406](5406-a-lone-run-leaves-a-busy-process-too-little.md) A lone run leaves a small node's busy process too little
- [5704](5704-run-starves-beside-large-batches.md) Of two large runs, one never gets its turn while large batches arrive
- [5712](5712-forecasts-decoders-pass-memory.md) Four valid batches for a forecast take an idle node to twice its `--memory`
- [5713](5713-lone-decoder-passes-memory.md) One ordinary table that is too large takes a small idle node past its `--memory`
- [5721](5721-small-nodes-fail-a-sound-simulation.md) Small nodes that join mark a sound, running simulation as failed
- [5731](5731-batch-starves-beside-slow-run.md) Beside a run with a slow iteration, only the first large batch gets room
- [12120](12120-two-flips-cancelled-in-a-checksum.md) Two flips cancelled in a checksum
- [12121](12121-a-cached-batch-had-no-checksum.md) A cached batch had no checksum
- [12122](12122-readers-and-forks-took-unchecked-cells.md) Readers and forks took unchecked cells
- [12403](12403-short-memory-replaced-the-plan-in-mid-cycle.md) Short memory replaced the plan in mid-cycle

## Security and limits

- [720](720-safepoints-in-the-aggregate.md) A slow aggregate on the fast path could not be stopped
- [721](721-safepoints-without-loops.md) A module with no loop escaped the limits on time and memory
- [722](722-buffers-of-connections.md) Connections held memory that nothing counted
- [723](723-parsed-json-is-charged.md) Small JSON bodies exhausted a node's memory
- [724](724-every-change-is-logged.md) A change left no line in the log if its client hung up
- [725](725-private-files.md) A voter's file was readable by every account
- [726](726-a-waiting-read-holds-nothing.md) A read that waited for a replay blocked every read at its node
- [727](727-priority-of-recomputing.md) Recomputing for a reader had the wrong priority
- [728](728-the-rate-beside-a-forecast.md) Refused reads used up the rate that users share beside a forecast
- [729](729-tokens-are-checked-on-apply.md) A revoked token could still make changes
- [730](730-what-quotas-left-out.md) What the quotas left out
- [731](731-staged-suspicions-about-limits.md) More that a user could hold outside the limits
- [732](732-a-login-for-one-account.md) xarray gave the token to whoever had a stopped node's port *(replaced)*
- [733](733-two-ways-around-the-proof.md) Two ways around the proof *(replaced)*
- [734](734-a-stalled-forecast-has-no-name.md) The metrics showed every token the forecast's name and progress
- [735](735-what-the-log-still-missed.md) What the log still missed
- [736](736-responses-that-nothing-counted.md) Responses that nothing counted
- [737](737-a-reader-who-shares-a-lease.md) A reader who shared an administrator's lease had the forecast's priority
- [738](738-a-modules-signatures-and-its-progress.md) Two more ways for a module past its limits
- [739](739-room-for-a-runs-records.md) A long run took its owner 2% past the disk quota *(replaced)*
- [740](740-a-stranger-who-hangs-up.md) A stranger who hung up made `storage_options` hand out the token *(replaced)*
- [741](741-a-revoked-token-went-on-compiling.md) A revoked token's models went on compiling
- [742](742-review-of-the-security-tests.md) A review of the changed tests of quotas and monitoring
- [925](925-records-are-reserved-before-their-commits.md) A run's records took a user with a full quota past it
- [926](926-a-login-behind-a-proxy.md) Behind a proxy that closes each connection, the login was the token *(replaced)*
- [927](927-a-pasted-token.md) A pasted token went to whoever had a stopped node's port *(replaced)*
- [928](928-a-response-behind-a-proof.md) A stranger who hung up could still answer a request *(replaced)*
- [929](929-views-of-the-cluster.md) Requests for the status held memory that nothing counted
- [930](930-a-replay-under-a-shared-lease.md) A reader's replay had the forecast's priority under an administrator's lease
- [931](931-native-code-is-counted.md) A small module's native code was not counted
- [932](932-the-thirteen-bugs-checked.md) The thirteen security bugs, checked by someone who did not fix them
- [933](933-a-relay-after-the-page-was-loaded.md) A relay could choose the account of the dashboard's login *(replaced)*
- [934](934-a-full-pool-cancelled-other-users-runs.md) A user who filled the pool cancelled other users' runs
- [935](935-unsealed-records-beyond-a-fallen-limit.md) Short runs added far more than a 32nd to a fallen limit *(replaced)*
- [936](936-two-gaps-of-the-disk-quota.md) Two gaps of the disk quota stay open *(replaced)*
- [937](937-two-sentences-of-security-md.md) Two sentences of SECURITY.md allow more than in 0.2.0 *(replaced)*
- [938](938-second-reading-of-the-security-fixes.md) Fixes 925 to 931 and their tests, checked by someone who did not write them
- [1080](1080-blocks-within-the-quota.md) New blocks took a user past the disk quota
- [1081](1081-no-records-over-a-fallen-limit.md) A user over a fallen disk quota added records
- [1082](1082-a-stall-is-for-readers.md) Every token saw whether a forecast was stalled
- [1083](1083-a-proof-needs-the-token.md) The proof was a route that needed no token, and outlasted a revocation
- [1084](1084-the-dashboard-under-another-name.md) Under another name for loopback, the dashboard sent the token itself *(replaced)*
- [1085](1085-a-retention-took-the-pools-room.md) One request took the room that the pool keeps for other users' runs
- [1086](1086-a-linked-file-stayed-readable.md) A node's file behind a link stayed readable
- [1087](1087-attacks-on-the-thirteen-fixes.md) Who attacked each of the thirteen security fixes
- [1088](1088-attacks-on-the-quota-and-the-proof.md) Attacks on the fixes 1080 to 1086
- [1089](1089-a-killed-machine-refused-a-run.md) A killed machine made an ordinary user's run fail with 507
- [1090](1090-a-waiting-run-missed-new-room.md) A run that waited for its quota missed the room that was made for it
- [1091](1091-a-link-closed-another-file.md) A link in a node's folder made any file of its account private
- [1092](1092-old-blocks-passed-a-nodes-memory.md) A run on its old blocks passed a node's memory, or stayed paused
- [1280](1280-an-overheard-challenge-could-be-altered.md) An overheard challenge could be altered
- [1281](1281-strangers-refused-a-token-in-the-clusters-name.md) Strangers refused a token in the cluster's name *(replaced)*
- [1282](1282-a-link-with-a-nodes-prefix-closed-another-file.md) A link with a node's prefix made another file private
- [1283](1283-a-tab-of-0-2-kept-sending-its-token.md) A dashboard tab of 0.2.0 kept sending its token *(replaced)*
- [1284](1284-a-list-times-an-array-of-no-dimensions.md) An array of no dimensions repeated a list
- [1285](1285-a-range-in-the-wrong-types.md) `np.arange` computed in other types than NumPy
- [1286](1286-a-percentile-of-narrow-integers.md) A percentile of narrow integers differed from NumPy's
- [1287](1287-constant-arrays-of-no-dimensions-passed-for-numbers.md) Constant arrays of no dimensions passed for numbers
- [1288](1288-isinstance-through-map.md) `isinstance` through `map` took an array for a number
- [1289](1289-the-size-of-a-boolean-array.md) `abs` of a boolean array of no dimensions was taken for that array
- [1290](1290-two-ellipses-in-an-index.md) Two `...` in an index crashed the compiler
- [1291](1291-attacks-on-quotas-links-and-the-compiler.md) Attacks on the newest fixes of quotas, links, the dashboard and the compiler
- [3654](3654-a-models-message-wrote-false-lines-into-the-log.md) A model's message wrote false lines into the log
- [3655](3655-a-long-name-of-a-coordinate-filled-all-disks.md) A long name of a coordinate filled all disks
- [3657](3657-the-table-decoder-could-read-the-clusters-secrets.md) The table decoder could read the cluster's secrets
- [3717](3717-an-open-ended-forecast-shuts-out-all-users.md) An exempt run with a far `until` takes the users' whole pool on empty disks, also after it has failed
- [4406](4406-every-token-saw-the-forecast.md) Every token saw the forecast's name and progress (K40) *(replaced)*
- [4601](4601-pickling-left-a-token-in-a-file.md) Pickling left a token in a file (K41)
- [4602](4602-a-cut-off-node-showed-simulations-to-a-revoked-token.md) A node that was cut off showed simulations to a revoked token (K39) *(replaced)*
- [4737](4737-service-metrics-open-to-all.md) `stratus cycle --metrics` serves every token if the simulation is named `forecast`, whatever its readers
- [5400](5400-a-cut-off-node-showed-the-nodes-to-a-revoked-token.md) A node that was cut off showed the nodes to a revoked token (K39)
- [5707](5707-service-metrics-no-leader.md) With no leader, `stratus cycle --metrics` answers 401 to Prometheus for the whole outage *(replaced)*
- [7601](7601-the-service-showed-every-user-its-progress.md) By default the service showed every user its forecast's name and progress
- [7703](7703-a-backup-revived-revoked-tokens.md) A backup, a rescue or a restore brought back revoked tokens
- [7901](7901-a-revocation-that-the-archive-never-got.md) A cluster that has lost its archive confirms a revocation, and a restore undoes it
- [7904](7904-a-token-that-an-earlier-release-revoked.md) A token that 7741e765 revoked comes back with a backup
- [11007](11007-a-loading-fork-filled-the-pool.md) A fork that was loading counted as 2^64 bytes of the pool
- [11410](11410-a-revoked-token-got-the-services-metrics.md) A revoked token got the service's metrics

## Forks and failed models

- [3201](3201-probe-after-set-aside.md) Reading a probe after `set_aside` crashed nodes, or gave other iterations
- [3202](3202-commits-before-set-aside-seemed-expired.md) Commits from before a `set_aside` seemed to have expired
- [3203](3203-fork-depended-on-set-aside.md) A fork depended on whether it was made before or after `set_aside`
- [3204](3204-set-aside-counted-twice.md) After `set_aside` a simulation counted twice against disks and quotas
- [3205](3205-node-that-missed-set-aside.md) A node that missed a `set_aside` answered from the old simulation
- [3206](3206-archive-forgot-commits-before-set-aside.md) The archive forgot the commits from before a `set_aside`
- [3207](3207-probe-paused-a-run-on-full-disks.md) One probe paused a run for good once batches had filled the disks
- [3208](3208-status-named-a-batch-by-its-sequence.md) The status named a failed batch by its sequence
- [3209](3209-fork-ignored-a-removed-reader.md) A fork ignored that a reader had been removed
- [3715](3715-fork-of-the-newest-gives-an-older-fork.md) `fork(name)` returns a fork that was made with another `iteration`
- [3743](3743-fork-keeps-the-units-of-the-old-model.md) A fork with another model keeps the old model's units
- [3748](3748-set-aside-drops-confirmed-shares.md) `set_aside` silently drops the confirmed shares of an assignment
- [3762](3762-fork-cannot-assign-what-its-parent-did.md) A new fork is refused an assignment of values that its parent once assigned
- [4702](4702-fork-fewer-kinds.md) A fork whose model lacks the last kind keeps that kind's rows, and gives them the widest reach
- [4703](4703-series-fork-hang.md) A forked worker hangs for ever on a series that another thread was reading
- [4710](4710-fork-first-statistics.md) A fork's first commit has no statistics, so a stop rule that it meets does not stop the fork
- [4733](4733-fork-counts-set-aside-batches-it-lacks.md) A fork counts set-aside batches that it does not have
- [6713](6713-url-from-before-a-set-aside-of-the-release.md) After an upgrade, a URL from before a `set_aside` of 1fa55793 still calls its retained commit expired
- [9901](9901-another-model-vouched-for-a-node.md) A pass with another model vouched for a faulty node
- [11002](11002-a-batch-after-two-cancels-was-left-out.md) A batch after two quick cancels was missing from the commits
- [11004](11004-input-and-probes-stayed-behind.md) Input and probes stayed behind when iterations started anew
- [11005](11005-a-fork-took-the-commit-of-a-call-that-was-given-up.md) A fork took the commit of a call that was given up
- [11006](11006-a-second-callers-rule-ended-a-run-early.md) A second caller's rule ended a run before the first caller's batch
- [11009](11009-go-on-forgot-the-stop-rule.md) `go-on` forgot the stop rule
- [11010](11010-four-faults-of-moving-input-up.md) Four faults of moving input up
- [11302](11302-a-forks-new-fields-were-not-placed-checked-or-hashed.md) A fork's new fields were not placed, checked or hashed
- [11513](11513-a-forks-probe-gave-other-fields-readings.md) A fork's probe gave other fields' readings
- [11514](11514-a-fork-mistook-a-repeated-assignment.md) A fork that moved fields mistook a repeated assignment
- [12110](12110-a-passed-sample-cleared-wrong-commits.md) A passed sample cleared wrong commits, in forks too
- [12111](12111-wrong-work-was-forgotten-when-it-expired.md) Wrong work was forgotten when it expired
- [12112](12112-a-short-run-was-never-sampled.md) A short run was never sampled
- [12114](12114-a-replay-that-differed-cast-no-doubt.md) A replay that differed cast no doubt
- [12115](12115-go-on-could-not-mend-a-sound-fork.md) `go-on` could not mend a sound fork
- [12116](12116-samples-compared-no-statistics.md) Samples compared no statistics
- [12117](12117-one-machine-failed-a-sound-simulation.md) One machine failed a sound simulation
- [12118](12118-a-named-node-computed-products.md) A named node computed products and diagnostics

## The compiler

- [750](750-emits-of-an-inner-loop.md) A loop's second pass is checked against its plan
- [751](751-a-list-plus-an-array.md) `+=` of an array makes a list an array
- [752](752-masked-tables.md) A masked table follows the rules of `numpy.ma`
- [753](753-the-types-of-numpy-functions.md) NumPy's functions compute in NumPy's types
- [754](754-the-cross-check-compares-every-model.md) The cross-check compares a model whose trials fail, or whose globals have changed
- [755](755-constants-are-computed-by-nodes.md) Nodes compute the constants that are not exactly rounded
- [756](756-types-that-depend-on-the-path.md) A value that may be a boolean is marked
- [757](757-when-iterators-read.md) Iterators read their items when Python's do
- [758](758-classes-that-intercept-fields.md) A class that intercepts its fields is refused
- [759](759-tests-of-type.md) `match`, `isinstance` and `getattr` answer as Python does, or are refused
- [760](760-closures-in-a-recursion.md) A recursion passes captured variables in one order
- [761](761-views-and-copies.md) Views and copies are told apart
- [762](762-usual-arguments.md) The listed functions take their usual arguments
- [763](763-large-statistics.md) The reference gives a statistic as a float64
- [764](764-sums-that-lose-every-value.md) A `Sum()` that would lose all its values is refused *(replaced)*
- [765](765-gauges-of-small-sums.md) Nodes stop a run that would lose a steady source *(replaced)*
- [766](766-resuming-a-model-that-is-now-refused.md) A script of 0.2 resumes a model that is now refused *(replaced)*
- [767](767-false-alarms-about-a-pulse.md) The client's sample refused a pulse outside its batch's lifetime
- [768](768-reductions-of-no-rows.md) A reduction along an axis knows its type, even of no rows
- [769](769-misfit-of-a-tiny-field.md) The misfit of a tiny field is refused
- [770](770-the-copy-of-a-model-is-bounded.md) The copy of a model is bounded
- [771](771-more-constants-that-the-client-rounded.md) More constants that depended on the client's processor
- [772](772-replace-of-a-wide-namedtuple.md) `_replace` does not depend on the limits of unrolling
- [773](773-interpolating-in-one-point.md) `np.interp` of a NaN in one point gives NumPy's answer
- [774](774-gauges-in-forks-and-late-references.md) A fork and a late reference know the right large values
- [775](775-a-source-is-no-rounded-zero.md) Sources that were taken for rounded zeros, and a rounded zero that was refused *(replaced)*
- [776](776-rare-calls-that-gave-another-answer.md) Rare calls that gave another answer than Python
- [777](777-copysign-of-a-nan-stays-open.md) `copysign` of a NaN stays open *(replaced)*
- [778](778-review-of-changed-tests-of-the-compiler.md) A review of the tests that journal 765 to 773 changed
- [940](940-copysign-of-a-nan-fails.md) `copysign` does not give a number the sign of a NaN
- [941](941-nodes-probe-small-values.md) Nodes tell a small source from a value that is small only for now *(replaced)*
- [942](942-keys-that-cannot-be-hashed.md) A list was taken as a key, and empty arrays gave answers
- [943](943-the-compiler-against-python-and-0-2.md) The compiler against plain Python, and against 0.2
- [944](944-probes-stopped-sound-models.md) The probes of small sums stopped sound models *(replaced)*
- [945](945-calls-that-numpy-rejects.md) Calls that NumPy rejects gave an answer, and `+=` missed a merged array of no dimensions
- [946](946-arrays-of-no-dimensions-in-loops.md) `+=` missed an array of no dimensions in a loop, a growing list or a recursion
- [947](947-attacks-on-the-probes.md) Rows that emit nothing hide a small source beside a sink *(replaced)*
- [948](948-joins-need-a-sequence.md) NumPy's joins took any iterable
- [949](949-two-more-finds-of-the-fuzzer.md) `np.heaviside` with a narrow integer, and no quantiles of booleans
- [1100](1100-axes-indices-and-methods-that-python-rejects.md) Axes, indices and methods that Python rejects gave an answer
- [1101](1101-more-names-of-arrays-of-no-dimensions.md) More names of an array of no dimensions, and names that are never read
- [1102](1102-sources-that-few-rows-switch-on.md) A sink hid a small source that few rows switch on *(replaced)*
- [1103](1103-tests-of-type-and-masked-constants.md) `isinstance` of an array of no dimensions, and the sum of a masked constant
- [1104](1104-the-compilers-fixes-attacked.md) Each fix of a wrong answer in the compiler and the sums, attacked
- [1105](1105-the-tail-of-a-source-stopped-sound-runs.md) The tail of a large source stopped sound runs, and a code hid a small one *(replaced)*
- [1106](1106-an-array-that-waits-in-a-generator.md) `+=` missed an array of no dimensions that waited in a generator
- [1107](1107-a-rewritten-chain-filled-the-disks.md) A rewritten chain filled the disks, and ended every lease
- [1108](1108-attacks-on-1040-to-1042-and-1142.md) Attacks on 1040 to 1042 and on 1142
- [1300](1300-the-generator-wrote-a-refused-line.md) The generator of random models took a refused line for an ordinary one
- [1301](1301-an-internal-error-for-a-constant-none.md) `np.fmod(table, None)` was reported as an internal error
- [1302](1302-every-observation-that-emits-is-probed.md) A small source was lost if only unsampled rows had it *(replaced)*
- [1303](1303-small-values-of-a-few-rows-stopped-a-sound-run.md) A sound run stopped if a condition let only unsampled rows emit
- [1304](1304-a-source-that-no-row-had-stopped-a-sound-run.md) A source that no row had switched on stopped a sound run
- [1310](1310-renamed-gauges-undid-commits.md) Renamed gauges undid the commits of existing simulations *(replaced)*
- [1311](1311-a-source-that-rises-with-a-field-was-lost.md) A small source that rises steeply with a field was lost
- [1312](1312-the-tail-of-a-switch-beside-a-sink.md) The tail of a switch beside a sink stops a sound run *(replaced)*
- [1313](1313-a-second-reading-of-the-tests-of-1300-and-1302.md) A second reading of the tests that 1300 and 1302 changed
- [1314](1314-attacks-on-the-probes-of-every-row.md) Attacks on the probes of every row
- [3002](3002-a-default-argument-was-replaced-by-the-state.md) A default argument was replaced by the state
- [3003](3003-a-cells-vector-was-copied-where-python-shares-it.md) A cell's vector was copied where Python shares it
- [3007](3007-a-pass-of-the-cross-check-said-more-than-was-compared.md) A pass of the cross-check said more than was compared
- [3008](3008-the-cross-check-refused-or-held-up-valid-models.md) The cross-check refused or held up valid models
- [3011](3011-a-statistic-that-overflowed-became-the-largest-float.md) A statistic that overflowed became the largest float
- [3015](3015-a-miscompiled-model-ran-on-in-silence.md) A miscompiled model ran on in silence
- [4408](4408-a-module-was-reused-for-another-interface.md) A compiled module was reused for another kernel interface
- [4501](4501-a-spread-called-its-window-beyond-the-rows-reach.md) A spread called its window beyond the row's reach
- [4503](4503-a-small-periodic-model-with-many-substeps-was-refused.md) A small periodic model with many substeps was refused
- [4510](4510-the-cross-check-passed-any-small-statistic-or-diagnostic.md) The cross-check passed any small statistic or diagnostic
- [4753](4753-cross-check-refuses-rounding.md) Regression (be9b7a97): the cross-check refuses a correct model for rounding of 1e-15 of its terms
- [5506](5506-a-random-model-gave-ldexp-a-numpy-integer.md) A random model gave `ldexp` a NumPy integer
- [5717](5717-staged-models-cannot-resume-after-upgrade.md) After the upgrade from 1fa55793, no model with stages or substeps can be resumed, `multi_doppler` included
- [5738](5738-compiler-picks-other-special-methods.md) The compiler picks other special methods than Python, for subclasses and namedtuples
- [5751](5751-cross-check-refuses-sound-diagnostics.md) The cross-check now refuses sound models, for the last bits of a diagnostic or statistic (regression)
- [7301](7301-a-stage-ran-twice.md) A stage that was defined again ran twice
- [7850](7850-a-stale-translation.md) A model ran with an old translation, and large arrays stayed in memory
- [11512](11512-a-complex-table-lost-its-imaginary-parts.md) The norm of a complex table lost its imaginary parts

## The client

- [783](783-a-node-proves-itself.md) The token went to whoever had a stopped node's port *(replaced)*
- [785](785-one-bad-address.md) One bad address failed every client
- [786](786-run-and-wait-ignored-their-limit.md) `run` and `wait` ignored their limit while the cluster was silent
- [787](787-a-late-change-after-a-repeated-delete.md) A change that was given up landed after a repeated delete
- [788](788-damaged-tables.md) Damaged tables were acknowledged
- [789](789-default-ids-by-value.md) Default batch ids dropped one table and counted another twice
- [790](790-a-file-is-divided-once.md) A file's rows counted twice when it was divided in another way
- [791](791-a-batch-is-fixed-when-handed-over.md) `ingest` sent a later table under an earlier id
- [792](792-a-drop-folder.md) One bad file stopped every later cycle of `stratus run`
- [793](793-an-export-is-whole.md) Exports were mixed, destroyed, or taken on trust
- [794](794-a-restore-is-exact.md) A restored export differed from its commit
- [795](795-one-decoder.md) Missing values were taken as numbers on some routes
- [796](796-labels-that-were-misread.md) Labelled data landed in the wrong place
- [798](798-a-resumed-load.md) A resumed load mixed two initial states
- [799](799-running-a-script-again.md) A script that had succeeded failed when it was run again
- [800](800-stale-valid-ranges.md) A valid range was applied to values that it no longer described
- [802](802-other-columns-in-a-default-id.md) Columns that the model does not name were decoded for the default id
- [803](803-an-export-replaced-during-a-restore.md) A restore mixed two exports
- [804](804-a-late-part.md) A load in parts mixed two initial states in silence *(replaced)*
- [805](805-another-users-relay.md) A relay at a drained node's URL got the token *(replaced)*
- [806](806-strangers-at-most-addresses.md) Strangers at most addresses ended a wait for the cluster
- [807](807-an-export-left-aside.md) On NFS, a killed overwrite hid the backup from a restore *(replaced)*
- [808](808-a-table-like-one-of-0-2-0.md) A new table can be taken for one that 0.2.0 sent *(replaced)*
- [810](810-parts-of-two-initial-states.md) Clients with two initial states committed a mix of them
- [811](811-a-table-that-may-be-one-of-0-2-0.md) A new table was taken for one that 0.2.0 sent
- [812](812-an-overwrite-on-nfs.md) On NFS, a killed overwrite left the export's path empty
- [813](813-uneven-batches-of-a-file.md) A file with a categorical column could not be sent again
- [814](814-differences-that-the-default-id-missed.md) The default id still missed some differences
- [815](815-a-source-replaced-during-a-load.md) A Dataset or a file that was replaced during a load gave other cells
- [817](817-damage-that-a-restore-missed.md) A restore missed a changed chunk on three routes
- [818](818-gaps-in-a-half-sent-file.md) A half-sent file of 0.2.0 counted rows twice
- [819](819-a-source-that-changed-after-its-hash.md) A source that changed after it was hashed was loaded
- [831](831-racing-exports-without-locks.md) Racing exports without locks raised a bare OSError
- [832](832-review-of-changed-client-tests.md) A review of the tests that changed with 810 to 817
- [833](833-the-old-client-counted-rows-again.md) The client of 0.2.0 counted rows again *(replaced)*
- [834](834-labels-that-the-default-id-missed.md) The default id missed the labels of a dict's columns
- [835](835-another-file-filled-the-gaps.md) Another file of the same name filled a half-sent file's gaps
- [836](836-a-review-of-the-test-of-parts.md) A review of the test of loads in parts
- [955](955-rivals-of-a-batch.md) Two releases sent the same rows at once, and they counted twice
- [956](956-sparse-noise-in-an-initial-state.md) Sparse noise was refused as a changed initial state
- [957](957-a-file-that-changed-during-ingest.md) A file that changed during `ingest` counted rows twice, or mixed two files
- [958](958-more-labels-that-the-default-id-missed.md) The default id missed three more kinds of label
- [959](959-an-export-under-another-name.md) An export that was named by `~` or a URL was not checked
- [960](960-a-folder-among-the-files.md) `stratus run` passed over a folder with a table's name
- [961](961-a-fork-without-a-divided-file.md) A fork without a file kept all but its first batch
- [962](962-the-clients-tests-without-their-fixes.md) The client's tests without their fixes
- [963](963-a-proxy-hid-the-old-client.md) A proxy hid the client of 0.2.0, or made the present one look old *(replaced)*
- [964](964-noise-with-few-outcomes.md) Noise with few outcomes was loaded under the hash of another draw
- [965](965-an-export-in-the-users-store.md) An export in a store that the user opened was not checked
- [966](966-a-fork-refused-a-users-own-id.md) A fork refused an id that only looked like a file's
- [967](967-two-ledgers-under-one-format-number.md) Two encodings of the ledger had one format number
- [968](968-a-refused-batch-was-recorded.md) A batch that was refused as too large was recorded
- [969](969-a-loaded-export-from-a-store-with-no-url.md) A loaded export from a store with no URL was not checked
- [1120](1120-a-load-is-what-was-hashed.md) A biased coin passed for a function of its box
- [1122](1122-a-refusal-beside-another-attempt.md) The client refused a batch that was in, or went in later
- [1123](1123-default-ids-and-the-types-of-pandas.md) One file had two default ids
- [1124](1124-a-lost-chunk-of-integers.md) A damaged export that xarray had read and closed was restored with zeros
- [1125](1125-an-array-unpacked-by-the-models-attributes.md) A commit's array was unpacked by the model's attributes
- [1126](1126-attacks-on-the-clients-fixes.md) Attacks on the client's fixes that had none on record
- [1127](1127-a-refusal-after-a-lost-request.md) A batch was refused while a lost request could still record it
- [1128](1128-categories-that-arrow-cannot-cast.md) A table with binned values had no default id
- [1129](1129-a-lost-chunk-beside-a-whole-export.md) A field with a lost chunk was restored beside a whole export
- [1130](1130-a-widened-array-unpacked-by-the-models-attributes.md) A commit's array of another type was unpacked by the model's attributes
- [1131](1131-attacks-on-the-clients-last-fixes.md) Attacks on the client's last fixes, and a second reading of two tests
- [1132](1132-attacks-on-1105-1106-and-1127-to-1130.md) Attacks on the last fixes of the client and the compiler
- [1133](1133-a-small-count-weighted-by-height.md) A small source that a count switches on was lost if it had a profile *(replaced)*
- [1134](1134-a-recorded-batch-and-a-revoked-token.md) A recorded batch was refused for a revoked token
- [1135](1135-lost-chunks-behind-a-function-or-a-copy.md) A lost chunk was restored through a function, a copy or a deleted export
- [1136](1136-narrowed-integers-unpacked-by-the-models-attributes.md) A commit's narrowed integers were unpacked by the model's attributes
- [1320](1320-a-lost-chunk-in-a-plain-array.md) A lost chunk was restored from a plain array
- [1321](1321-zeros-of-an-old-export-in-memory.md) A damaged export of 0.2.0 was restored with zeros from memory or from xarray's copy
- [1322](1322-floats-cast-to-integers-were-unpacked.md) A commit's floats were unpacked after a cast to integers
- [1323](1323-a-commit-unpacked-for-another-model.md) A commit was unpacked by its attributes when another model took it
- [1324](1324-an-export-that-loses-a-chunk-after-its-check.md) An export that lost a chunk after its check was restored
- [1325](1325-an-export-replaced-behind-a-function.md) Two commits were mixed when an export was replaced behind a function
- [1326](1326-a-refused-batch-and-a-cleared-failure.md) A batch that was refused for a failed model was recorded
- [1327](1327-a-saved-commit-of-integers-was-refused.md) A sound commit of integers that xarray had saved was refused as damaged
- [1328](1328-an-export-copied-over-during-its-restore.md) Two commits were mixed when one export was copied over another during a restore
- [1329](1329-attacks-on-1134-to-1136-and-the-launchers.md) Attacks on 1134 to 1136, and a whole run of the launchers *(replaced)*
- [1330](1330-sound-states-were-refused-as-damaged-exports.md) Sound states were refused as damaged exports of 0.2.0
- [1331](1331-a-bad-token-beside-a-node-that-hangs.md) A bad token beside a node that hangs was reported only at the timeout *(replaced)*
- [1332](1332-a-range-of-singles-did-not-resume.md) A simulation of 0.2.0 with a range of float32 did not resume
- [1333](1333-a-second-reading-of-changed-tests.md) A second reading of the tests that 1280 to 1329 changed
- [1334](1334-attacks-on-1280-to-1328.md) Attacks on 1280 to 1290, 1301 and 1320 to 1328
- [1335](1335-an-export-beside-noise-changed-during-its-load.md) An export beside random numbers was restored though it changed during the load
- [1336](1336-a-log-in-an-export-stopped-its-restore.md) A log in an export's folder stopped its restore
- [1337](1337-a-users-file-hid-an-export-of-0-2-0.md) A user's file hid the damage of an export of 0.2.0
- [1338](1338-attacks-on-the-last-fixes-of-the-client.md) Attacks on 1324, 1325, 1328 and 1330 to 1332
- [3004](3004-a-default-id-left-out-partitions-and-indexes.md) A default id left out partitions and indexes
- [3005](3005-two-files-took-one-stored-batch-for-their-own.md) Two files took one stored batch for their own
- [3006](3006-ingest-went-on-sending-after-it-had-raised.md) Ingest went on sending after it had raised
- [3009](3009-reads-that-failed-though-the-commit-was-there.md) Reads that failed though the commit was there
- [3010](3010-o-a-was-the-next-iterations-o-b.md) O-A was the next iteration's O-B
- [3012](3012-stop-rules-gave-other-commits-and-ended-other-runs.md) Stop rules gave other commits, and ended other runs
- [3013](3013-a-script-that-ran-again-changed-the-result-or-stopped.md) A script that ran again changed the result, or stopped
- [3014](3014-an-export-that-xarray-had-opened-was-not-checked.md) An export that xarray had opened was not checked
- [3701](3701-dict-of-labelled-columns-by-position.md) A batch that is a dict of Series or DataArrays is paired by position, against its labels
- [3702](3702-index-is-ignored-by-a-model-with-kinds.md) With `kinds`, a field or `kind` in a DataFrame's index is silently replaced
- [3703](3703-series-of-members-before-the-labels.md) Members in a Series are taken by position if a later field brings the labels
- [3704](3704-units-of-axes-are-lost-without-a-projection.md) A grid from a Dataset with no projection forgets the units of its axes
- [3705](3705-export-changes-the-vertical-axis.md) A simulation that starts from an export has another vertical axis
- [3706](3706-places-on-the-edge-are-off-the-grid.md) The centres of a grid's own edge cells count as off the grid
- [3707](3707-assigning-height-ends-all-observing.md) `assign` and `initial` may overwrite the heights over terrain, after which no client can observe
- [3708](3708-default-id-depends-on-types.md) The default id depends on the types of decimals and of CSV columns, so one table counts again
- [3709](3709-column-of-only-nulls-is-refused.md) A column with only nulls is refused for a field that may be missing
- [3710](3710-step-of-a-third-books-late.md) With a step such as 10/3 s, `at=time` books one iteration late
- [3711](3711-radar-parquet-cannot-be-ingested-again.md) A large Parquet file of radar gates is a conflict when it is ingested again
- [3712](3712-share-of-another-member-is-acknowledged.md) Shares of an assignment to another member or field get the first one's Ack, and are never applied
- [3713](3713-refused-assignment-drops-other-clients-shares.md) An `assign` that gets a conflict deletes the confirmed shares of other clients
- [3714](3714-shares-of-17-members-vanish.md) With over 16 members sent in shares, every assignment can vanish with no error
- [3722](3722-two-folders-with-one-file-name.md) `ingest` of two folders silently drops a file whose name and readings equal another's
- [3723](3723-file-counts-twice-through-another-folder.md) A file counts twice through a link to its folder, or through a parent that has a file of its name
- [3730](3730-labelled-heights-of-a-batch-are-misread.md) A batch's labelled `height` is taken as above sea level, or ignored
- [3731](3731-run-exports-an-older-commit.md) `stratus run` replaces its output with an older commit if the newest file is refused
- [3732](3732-times-in-multiples-of-a-unit.md) Times of the type `datetime64[30s]` or `[100ms]` are divided by 30 or 100
- [3733](3733-edited-integer-state-is-a-damaged-export.md) A state of integers that the user edited and saved with xarray is refused as a damaged export
- [3734](3734-null-vector-refuses-the-batch.md) One null in a column of vectors refuses the batch, also with `invalid="drop"`
- [3738](3738-history-by-time-blames-the-cluster.md) `history` or `statistics` with a time waits for the timeout, and blames the cluster
- [3739](3739-refused-assign-discards-confirmed-shares.md) An `assign` that is refused discards the shares that other clients had confirmed
- [3740](3740-rival-assignments-both-get-not-found.md) Two clients that assign other values under one id both get `NotFoundError`
- [3741](3741-shares-of-many-members-are-dropped.md) Assigning over 16 members with `part=` silently loses shares
- [3742](3742-forked-worker-hangs-on-a-lock.md) A forked worker hangs for ever if another thread was beginning to read a Dataset
- [3744](3744-drop-still-refuses-the-batch.md) With `invalid="drop"`, one bad row still refuses the whole batch in five ways
- [3745](3745-column-z-on-a-flat-grid.md) On a grid of y and x, a column `z` has every row refused or dropped
- [3747](3747-http-takes-any-number-for-a-kind.md) Over HTTP, a row whose `kind` is no kind of the model is acknowledged and applied
- [3759](3759-duplicate-batch-rewinds-a-stop-rule.md) A batch that is sent again makes a run with a stop rule return an old commit, and run nothing
- [3760](3760-booked-cycles-all-get-the-first-stop.md) With batches booked in advance, every cycle gets the first cycle's stop
- [3761](3761-stop-rule-scripts-still-differ-when-run-again.md) Scripts with stop rules still get other commits when they run again
- [3764](3764-tables-count-twice-after-upgrade.md) A table with a column `level`, `QC` or `East` counts twice after the upgrade
- [3770](3770-parts-lose-their-booking.md) Batches that count together all get the last part's `at` and `lifetime`
- [3771](3771-new-handle-still-rewinds-a-stop-rule.md) A job that sends its first batch again still gets an old commit from a stop rule, and runs nothing
- [4500](4500-a-stop-rule-gave-the-newest-commit-to-a-script-that-ran-again.md) A stop rule gave the newest commit to a script that ran again
- [4502](4502-lazy-arrays-of-an-export-were-not-checked.md) Lazy arrays of an export were not checked
- [4504](4504-an-export-with-netcdfs-default-fill-value-was-refused.md) An export with NetCDF's default fill value was refused
- [4505](4505-a-partition-above-a-plain-folder-was-left-out-of-the-id.md) A partition above a plain folder was left out of the id
- [4506](4506-a-file-that-had-lost-its-last-batches-was-no-conflict.md) A file that had lost its last batches was no conflict
- [4507](4507-a-commit-of-a-series-started-a-simulation-that-was-not-periodic.md) A commit of a series started a simulation that was not periodic
- [4508](4508-resuming-with-only-one-of-start-and-step-was-refused.md) Resuming with only one of start and step was refused
- [4509](4509-the-reference-refused-the-batches-of-a-fork-with-a-shorter-reach.md) The reference refused the batches of a fork with a shorter reach
- [4701](4701-labels-by-position.md) Labelled columns are still paired by position: members first, or an index with another name
- [4704](4704-history-omits-waiting.md) `history(start)` leaves out the batches that have yet to take part, if `start` is the next iteration
- [4705](4705-csv-then-parquet.md) A CSV file that is converted to Parquet in its folder counts twice when the folder is ingested again
- [4707](4707-script-on-a-fork-cannot-run-again.md) A script with stop rules on a fork raises StopIteration, or gets other commits, when it runs again
- [4709](4709-rerun-destroys-commits.md) A script that moves a tag, or changes the retention, destroys its own results when it runs again
- [4715](4715-export-terrain-no-projection.md) A simulation that starts from an export over terrain loses its heights, if the grid has no projection
- [4716](4716-series-not-periodic.md) A commit that is picked from a series starts a simulation with the wrong periodic axes
- [4720](4720-stop-rule-after-cancel-omits-batches.md) After a `cancel`, up to six cycles of `observe` and `run(stop=)` return commits that lack their batch
- [4721](4721-upgraded-simulations-share-identity.md) After an upgrade, simulations of different clusters share one identity, and `stratus cycle` replaces its analyses with another cluster's
- [4722](4722-old-client-counts-twice.md) The client of 1fa55793 is still served after the upgrade, and counts again a table that the new client has sent
- [4723](4723-old-assignment-counts-again.md) A script that is run again after the upgrade silently repeats its `assign` that has no id
- [4724](4724-export-default-fill.md) An export whose cells hold 9.96921e36 is refused, or silently changed, when it starts a simulation
- [4726](4726-ingest-first-batch-only.md) A file of which only the first batch arrived counts twice, or is a conflict, when it is ingested again with other `batch_rows`
- [4727](4727-ingest-fingerprint-fails.md) If the client's fingerprint process is killed, files that are ingested through another folder silently count twice
- [4730](4730-ingest-two-clients.md) Two clients that ingest a folder and its parent at the same time count each file twice
- [4731](4731-url-member-labels.md) A commit that is read from `url()` has its text-labelled members assigned by position
- [4739](4739-ingest-partition-dropped.md) A new file in a partition is silently dropped, if an earlier file had its name and readings
- [4740](4740-ingest-claim-by-first-batch.md) A file that equals another's first batch takes that file's id, whose later rows then count twice
- [4742](4742-tag-silently-not-set.md) Regression (5d65cb64): an extended script's `tag` returns without tagging, and the commit expires *(replaced)*
- [4743](4743-temporary-tag-rerun.md) Regression (5d65cb64): a script that tags a commit, reads it and untags it can no longer run again *(replaced)*
- [4744](4744-link-to-partition-counts-twice.md) Regression (54aa0487): a file that was ingested through a link to its partition counts again through the root
- [4745](4745-equals-sign-in-ancestor.md) Regression (9cedb507): any ancestor folder with `=` changes a file's id: `observe(path)` counts twice, and long paths are refused
- [4746](4746-parquet-taken-for-other-csv.md) Regression (9cedb507): a new Parquet file is refused or silently dropped, if another folder's CSV file had its stem *(replaced)*
- [4747](4747-converted-through-parent.md) Variant of 4705: a converted CSV file still counts twice through another folder
- [4751](4751-hourly-job-gets-first-commit.md) Regression (569e02cc): a job that runs once for each cycle silently gets the spin-up's commit from its rule
- [4752](4752-rule-under-way-omits-batch.md) Variant of 4720: a batch that is sent during a run with the same rule never enters, however often `run(stop=)` is called
- [4754](4754-narrow-integers-to-zarr.md) Regression (e30b83ab): a commit's integers can no longer be saved as Zarr in a smaller type
- [4758](4758-old-assignment-variants.md) Variants of 4723: an assignment of 1fa55793 still silently counts again after the upgrade
- [4760](4760-rerun-without-initial-frees-tag.md) Variant of 4709: a script that resumes without `initial` still destroys its last analysis when it runs again
- [4761](4761-export-with-added-variable.md) Regression (e30b83ab), perhaps meant: an intact array is refused once a variable or attribute was added to its export
- [4764](4764-capped-rule-cannot-run-again.md) Variant of 4500: a script whose last rule reached its `until`, and which ran on, cannot run again
- [5500](5500-an-old-assignment-counted-again-after-64-later-inputs.md) An old assignment counted again after 64 later inputs
- [5501](5501-a-file-was-refused-after-only-its-first-batch-had-arrived.md) A file was refused after only its first batch had arrived
- [5502](5502-a-fork-dropped-a-file-for-one-outside-its-partition.md) A fork dropped a file for one outside its partition
- [5700](5700-tag-returns-but-tags-nothing.md) `tag` returns as if it had tagged, but sends nothing, and the commit expires (regression) *(replaced)*
- [5701](5701-link-and-partition-count-twice.md) A file counts twice if a link and a folder with `=` are on its way (regression)
- [5702](5702-converted-csv-counts-twice.md) A CSV file that was sent counts again as the Parquet file beside it
- [5714](5714-random-numbers-depend-on-node-memory.md) An observation's random numbers depend on the smallest node's memory
- [5715](5715-upgrade-counts-hx-table-twice.md) After the upgrade from 1fa55793, a script that runs again counts every table with `hx` twice
- [5722](5722-upgrade-counts-obs-seq-twice.md) After the upgrade from 1fa55793, a script that runs again counts every DART sequence and every table of superobservations twice
- [5726](5726-rule-returns-an-old-commit.md) After a plain run, a new job's stop rule returns an old commit and runs nothing (regression)
- [5727](5727-rerun-frees-before-its-first-batch.md) A script that runs again destroys the commits that it kept, if it calls `set_retention` or `untag` before its first batch or run
- [5733](5733-half-sent-file-counts-twice.md) A file of which only the first batch arrived counts that batch twice, if it is finished through another folder with a smaller `batch_rows`
- [5743](5743-rerun-moves-background-tag.md) A script that runs again moves its tag to the newest commit, and the tagged one is lost (regression) *(replaced)*
- [5744](5744-job-cannot-move-tag.md) An hourly job's `tag` still returns as if it had tagged, and the commit expires (5700 is not whole) *(replaced)*
- [5745](5745-put-off-retention-destroys-commits.md) A retention that was put off is carried out later, and destroys commits that a later call kept (regression)
- [5746](5746-rerun-rules-give-other-commits.md) A script with stop rules gives other commits when it runs again, if it reads `committed` (regression)
- [5747](5747-link-loses-its-partition.md) A file reached through a link loses its partition: it is dropped, refused, or gets another value (regression) *(replaced)*
- [5748](5748-converted-file-through-other-folder.md) A converted CSV file still counts twice through another folder, and an unrelated one is refused (5702)
- [5749](5749-namesake-makes-file-count-twice.md) A subfolder's file counts twice, if the parent folder has another file of the same name
- [5750](5750-rerun-drops-tag-of-earlier-commit.md) A script that tags a commit before the one it has run to loses both when it runs again *(replaced)*
- [5752](5752-small-table-variants.md) Rows above a second CSV header still vanish; `write` takes `HEIGHT` in km for metres, and newly fails on two tables
- [6303](6303-an-attribute-made-an-export-boolean.md) The attribute `dtype="bool"` turned an export's cells into 0 and 1
- [6400](6400-a-cut-file-counted-again-through-its-parent.md) A file that had lost its last batches counted again through its parent folder
- [6700](6700-a-rerun-reads-another-commit-under-its-tag.md) A script that runs again reads and exports a later cycle's commit under the tag that it has just set
- [6701](6701-moving-a-tag-replaces-the-users-before-tag.md) Moving the tag `qc` deletes the user's own tag `qc.before`, and its commit expires
- [6702](6702-a-run-takes-back-a-confirmed-tag.md) A `run` to an existing commit silently moves a confirmed tag back, also one that another client has set
- [6703](6703-a-put-off-tag-is-never-set.md) `tag` returns, but the tag is never set and its commit is lost, even after the job has run further
- [6704](6704-a-late-file-makes-a-rerun-destroy-kept-commits.md) One late file makes a script that runs again destroy the commits that it had kept
- [6705](6705-a-put-off-untag-undoes-a-later-tag.md) An `untag` or `set_retention` that has returned undoes another client's later call, and commits are lost
- [6706](6706-killed-scripts-that-can-never-go-on.md) After one kill, five plain cycling scripts fail in their first cycle every time that they are started *(replaced)*
- [6707](6707-an-opened-job-gets-an-old-commit-from-its-rule.md) A job from `cluster.open` that resends a static batch gets the first cycle's commit from its stop rule, and runs nothing
- [6708](6708-rules-differ-again-if-workers-send-the-batches.md) A script with stop rules gets other commits the second time, if another handle sends its batches *(replaced)*
- [6709](6709-a-latest-link-within-a-partition.md) A link to a sibling partition loses that partition, and the next day's file is dropped
- [6715](6715-an-hourly-job-stands-still-in-silence.md) A job that runs its stop rule and then sends new input gets the first commit for ever, with no error
- [6716](6716-a-met-rule-differs-again-after-a-booking.md) A met rule that is repeated after a booking gives another commit when the script runs again *(replaced)*
- [6717](6717-a-tag-cannot-be-moved-at-the-quota.md) A job can no longer move a tag unless the quota has room for one more
- [6731](6731-an-interrupted-rerun-loses-the-last-analysis.md) A script that is killed while it runs again loses its tagged commit at the next run
- [6732](6732-a-rerun-loses-its-background-again.md) A script that tags its background reads the forecast under that tag when it runs again (5743 is back)
- [6733](6733-a-rerun-that-rotates-tags-removes-both.md) A finished script that rotates two tags removes both when it runs again, and fails each time
- [6734](6734-a-linked-file-loses-its-partition.md) A link in `day=4` to a file of `day=3` is left out if their parent is ingested
- [7201](7201-equal-reading-is-dropped.md) A reading with no id that equals an earlier cycle's is acknowledged and never applied
- [7202](7202-a-folder-is-not-its-files.md) `ingest` leaves out a CSV file beside a Parquet file, and counts the rows that a Delta table has overwritten
- [11210](11210-a-wide-row-took-minutes-to-send.md) A wide row took minutes to send
- [11309](11309-a-product-knew-its-grid-only-by-its-lengths.md) A product knew its grid only by its lengths
- [11311](11311-a-products-type-depended-on-the-data-and-a-dataarray-on-the-left-raise.md) A product's type depended on the data, and a DataArray on the left raised a bare error
- [11320](11320-a-layers-thickness-turned-a-field-upside-down.md) A layer's thickness in pascals turned a field upside down
- [11321](11321-an-unused-height-made-members-into-levels.md) An unused height made the members' dimension the levels
- [11322](11322-a-profile-as-an-operand-raised.md) A profile or a section as a product's operand raised `IndexError`
- [11510](11510-a-list-of-tags-was-read-as-times.md) A list of tags was read as a list of times
- [11511](11511-an-index-before-an-axis-gave-another-cell.md) An index before the start of an axis gave another cell
- [11515](11515-the-reference-assigned-every-member.md) The reference assigned every member in place of one
- [11601](11601-a-days-file-was-dropped-for-an-equal-one.md) A day's file was dropped for an equal one
- [11602](11602-one-answer-dropped-every-later-equal-file.md) One answer dropped every later equal file
- [11603](11603-a-changed-file-counted-twice.md) A corrected or recompressed file counted twice
- [11604](11604-two-clients-stored-equal-files-twice.md) Two clients stored equal files twice
- [11605](11605-equal-readings-with-no-id-counted-once.md) Equal readings with no id counted once
- [11606](11606-an-opened-export-was-replaced-during-a-start.md) An opened export was replaced during a start
- [11607](11607-ctrl-c-left-an-exports-draft.md) Ctrl-C left an export's draft for good
- [11608](11608-a-repeated-script-read-the-present.md) A repeated script exported the forecast over its analysis
- [11609](11609-wait-hung-past-a-rule.md) `wait` hung past a rule
- [11610](11610-the-command-left-out-a-file-beyond-until.md) The command left out a file beyond `--until`
- [11611](11611-tags-of-a-repeated-script.md) A repeated script was refused its tag, or got another
- [11612](11612-a-new-file-was-dropped-for-its-paths-older-bytes.md) A new file was dropped for its path's older bytes
- [12000](12000-a-rewritten-path-lost-a-day.md) A rewritten path lost a day that equalled an earlier one
- [12001](12001-a-sweep-resumed-another-cases-fork.md) A sweep resumed on another case's fork
- [12002](12002-a-script-went-on-without-its-mended-batch.md) A script went on without its mended batch
- [12003](12003-the-result-of-a-run-lost-its-commit.md) The Dataset that `run` returned lost its commit
- [12010](12010-copies-counted-in-a-fork-without-their-file.md) In a fork without a file, each of its copies counted
- [12012](12012-a-tag-that-moved-gave-an-expired-commit.md) A tag that moved during a read gave `ExpiredError`
- [12119](12119-history-and-published-analyses-gave-no-warning.md) The history and published analyses gave no warning of a doubt

## Files and the filter

- [797](797-radar-codes-after-arithmetic.md) Unfolded NEXRAD lost every inbound velocity *(replaced)*
- [801](801-copied-radar-moments.md) A copied radar moment kept its codes for no echo as measurements *(replaced)*
- [816](816-velocities-changed-in-place.md) Velocities that were changed in place kept their codes as winds
- [830](830-radar-codes-changed-in-part.md) Radar codes that were changed in part were kept as measurements *(replaced)*
- [3500](3500-packed-member-files-wrapped-round.md) An analysis wrapped round in packed member files
- [3501](3501-the-ground-and-the-lid-moved.md) Writing an analysis moved the ground and the lid
- [3502](3502-thm-was-left-behind.md) An analysis of T left THM as it was
- [3503](3503-staggered-changes-were-added-again.md) A second write changed winds that no analysis had updated
- [3504](3504-places-were-checked-on-one-path.md) Files and filters of another place were taken
- [3505](3505-netcdf-cut-short-or-in-threads.md) NetCDF gave zeros when cut short, and crashed in threads
- [3506](3506-unmeasured-gates-became-clear-air.md) Gates that were never measured became clear air
- [3507](3507-velocities-were-taken-on-trust.md) Radial velocities were taken on trust
- [3508](3508-lost-codes-and-cut-volumes.md) Lost codes of ODIM were measurements, and cut UF and CfRadial were whole
- [3509](3509-kinds-and-directions-missed-the-readers.md) Kinds and directions missed the readers' rules
- [3510](3510-csv-options-and-layouts.md) CSV options that matched nothing were passed over, and ordinary files refused
- [3511](3511-silent-defaults-of-tables.md) Comments, totals and -999 were data, and tables were left out
- [3512](3512-rows-did-not-line-up.md) A radar table's diagnostics did not line up with its rows
- [3513](3513-ioda-lost-values-and-mirrored-beams.md) IODA lost heights and values, and mirrored beams
- [3514](3514-sequences-that-dart-could-not-use.md) Written sequences lost pressures and beams, or stopped DART
- [3515](3515-the-filter-miscounted-and-stopped.md) The filter counted rows twice, misreported them, or stopped
- [3516](3516-accurate-observations-failed-the-cross-check.md) Accurate observations had the stock filter refused as miscompiled
- [3700](3700-parquet-durations-over-http.md) Durations in a Parquet file that is posted over HTTP count as ticks, not seconds
- [3729](3729-auxiliary-coordinates-are-ignored.md) A field whose altitudes or latitudes are auxiliary coordinates is taken upside down
- [3735](3735-copied-attributes-make-a-grid-periodic.md) `attributes=state.attrs` keeps another simulation's digest and periodic axes
- [3736](3736-global-dataset-has-a-gap.md) A global Dataset gives a grid with a gap at its last meridian
- [3746](3746-time-or-member-dimension-becomes-z.md) A dimension named `time` or `member` is taken for z if it has no coordinate
- [3765](3765-member-write-repeated-after-upgrade-counts-twice.md) A write of member files that is repeated after the upgrade changes the winds again
- [3766](3766-upgrade-stops-a-cycling-filter.md) After the upgrade `stratus cycle` with the stock filter does not start
- [3767](3767-csv-longitude-is-taken-for-a-code.md) A station at longitude -99.9 is refused as a missing code
- [4700](4700-one-level-file.md) A file with one level or one latitude is spread over the whole grid, against its coordinates
- [4712](4712-departures-drop-labels.md) `departures` drops a table's units, packing and member labels, and gives wrong O-B and O-A
- [4713](4713-observations-write-values.md) `observations.write` writes wrong heights, times and station numbers
- [4714](4714-ioda-winds-as-beams.md) IODA of winds with a station's place cannot be read once Stratus has written it
- [4717](4717-write-upside-down.md) `files.write` ignores the state's z, so a Dataset with its levels reversed is written upside down
- [4718](4718-write-leaves-drafts.md) A killed `files.write` leaves a hidden copy of every member, which no later call removes
- [4732](4732-cut-netcdf-in-dict.md) A classic NetCDF file that is cut short starts a simulation with zeros, if its variables are given in a dict
- [4735](4735-write-read-only-sources.md) `files.write(state, to=...)` fails if the first guess is read-only
- [4736](4736-write-periodic-faces.md) On a periodic axis, `files.write` gives the first and the last face different values, although they are one face
- [4748](4748-ioda-date-column-as-digits.md) Regression (284e8435): `observations.write` turns a second date column into digits
- [4755](4755-write-series-by-position.md) Regression (284e8435): `observations.write` gives a dict's Series to the wrong rows
- [4756](4756-departures-lose-index.md) Regression (284e8435): `departures` of a Dataset loses its index, so assigning the result by label mixes rows
- [4757](4757-write-refuses-eta-levels.md) Regression (f35e4fe6): `files.write` refuses an untouched commit whose grid has falling levels, such as eta
- [5503](5503-a-linear-reflectivity-was-taken-for-dbz.md) A linear reflectivity was taken for dBZ
- [5504](5504-a-missing-flag-of-ioda-passed-a-rejected-row.md) A missing flag of IODA passed a rejected row
- [5505](5505-exchanged-columns-were-written-into-the-member-files.md) Exchanged columns were written into the member files
- [5705](5705-departures-pair-series-otherwise.md) `departures` and `observations.write` give each station its neighbour's value, where `observe` did not
- [5706](5706-write-drops-the-height-of-a-profile.md) `observations.write` silently drops the heights or pressures of a sounding
- [5711](5711-hx-frame-loses-its-row-labels.md) A vector column given as a DataFrame loses its row labels, so stations get each other's `hx`
- [5716](5716-operator-gets-kilometres.md) On `Grid(..., units={"z": "km"})`, the filter's operators take kilometres for metres
- [5723](5723-periodic-row-called-outside.md) On a periodic grid, the filter takes a row between the last cell and the first for one outside the grid
- [5725](5725-csv-rows-and-codes-pass-silently.md) CSV: the rows above a second header vanish, and -999 beside -999.9 is taken for data
- [5728](5728-sorted-eta-is-written-upside-down.md) `files.write` overwrites the members upside down, if a state on eta levels was sorted
- [5739](5739-write-loses-masks-and-flags.md) `observations.write` writes masked members as data, and rejected rows as good
- [6301](6301-ioda-radians-and-bare-times.md) IODA's radians were degrees, and its bare times were dates of 1970
- [6302](6302-a-tree-had-no-nyquist-velocity.md) A tree of UF or NEXRAD had no Nyquist velocity
- [6304](6304-swaths-and-folders-gave-bare-errors.md) A Dataset of two dimensions, and a folder that cannot be made, gave bare errors
- [6305](6305-an-added-quantity-kept-its-code.md) A quantity that was added to a tree kept a code as a measurement (K18)
- [6720](6720-write-drops-heights-in-another-letter-case.md) `observations.write` silently drops a column `Height`, and a boolean `QC`
- [6735](6735-iodas-date-with-no-hour.md) IODA's `date_time` with no hour silently gives another day
- [7300](7300-folded-velocities-reverse-the-wind.md) Folded velocities reversed the wind
- [7302](7302-a-place-was-dropped-unread.md) One of two statements of a place was dropped unread
- [7303](7303-sound-inputs-were-refused.md) Icechunk, GOES images, and `lat` and `lon` outside CSV were refused
- [7304](7304-a-code-among-times-counted.md) A missing code among a CSV file's times counted, and an empty line was taken for the row of units
- [7305](7305-radar-files-that-cannot-tell.md) ODIM's lost `undetect`, UF cut between sweeps, and rays in transition gave wrong rows
- [7306](7306-azimuths-and-units-were-assumed.md) IODA's azimuths, and the units of observed values, were assumed
- [7307](7307-a-wrong-old-filter-ran-on.md) `cluster.open` ran an old filter that is known to be wrong
- [11201](11201-sound-velocities-were-unfolded.md) Sound radial velocities were unfolded on a guess
- [11202](11202-folds-passed-with-no-nyquist-velocity.md) Folds passed if no Nyquist velocity was stated
- [11203](11203-radar-files-showed-what-they-lacked.md) Radar files showed what they lacked, and were not heeded
- [11204](11204-ragged-readings-counted-at-every-station.md) In ragged files, every reading counted at every station
- [11205](11205-labels-of-columns-were-dropped.md) Labels of columns were read for one purpose and dropped for the next
- [11206](11206-stored-types-were-taken-for-their-numbers.md) Periods, Spark's dates and Polars' categories were misread
- [11207](11207-lost-zarr-chunks-were-data.md) Lost Zarr chunks and shards were data
- [11208](11208-what-a-csv-file-skipped-was-not-read.md) What was skipped in a CSV file was not read
- [11209](11209-one-fast-row-hid-a-files-folds.md) One fast row hid the folds of an observation file
- [11220](11220-words-were-taken-for-units.md) Words in a CSV file were taken for units
- [11221](11221-part-of-a-trajectory-was-refused.md) Part of a ragged file was refused, though each reading had its place
- [11222](11222-a-lost-chunk-of-times.md) A lost Zarr chunk of times gave rows the first time
- [11223](11223-feet-within-a-header.md) Feet within a CSV header were taken for metres
- [11300](11300-on-icons-grids-a-row-went-to-a-cell-that-was-not-its-nearest.md) On ICON's grids, a row went to a cell that was not its nearest
- [11301](11301-a-full-disk-ruined-a-member-file-or-crashed-the-process-that-wrote-it.md) A full disk ruined a member file, or crashed the process that wrote it
- [11303](11303-a-repeated-write-changed-the-winds-on-edges-again.md) A repeated write changed the winds on edges again
- [11304](11304-levels-on-a-mesh-were-not-placed-by-their-labels.md) Levels on a mesh were not placed by their labels
- [11305](11305-a-mesh-was-read-from-its-files-by-names-and-positions.md) A mesh was read from its files by names and positions
- [11306](11306-members-of-another-mesh-time-or-unit-were-taken.md) Members of another mesh, time or unit were taken
- [11307](11307-equal-states-on-a-mesh-had-different-digests.md) Equal states on a mesh had different digests
- [11308](11308-a-grid-ignored-labels-that-said-where-a-state-lay.md) A grid ignored labels that said where a state lay
- [11312](11312-on-a-mesh-a-wind-near-a-pole-was-predicted-wrongly.md) On a mesh, a wind near a pole was predicted wrongly
- [11313](11313-on-a-mesh-a-row-that-reached-no-cell-counted-as-assimilated.md) On a mesh, a row that reached no cell counted as assimilated
- [11314](11314-a-row-beside-a-narrow-bay-was-off-the-mesh.md) A row beside a narrow bay was off the mesh
- [11323](11323-an-unwritten-variable-stopped-every-write.md) An unwritten variable stopped every write of member files
- [12004](12004-whole-zarr-stores-were-refused.md) Whole Zarr stores were refused
- [12006](12006-unfilled-variables-were-not-compared.md) Damage to an unfilled variable of a member file was not noticed
- [12007](12007-an-assignment-passed-upside-down.md) An assignment passed upside down on numbered levels
- [12011](12011-zones-in-a-csv-header.md) CSV times were taken as UTC under some spellings of a zone

## The archive

- [3301](3301-prune-gave-up-the-retention-after-a-restore.md) Prune gave up the retention after a restore
- [3302](3302-prune-went-by-tags-that-a-restore-would-not-have.md) Prune went by tags that a restore would not have
- [3303](3303-unset-gave-up-kept-commits.md) `unset` gave up kept commits
- [3304](3304-prune-deleted-the-only-state-after-a-restore-at-a-tag.md) Prune deleted the only state after a restore at a tag
- [3305](3305-a-restore-at-an-early-tag-left-the-simulation-out.md) A restore at an early tag left the simulation out
- [3306](3306-the-rescues-report-omitted-kept-commits.md) The rescue's report omitted kept commits
- [3307](3307-a-refusal-was-taken-for-damage.md) A refusal was taken for damage
- [3308](3308-a-commit-was-reported-before-its-catalog.md) A commit was reported before its catalog
- [3309](3309-prune-deleted-an-undeleted-simulation.md) Prune deleted an undeleted simulation
- [3310](3310-a-late-write-replaced-a-deletions-record.md) A late write replaced a deletion's record
- [3311](3311-undelete-did-not-see-the-last-deletion.md) `undelete` did not see the last deletion
- [3312](3312-one-slow-clock-made-files-old.md) One slow clock made files old
- [3313](3313-an-earlier-commit-brought-back-old-readers.md) An earlier commit brought back old readers
- [3314](3314-a-corrected-undelete-joined-the-first.md) A corrected `undelete --at` joined the first
- [3315](3315-a-rescued-cluster-continued-a-pruned-archive.md) A rescued cluster continued a pruned archive
- [3316](3316-take-over-seized-an-unrelated-archive.md) `--take-over` seized an unrelated archive
- [3317](3317-set-took-a-location-that-was-not-empty.md) `archive set` took a location that was not empty
- [3318](3318-a-conditional-writes-reply-was-believed.md) A conditional write's reply was believed
- [3319](3319-an-id-named-two-simulations.md) An id named two simulations
- [3320](3320-lazy-reads-mixed-two-histories.md) Lazy reads mixed two histories
- [3321](3321-copies-outlived-the-right-to-read.md) Copies outlived the right to read
- [3322](3322-manifests-lacked-the-origin-and-the-stop.md) Manifests lacked a fork's options and the last stop
- [3323](3323-a-restore-ended-before-it-had-its-history.md) A restore ended before it had its history
- [3324](3324-a-restore-waited-for-a-lost-batch.md) A restore waited for a lost batch
- [3325](3325-nothing-mended-a-damaged-file.md) Nothing mended a damaged file
- [3326](3326-prune-misread-a-bucket.md) Prune misread a bucket
- [3327](3327-a-folder-was-used-like-a-bucket.md) A shared folder was used like a bucket
- [3328](3328-a-revoked-token-took-the-archive.md) A revoked token took the archive
- [3329](3329-unfinished-writes-looked-like-damage.md) Unfinished and late writes looked like damage
- [3330](3330-full-disks-did-not-name-the-archive.md) Full disks did not name the archive
- [3331](3331-verify-missed-pruned-files.md) `verify` called pruned files damage
- [3763](3763-old-overflow-cannot-be-restored.md) Commits that 1fa55793 archived with a clamped statistic cannot be restored
- [3768](3768-verify-calls-pruned-files-damage.md) `verify` calls a sound, pruned archive damaged once the retention reaches behind the pruning
- [4400](4400-one-damaged-file-stopped-a-restore.md) One damaged file stopped a restore (K8)
- [4401](4401-a-rescue-gave-up-archived-commits.md) A rescue with an old ledger gave up archived commits
- [4409](4409-a-refused-listing-was-taken-for-an-outage.md) A refused listing was taken for an outage
- [4734](4734-upgraded-archive-lacks-tag.md) An upgraded archive can lack a tagged commit that the cluster holds, while `status` says "up to date" and `verify` passes
- [4738](4738-replaced-archive-up-to-date.md) An idle cluster whose archive was taken goes on saying "up to date", and `archive_lost` stays 0
- [5300](5300-a-late-tag-on-a-predecessor-was-not-archived.md) A late tag on a commit from before a `set_aside` of format 9 was lost in a restore
- [5708](5708-take-over-after-delete.md) A take-over lost the later commits of a simulation that was deleted after the backup
- [5709](5709-prune-beside-damaged-tag.md) `prune` deleted what a tag's damaged state could be recomputed from
- [5729](5729-verify-hangs-beside-forecast.md) On small nodes, `verify` had no answer while a forecast ran
- [5735](5735-verify-silent-on-second-copy.md) `verify` did not name the damaged second copy of a pinned state
- [5736](5736-pruned-branch-stays.md) `prune` leaves the files of a branch that it has given up
- [5742](5742-branches-share-an-assignment.md) Two branches wrote over each other's assignment
- [6306](6306-a-slow-forecast-keeps-the-archive-from-memory.md) A slow forecast that fills the memory stops the archiving of other simulations
- [6711](6711-retained-commit-cannot-be-tagged-after-restore.md) After a restore from the archive, a commit within the retention cannot be tagged
- [6712](6712-verify-calls-an-upgraded-archive-damaged.md) The first `verify` after an upgrade calls a sound archive damaged
- [6721](6721-archive-put-back-from-a-snapshot.md) After the archive's folder returns to a snapshot, every later commit is reported as archived, and none can be restored
- [6727](6727-archive-gone-back-beside-an-idle-simulation.md) An archive that has returned to a snapshot is still called current, if the simulation that lost files is idle
- [6730](6730-tag-in-a-rehearsal-is-pruned.md) A cluster that was restored with `--read-only` confirms a tag that nothing keeps
- [7701](7701-a-restore-took-a-running-clusters-archive.md) A restore with no option took the archive from a cluster in service
- [7702](7702-voters-that-were-copied-back-branched-the-archive.md) Voters that were copied back branched off their archive in silence
- [7704](7704-a-private-certificate-was-refused-with-no-reason.md) An S3 server with a private certificate was refused with no reason
- [7902](7902-the-newest-folders-are-overwritten.md) The advice to start the newest folders waits for ever, or overwrites them
- [7903](7903-a-cluster-that-is-behind-names-the-newest-commit.md) A cluster that knows that it is behind its archive still names the newest commit
- [7905](7905-copies-from-the-archive-hold-up-a-forecast.md) Copies from the archive hold up a forecast on tight disks
- [7906](7906-a-rehearsal-beside-a-delete.md) A rehearsal fails if the archive's cluster deletes a simulation meanwhile
- [7907](7907-a-restored-tag-cannot-be-repeated.md) After a restore, a call that repeats a tag never returns
- [8802](8802-a-rehearsal-found-a-half-written-manifest.md) A rehearsal called a half-written manifest damage
- [11517](11517-a-clock-that-was-ahead-pruned-fresh-data.md) A client's clock that was ahead pruned fresh data
- [11518](11518-verify-passed-over-deleted-simulations.md) Verification passed over deleted simulations
- [12113](12113-the-archive-had-no-doubt.md) The archive had no doubt

## The cycling service

- [3400](3400-python-did-not-flush-its-folders.md) Python did not flush the folders that it made
- [3401](3401-another-simulation-was-fed.md) The service fed another cluster's simulation
- [3402](3402-cycles-had-the-wrong-files-or-dates.md) Cycles had the wrong files or dates
- [3403](3403-good-files-were-set-aside.md) Good files were set aside for a spoilt state
- [3404](3404-repeated-cycles-had-the-wrong-forecast.md) Repeated cycles had the wrong forecast
- [3405](3405-repeated-cycles-lost-files.md) Repeated cycles lost files
- [3406](3406-part-of-a-file-counted.md) Part of a file counted
- [3407](3407-an-input-without-room-stopped-all-cycles.md) An input without room stopped all cycles
- [3408](3408-good-files-were-rejected-or-counted-twice.md) Good files were rejected, left or counted twice
- [3409](3409-analyses-and-metrics-were-wrong.md) Analyses were stale or lacked a field, and metrics were open
- [3769](3769-a-bad-file-ends-the-service.md) Bad files end `stratus cycle` at every start, where they used to be set aside
- [3772](3772-old-parts-are-published-twice.md) After an upgrade and a restore, an analysis with two divided files is published twice
- [4403](4403-good-files-were-blamed-for-an-old-fault.md) Good files were blamed for a state that was spoilt long ago
- [4404](4404-results-of-the-forecast-were-not-kept.md) Analyses changed after a return to a backup
- [4405](4405-no-fork-fitted-and-cycles-stopped.md) Cycles stopped if no fork fitted in the quota
- [4407](4407-a-file-that-had-counted-was-rejected.md) A file that had counted was rejected after a restart
- [4741](4741-old-csv-dropped-after-restore.md) After an upgrade and a restore, the service drops a CSV file that the old release took, and publishes other analyses
- [5301](5301-an-evicted-result-changed-analyses.md) Analyses changed because the service had deleted a result of `--forecast`
- [5302](5302-a-failure-that-can-be-tried-nowhere.md) A failure that can be tried nowhere holds up the cycles
- [5303](5303-a-file-that-never-moved-was-lost.md) A file that had counted was lost, if it was replaced before it could move
- [5304](5304-a-divided-volume-was-rejected-when-it-came-again.md) A divided radar volume was rejected when it came again
- [5305](5305-the-service-accepted-an-abandoned-history.md) The service accepted the history that a restore had given up
- [5306](5306-an-operators-set-aside-was-not-recorded.md) The service did not notice that its operator had ended a stop with `set_aside`
- [5719](5719-service-exits-during-undelete.md) The service exited while `undelete` brought its forecast back
- [5720](5720-service-refuses-own-after-hand-run.md) The service refused its own simulation after a run by hand
- [5734](5734-bad-file-passes-on-cold-start.md) After a cold start, one bad file stopped all cycles
- [5737](5737-bad-forecast-cannot-be-taken-back.md) A bad result of `--forecast` could not be taken back
- [5740](5740-trial-fork-fires-alert.md) The service's own trial fork meets the new rule for a deleted forecast: a false critical alert
- [5758](5758-service-accepts-abandoned-branch.md) The service accepts the replaced cluster, and publishes a file that was taken back
- [5759](5759-old-suspicion-deletes-forecasts.md) A stop that was mended with set_aside makes a later restore delete sound results of --forecast
- [5760](5760-set-aside-by-hand-is-forgotten.md) After a return to a backup, the service exits again for a file that its owner had set aside
- [5761](5761-second-bad-file-on-cold-start.md) After a cold start, two bad files in a row stop all cycles, and good files are blamed *(replaced)*
- [6300](6300-a-refusal-deleted-a-kept-forecast.md) Any refusal deleted the kept result of a forecast
- [6307](6307-a-mended-file-brought-back-the-bad-one.md) A mended file of the same name brought back the one that was taken back
- [6710](6710-replaced-cluster-with-a-waiting-file.md) The service still accepts the replaced cluster, and publishes a file that was taken back before its cycle
- [6718](6718-half-sent-csv-counts-and-is-rejected-after-upgrade.md) After an upgrade, a CSV file that was half sent counts and is rejected too, and a restore then loses it
- [6719](6719-set-aside-by-hand-is-forgotten-after-a-run.md) The service still misses an operator's `set_aside`, if the operator also finishes the cycle
- [6722](6722-results-that-the-release-deleted-change-analyses.md) After an upgrade, a return to a backup replaces published analyses, where the service should exit and change nothing
- [6728](6728-good-files-are-set-aside-on-a-spoilt-state.md) The service sets one good file after another aside, and goes on publishing a spoilt state
- [7603](7603-nfs-hides-a-files-growth.md) On NFS, the service could take the first part of a file for the whole
- [11401](11401-the-service-deleted-published-analyses.md) The service deleted published analyses
- [11402](11402-good-files-were-rejected-by-the-class-of-an-error.md) Good files were rejected by the class of an error
- [11403](11403-a-compressed-file-counted-in-part.md) A compressed file counted in part if its writer paused
- [11404](11404-a-file-that-was-renamed-on-the-way-counted-twice.md) A file that was renamed on the way counted twice
- [11405](11405-a-wrong-clock-stopped-cycles-and-rejected-files.md) A wrong clock stopped cycles, and had every file rejected
- [11406](11406-a-file-of-many-periods-ago-joined-the-next-analysis.md) A file of many periods ago joined the next analysis
- [11407](11407-member-files-had-the-wrong-time.md) After a failed forecast, member files had the wrong time
- [11408](11408-the-service-had-no-step-for-go-on.md) The service had no step for `go-on`
- [11409](11409-the-cluster-was-sought-at-its-first-urls-alone.md) The cluster was sought at its first URLs alone
- [11411](11411-a-file-that-was-taken-back-still-counted.md) A file that was taken back still counted
- [11412](11412-batches-that-a-rescue-lost-could-not-be-sent-again.md) Batches that a rescue had lost could not be sent again
- [11413](11413-a-failure-was-cleared-at-every-start.md) The service cleared a failure again at every start
- [11440](11440-a-new-file-with-a-freed-inode-was-dropped.md) A new file that got a freed inode was dropped
- [11441](11441-a-refused-fork-locked-the-service-out.md) A refused fork locked the service out of its own simulation
- [11442](11442-a-csv-file-that-had-counted-was-refused.md) After a restore, a CSV file that 0.3.0 had taken stopped all cycles
- [12005](12005-a-counted-csv-file-got-units.md) After a restore, a CSV file that had counted got other units
- [12008](12008-a-fork-got-the-file-that-it-was-made-without.md) The service sent a fork the file that it was made without
- [12009](12009-a-backup-from-before-a-fork-stopped-the-service.md) A backup from before a fork stopped the service

## Tools for operators

- [780](780-a-local-cluster-deleted-its-data.md) A local cluster deleted node folders that held commits
- [781](781-a-failed-first-job.md) A first Slurm job that failed half way lost its commits
- [782](782-the-third-slurm-job.md) The third overlapping Slurm job never joined
- [784](784-a-copy-of-a-folder.md) Commands on a copy of a local cluster's folder acted on the original
- [809](809-no-drain-without-a-leader.md) A job that ended while the cluster had no leader did not drain
- [3001](3001-a-moved-certificate-cost-the-cluster-its-key.md) A moved certificate cost the cluster its key
- [3650](3650-two-slurm-jobs-handed-over-to-each-other.md) Two Slurm jobs handed over to each other
- [3651](3651-a-slurm-job-that-could-not-hand-over-exited-with-0.md) A Slurm job that could not hand over exited with 0
- [3652](3652-an-unset-variable-in-scratch-put-all-copies-in-one-folder.md) An unset variable in --scratch put all copies in one folder
- [3653](3653-drain-took-a-machines-label-for-a-nodes-id.md) drain took a machine's label for a node's id
- [3656](3656-a-script-was-refused-once-its-readers-had-been-changed.md) A script was refused once its readers had been changed
- [3660](3660-the-dashboard-called-a-stalled-or-late-cycle-good.md) The dashboard called a stalled or late cycle good
- [3661](3661-the-dashboard-kept-another-simulations-pictures.md) The dashboard kept another simulation's pictures
- [3662](3662-the-dashboard-drew-some-fields-wrongly.md) The dashboard drew some fields wrongly
- [3663](3663-the-dashboard-misread-three-failures-of-its-own-requests.md) The dashboard misread three failures of its own requests
- [3664](3664-the-status-blamed-a-healthy-node-for-a-run-that-makes-way.md) The status blamed a healthy node for a run that makes way
- [3665](3665-a-new-leader-has-no-timings.md) A new leader has no timings
- [3718](3718-interrupted-rescue-cannot-begin-again.md) A rescue whose founder dies while it recruits the second voter is refused from then on
- [3719](3719-rescue-refused-for-an-old-log.md) A former voter's log makes `stratus rescue` refuse, and say that nothing need be lost
- [3720](3720-second-rescue-forgets-the-first-cluster.md) After a rescue that was begun again, the old voters are never stopped
- [3721](3721-rescue-report-trusts-an-old-ledger.md) The rescue's report marks nothing as lost, though no survivor holds the commit
- [3726](3726-failed-rescue-order-destroys-the-last-ledger.md) A survivor that cannot store the rescue's order restarts anyway, and the last ledger is gone
- [3728](3728-repeated-rescue-calls-surviving-data-lost.md) A rescue that is begun again marks as LOST what the survivors hold
- [3737](3737-second-rescue-forgets-the-first-cluster.md) After a rescue that was begun again, the old voters are not stopped, and go on as a second cluster
- [3749](3749-rescue-report-calls-surviving-data-lost.md) The rescue's report calls a simulation, its batches and its model LOST, though a survivor holds them all
- [3750](3750-rescue-counts-a-former-voter.md) `stratus rescue` refuses, and says that nothing need be lost, when three of four voters are gone
- [3751](3751-lost-run-blocks-drains-after-rescue.md) After a rescue, a LOST simulation that was running keeps a survivor's drain from ending
- [3753](3753-up-hides-declare-lost.md) `stratus up` on three nodes with one lost folder is silent for 300 s, stops them all, and never names `declare-lost`
- [3754](3754-rescue-interrupted-twice-is-refused.md) A rescue that is interrupted twice cannot be begun again
- [3755](3755-rescue-after-reinstall-exits-the-survivors.md) If the program was installed again under running nodes, a rescue's survivor exits, and the command hangs
- [3756](3756-init-url-breaks-a-local-folder.md) `stratus init DIR --url URL` on a local cluster's folder makes every later `stratus up` crash
- [4600](4600-leaf-switches-with-dots-became-one-rack.md) Leaf switches with dots in their names became one rack
- [4603](4603-a-restore-that-failed-at-its-second-file.md) A node started on a restore that failed at its second file
- [4604](4604-no-alert-fired-for-a-deleted-forecast.md) No alert fired for a deleted forecast
- [4706](4706-slurm-stops-other-cluster.md) One `stratus slurm start` that ends stops every other cluster in its allocation, which exits with 0
- [4728](4728-slurm-names-wrong-machines.md) A Slurm job whose nodes never joined says that the cluster needs its empty folders, and not those with the data
- [5403](5403-a-slurm-job-stopped-while-its-successor-started.md) A Slurm job stopped while its successor was starting
- [5404](5404-up-forgot-its-limits.md) `stratus up` forgot `--memory`
- [5405](5405-a-limit-with-no-user-did-nothing.md) `stratus token limits simulations=1` did nothing, and exited with 0
- [6501](6501-prometheus-saw-no-node-in-an-outage.md) With no leader, Prometheus took running nodes for dead
- [6502](6502-alerts-did-not-see-a-default-forecast.md) The alerts did not see a forecast that was started with no `--reader` *(replaced)*
- [6723](6723-slurm-successor-on-machines-that-are-down.md) A Slurm job still stops while its successor starts, if the successor's machines are listed as down
- [6729](6729-slurm-job-waits-for-a-lost-machine.md) A cancelled Slurm job is killed before it hands over, if its successor has just lost a machine
- [7602](7602-cleared-scratch-folders.md) A site that clears scratch folders between Slurm jobs took commits with it
- [8001](8001-eleven-faults-of-the-dashboard.md) Eleven faults of the dashboard

## Checks and costs

- [820](820-what-was-taken-from-unreleased-work.md) What was taken from the unreleased work, and what was left
- [822](822-the-test-of-folds.md) The test of folds did not always split a block
- [823](823-expiry-waits-for-a-third-copy.md) A test expected commits to expire at once
- [840](840-what-the-fixes-cost.md) What the fixes cost in time and memory
- [841](841-a-drain-that-was-given-up-before-joining.md) The checker took a drain that was given up for one that had ended
- [842](842-two-seeds-that-still-fail.md) Two fresh seeds that still fail
- [843](843-the-check-after-the-last-fixes.md) The check from outside after the last fixes
- [850](850-checking-the-promises-from-outside.md) Checking the promises from outside
- [851](851-one-auditor.md) One auditor
- [852](852-a-pair-and-a-former-disk.md) A restarted pair waits if one disk is from a former voter
- [853](853-a-backup-of-0-2-0-over-its-folders.md) A backup of 0.2.0 that is copied over its own folders is undone *(replaced)*
- [854](854-the-limits-of-0-2-0.md) What became of the limits of 0.2.0, and which are new
- [855](855-review-of-the-wider-audit.md) Review of the wider audit
- [856](856-a-second-check-from-outside.md) A second check from outside
- [970](970-a-third-check-from-outside.md) A third check from outside
- [971](971-a-wrong-base-stopped-every-later-replay.md) A wrong block under a right one stopped every later replay
- [972](972-a-fork-could-not-be-repeated.md) A fork could not be repeated after a change of retention
- [973](973-tests-that-fail-without-their-fixes.md) The engine's regression tests fail without their fixes
- [974](974-the-documents-and-the-journal-checked.md) The documents and the journal, checked against 0.2.0
- [975](975-a-paused-nodes-neighbour-was-blamed.md) A healthy node was blamed for its link to a paused one
- [976](976-a-wrong-base-outlived-a-restart.md) A wrong base outlived its node's restart by a second
- [977](977-every-entry-of-the-unreleased-work.md) Every entry of the unreleased work, accounted for
- [978](978-a-fourth-check-from-outside.md) A fourth check from outside, and a repair that does not end on busy machines
- [979](979-planted-bugs-that-were-missed.md) Five planted bugs that were missed
- [980](980-a-second-check-of-the-memory-fixes.md) Attacks on the last fixes for memory, and a second reading of their tests
- [985](985-a-change-took-effect-and-was-logged-as-abandoned.md) A change took effect, and was logged as abandoned
- [986](986-repair-fell-behind-a-run.md) Repair fell behind a run for good
- [987](987-a-start-passed-the-memory.md) A start passed the node's memory
- [988](988-the-sides-of-intervals.md) The default id missed which ends belong to an interval
- [989](989-the-checks-after-the-last-change.md) The checks after the last change to the nodes
- [995](995-the-keys-of-an-index.md) The default id missed the integer keys of an index
- [996](996-attacks-on-the-client-and-the-upgrade.md) Attacks on the client's fixes, and on the upgrade
- [997](997-a-refused-batch-took-memory.md) A batch that got 429 took a node past its memory
- [1140](1140-changed-and-loosened-checks-read-again.md) The changed and the loosened checks, read again
- [1141](1141-what-is-weaker-than-in-0-2-0.md) What is weaker than in 0.2.0
- [1142](1142-a-node-that-joined-during-a-replay-kept-a-wrong-base.md) A node that joined during a replay kept a wrong base
- [1143](1143-a-new-leader-passed-its-memory.md) A new leader passed its memory
- [1144](1144-the-fifth-check-from-outside.md) The fifth check from outside
- [1145](1145-a-read-held-its-window-twice.md) A read held its window twice, whatever the runs held
- [1146](1146-the-threads-caches-of-a-small-node.md) The threads' caches took a third of a small node's headroom
- [1147](1147-the-scan-at-a-start-took-64-mib.md) The scan at a start took 64 MiB on any node
- [1148](1148-what-a-busy-leader-holds.md) A busy leader takes more than admission left for it
- [1149](1149-large-parcels-in-use-added-up.md) Large parcels that were in use added up at a small holder
- [1160](1160-a-linked-log-stayed-readable.md) A node's log behind a link stayed readable
- [1161](1161-a-range-between-two-booleans.md) A range between two of NumPy's booleans gave an answer
- [1162](1162-the-checks-after-the-last-fixes.md) The checks after the last fixes
- [1340](1340-the-older-checks-and-an-unaided-recovery.md) The older checks, and a recovery with no help
- [1341](1341-a-compiler-that-did-not-read-could-not-be-ended.md) A compiler that had not read its module could not be ended
- [1342](1342-the-known-issues-and-the-limits-checked-again.md) The known issues and the limits, checked again
- [1343](1343-a-copy-from-before-a-restore.md) A copy from before a restore does not catch up
- [1344](1344-the-sixth-check-from-outside.md) The sixth check from outside
- [1345](1345-a-compiler-that-stopped-in-its-answer.md) A compiler that stopped in the middle of its answer could not be ended
- [1346](1346-the-planted-bugs-checked-again.md) The planted bugs, checked again
- [1360](1360-the-last-checks.md) The last checks, and what nobody has checked
- [1361](1361-a-founders-copy-from-before-a-restore.md) A founder's copy from before a restore reports health *(replaced)*
- [1401](1401-responses-to-reads-had-no-account.md) Responses to reads had no account
- [1402](1402-fine-cuts-can-gain-nothing.md) Fine cuts can gain nothing
- [1403](1403-expiry-waits-for-repair.md) The test of probes raced with repair
- [1412](1412-two-false-signs-of-slowness.md) Two false signs of slowness
- [1485](1485-a-second-reading-after-the-merge.md) A second reading of the tests that changed since bce1a305
- [1486](1486-suspicions-staged.md) Spans, surplus copies and the older suspicions, staged
- [1492](1492-trying-to-break-the-voters-and-the-racks.md) Trying to break the rules for voters and racks
- [1498](1498-old-reproductions-under-the-new-rules.md) The old reproductions under the new rules
- [1660](1660-attacks-on-twins-folds-ingest-and-founders.md) Attacks on twins, folds, ingest, disks and founders
- [1670](1670-a-rack-that-moved-with-a-disk.md) A rack that moved with a disk, and three checks that were wrong
- [1693](1693-the-audit-took-a-returned-node-for-silent.md) The audit took a node that had returned for a silent one
- [3098](3098-a-test-counted-the-program-as-data-on-a-tmpfs.md) A test counted the program as data on a tmpfs
- [3099](3099-a-tests-obstacle-was-itself-an-arrival.md) A test's obstacle was itself an arrival
- [4511](4511-a-test-required-a-drain-to-wait-that-ends-in-three-seconds.md) A test required a drain to wait that ends in three seconds
- [5202](5202-the-simulator-damaged-an-evicted-commit.md) The simulator tried to damage a commit that had no copies
- [5206](5206-the-simulator-did-not-send-again.md) The simulator took a right refusal for a lack of progress
- [6503](6503-a-test-depended-on-the-processor.md) A test of the cross-check depended on the processor
- [10002](10002-a-test-killed-the-service-before-it-had-started.md) A test killed the service before it had started
- [10600](10600-an-upgrade-test-raced-with-the-frontier.md) A test of an upgrade raced with the saving of the frontier
- [11000](11000-two-verdicts-in-one-entry-stopped-every-node.md) Two verdicts in one entry stopped every node, at every start
- [11003](11003-receipts-outlived-their-iterations.md) Receipts outlived their iterations, and got a sound node named faulty
- [12401](12401-bytes-led-to-more-bytes.md) Bytes led to more bytes
- [12402](12402-a-cycles-first-plan-was-blind.md) A cycle's first plan was blind
- [12405](12405-a-starved-machine-kept-twice-its-share.md) A starved machine kept twice the work that it could do
