# 680. Pages that fail a read are set aside

Status: current

Area: copies and disks

**How it showed.** A few pages took writes and never read back. Their node stayed out of work for good.

**Cause.** Free pages are used lowest first. The probe of [660](660-a-record-that-cannot-be-read-is-withdrawn.md) was written to the bad page, failed, was released, and was written there again.
A repaired record could land there too.

**Fix.** When a record leaves pages whose last read failed, they are not used again, up to 16 MiB of them, unless the disk has no other room.

**Tests.** `a_bad_sector_in_free_space_does_not_keep_its_node_out_of_work`, and `pages_that_could_not_be_read_are_used_again_only` in the store.

**Cost.** The file can be 16 MiB larger. A restart forgets those pages, and finds them again by the next failed read.
