# 100. The compiler accepts a subset of Numba

Status: replaced by 231

**Problem.** Numba compiles much more Python than it compiles faithfully. About 25 ordinary
constructs gave another answer than Python, with no error: `s = [0, 0]; s[0] += 0.75` gave 0, so did
`2 ** -n`, and `int(nan)` was stored. `stratus.reference` runs the same module, so comparing a cluster
with the reference could not show them. Only `compiled=False` did.

**Options.**

- *Refuse each known bad construct.* The list has no end: a short search, after the known ones
  were fixed, found the further differences below.
- *Compile Python's own semantics*, with numbers that carry their type at run time. That is exact, but
  it is a new compiler, and every inner loop would pay for it. It was not built.
- *An allow-list over Numba's typed IR*, with run-time tests for what depends on a value. Chosen.

The work has four parts, by what each can know.

| part | knows | example |
|---|---|---|
| `frontend` | which of Numba's passes are unsound | its dead-code removal dropped a write through an alias |
| `subset`, `allowed` | types | a float stored in a list of integers; `.flat`; `iter` |
| `guards`, `unbound` | values | `int(nan)`, `math.log(-1)`, an unassigned variable |
| `library` | a better implementation | a stable `sorted`; `a += b` on overlapping arrays |

**The limit of types.** Numba has one type for Python's `float` and for `np.float64`, and one for
both kinds of boolean. NumPy tells them apart: a float32 times a `float` is a float32, but times an
`np.float64` it is a float64. `True + True` is 2, but `np.True_ + np.True_` is `True`. `round(x, 2)`
uses two algorithms. No lowering is right for both, so all three are refused, with the rewording in
the message. Widening every table when it is frozen would have been friendlier, but plain Python
would still see the narrow table, and the two would differ in the eighth digit.

**What the search found.** About 350 expressions were each run on 169 pairs of edge values
(`pytest -m soak tests/model/test_library.py`), and about 250 short functions on three inputs.

- `//` and `%` of float arrays round differently from NumPy's.
- `np.clip` ignores a NaN bound, `np.percentile` mishandles infinities, and `np.arange` takes a NaN.
- `math.ldexp` cuts its exponent to 32 bits.
- `ravel` of a strided slice copies where NumPy gives a view, and a write to a record of a table vanishes.
- `count + step()` reads `count` after `step` has changed it through `nonlocal`.
- `np.clip` of integers to float bounds gives integers, and `np.diag` copies where NumPy gives a view.
- `range`, a slice and `math.gcd` cut a float to an integer, where Python raises.
- Numba drops the starred argument of `f(*cell, a=1)`.

**Wrong guesses.**

- A guard that loaded a method's object from its own variable passed everything, because Numba had
  already cleared that variable. The bound method holds the object. Only the edge cases showed it.
- `static_rhs` looked like the way to tell `x ** 2` from `x ** n`, but this version of Numba never sets
  it, so every square got a test for overflow. The literal type of the exponent is the way.
- Refusing at compile time every variable that *may* be unassigned would have refused `if`/`elif`
  with no `else`, and a loop's variable after the loop. So it is a flag, tested at run time.
- The long loop that was refused needed no handling of `EXTENDED_ARG`. It leaves an empty block before
  the loop's header, and merging adjacent blocks removes that.

**Cost.** The modules of `storm`, `storm_in_a_loop` and `bell` are the same, byte for byte. `barnes`
gains one comparison for each `exp`: 9.13 ns a transition against 8.96 in a block of 46³, the best of
nine runs each on a busy 32-core Xeon VM, where single runs ranged from 9 to 19
(`cargo run --release -p stratus-kernel --example speed -- barnes`).
