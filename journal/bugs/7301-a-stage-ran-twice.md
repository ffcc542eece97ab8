# 7301. A stage that was defined again ran twice

Status: fixed

Area: the compiler

**How it showed.** A notebook's cell ran again, and each iteration then added 2 and not 1. There was only a warning, and none for `model.stage(f)` or a lambda.

**Cause.** Stages were appended. A trigger and an aggregate have one place each, so they were never affected.

**Fix.** Replacing by name alone would break Runge-Kutta, which makes three stages from one `def`. So a stage records the run of the script or cell that added it. A later run replaces a lone top-level `def`, and is refused otherwise. A stage that is renamed is a new stage.

**Test.** `tests/model/test_stages.py`.
