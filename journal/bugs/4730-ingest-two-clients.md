# 4730. Two clients that ingest a folder and its parent at the same time count each file twice

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P91 ("through another folder ... counts once"), P134

**How it showed:** A job ingests `all/day` while another ingests `all`, as a feed and a catch-up job would. Both succeed, and every row counts twice. One after the other, they count once.

**Cause:** python/stratus/client/sending.py, `_divisions` and `_stored_names`: only the client looks for a file's other names, before it uploads. Nothing at the node ties the two ids together (`unless_id` is gone).

**Control:** one after the other.

**Fix.** A file's first batch names the file's other ids that no batch had when the client looked. The ledger leaves the batch out if one of them has come since, and the client then looks again. The node compares no rows, since the two clients may divide the file differently. Looking again after the upload would be too late, as a batch cannot be taken back.

**Test.** `test_a_file_that_two_clients_send_through_two_folders_counts_once`.

**Cost.** The log's entry carries those ids, and the gateway looks them up together with the batch's own. Batches that are not files have none.
