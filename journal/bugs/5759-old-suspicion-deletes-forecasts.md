# 5759. A stop that was mended with set_aside makes a later restore delete sound results of --forecast

Status: current

Area: the cycling service

**Who found it.** An outside check of a fix.
Harm: lost data (kept results are deleted, and published analyses change). A regression of 2b15a51e: 7bbb2b74 keeps the bits.
Promise: P172. The guide's new sentence ("If the service has exited for a spoilt state, such a restore takes back all later results") can be read to allow it, but journal 5737 means to change no analysis "that nobody has doubted".
How it showed: the service exits for a "spoilt state". The operator takes the message's other way, `sim.set_aside`, and cycles go on. A later `restore --at` then deletes all results between its commit and that old stop,
runs the command again, and replaces the analyses (128 became 256). Control: no earlier stop, the same restore, the same bits.
Cause: `suspect_forecasts` (python/stratus/service/journal.py:291, called at cycles.py:98 for any ModelError of the inquiry) marks every result ever made, and nothing clears the mark when the simulation passes the failed iteration. forecast.py:86-88 then discards them.

**Fix and test.** See [5306](5306-an-operators-set-aside-was-not-recorded.md).
