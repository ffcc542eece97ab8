# 6710. The service still accepts the replaced cluster, and publishes a file that was taken back before its cycle

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: wrong answer. Promise: P173, P83. Regression since 1fa55793: no.

**How it showed.** A bad file is taken, and the operator notices before its cycle. It is taken back as documented: removed from `taken/`, then `restore --at` the newest commit on a new cluster. Sound analyses follow.
The service is then started with its earlier `--cluster`, whose nodes have booted again, as in 5758. It repeats all those cycles there, and replaces each analysis with one that has the bad file (total 1001, not 1). Control: started on the new cluster.

**Cause.** The fix 5305 is incomplete. `check_history` (python/stratus/service/recognition.py) compares `rewind_count` only if a published digest differs. Here the replaced cluster is merely behind, and holds the batch for its next iteration.
The function then lowers the journal's `rewind_count`. By reading, a return to a backup of that moment does the same. The journal has forgotten the batch (`Files.send_again`), where it could record that it was taken back.

**Fix.** In part. A simulation with fewer such restores than the journal has seen is refused if it holds a file that the journal has given up, or a result of `--forecast` with other values.
To refuse every lower count would refuse sound backups, and the same simulation after `archive unset`, which resets the count.

**What stays open.** If a mended file has counted under the bad one's name, the journal has only the mended one's record. It would have to keep each batch's fingerprint.

**Test.** `test_a_replaced_cluster_is_refused_if_it_holds_what_was_taken_back`. `test_a_replaced_cluster_is_refused_though_its_bad_file_was_mended` is expected to fail.
