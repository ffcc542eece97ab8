# 3772. After an upgrade and a restore, an analysis with two divided files is published twice

Status: current

Area: the cycling service

- **Who found it:** An outside check of a fix.
**Class.** other (minor: it needs a restore to before the upgrade; the bits are the same)

**Promise.** P172

**What a user sees.** The service of 1fa55793 divided two large files at once, so their parts alternate. After a restore the new service sends each file's parts together. The analysis has the same digest, but moves to `superseded/`, is published again, and `--notify` runs again.

**Cause.** python/stratus/service/files.py:75-87: `send_again` sends all of a file's spans at its first part, so the sequences change, and with them the inputs that are compared.

**Does 1fa55793 have it?** No: it keeps the order.
- **Fix:** Parts are sent again in their recorded order.
- **Test:** `test_parts_that_alternated_before_drafts_existed_keep_their_order`
