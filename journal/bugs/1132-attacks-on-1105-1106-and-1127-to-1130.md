# 1132. Attacks on the last fixes of the client and the compiler

Status: current

Area: the client

They were made by someone who wrote none of these fixes. Batches and exports used real nodes. Models ran in `stratus.reference`.

| fix | attack | outcome |
|---|---|---|
| 1127 | a reply is lost and the token is revoked; another call gives up on the same batch meanwhile | [1134](1134-a-recorded-batch-and-a-revoked-token.md) |
| 1127 | a reply is lost and the model then fails | the first acknowledgment. Only a new id gets 422 |
| 1127 | eight threads of one client send 150 batches four times at a full quota, and again when it is raised | 600 `CapacityError`s, then 150 batches. No doubt is kept |
| 1128 | dictionaries with nulls, no chunks, two chunks, a slice, times and views | the id of the plain column in all seven |
| 1129 | a function, a copy by xarray, a deleted export | [1135](1135-lost-chunks-behind-a-function-or-a-copy.md) |
| 1129 | a whole export that is loaded, and then added to, masked, transposed, cast, chunked, reduced or taken apart | accepted in all ten |
| 1130 | narrower integers | [1136](1136-narrowed-integers-unpacked-by-the-models-attributes.md) |
| 1105 | a count with a profile of heights | [1133](1133-a-small-count-weighted-by-height.md) |
| 1105 | codes 7, 31, 32 and -1, a band of heights alone, a code with a threshold | 7 and 31 are found. The others can be lost, which is the known issue |
| 1106 | 16 models that share an array through `zip`, `chain`, `map`, `product`, views or generators, and five that share none | Python's answer or a refusal. The five compile |

403 was not staged. It takes the same path as 401. A state with NaN is refused, as it was in 0.2.0.
A client keeps one string for each batch that it gave up and never had acknowledged.

## The script that 1105 changed

`small_source_of_a_few_coded_rows_is_lost_beside_a_sink.py` is as strict as before. Only its two codes changed, and not its limit.
It shows the defect with 72469 and with 32, and on 0.2.0. With its former code, 7, it passes, and the case "a code" of `test_small_sums.py` keeps that so.
