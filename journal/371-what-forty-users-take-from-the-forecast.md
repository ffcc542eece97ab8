# 371. What forty users take from the forecast

Status: current

**Problem.** Beside 40 users a cycle took 1.25 to 1.57 times a calm one, and the target is 1.15.
[Journal 191](191-pacing-ordinary-work.md) had tried one remedy at a time, seen no gain, and not found the cause.

All runs are `python -m bench --hosts ... --size real-load --scenario shared --spare 4`, with 12 nodes on one-core AMD EPYC VMs
and the users on four more. Every machine's threads were sampled twice a second, and `perf` ran on each.

## Where the time went

Processor seconds in the iterations after the first, on 9c3e70b:

| | calm | beside the users | why |
|---|---|---|---|
| a voter's consensus and log threads | 0.3 to 0.6 | 1.1 to 2.5 | every request synced the ledger with an entry of its own. A waiting user polls once a second, and one user makes and deletes 250 forks |
| a node's protocol thread | 1.7 to 2.9 | 2.9 to 5.0 | each entry starts reviews of all records, rows and runs |
| slow models' steps, in 25 s | | 2 to 5.5 | they fill every gap. A VM's network is served from the same host core, which niceness cannot reach |
| a users' machine | 0.2 | 1.5 to 5.7 | it stayed three quarters idle, so the clients are not the cause |

Compilers, decoders and the links' bytes were not significant. A second calm cycle took 1.09 times the first in one run, and we
guessed that a part of every ratio was not the users' doing. Three later runs showed that this was noise.

**The cause of the worst runs used no processor time.** The leader learns each node's speed from whatever runs. Between cycles that is small
experiments, whose time goes on messages, and with several models open the work is counted in processor seconds, which hides a slow
processor. In 100 s of experiments the leader's speed fell from 75% to 34%, and the fast machines' fell towards 100%. The next
cycle was planned with those speeds, and was planned again from equally noisy ones while it ran. The sign was that the *busiest*
nodes were idle for 3 to 4 s, against 0.5 to 2 s when calm.

## The changes, cumulatively

Seed 1, with two cycles beside the users in each run.

| change | calm, s | the two cycles over calm | state moved in the slower |
|---|---|---|---|
| none | 25.3 | 1.47, 1.54; 1.19 in another run | 21% |
| ordinary simulations' commands share entries | 25.8 | 1.27, 1.35 | 12% |
| long ordinary steps get 3% of a core; a resting run is not planned; cheaper reviews | 26.2 | 1.51, 1.69 | 31% |
| ordinary users' syncs share entries too | 27.8 | 1.36, 1.30 | 21% |
| speeds are learned only from the forecast, until ten minutes after it | 26.3 | 1.08, 1.19 | 3% |

Until the last row, the noise of bad plans was larger than any gain, which is why single remedies had seemed useless. So the
earlier rows are justified by processor time and not by their ratios: a voter's consensus and log threads went back to 1.1 to 1.3 s,
and the slow models' steps to 0.7 s. The last change was not measured without the others.

With all changes, runs of one cycle on seeds 2 to 4 gave 1.13, 1.29 and 1.22. The final code gave 1.30, 1.20 and 1.32 on seeds 5 to 7,
and every check passed. **The target of 1.15 is still missed.** Without users, the second cycle of those three seeds took 0.96 to 0.99 times the first.
A node spends 17 to 18 s of processor time, against 13 to 14 s when calm. By the profile, what is left is several shares of about 3% each, on machines
that have 10% to spare: ordinary iterations, uploads, compilations, long steps, and reviews of the users' records. The users also
run freely for the first 1 to 2 s of ingest, until prefetching begins.

## Rejected

| option | why |
|---|---|
| charge each change to the nodes' shared rate of bytes | it would be a limit on users. Sharing entries gives them about one round trip in 150 ms, however many they are |
| one entry for ordinary commands every 400 ms | built first. Clients hedge after 200 ms, and syncs still had their own entries |
| collect only the forecast's garbage in most passes | by the profile it would save 1.5% of a core, so it was not built |

## The run that hung

It probably did not hang. The timed cycle begins only when each user has finished one round, and one user's round is a module that
is refused after 8 s of compiling. The other users keep the protocol thread at 55% of the core, and the compiler's niceness
leaves it 9%. That wait took 60 to 125 s in these runs, and one more wait follows the cycle. Runs took up to 4 minutes with nothing wrong.
The same wait may explain the one failure of `test_forty_users_get_right_answers_beside_the_storm`: with under 3% of a core, that
request passes its 280 s timeout. This was not reproduced.

## What it costs

Experiments still share two iterations a second during a cycle. One to nine of them ended in each, against two before. The first version of the last change learned nothing between cycles. In the
simulator, two of four nodes were then suspected in turn and left at 5%, from where the estimator never raised them. So experiments may restore
a suspected node's speed, up to what the forecast measured (`health/forecast_speeds.rs`).
