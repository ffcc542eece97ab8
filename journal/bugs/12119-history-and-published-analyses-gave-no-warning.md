# 12119. The history and published analyses gave no warning of a doubt

Status: current

Area: the client

**Who found it.** An outside reading of the code.

**How it showed.** `history()` gave the digests and statistics of commits in doubt as sound ones. Nothing told the readers of analyses that had been published before the machine was named.

**Cause.** Each call had to remember to warn.

**Fix.** The transport warns of any response with the header, which now has the reason. The service writes a note into its folders. We did not rewrite the attributes of published stores: the first doubt can cover years of them, and a recheck ends most of it.

**Test.** `check_that_reports_are_in_doubt` and `test_the_folder_of_analyses_has_a_note_while_they_are_in_doubt`.
