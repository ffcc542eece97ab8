# 1323. A commit was unpacked by its attributes when another model took it

Status: current

Area: the client

**How it showed.** We attacked [1136](1136-narrowed-integers-unpacked-by-the-models-attributes.md). A model had `scale_factor=0.1`. Its commit's Dataset started a model without that attribute.
The cells 10 and 20 became 1 and 2, with no error. From the export's path they stayed 10 and 20 (P69).

**Cause.** Only the numbers of the new model were doubted.

**Fix.** In a commit's Dataset, any `scale_factor` or `add_offset` is doubted. It is believed only for a file of integers that fills a field of floats.

**Test.** `test_a_commit_is_not_scaled_by_the_attributes_of_another_model` fails without the fix.

**Cost.** Such a commit must be given as an export's path, or as plain values.
