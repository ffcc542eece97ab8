# 1691. Replays take turns in rounds

Status: current

**The problem.** A simulation has one replay at a time, and the oldest wanted commit went first. A tag waited for as long as others read older commits ([1266](bugs/1266-two-audits-that-ran-out-of-time.md)).

| order | why not |
|---|---|
| tags first | a tag that has no room on the disks would block the reader's replay that makes room |
| strict order of arrival | commits 49 down to 20, asked for together, would each be replayed from the anchor: 1,035 iterations for 49 |
| the next commit after the last one served | readers who follow the head would keep an old commit waiting |
| **rounds**: all that is wanted when a round begins, oldest first | chosen |

[11100](11100-where-repair-spent-its-time.md) made a turn serve several commits.

The other three were reasoned about, and not built. A request now waits for two rounds at most. A new leader begins a new round.
Under disk pressure the oldest commit still goes first, since its replay frees an anchor.

**The test.** The script on real nodes passed once without the fix, so a scenario replaces it: `readers_of_older_commits_do_not_keep_a_tag_waiting`.
