# 12111. Wrong work was forgotten when it expired

Status: current

Area: forks and failed models

**Who found it.** An outside test of faulty machines, on real nodes.

**How it showed.** A node spoilt commits 12 to 17, and was away while the run reached 200. When it was named, the wrong newest commit had no doubt.

**Cause.** The ledger dropped unchecked work with its commits, and when its node left.

**Fix.** The record is kept by the machine's label, and only a recheck removes an entry.

**Test.** `broken.rs::wrong_work_stays_in_doubt_when_it_has_expired`.
