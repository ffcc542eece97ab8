# 7902. The advice to start the newest folders waits for ever, or overwrites them

Status: current

Area: the archive

**Who found it.** [The outside check](../7900-an-outside-check-of-the-new-rules-together.md), on e604dd32.
Harm: loss of what the archive lacks, or a hang. Promises: P2, P21, P25.

**How it showed.** Copy three voters back with `members/`, beside an archive that has later work. The cluster refuses batches, and says to start the nodes with their newest folders.
If all three are then started on those, they wait: "the voters' disks are old copies". If they are started one at a time, each joins the old history and drops its own.

**Cause.** The old copies elect a leader in a later term before they read the archive. Their frontier and their log then outrank the longer log of the earlier term.

**What works.** Stop every node, delete `members/frontier-*`, and start them all on the newest folders.

**Fix.** The message and the documents give those steps. And while a ledger is behind its archive, its nodes list only the epochs since it found that out. A folder from an earlier epoch then looks like one of another history,
so no message passes either way, and neither its log nor its records change. Taking the archive over, or unsetting it, brings the list back.

The frontier could not tell such a folder, since a shared `members/` gives it the old history's. The rule also keeps out an old copy that starts late, which costs nothing while no simulation is served.
It begins only when the archive has been read, usually within a second of the start. A newest folder that is already running at the election stops it by its frontier.

**What remained** was the time before the archive has been read, which [10601](../10601-a-folder-knows-how-far-it-got.md) has since ended. Keeping earlier epochs out until the archive is read would keep out the old copies too, which must join in order to read it. To tell the two apart, each folder
would have to save how far its epoch had got, and every message would have to carry that and the index at which each epoch ended. The voters' first messages come before any new epoch, so a window would still be left. It was not built then.

**Test.** `test_the_advice_to_start_the_newest_folders_brings_back_the_later_work`.
