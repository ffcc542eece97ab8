# 10000. The last days at full size

**The question, which only many machines can answer.** Records have three states again on the lab's disks (10100), and the checks and dense folds are cheaper.
Do fifty such disks keep up for a whole day, where three filled before, and what does a cycle then take?

## Products on twelve machines

**The question, which one machine cannot answer.** With 96 shares on twelve machines, do 40 readers of a composite slow a cycle by under 5%? Two single cycles had been too noisy to tell.

## The release on fifty machines

**The question, which only that many can answer.** What does a day take on the final build, and what does 7741e765 take on the same machines?
