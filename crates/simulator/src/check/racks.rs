//! No entry may leave a value with all its holders in one rack, unless a member's fate does that.

use std::collections::{BTreeMap, BTreeSet};

use stratus_protocol::ledger::{Cause, Holders, Member, NodeHealth};
use stratus_protocol::{Ledger, Name};

use super::Promise;
use crate::World;

impl World {
    pub(super) fn check_racks(&mut self, ledger: &Ledger) {
        let (confined, (seen, before)) = (confined(ledger), &self.oracle.confined);
        // A rescue replaces the ledger between two entries.
        if ledger.members_changed_at < ledger.index && seen + 1 == ledger.index.0 {
            let new = confined.difference(before).find(|&&it| !is_excused(ledger, it));
            let how = format_args!("one rack has every copy of {new:?}");
            Promise::Durable.require(new.is_none(), how);
        }
        self.oracle.confined = (ledger.index.0, confined);
    }

    /// The values that have no listed holder outside one rack.
    pub fn values_in_one_rack(&self) -> BTreeSet<Name> {
        confined(self.ledger())
    }
}

fn confined(ledger: &Ledger) -> BTreeSet<Name> {
    let Some((places, width)) = places(ledger) else { return BTreeSet::new() };
    let is_confined = |holders: &Holders| {
        let places = holders.iter().map(|&it| places[ledger.member(it).machine.as_str()]);
        places.clone().max().zip(places.min()).is_none_or(|(last, first)| last - first < width)
    };
    let parcels = ledger.parcels.iter().map(|(&id, it)| (Name::Parcel(id), it.holders.clone()));
    let files = ledger.files.iter().map(|(&id, it)| (Name::Page(id, 0), it.holders.clone()));
    let blocks = ledger.checkpoints.iter().flat_map(|(&state, it)| {
        it.plan().blocks().map(move |block| Name::Block(state.block(block))).zip(it.all_holders())
    });
    parcels.chain(files).chain(blocks).filter(|it| is_confined(&it.1)).map(|it| it.0).collect()
}

/// A number for each machine, and how many consecutive numbers a rack may cover. Something is promised
/// for two labels or more on all machines, and otherwise for six machines or more.
fn places(ledger: &Ledger) -> Option<(BTreeMap<&str, usize>, usize)> {
    let mut machines = BTreeMap::<_, Option<&String>>::new();
    for member in ledger.members.holders() {
        let label = machines.entry((member.machine.len(), member.machine.as_str())).or_default();
        *label = label.or(member.rack.as_ref());
    }
    let labels = BTreeSet::from_iter(machines.values());
    if labels.len() >= 2 && !labels.contains(&None) {
        let place = |own| labels.iter().take_while(|&&label| label != own).count();
        return Some((machines.iter().map(|(&(_, name), it)| (name, place(it))).collect(), 1));
    }
    let width = machines.len() / 3;
    (width > 1).then(|| (machines.keys().map(|&(_, name)| name).zip(0..).collect(), width))
}

fn is_excused(ledger: &Ledger, name: Name) -> bool {
    let Some(&holder) = ledger.holders(name).first() else { return true };
    let (rack, mut members) = (ledger.member(holder).location.rack, ledger.members.holders());
    let others = members.clone().filter(|it| it.location.rack != rack);
    let is_one_room = BTreeSet::from_iter(others.clone().map(|it| it.location.rack)).len() == 1;
    let is_out = |it: &Member| !it.is_reachable() || it.health == NodeHealth::Degraded(Cause::Disk);
    match (rack, name) {
        _ if is_one_room && others.clone().all(is_out) => true,
        // Without labels, a takeover may put both copies of a commit on neighbours.
        (None, Name::Block(_)) => true,
        (_, Name::Block(_)) => members.all(|it| it.location.rack == rack || !it.is_schedulable()),
        _ => false,
    }
}
