# 3208. The status named a failed batch by its sequence

Status: current

Area: forks and failed models

- **Who found it:** An outside test of operations.
- **How it showed:** With numbers as ids, `stratus status` said "batch 1" for the batch "2", and the operator set a good batch aside.
- **Cause:** Only a single simulation's description looked up the id.
- **Fix:** Every listing does. If the id cannot be read, the message says that the number is a sequence.
- **Test:** `tests/cluster/test_set_aside.py`.
