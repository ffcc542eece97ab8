# 1360. The last checks, and what nobody has checked

Status: current

Area: checks and costs

The nodes last changed in adebb847, and the client in ef6ffc6d.

## From outside

On f983eb48, which has all the fixes, 16 runs of 130 s on fresh seeds made 314,188 requests beside 154 faults. Seed 7161409 broke P25, P42 and P53, which is the open bug of
[1361](1361-a-founders-copy-from-before-a-restore.md). The others broke no promise. [1344](1344-the-sixth-check-from-outside.md) has 30 and 100 nodes, on d22336c3.

| checker | profile | nodes | seed | requests | faults | options |
|---|---|---|---|---|---|---|
| recorder | pair | 2 | 4622044 | 11414 | 13 |  |
| recorder | disk | 5 | 1773995 | 14936 | 3 |  |
| recorder | memory | 3 | 7929656 | 11719 | 4 |  |
| audit | plain | 3 | 7176226 | 23986 | 9 | `--flood` |
| recorder | plain | 11 | 8762586 | 24213 | 7 | `--forecast` |
| audit | shared | 10 | 7161409 | 30355 | 5 |  |
| audit | memory | 3 | 7238769 | 18680 | 9 |  |
| recorder | plain | 3 | 7445907 | 13445 | 11 |  |
| audit | disk | 5 | 3141081 | 26028 | 15 |  |
| recorder | plain | 4 | 8964775 | 23605 | 10 | `--flood` |
| recorder | plain | 7 | 9090517 | 11663 | 13 | `--early-drain` |
| recorder | shared | 6 | 5216264 | 13677 | 7 |  |
| audit | plain | 4 | 1131276 | 18212 | 12 |  |
| audit | pair | 2 | 4591245 | 24475 | 15 |  |
| audit | plain | 5 | 3172814 | 26596 | 10 | `--early-drain --forecast` |
| audit | plain | 11 | 2915160 | 21184 | 11 |  |

The 103 scripts of the bugs of 0.2.0 pass on the same commit.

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
