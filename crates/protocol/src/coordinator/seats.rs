//! Which members should vote: a pure function of the ledger and of the candidates' order.
//!
//! Every enrolled machine has one seat, up to seven, as far as its rack allows.
//! A machine that is down or draining is still
//! enrolled, and keeps its seat until a live one can take it. The consensus layer meanwhile demotes
//! a silent voter to a learner, and promotes it when it returns.

use std::collections::BTreeSet;

use crate::ledger::Member;
use crate::{Ledger, NodeId};

/// The members that should vote.
pub(super) struct Seats {
    /// No two are on one machine.
    pub voters: Vec<NodeId>,
    /// See [`Ledger::min_voters`].
    pub min_voters: usize,
}

/// Fills the seats from `ranked`, the best first. The voter that is `leaving` has handed over all
/// else, and stays only while too few would remain. It does not wait for the `unready` unless it must.
pub(super) fn choose(
    ledger: &Ledger,
    ranked: &[&Member],
    unready: &[&Member],
    leaving: Option<&Member>,
) -> Seats {
    let floor = ledger.min_voters(|it| leaving.is_none_or(|leaving| leaving.id != it.id));
    let mut voters = ledger.fill_seats(ranked, ledger.votes_per_rack());
    let ends_racks = leaving.is_some_and(|it| ledger.has_the_third_label(it.id));
    // A rack passes its limit so that enough disks have the log, but not to let a voter leave while
    // the loss of a rack is still to be survived.
    let first = leaving.filter(|_| !ends_racks);
    for member in unready.iter().chain(&first).chain(ranked).chain(&leaving) {
        if voters.len() < floor && !ledger.shares_machine(member.id, &voters) {
            voters.push(member.id);
        }
    }
    let running =
        |voters: &[NodeId]| voters.iter().filter(|&&it| ledger.member(it).is_alive()).count();
    for member in ranked.iter().filter(|it| ends_racks && it.may_vote()) {
        if 2 * running(&voters) <= floor && !ledger.shares_machine(member.id, &voters) {
            voters.push(member.id);
        }
    }
    // The floor falls before the fifth machine has left only if it could not leave otherwise.
    let enrolled = ledger.min_voters(|_| true);
    let can_hold = voters.len() >= enrolled && 2 * running(&voters) > enrolled;
    Seats { voters, min_voters: if can_hold { enrolled } else { floor } }
}

/// The sets of machines that must not get most of the votes on the way to the `chosen` voters, or
/// while some of those are silent. `present` are the machines of today's voters and learners.
pub(super) fn racks(
    ledger: &Ledger,
    chosen: &[NodeId],
    present: &[Option<String>],
) -> BTreeSet<BTreeSet<String>> {
    // A trio commits only beside a fourth voter.
    let running = chosen.iter().filter(|&&it| ledger.member(it).is_alive());
    if ledger.lacks_a_third_place()
        || ledger.is_lopsided(chosen) && !(ledger.has_trio(chosen) && running.count() > 3)
    {
        return BTreeSet::new();
    }
    let is_concerned = |it: &&Member| {
        chosen.contains(&it.id) || present.iter().flatten().any(|machine| *machine == it.machine)
    };
    Ledger::racks_among(&Vec::from_iter(ledger.members.iter().filter(is_concerned)))
}

/// Whether `member` has handed over all its work and data.
pub(super) fn is_leaving(ledger: &Ledger, member: &Member) -> bool {
    member.draining && member.is_alive() && ledger.is_dispensable(member.id)
}
