# 6503. A test of the cross-check depended on the processor

Status: current

Area: checks and costs

**Who found it.** A full run of the tests on a machine with AVX-512.

**How it showed.** `test_an_inverse_that_differs_from_numpys_is_refused` fails with `OPENBLAS_CORETYPE=SkylakeX`, and passes with `Haswell` or `Zen`.

**Cause.** It relied on NumPy's rounding of a nearly singular inverse, which differs between OpenBLAS's kernels.

**Fix.** The test now makes NumPy's inverse of a smaller matrix differ by a ten-thousandth, and requires the same refusal.
