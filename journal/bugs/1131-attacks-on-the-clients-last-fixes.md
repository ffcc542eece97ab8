# 1131. Attacks on the client's last fixes, and a second reading of two tests

Status: current

Area: the client

All were staged on real nodes, by someone who wrote none of these fixes.

| fix | attack | outcome |
|---|---|---|
| 1120 | a function that seeds a generator from its box, loaded by three clients at once, by parts that are repeated, and again when it is whole | the reference's cells |
| 1120 | the client of 0.2.0 loads half of it with `part`, and this one the rest | such a load has no hash. The client warns, and loads piece by piece as 0.2.0 did, so the cells are not the reference's |
| 1121 | two half-sent files of 7.6 million rows, one begun by the client of 0.2.0. A small node joins. Both clients send each four times, with three sizes of batch | each row counts once |
| 1121 | forks leave out a cut span's first batch, a later one, the whole span or the file's first batch, and get the file twice | each row counts once |
| 1122 | a broken kept connection, and a call that was given up | [1127](1127-a-refusal-after-a-lost-request.md) |
| 1123 | 16 kinds of column in five kinds of table, and their files in a new process | one id each, but for [1128](1128-categories-that-arrow-cannot-cast.md) |
| 1124 | a loaded field beside a whole export | [1129](1129-a-lost-chunk-beside-a-whole-export.md) |
| 1125 | an array of a wider type | [1130](1130-a-widened-array-unpacked-by-the-models-attributes.md) |

## Two tests that were changed

Both are as strict as before.

- `tests/audit/python_client.py` records a doubted lack of room as 507. The client raised that error before 1122, so the record is the same. A 507 must be earned by a full disk, while a 503 is always allowed.
  The audit does not check that a batch which got only 507 is out, and did not before. `test_refused_batches.py` does.
- `test_a_damaged_export_is_refused_in_a_store_that_the_user_opened` ends by taking the export as it is. It still requires that `drop_encoding()` is accepted, and that the lost cells are exactly the fill value.
  The new value, unlike 0, cannot come from an array that was never filled.
