# 1130. A commit's array of another type was unpacked by the model's attributes

Status: current, and extended by [1136](1136-narrowed-integers-unpacked-by-the-models-attributes.md)

Area: the client

**How it showed.** We attacked [1125](1125-an-array-unpacked-by-the-models-attributes.md). With `state.t.astype("f8")`, alone or in its Dataset, the cells were still scaled by the model's `scale_factor`, with no error (P69).

**Cause.** Only an array of exactly the model's type was doubted.

**Fix.** An array with the model's own `scale_factor` or `add_offset` is refused if it is stored as floats, or in a type that holds the model's.

**Test.** `test_an_array_of_another_type_is_not_scaled_by_the_models_attributes` fails without the fix.

**Cost.** A file of floats that really is packed by the model's own numbers must be given as plain values.
