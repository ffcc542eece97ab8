# 766. A script of 0.2 resumes a model that is now refused

Status: replaced by 1420

Area: the compiler

## How it showed

A running simulation used `np.log` of a float32 constant, which is now refused (journal 755). Its script ended with a `ModelError`
at `cluster.simulation`. And a script whose model 0.2 had compiled to a wrong answer, such as one with a masked table, resumed that
module in silence, and passed a cross-check of the corrected module, which no node ran.

## The cause

The client compiled as 0.2 did only after a conflict, which needs a model that the present compiler takes. It then checked the
present module, whichever one the simulation had.

## The fix

If the present compiler refuses a model whose simulation or fork exists, the client sends 0.2's module, which the ledger compares with
the stored one. Whenever it resumes with 0.2's module, a `CrossCheckWarning` says so and names the way to the present one. The module
cannot be replaced, since an upgrade must not change a simulation's bits.

## The test

`test_a_script_resumes_what_it_began_under_the_compiler_of_0_2`, with float32.

## What it cost

A model that is refused is compiled twice. The warning also comes where only the last bits differ.
