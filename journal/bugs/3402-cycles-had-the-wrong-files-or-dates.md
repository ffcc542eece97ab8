# 3402. Cycles had the wrong files or dates

Area: the cycling service

**Found by** outside tests of the cycling service.

**How it showed.** After an outage, missed cycles had none of the files that waited, or with `--forecast` an old date had all the newer ones. A shorter `--every` had no effect. A file a year old joined the present analysis.

**Cause.** A cycle's date was fixed early, and it took the files that happened to be ready.

**Fix.** A cycle waits for files that came while nobody looked, and stays open while the cluster is away. Every file's date is looked at. The present settings date the open cycle. `--max-age` has a default.

**Tests.** The first four of `tests/service/test_inputs.py`.

**Cost.** The first cycle after an outage waits for `--settle`.
