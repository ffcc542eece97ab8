# 1465. CSV is read by the model's types

Status: current

**Problem.** Station data arrives as CSV, and `stratus run` took such a file for a radar volume.

**Options.**

| option | outcome |
|---|---|
| let pyarrow infer types | not built: a station `00123` becomes 123, and one `M` makes a whole column text, with no line |
| read all as text, and cast the columns that the simulation uses | chosen: 1.07 s for 3 million rows, against 0.88 s for `pyarrow.csv.read_csv` and 2.37 s for pandas, on two busy cores |
| sniff the separator, or ask for it and for the title's length | not needed: the model names its columns, so the header is the line that names most of them |

A file is read to its end before any of it is sent, since its division into batches needs its length, and a mended file
would conflict with its own first half. The rows wait in a temporary file.

Of 72 variants of one file, as spreadsheets and people save it, one is misread if every number is taken as it is:
dates saved as a spreadsheet's days, which would become seconds. Refusing numbers in the range of such days would stop a feed of seconds at 05:33 each
morning, and `2026050112` is a valid time in seconds too. So the rule does not look at values: a field that is named as a time takes ISO 8601 or a stated form.

pyarrow's reader counts no lines, and takes the rest of a file for one value after a stray quote. Python's strict reader
therefore runs after an error, and when some value has a line break.

**Subfolders.** pandas gives the files of all partitions one name, so an id must be a path. One file can then have two ids, by the
folder that was given, and 0.2.0 stored the shortest. A file therefore takes a stored id that is an ending of its path, if the first batch's
fingerprint is the same. Absolute paths as ids would count a moved folder twice.
