# 1136. A commit's narrowed integers were unpacked by the model's attributes

Status: current

Area: the client

**How it showed.** We attacked [1130](1130-a-widened-array-unpacked-by-the-models-attributes.md). A field of `i8` had `scale_factor=10`. After `astype("i4")` its cells 1 and 2 were restored as 10 and 20, with no error (P69).

**Cause.** Narrower integers were taken for a packed file.

**Fix.** An array with the model's own `scale_factor` or `add_offset` is unpacked only from integers into a field of floats. Any other is refused.

**Test.** `test_narrowed_integers_are_not_scaled_by_the_models_attributes` fails without the fix.

**Cost.** A packed file for a field of integers, with the model's own numbers, must be given as plain values.
Floats that the user has cast to integers are the same array as a packed file, and are unpacked as their attributes say.
