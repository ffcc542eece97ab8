# 5755. With a trio, the restart of one voter stops a cluster that went on before

Status: current

Area: voters and members

**Who found it.** An outside check of a fix.
Harm: crash or hang. Promises: P25, P28, P42. A regression of dd6d72b9. Journal 5000 names this cost only for "a restart of the whole cluster".

Racks 4,1,1, b off for 25 s. a3 falls silent (SIGSTOP), and a1 is restarted a second later. a1, a2, a4 and c run with their disks.
7bbb2b74 goes on unaided (1 of 1). 52c8c391 confirms nothing in 45 s and asks for `declare-lost` (2 of 2). Control (no restart) passes.
The window is the time until a3 is demoted, about 9 s. With SIGKILL of a3 it did not show.

Cause: consensus/src/quorum.rs:156: an unproven voter needs wide(5) = 4, where wide(4) = 3. So "every quorum of the four voters is still one" (5000) is false for the wide quorum {a1, a2, c}.

**Fix.** b counts only as a fourth vote, so c and any two of the trio are a wide quorum. [6001](../6001-the-silent-voter-beside-a-trio-is-a-reserve.md) has the argument and the cost.

**Test.** `test_racks_of_4_1_and_1_outlast_a_restart_beside_two_silent_voters`.
