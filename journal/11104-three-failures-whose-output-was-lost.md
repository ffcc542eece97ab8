# 11104. Three failures whose output was lost

Status: current

Three checks had each failed once with nothing kept. A failed Python test now leaves its report and its nodes' logs in `target/failed-tests`. None of the three has been explained.

| check | since then |
|---|---|
| `test_nothing_is_lost_with_two_disks_or_a_rack[the_other_thirds_stop_in_turn]` | 20 of 20 runs passed on saturated cores. Ten more are void, because the node's program was replaced while they ran |
| `test_several_users_read_large_windows_beside_a_large_run_within_the_memory` | not run again |
| an outside check of earlier releases' folders | passed once on saturated cores. Its nodes have fixed addresses, so two checks at once would collide. That is a guess at its failure |

`one_stalls_while_two_drain` skipped itself if a machine had left. It now destroys one disk in that case, which is what four machines promise. Every history also checks that no node which says that it has drained is still a member.
