# 5740. The service's own trial fork meets the new rule for a deleted forecast: a false critical alert

Status: current

Area: the cycling service

**Who found it.** An outside test of the operator's tools.
Harm: other (minor). A regression of 6cded338. Promise: P190.
How it showed: `stratus cycle --priority 1 --reader prometheus`, one bad file. While the service examines it, Prometheus's token sees `forecast:trial-1` with priority 1, which then vanishes. Control: a good file.
I did not run Prometheus: the script scrapes a real node and applies the rule by hand. It needs one scrape during the trials.
Cause: deploy/alerts.yml:25 fires StratusCyclesStopped from 15 to 60 minutes after any simulation with a priority was last seen. service/trials.py forks with the parent's priority and readers.

**Fix.** The part of the rule that is for deleted forecasts leaves out the names of trials.

**Test.** `test_a_deleted_trial_is_no_stopped_forecast`, in `make alerts`.
