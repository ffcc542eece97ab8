# 5405. `stratus token limits simulations=1` did nothing, and exited with 0

Status: current

Area: tools for operators

**Who found it.** An outside test of the operator's tools.

**How it showed.** It printed the default limits.

**Cause.** It took its only word for a user's name.

**Fix.** No name has `=`, so the command refuses it and asks for the user.

**Test.** `test_a_limit_with_no_user_is_refused`.
