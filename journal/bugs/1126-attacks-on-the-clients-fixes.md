# 1126. Attacks on the client's fixes that had none on record

Status: current

Area: the client

All were staged on real nodes, by someone who wrote none of these fixes. The Slurm jobs ran over stand-ins for Slurm's commands.

## The newest fixes

| fix | attack | outcome |
|---|---|---|
| 963 | the real client of 0.2.0 sends a table and a file again, through six proxies that change or drop its headers or escape its path, and to six forks | no row counts twice |
| 967 | three nodes are killed 1 ms to 3 s into their first start on folders of 0.2.0. That release is then started on them, and then this one | the same digest, tag and batches in 11 runs, and the run goes on. 0.2.0 refuses a folder that was marked, also beside one that was not |
| 968 | a refusal beside another attempt | [1122](1122-a-refusal-beside-another-attempt.md) |
| 969 | a damaged export that xarray has read and closed | [1124](1124-a-lost-chunk-of-integers.md) |
| 988, 995 | 15 kinds of label in 11 kinds of table, and in a new process | [1123](1123-default-ids-and-the-types-of-pandas.md) |

## The fixes of bugs in 0.2.0

| fix | attack | outcome |
|---|---|---|
| 631 | five nodes of seven are paused. The leader, another voter or a third node is left, with one more | both say that no node is up, within 6 s |
| 780 | the record says that nothing was founded, and the founder's folder is gone; an empty record; one with no nodes | the commits are back in the first case, and the others are refused. No folder is deleted |
| 781 | a first job that lacks a machine is killed after a commit. A job on other machines follows, and then the first machines in reverse order | the second job founds nothing, and the third goes on from the commit |
| 782 | jobs of eight begin while the job before the last is handing over, and a fourth takes machines that had left | each joins, and the simulation goes on |
| 784 | `cancel`, `tag` and `down` on copies made of symbolic links and of hard links, and on one whose path begins like the original's | none acts on the original |
| 787 | a late `tag` reaches each node after five kinds of call that change nothing | 409 each time |
| 788 | two streams in one body, bytes after the end marker, a tail of zeros, a cut Arrow file; a flipped bit in four kinds of page, on four routes | refused. `ingest` keeps the whole batches before the damage |
| 791 | generators that reuse a DataFrame, an Arrow table, a Dataset, a reader's memory or a file's path, with one thread and with eight | the right sum in all twelve |
| 793 | an overwrite of an export with a link, a hidden file, an added variable or a linked field, or that xarray has rewritten | refused, and the user's files stay |
| 794 | three periodic grids, restored from a fork's export in seven ways; six sets of attributes in six ways | [1125](1125-an-array-unpacked-by-the-models-attributes.md). Otherwise the same digest, or a refusal |
| 796 | places in km, feet, hPa, radians, degrees west and geopotential; depths; positions with the labels of places | converted or refused |

Four outcomes are limits of what the input says.

- A dict of a commit's arrays has no periodic axes, since only the Dataset names them.
- An export whose chunks the user has edited in place is replaced by `overwrite`, as a damaged one must be.
- Two equal Parquet files that are joined into one body count as one, since the format is read from its last footer.
- A column `latitude` whose units are degrees east goes by its name.

## Tests without their fixes

[962](962-the-clients-tests-without-their-fixes.md) and [973](973-tests-that-fail-without-their-fixes.md) had not run these. Each fails, on its own assertion or the old error.

| test | run on |
|---|---|
| `test_any_token_sees_that_a_forecast_is_stalled_and_nothing_else_of_it` | 0.2.0 |
| `test_a_script_can_run_again_with_its_attributes_retention_and_tags` | 0.2.0 |
| `test_a_job_asks_its_nodes_to_drain_even_if_the_cluster_does_not_answer` | reverted |
| `test_of_two_first_jobs_that_start_together_only_one_founds` | reverted |
| `test_a_variable_of_an_open_file_gets_advice` | reverted |

## The fixes of 1120 and 1121, by their author

Three clients with random sizes sent one file at once, while requests and acknowledgments were lost and large batches refused at random.
In 150 runs, 33 of them with a cut span, each row counted once. A function of its box that the client of 0.2.0 had loaded resumed with the same digest.
