# 736. Responses that nothing counted

Status: current

Area: security and limits

| how it showed | cause | fix | test |
|---|---|---|---|
| 40 refusals that were never read took a node of 512 MiB past its memory | a message quoted a name of 15 MB, and no permit covers a refusal | every message is cut to 8 KiB | `test_a_refusal_that_is_never_read_holds_little` |
| listing 200 forks with 750 fields each took hundreds of MB | the whole list was built as JSON values, at 700 bytes a field, and only its text was charged, afterwards | entries are built one at a time, and the text is charged as it grows | `test_lists_of_simulations_with_many_fields_are_built_one_entry_at_a_time` |
| by reading: each waiting list held a copy of all tags, and unread metrics were held with no limit | the copy was made before the wait for a turn, and `/metrics` had no permit | the turn comes first. A user has two scrapes at a time, until they are sent | none |

**Cost.** None that was seen.
