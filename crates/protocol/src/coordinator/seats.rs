//! Which members should vote: a pure function of the ledger and of the candidates' order.
//!
//! Every enrolled machine has one seat, up to seven. A machine that is down or draining is still
//! enrolled, and keeps its seat until a live one can take it. The consensus layer meanwhile demotes
//! a silent voter to a learner, and promotes it when it returns.

use crate::ledger::Member;
use crate::{Ledger, NodeId};

/// The members that should vote.
pub(super) struct Seats {
    /// No two are on one machine.
    pub voters: Vec<NodeId>,
    /// How many keep their votes however long they are silent. With two, a commit is on two disks.
    /// With four it is on three, as five machines promise.
    pub min_voters: usize,
}

/// Fills the seats from `ranked`, the best first. The voters in `leaving` have handed over all else,
/// and stay only while too few would remain.
pub(super) fn choose(ledger: &Ledger, ranked: &[&Member], leaving: &[&Member]) -> Seats {
    let min_voters = if ledger.has_machines(5, |it| !is_leaving(ledger, it)) { 4 } else { 2 };
    let mut voters = Vec::new();
    for (members, seats) in [(ranked, ledger.voters_for(|_| true)), (leaving, min_voters)] {
        for member in members {
            if voters.len() < seats && !ledger.shares_machine(member.id, &voters) {
                voters.push(member.id);
            }
        }
    }
    Seats { voters, min_voters }
}

/// Whether `member` has handed over all its work and data.
pub(super) fn is_leaving(ledger: &Ledger, member: &Member) -> bool {
    member.draining && member.is_alive() && ledger.is_dispensable(member.id)
}
