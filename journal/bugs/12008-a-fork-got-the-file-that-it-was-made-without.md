# 12008. The service sent a fork the file that it was made without

Status: current

Area: the cycling service

**How it showed.** An outside test of the fixes forked the forecast without a bad file, and restarted the service on the fork. Every later analysis had that file again.

**Cause.** The service sent whatever its journal had and the fork lacked.

**Fix.** The journal forgets such files as it begins to follow the fork. They are gaps in the fork's sequences. A first attempt stopped there, and lost good files, since a fork with no later batches has gaps too. So the fork must have one later batch, or the node must accept a repeat of the call that leaves out exactly those gaps.

**Test.** `test_a_file_that_a_fork_was_made_without_is_not_sent_again`.
