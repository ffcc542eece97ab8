# 915. A running node finds the records that its start missed

Status: current; extended by 1041, 1046 and 1047

Area: copies and disks

An attack on [912](912-a-start-keeps-the-pages-that-it-could-not-read.md) found three faults.

| how it showed | cause | fix |
|---|---|---|
| Three real nodes started while one page of the same block failed its reads on each. A minute after the errors had ended, the initial state still answered 503. That breaks "progress resumes by itself" | only a start looked for records | scrubbing tries one bad page again. If it can be read, the store scans the pages that it set aside. The node treats the records there as withdrawn ones, so it reads, counts or releases them by the rules for those. The read now succeeded after 8 s |
| A store whose file could not grow wrote over a hidden record, though it had other free pages | a write that came before the scan of the free pages freed the doubtful ones along with them. So did a write that was then refused anyway | doubtful pages are freed only for a write that does not fit without them, and does with them |
| A hidden record came back at the next start in place of a later one of its name | the start had not seen the hidden record's sequence number, and used lower ones | a start that meets bad pages skips 2^32 numbers |

The last two showed in tests of the store. On real nodes we tried the second, and did not reach it.

A withdrawn record that counts again also stays suspect now, if it was. A record that is found is suspect if it would be at a start.

**Tests.** `a_block_that_no_holder_could_read_at_its_start_counts_again_without_a_restart`, `scrubbing_finds_a_hidden_record_once_its_pages_can_be_read`,
`a_file_that_cannot_grow_keeps_a_hidden_record_while_it_has_free_pages` and `a_hidden_record_does_not_come_back_in_place_of_its_replacement`.

**Cost.** One read of a bad page after 10 s, 20 s, 40 s and so on, and then every 320 s. So a record can be found that much later than its page came back.

**What remains.** These were read in the code, and not staged. Each needs the same block to be hidden on all its holders at once.

- A disk with no other room still uses the doubtful pages. Otherwise one sector that is bad for good would take 8 MiB for good, which is all of a small disk.
- A start releases the differences that were coded against a hidden block. Anchors, tags and third copies are whole, and other commits can be recomputed,
  but for an expired leased commit that had no room for a third copy.
- An expired leased commit answers 410 while it is hidden, since the ledger cannot tell that from lost disks.
