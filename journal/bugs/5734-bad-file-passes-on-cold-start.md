# 5734. After a cold start, one bad file stops all cycles, and the service blames good files

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: crash or hang, with wrong advice (to restore, and take back good files). A regression of b04179dc: 1fa55793 sets the file aside and goes on, and passes the script.
Promise: P167, P168. The table in cycling-service.md does describe the rule ("passes on an earlier state: exits"), but no state is spoilt here.
How it showed: the first guess has rain = 0, and the model's gain is rain / (rain + 1). Four good files count. A file with NetCDF's fill value overflows a sum. It fails on the present state and on the oldest retained one,
and passes only on the first guess, where every file has gain 0. The service exits: "it passes on commit 0, so the state has been spoilt since. The latest inputs were [good-0 ... good-3]".
The copy is kept for good, so by the code every later bad file does the same. Control: rain = 1 in the first guess.
Cause: `_check_states` (python/stratus/service/failures.py, `states | first`) takes a pass on the first guess as proof that the file is sound, even if the file has no effect there.
