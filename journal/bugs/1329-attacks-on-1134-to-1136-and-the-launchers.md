# 1329. Attacks on 1134 to 1136, and a whole run of the launchers

Status: replaced by 1431

Area: the client

The attacks were made by someone who wrote none of these fixes, on real nodes.

| fix | attack | outcome |
|---|---|---|
| 1134 | a request is held up, the model has failed, and the failure is cleared | [1326](1326-a-refused-batch-and-a-cleared-failure.md) |
| 1134 | a refusal while another call for the same batch is under way | no promise is broken: see below |
| 1135 | plain arrays | [1320](1320-a-lost-chunk-in-a-plain-array.md) |
| 1135 | an export of 0.2.0 in memory, or copied by xarray | [1321](1321-zeros-of-an-old-export-in-memory.md) |
| 1135 | an export that changes after its one check | [1324](1324-an-export-that-loses-a-chunk-after-its-check.md), [1325](1325-an-export-replaced-behind-a-function.md), [1328](1328-an-export-copied-over-during-its-restore.md) |
| 1136 | floats that are cast to integers | [1322](1322-floats-cast-to-integers-were-unpacked.md) |
| 1136 | a model without the attribute takes the commit | [1323](1323-a-commit-unpacked-for-another-model.md) |

## A refusal beside another call

One call sends a batch, and a second sends the same batch at a full quota. If the first has been recorded, the second gets its acknowledgment, even before the first has returned.
If not, the second is refused, and the batch is out at that moment. The first may then be acknowledged, as a call that began later could be.
So each refusal is true when it is given (P18). `test_a_refusal_beside_another_threads_call_is_true_when_it_is_given` stages both orders.

To count the calls that are under way would promise nothing more. A thread may be paused after its caller has called `observe`, and before the client has counted it.

## The proxy that hides the client of 0.2.0

We read [963](963-a-proxy-hid-the-old-client.md) again. A node could ignore the headers, and refuse every id of the old client's forms unless the URL has a new parameter.
That would refuse a program that names its batches `a` and `a#1`, or by the SHA-256 of their bodies, and addresses its simulation as `~id`.
The HTTP interface of 0.2.0 accepts those, and says that `Content-Type` is ignored. The fix would break that promise for users who have no old client, so the issue stays open.

## The launchers

`make launchers` passed as a whole command on d12244df: six tests on loopback, and the same six over HTTPS in a network namespace, in 10 minutes.

The launchers, the folders of `stratus run` and the default ids were also read again for lost data and wrong answers. That found none.
