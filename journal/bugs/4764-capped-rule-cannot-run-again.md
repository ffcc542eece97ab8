# 4764. Variant of 4500: a script whose last rule reached its `until`, and which ran on, cannot run again

Status: current

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** other (ConflictError)

**Promise:** P99; models.md: "each rule gives the commit that it gave there" (the bullet above it allows a conflict once `until` has passed)

**How it showed:** `observe; run(5, stop=rule)` ends at 5 with the rule unmet; then a forecast `run(30)`. Run again, the rule is a ConflictError. No regression. All 5 of 69 random scripts that differed when run again did so by a conflict at such a capped rule; 34 differed at 6e6e6bac.

**Cause:** python/stratus/client/script_place.py, `_end_of_cycle`: `None if until < newest`, when no input follows.

**Control:** the rule is met.

**Fix.** A handle from `cluster.simulation` or `fork` follows the history there too.

**Test.** `test_a_rule_that_reached_its_limit_does_so_again_after_the_script_ran_on`.
