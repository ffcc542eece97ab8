# 1125. A commit's array was unpacked by the model's attributes

Status: current, and extended by [1130](1130-a-widened-array-unpacked-by-the-models-attributes.md)

Area: the client

**How it showed.** A model declared a `scale_factor` among its attributes. `initial={"t": state.t}` then started a simulation with scaled cells, and no error (P69).

**Cause.** [794](794-a-restore-is-exact.md) knows a commit by an attribute of its Dataset, which an array does not have. So the decoder of [795](795-one-decoder.md) took it for packed.

**Fix.** An array is refused if it is stored in the model's type and has the model's own `scale_factor` or `add_offset`. It may be a commit or a packed file.

**Test.** `test_an_array_without_its_dataset_is_not_scaled_by_the_models_attributes` fails without the fix.

**Cost.** A file that really is packed in that way must be given as plain values.
