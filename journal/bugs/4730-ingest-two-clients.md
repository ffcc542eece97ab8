# 4730. Two clients that ingest a folder and its parent at the same time count each file twice

Status: open

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P91 ("through another folder ... counts once"), P134

**How it showed:** A job ingests `all/day` while another ingests `all`, as a feed and a catch-up job would. Both succeed, and every row counts twice. One after the other, they count once.

**Cause:** python/stratus/client/sending.py, `_divisions` and `_stored_names`: only the client looks for a file's other names, before it uploads. Nothing at the node ties the two ids together (`unless_id` is gone).

**Control:** one after the other.
