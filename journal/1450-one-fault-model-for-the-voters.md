# 1450. Only a voter's own log answers for it

Status: current

**The problem.** Eighteen known issues were about the voters, and five of them lost commits. Each fix had added a detector of old disks:
inodes and times of birth ([872](bugs/872-a-log-knows-that-it-was-copied.md)), a witness file ([1001](bugs/1001-a-copy-that-is-written-in-place.md), [1215](bugs/1215-the-witness-knows-how-far-the-log-got.md)),
a record of the folder's address, and machine labels. A snapshot of a disk passes every one of them.

**Cause.** Two promises contradicted each other. Three voters were to restart beside an empty folder with no operator, and an old disk was to do no harm.
The nodes see the same when the empty folder is a mistaken one and one of the other two is old ([610](bugs/610-limits-that-cannot-be-removed.md)).

**Options.**

| option | outcome |
|---|---|
| More detectors | None can see a snapshot. The model checker finds the loss with three voters, one mislaid folder and one rollback |
| Non-voters as witnesses | A position that is flushed before each commit makes them voters. One flushed later can veto an election, but not permit one. Three machines have no non-voters |
| An empty folder is silence, and only a quorum or an operator retires a voter | Chosen. The model checker finds no loss with one old disk beside any number of empty ones |

**What went.** `origin.rs`, `witness.rs`, `progress.rs`, `pair.rs` and the node's address file, with three of the eight verdicts on a reply.
The rule of [870](bugs/870-a-pair-names-a-successor.md) went too: a pair replaced a partner that ran on a mistaken folder, and that partner's own folder and a snapshot of the survivor then forked the log.

**Cost.** One `declare-lost` is needed when two voters lose a disk, or when three lose one, or five lose two, while another is down or restarts.
[1451](1451-a-silent-voter-gives-up-its-vote.md) spares four machines, and six or more, most of that.

**The operator is now part of the argument.** An old log does not know the machines that joined later, so a declaration while they are off still loses commits
(`a_declaration_while_newer_machines_are_off_is_beyond_the_model`). The command therefore asks every machine that the log or the cluster folder knows, and has the operator confirm the rest.
Requiring `--yes` of every script would have broken them and taught them to pass it always. So a script is stopped only while a known machine is silent.
Only the voter with the newest log can be elected, and the operator cannot tell which that is, so one command now tells every waiting voter.

**The simulated operator** first declared whatever a waiting voter named. That would hide any wrong wait. It now requires that the named disks are really gone,
that they are more than a wide quorum can spare, and that another voter has restarted unless half are gone. Each seed also destroys as many disks as need no operator, and gets none.

**Staged again.**

| history | outcome |
|---|---|
| [881](bugs/881-what-commits-after-a-declaration.md): a pair's survivor confirms a token on one disk, gets a partner, and then loses its disk or is rolled back | Nothing is lost. Refusing every entry meanwhile is no option, since the partner joins through the log |
| [1006](bugs/1006-the-voters-limits-tried-again.md): a running voter is declared lost, and the declaring voter is then rolled back | Nothing is lost while the third machine answers. If it is off too, the log forks. That is two bad disks of three |
| [1361](bugs/1361-a-founders-copy-from-before-a-restore.md): a founder's copy leads alone | It answers 503 on every route. The launchers start the second node without waiting for its health |
