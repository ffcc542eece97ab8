# 3766. After the upgrade `stratus cycle` with the stock filter does not start

Status: current

Area: files and the filter

- **Who found it:** An outside check of a fix.
**Class.** valid use refused; the forecast stops

**Promise.** P71, P162, P41

**What a user sees.** A service with `letkf(4, 2)`, which none of the bugs of 3515 touches, exits with 'a simulation named "fc" exists with another model; choose another name, or delete it first'. Journal 3515 offers `open` or `fork`, but the service has no way to open, and with a journal refuses any other simulation (P173). docs/upgrades.md does not name the filter, and the message advises deleting the forecast.

**Cause.** Fix 3515 changes the module in python/stratus/models/letkf.py, and python/stratus/cli/cycle.py:126 always resumes by compiling.

**Does 1fa55793 have it?** No.

**Fix.** A stored module of format 9 is compared with that format's filter, compiled with the script's arguments. So a script or a service resumes, with the stored bits, and any changed argument is still a conflict. Comparing only the declarations was rejected, since a radius of 1.99 would have passed for 2. Where the old filter gave wrong answers (a short periodic axis, or operators on levels that are not metres), it is still refused, with the way on.

**Test.** `tests/formats/test_stock_filter.py` has the hashes of the release's own modules.

**Cost.** 170 lines of the old filter stay, in `models/letkf_of_format_9.py`.

**Later.** The copy of the old filter, which existed only to be compiled and compared, is deleted. The service resumes through the stored module with `--stored-model`.
It does not do so unasked, since it cannot tell an upgrade from an edit of the model. The test is `test_the_stored_model_goes_on_only_if_it_is_asked_for`.
