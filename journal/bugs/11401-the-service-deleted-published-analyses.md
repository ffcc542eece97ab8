# 11401. The service deleted published analyses

Status: current

Area: the cycling service

**How it showed.** An outside test of the cycling service found it. With `--product`, analyses vanished once `--notify` had failed for longer than the retention. With a product that had `.at(0)`, each new analysis was exported and then deleted, and after a restart no cycle ran.

**Cause.** Each retry derived the maps again. Their `ExpiredError` was taken for the export's, and the handler removed whatever was at the analysis's path. At the start of a session the same error counted as passing, for ever.

**Fix.** The export and the maps are separate steps. Each first looks whether its version is there, and then needs no commit. `withdraw` is gone: only a version with another digest or other inputs leaves its path, and it moves to `superseded/`, maps too. A product of an expired commit costs only the maps.

**Test.** `service/test_publishing.py`.
