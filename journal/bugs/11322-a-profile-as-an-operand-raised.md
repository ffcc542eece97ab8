# 11322. A profile or a section as a product's operand raised `IndexError`

Status: current

Area: the client

**How it showed.** An outside test of the fixes found it. The bug was never released. `field("t") - state.t.isel(y=1, x=1)` raised a bare `IndexError`. On a mesh, one cell's profile was refused.

**Cause.** The scalar coordinates that a selection leaves were compared with whole axes.

**Fix.** A scalar y, x or latitude does not place an array.

**Test.** `test_an_operand_may_be_a_profile_or_a_section`.
