# 755. Nodes compute the constants that are not exactly rounded

Status: current

Area: the compiler

## How it showed

`np.exp(-(offset**2) / WIDTH)` in a short loop gave other bits on a client without AVX-512, which then could not resume.

## The cause

The client's NumPy and C library computed calls on constants, and so did LLVM for `exp` and `pow`. The same expression also had other
bits in a loop that was unrolled than in one that was not.

## The fix

A constant is folded only if the result is the one that compiled code gives. Sums and products of tables are added from left to right,
small powers are multiplied, and other inexact functions are left to the nodes. LLVM may not evaluate `exp` or `pow`, nor turn `pow`
into `exp2`. An integer exponent up to 8 multiplies whether or not it is a constant.

This and other fixes change modules, so the compiler can still make 0.2's (`as_in_0_2`). The client asks for that only when a
simulation of that name exists with another model.

## The test

`tests/model/test_constants.py`, and `test_a_script_resumes_what_it_began_under_the_compiler_of_0_2`.

Of 1,303 models that 0.2 compiled (the tests' own, random models and random expressions), 1,169 kept their module, and 132 more got it from
`as_in_0_2`. The other two multiplied a list in place by an array, and took a percentile of booleans. None was refused.

## What it cost

- New simulations of such models differ from 0.2's in the last bits, and so does the reference for a resumed one.
- A constant such as `math.log(LIMIT)` is a call to the node each time that the line runs. In the reference, an aggregate that did little
  but use three such constants took 26 ns a cell, against 5 ns, in one run on a busy machine.
- What nodes cannot compute is refused, though 0.2 folded it: `np.logaddexp` or a Bessel function of constants, `np.float_power`, `np.exp`, `np.dot` or a power of constant
  float32 or narrow integers, and `np.exp` or a fractional power of a complex constant. Their bits depend on the client. Compute them outside the function.
- Python itself still computes what is outside the functions, and a literal such as `2 ** 0.5`, before Stratus sees it.
