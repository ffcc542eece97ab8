# 10000. The last days at full size

**The question, which only many machines can answer.** Records have three states again on the lab's disks (10100), and the checks and dense folds are cheaper.
Do fifty such disks keep up for a whole day, where three filled before, and what does a cycle then take?
