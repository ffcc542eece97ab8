# 232. Loops are analysed after inlining

Status: current

**Problem.** Whether a `nearby` loop may become a spread, a box or a clipped loop was decided on Numba's
IR, where a helper was an opaque call and a variable had to be proved dead. Helpers needed an inliner of
their own, and any array in a trigger turned clipping off ([101](101-when-a-loop-may-be-clipped.md)).

**Choice.** The loop is compiled plainly, its instructions are analysed, and it is rolled back and
compiled again in the better form. The analysis sees no Python, only operands, branches and effects.

| question | answer |
|---|---|
| Does an iteration read what an earlier one assigned? | The loop's own fixed point has found that. |
| Does later code read what the loop assigned? | Assume not, and mark those variables. A read compiles the loop again in full. |
| Does an iteration leave anything in memory? | Only if it stores outside its own arrays, or uses the arena. |
| On which indices does a weight depend? | Follow operands, and the branches that decide each phi. |

Small arrays that do not escape go on the stack, so `np.array([dy, dx])` in a loop no longer prevents
clipping. A loop that uses the arena is still not clipped: a block could stay within the arena's limit
where one process does not. A window may now choose between formulas in the loop itself, and
`math.prod` over a `zip` of the axes is found to be separable.

**Wrong guesses.**

- A loop over ranges first zeroed its weights in the log itself. LLVM made that one `memset`, and
  the model ran at the speed of the sandbox, not of a formula: 1.07 ns a transition against 0.89. The weights
  are on the stack again, and the kernel's tests now require a formula for all three forms of the loop.
- `emit.spread` inlined its window once for each index, which took 140 s for a reach of 128. Beyond 33
  weights it is now a loop.
