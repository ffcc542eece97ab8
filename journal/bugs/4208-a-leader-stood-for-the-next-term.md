# 4208. A leader stood for the next term while it still led

Status: open

**Who found it.** Seed 4200002660 of the consensus simulation, one of about 2,900 fresh seeds.

**How it showed.** During the random faults, an assertion of the Raft library failed: a voter led in term 5, and had voted for itself in term 6. The checker had seen no loss or fork by then.

**Cause.** Not traced. The guess is that `campaign.rs` asks for an election just as the voter wins its previous one.

**Fix.** None yet, and no test but the seed.
