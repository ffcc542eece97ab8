# 4604. No alert fired for a deleted forecast

Status: current

Area: tools for operators

**Who found it.** A reading of the alert rules.

**How it showed.** After the forecast was deleted, no cycle ran and no alert fired.

**Cause.** Each rule compared the forecast's series, and a deleted simulation has none.

**Fix.** `StratusCyclesStopped` also fires for a forecast that was last seen between 15 and 60 minutes ago.

**Test.** `test_a_deleted_forecast`.

**Cost.** It also fires for a forecast that was deleted on purpose.
