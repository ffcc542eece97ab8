# 7602. A site that clears scratch folders between Slurm jobs took commits with it

Status: current

Area: tools for operators

**How it showed.** With a stand-in for Slurm, the last job ended with "The data stays on disk", and the node folders were then deleted. Two defaults made that worse than it had to be.
`--scratch` was `/var/tmp`, which many sites make private to a job. And the nodes stopped as soon as the job's command ended, so even an archive lacked the last commits.

**Fix.** `--scratch` has no default. The last job waits up to a minute for the archive, and says whether the archive has everything, or else that the scratch folders have the only copies.
The next job founds no new cluster on the empty folders, as before, and its error now names this cause.

| option | why not |
|---|---|
| Archive into the cluster folder by default | It is often a home folder with a small quota. Once an archive is full nothing expires, and the forecast stops |
| Copy the node folders there at the end | Two minutes are too short, and a job that is killed copies nothing |
| Detect a folder that will be cleared | An epilog script is not visible to the job. And such a folder is sound while jobs overlap |

**What stays.** With no archive and no successor, clearing the folders destroys every copy. The guarantees assume that one survives.

**Test.** `test_the_archive_has_all_that_the_last_job_leaves_in_scratch`, `test_no_scratch_folder_is_chosen_for_the_operator`.
