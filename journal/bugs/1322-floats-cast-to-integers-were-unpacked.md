# 1322. A commit's floats were unpacked after a cast to integers

Status: current

Area: the client

**How it showed.** A field of `f4` had `scale_factor=0.1` among its model's attributes. After `astype("i4")` its cells 10 and 20 were restored as 1 and 2, with no error (P69).

**Cause.** [1136](1136-narrowed-integers-unpacked-by-the-models-attributes.md) took any integers for a packed file. But an array from a file has the file's type in its encoding, and a cast drops that.

**Fix.** An array with the model's own `scale_factor` or `add_offset` is unpacked only if it was read from a file, and is not in a commit's Dataset.

**Test.** `test_floats_that_are_cast_to_integers_are_not_scaled_by_the_models_attributes` fails without the fix.
`test_an_array_without_its_dataset_is_not_scaled_by_the_models_attributes` had a packed array that was made by hand, which is the same as a cast one. It now reads that array from a file, decoded and not.

**Cost.** Packed values that are made in memory with the model's own numbers must be given as plain values.

A cast array that is saved alone is a packed file by the CF conventions, for any reader. It is placed by its labels, as P69 says.
