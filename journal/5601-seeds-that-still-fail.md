# 5601. Seeds that still fail

Status: current

Fresh seeds on d26d446a: 3 of 2,400 failed in the simulator, and 1 of 5,000 in the consensus simulation.

| seed | what failed |
|---|---|
| consensus 1799511902 | The founder's first copy was restored beside an empty disk. An old voter then led, with 340 of 379 commands. It fails on 7bbb2b74 too. [6000](bugs/6000-a-former-voters-old-copy-was-never-retired.md) has the cause |
| 1799516977453524, of a later sweep | A destroyed machine stays one of seven wanted voters, and the wait for its replacement never ends. It fails on 7f6ada3f too. It no longer replays, but three later seeds showed the same, and are fixed: [6505](bugs/6505-seeds-about-voters.md) |
| 1799510171222813 | A node is listed for a block that it lacks. Fixed: [6101](bugs/6101-a-restart-dropped-blocks-after-a-set-aside.md) |
| 1799510317240606, 1799510491619204 | A drain never ends. Fixed: [6103](bugs/6103-a-drain-waited-for-ever-for-a-fourth-voter.md) and [6102](bugs/6102-a-former-node-kept-a-draining-voters-seat.md) |
