# 681. An outage is measured beyond what the start reads

Status: current

Area: copies and disks

**How it showed.** A store was opened while 1 MiB of its file could not be read, as when one target of a parallel file system is away. It opened without the
intact records there, and would have used their pages again.

**Cause.** [660](660-a-record-that-cannot-be-read-is-withdrawn.md) counted the bad pages of one read. The start reads only the runs of pages that the scan map lists, and a short run looked like a few bad sectors.

**Fix.** At the first of some bad pages, the scan counts how many in a row fail on either side, whatever they hold.

**Test.** `a_part_of_the_disk_that_is_away_is_noticed_however_few_records_it_holds`.

**Cost.** A bad sector is read once more at the start.
