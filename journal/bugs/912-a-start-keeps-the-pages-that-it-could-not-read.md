# 912. A start keeps the pages that it could not read

Status: current; extended by 915

Area: copies and disks

**How it showed.** Three real nodes had files of 1.5 MiB, and were started while everything beyond the first MiB failed its reads, as when one target of a parallel
file system is away. After the errors had ended and the nodes had been restarted, the initial state was gone.

**Cause.** [681](681-an-outage-is-measured-beyond-the-scan.md) takes 1 MiB of unreadable pages for an outage, and anything less for bad sectors. The last stripe of a file is
usually shorter, and so are all the stripes of some file systems. The pages of a record that was not found were free, and the next write took them.

**Fix.** Unreadable pages that end the file are an outage from 64 KiB on, so the node does not start. For any smaller fault the store opens as before, but sets aside
the free pages that could belong to a hidden record: those within one fragment of a bad page, and the fragments of incomplete records. The scan map goes on covering them.
A later start finds the record if its pages can be read by then. They are used only when the disk has no other room.

**Tests.** `a_last_stripe_that_is_away_is_noticed_though_it_is_short` and `a_record_that_a_few_bad_pages_hid_from_one_start_is_found_by_the_next`.

**Cost.** The file can grow by 8 MiB for each bad place, and by the remains of released records. A file whose last 64 KiB are bad for good has to be removed, as one with a bad MiB has.

**What remained.** A running node did not look for such a record again. See [915](915-a-running-node-finds-the-records-that-its-start-missed.md).
