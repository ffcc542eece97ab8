# 3766. After the upgrade `stratus cycle` with the stock filter does not start

Status: open

- **Who found it:** An outside check of a fix.
**Class.** valid use refused; the forecast stops

**Promise.** P71, P162, P41

**What a user sees.** A service with `letkf(4, 2)`, which none of the bugs of 3515 touches, exits with 'a simulation named "fc" exists with another model; choose another name, or delete it first'. Journal 3515 offers `open` or `fork`, but the service has no way to open, and with a journal refuses any other simulation (P173). docs/upgrades.md does not name the filter, and the message advises deleting the forecast.

**Cause.** Fix 3515 changes the module in python/stratus/models/letkf.py, and python/stratus/cli/cycle.py:126 always resumes by compiling.

**Does 1fa55793 have it?** No.
- **So far:** The message and `docs/upgrades.md` give the way on: a fork, or for a service a new start from an export. Going on with the stored filter was rejected, since a corrected filter cannot be told from one whose arguments were changed, short of keeping the old code.
