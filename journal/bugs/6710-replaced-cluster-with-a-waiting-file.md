# 6710. The service still accepts the replaced cluster, and publishes a file that was taken back before its cycle

Status: current

Area: the cycling service

**Who found it.** An outside test of the operator's tools.
Harm: wrong answer. Promise: P173, P83. Regression since 1fa55793: no.

**How it showed.** A bad file is taken, and the operator notices before its cycle. It is taken back as documented: removed from `taken/`, then `restore --at` the newest commit on a new cluster. Sound analyses follow.
The service is then started with its earlier `--cluster`, whose nodes have booted again, as in 5758. It repeats all those cycles there, and replaces each analysis with one that has the bad file (total 1001, not 1). Control: started on the new cluster.

**Cause.** The fix 5305 is incomplete. `check_history` (python/stratus/service/recognition.py) compares `rewind_count` only if a published digest differs. Here the replaced cluster is merely behind, and holds the batch for its next iteration.
The function then lowers the journal's `rewind_count`. By reading, a return to a backup of that moment does the same. The journal has forgotten the batch (`Files.send_again`), where it could record that it was taken back.

**Fix.** Every simulation with fewer such restores than the journal has seen is refused, until the operator gives `--accept-older` once.
The first fix looked for the inputs that had been taken back. It missed a file that was mended under the same name, since the journal keeps one record for each name.

**Cost.** A sound backup needs the flag too. So does `archive unset`, which resets the count, unless the service closes a cycle in the same session.

**Test.** `test_a_replaced_cluster_is_refused_until_it_is_accepted`.
