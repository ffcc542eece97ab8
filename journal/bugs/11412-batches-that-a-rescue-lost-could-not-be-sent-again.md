# 11412. Batches that a rescue had lost could not be sent again

Status: current

Area: the cycling service

**How it showed.** An outside test of the cycling service found it. Three disks of five were lost while files waited for a cycle. After the rescue no cycle ran, although `taken/` had every file.

**Cause.** The ledger still had the ids. So the service found nothing to send, and a node would have acknowledged a repeat without storing it.

**Fix.** In a rescued cluster, a repeat with the same fingerprint replaces a parcel that has no holder. The acknowledgment stays, so the history and the bits do too. The status lists such batches, and the service sends them at its start and while a cycle stalls. A cluster that was never rescued pays one comparison for each batch. A lost assignment can be set aside before it starts, and the service assigns its kept result under another id.

**Test.** `test_the_inputs_that_a_rescue_has_lost_are_sent_again`.
