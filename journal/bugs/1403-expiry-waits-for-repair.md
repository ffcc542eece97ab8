# 1403. The test of probes raced with repair

Area: checks and costs

**Problem.** `test_readings_survive_kills_and_a_restart_and_outlast_the_retention` failed once in CI on c66de0be. Its message was not
kept, and 170 later runs passed.

**Proven.** The test asserted `oldest >= 400` as soon as the cluster had restarted. An anchor expires only when a later one has three
copies, and this run makes anchors about as fast as repair copies them. In 7 of 74 runs `oldest` was 350 at the last kill.

To widen the race, all nodes were killed as soon as the run ended, without waiting for the third victim to return. One of five such runs
had 350 at the kill. Its first status after the restart also had 350, which fails the assertion, and 11 ms later it had 450. The readings
were right in all five.

The system is right to keep the old anchor, and promises no time for its expiry. So the test now waits up to 30 s for `oldest == 450`.
All the earlier commits have then expired when the readings are compared, where 50 could be left before.

**Only likely.** That this was the failure in CI. These other causes were looked for by reading, and not found:

| suspect | why not |
|---|---|
| a takeover or a backup step reports twice | a sample is stored by its key, so the second replaces the first |
| a new leader lacks samples | it commits only with every sample, and the readings are in the commit's entry. At worst it would wait |
| two nodes seal, or one seals twice | the ledger takes a segment only if it starts at the first unsealed commit |
| a read during a seal or a merge | it takes the unsealed rows and the list of segments from one ledger, and starts again if a file is gone |
| a port is taken while its node is down | the ports are outside the ephemeral range, and other local clusters take claimed ones last |
| `LocalCluster` closes after every node was killed | a process that has been waited for gets no signal |
