# 4410. Leads on the archive and the service

Status: current

Outside tests left these leads untried. K9, K32 and K49 were fixed in 3206, 3322 to 3324, 3330, 3410 and 4734, but for one part of K32: while the archive is away the disks fill, which P149 requires.

| lead | outcome |
|---|---|
| A rescue gives up later commits of the archive | A bug: [4401](bugs/4401-a-rescue-gave-up-archived-commits.md) |
| The archive of an upgraded folder | A bug: 4734. An archive of format 3 was also restored, continued, pruned and restored again, with the same bits |
| The service after an upgrade, and after a rescue | Services of the last release were killed with files waiting. The upgraded ones counted each file once, also with `--forecast`, and with the stock filter through a rescue |
| The watched folder is away for a moment | The service waits. It has a test now |
| `verify` skips `count.json` and `deleted/`; `undelete` brings back a removed reader; a fork's `origin`; a folder that hangs; renewal of keys | Already fixed or tested, by reading the code and its tests |
| A long `TMPDIR`, a misspelt encoding, a metric that restarts at 0, the template of `--members`, a divided radar volume | The same |
| A clock that was ahead | By reading: an open cycle gets a new date. A published date must not recur, so the service waits and says why |
| A versioned bucket frees nothing; NFS hides a file's growth; a profile's `services` section is ignored | The guides say so now. Not tried |
| Files of a history that `--at` gave up are not pruned | True, and costs only space |
| A server that ignores `If-None-Match`; empty `AWS_` variables; a lock on NFS with `nolock` | Not tried |

## The service's metrics

One outside script reads the counters with no token, and another requires that the same request gets none. Nothing else differs between the requests, so only a
disguise of the names would pass both. The token stays. `test_a_late_cycle_in_which_a_file_is_set_aside_is_shown_as_late` stages the first case with one.
