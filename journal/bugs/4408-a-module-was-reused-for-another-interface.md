# 4408. A compiled module was reused for another kernel interface

Status: current

Area: the compiler

**Who found it.** A run of the archive's tests.

**How it showed.** A script could not resume a simulation of storage format 9, if its process had already made a new one with the same model.

**Cause.** Modules were kept by the hash of their code, which for most models is the same in interfaces 3 and 4. A module also states its interface.

**Fix.** They are kept by both.

**Test.** `test_a_module_for_one_interface_is_not_reused_for_another`.
