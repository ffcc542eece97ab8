# 3008. The cross-check refused or held up valid models

Status: current

Area: the compiler

**Who found it.** Outside tests of the client and the compiler, and the random models.

**How it showed.** It panicked for `read=0` with `interpolate`, blamed the compiler for a field named `obs`, and never returned from a loop in an installed helper. It also refused a model whose batch had a shorter reach.

**Cause.** It cut windows by the declared reach, `spread` had a named parameter, no code under site-packages was interrupted, and trials ignored a batch's reach.

**Fix.** Windows follow the compiled reach, all parameters of `emit` are positional, every file that was compiled can be interrupted, and trials have their batch's reach.

**Test.** `tests/model/test_cross_check_scope.py`, `test_a_field_may_have_the_name_of_a_parameter_of_emit`, and `test_the_cross_check_gives_a_batch_its_own_reach`.
