//! Which members should vote: a pure function of the ledger and of the candidates' order.
//!
//! Every enrolled machine has one seat, up to seven, as far as its rack allows.
//! A machine that is down or draining is still
//! enrolled, and keeps its seat until a live one can take it. The consensus layer meanwhile demotes
//! a silent voter to a learner, and promotes it when it returns.

use crate::ledger::Member;
use crate::{Ledger, NodeId};

/// The members that should vote.
pub(super) struct Seats {
    /// No two are on one machine.
    pub voters: Vec<NodeId>,
    /// See [`Ledger::min_voters`].
    pub min_voters: usize,
}

/// Fills the seats from `ranked`, the best first. The voters in `leaving` have handed over all else,
/// and stay only while too few would remain.
pub(super) fn choose(ledger: &Ledger, ranked: &[&Member], leaving: &[&Member]) -> Seats {
    let min_voters = ledger.min_voters(|it| !is_leaving(ledger, it));
    let mut voters = Vec::new();
    // While other racks are down, a rack may pass its limit so that enough disks have the log.
    for (members, seats, per_rack) in [
        (ranked, ledger.voters_for(|_| true), ledger.votes_per_rack()),
        (ranked, min_voters, usize::MAX),
        (leaving, min_voters, usize::MAX),
    ] {
        for member in members {
            if voters.len() < seats && ledger.may_vote_beside(member.id, &voters, per_rack) {
                voters.push(member.id);
            }
        }
    }
    // It may also pass its limit so that most of those voters run.
    for member in ranked.iter().filter(|it| it.is_staying()) {
        let running = voters.iter().filter(|&&it| ledger.member(it).is_alive()).count();
        if 2 * running <= min_voters && ledger.may_vote_beside(member.id, &voters, usize::MAX) {
            voters.push(member.id);
        }
    }
    Seats { voters, min_voters }
}

/// Whether `member` has handed over all its work and data.
pub(super) fn is_leaving(ledger: &Ledger, member: &Member) -> bool {
    member.draining && member.is_alive() && ledger.is_dispensable(member.id)
}
