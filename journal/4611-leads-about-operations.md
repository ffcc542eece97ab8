# 4611. Leads about operations

Status: current

An outside test of the operator's tools left these leads.

| lead | how it was tried | outcome |
|---|---|---|
| A handover under Slurm does not end after two machines were lost | Once, with a stand-in for Slurm: five machines, two killed in turn, then a job of three | It ended in 9 s with status 0, and the run went on. Reading that path found [4605](bugs/4605-a-drain-beside-too-many-down-machines-exited-with-1.md) |
| No alert fires for a deleted forecast | In Prometheus | Fixed: [4604](bugs/4604-no-alert-fired-for-a-deleted-forecast.md) |
| No rule watches whether `stratus cycle` answers | By reading | A service that has stopped fires `StratusCyclesStopped`. Its metrics are optional, so their absence is no alert |
| The manual's `*:metrics` example replaces earlier readers | By reading | The example now keeps them |
| `stratus restore` brings back removed tokens and readers | By reading | A backup has the whole ledger of its time. The manual's steps now say to remove them again |
| A simulation from an export has no time axis | Not tried again | See [4500](4500-leads-about-the-client-and-models.md) |
| A simulation that format 8 stopped for its `Sum()` runs on after a restore from the archive | Not tried | Open as a lead. It needs an archive of such a simulation |
| A drained node that cannot write `drained` exits with 1 | By reading | It now logs a warning and exits with 0 |
| A node starts on a restore that failed at its first files | By a test | Fixed: [4603](bugs/4603-a-restore-that-failed-at-its-second-file.md) |
| `wait` and diagnostics check the reader only on arrival | By reading | Both now call `read_again` after they have waited |
| A recall is not logged | By reading | It is a read, and reads are not logged. Its temporary copy changes no user's simulation |
