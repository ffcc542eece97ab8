# 979. The test of power cuts missed an unflushed folder

Status: current

**How it showed.** `make planted` did not catch `voter-folder-not-flushed`, in which a voter does not flush its folder after it has renamed its new log.

**Cause.** A node flushes that folder for other files too, and any such flush makes the log's name durable. So the bug loses the log only in a short window, which six random cuts seldom hit.

**Fix.** The preloaded library now counts each flush of a file whose new name is not yet flushed, and the test requires none. A voter flushes its log as soon as it votes or appends,
so this does not depend on when a cut falls. The patch and the test's other assertions are unchanged. The system was right.
