# 5206. The simulator took a right refusal for a lack of progress

Status: current

Area: checks and costs

**Who found it.** The simulator, with seed 1799503529836139 at 7bbb2b74.

**How it showed.** After the faults had ended, an assignment was refused as too large for the disks, and the seed failed.

**Cause.** The refusal was right, and final (P120). The simulated operator enlarged the disks, but its client repeats only requests that are refused for now.

**Fix.** It waits for the larger disks and sends the work once more. That must succeed.

**Test.** Only that seed, which passes at 7bbb2b74 with the fix.
