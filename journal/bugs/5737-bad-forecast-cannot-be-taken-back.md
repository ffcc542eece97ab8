# 5737. A bad result of `--forecast` can no longer be taken back: after `restore --at` the service assigns it again and stops again

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: crash or hang (the recovery that the service itself prescribes loops; the spoilt analyses stay published). A regression: the script passes on 1fa55793, which ran the command again.
Promise: P172, P171; cycling-service.md: the service "names the inputs that may have spoilt the state. Take back the bad one."
How it showed: the forecast blows up once (1e30). A later good file fails, and the service exits: "The latest inputs were ['forecast/2', 'forecast/3', ...]. Restore a commit from before the bad one."
After `archive restore --at forecast 2`, with a sound command, it assigns the kept forecast/3 again, and exits as before.
Control: delete `.stratus/forecasts` by hand first. Neither the message nor the docs say to.
Cause: `_clear` now keeps archived results, and `_provide` (python/stratus/service/forecast.py:100) reuses them after any restore. Files have a documented way out (remove from `taken/`), and results have none.
