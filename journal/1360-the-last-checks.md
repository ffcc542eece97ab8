# 1360. The last checks, and what nobody has checked

Status: current

The nodes last changed in adebb847, and the client in ef6ffc6d.

## Second readings

They were made by someone who wrote none of these changes.

| change | finding |
|---|---|
| the injector of [1244](1244-damage-that-relied-on-a-fourth-copy.md) | **milder** where a block has four holders, and the same otherwise. Accepted: it counted on a copy that another check requires to be released, and the loss remains as an expected failure |
| the drain test of [1346](1346-the-planted-bugs-checked-again.md) | as strict. Only its set-up moved |
| the fix of [1215](1215-the-witness-knows-how-far-the-log-got.md) | read, and not attacked. The witness gets a number only after its flush, and the rule can only make a folder a copy |

The check of the simulator's last phase, `require_leased`, is new with [1240](1240-a-broken-chain-is-mended-from-both-holders.md). It reports a read that waits until its lease lapses, and not one that fails at once.
The scenarios of `broken_chains.rs` and the test on real nodes require the read itself.

## Fixes that only their authors have attacked

1212, 1215, 1223, 1230, 1250 to 1252, 1310, 1311, 1335 to 1337 and 1345. Others only read 1241, 1243, 1260, 1290, 1301 and 1332.
Each round of attacks found bugs in the fixes of the round before, so these probably have some.

## Suspicions from reading, which nobody has staged

None has a test, or a line in the README.

| fix | suspicion |
|---|---|
| 1222 | a late block of an earlier replay, or a lagging node that releases a block of the new one |
| 1223 | with most disks full, a replay that one failed link began may lack room |
| 1230 | a node of under 128 MiB may answer 503 on full disks for a model with over 128 fields |
| 1251 | if a tagged block has lost every copy and a reader keeps its lease, a node with a record of that chain cannot finish a drain |
| 941 | a fork forgets how a small sum has grown, so it may stop one iteration later than its parent |
