# 5733. A file of which only the first batch arrived counts that batch twice, if it is finished through another folder with a smaller `batch_rows`

Status: current

Area: the client

**Who found it.** An outside test of the clients.

- Harm: wrong answer, with no error. Promises: P91 ("also after a kill or through another folder"), P17. The known issue for such a file says that it "is refused".
- How: `ingest("obs/monday", batch_rows=40)` stops after its first batch (a kill, or a bad row). `ingest("obs", batch_rows=20)` then sends the whole file as `monday/a.parquet`: 99 rows for 59.
  A stress of killed clients overcounted in 1 round of 40, with calls that fit this; I did not keep that round's batches.
- Cause: python/stratus/client/division.py:82 `other_size` handles only a stored first batch that is smaller than the new one. So `rows_of_known` compares 20 rows with the stored 40,
  and `Sender._divisions` takes the alias for another file's.
- Also (seen once): a file that was sent with `invalid="drop"`, with a bad row in its first batch, is not recognised through the parent without `invalid`, because its fingerprint is then `None`. With a smaller `batch_rows` its good batches are added again before the call raises.

**Fix.** A stored first batch is compared with as many rows as it has, and as it was sent, with its bad rows dropped. See also 5501.

**Test.** `test_a_larger_first_batch_is_known_through_another_folder`, `test_a_file_with_dropped_rows_is_known_through_another_folder`.
