# 936. Two gaps of the disk quota stay open

Status: replaced by 1080

Area: security and limits

P61 says that one user cannot pass a quota, or take the reserve. Both gaps of [925](925-records-are-reserved-before-their-commits.md) break it, so each has a script and a line
in the README. Neither loses data or changes a result. No fix was built for either.

**More blocks.** Three nodes joined two, and a user's next run took her from 30 kB under a limit of 88 MB to 1.5 MB over it.

| possible fix | why it was not made |
|---|---|
| reserve pages for the most blocks that a plan can have | that number grows with the nodes, which can join later |
| cancel a run whose new plan does not fit | the loss of a node causes a new plan, and would then stop runs |
| keep the old blocks if the new ones do not fit | this is the right fix. The planner must take a limit on blocks, and pages must be reserved when a plan is adopted. That changes every recovery, and the simulator has no users near a quota to test it |

**A limit that has fallen.** A user who is over a limit, or whose pool is, may run until the records of her commits take a 32nd of her limit ([935](935-unsealed-records-beyond-a-fallen-limit.md)).
To refuse that would stop runs when a machine is lost, and would refuse the run that makes her batches expire. A fix must let such a run go on without adding records, or make it wait.
