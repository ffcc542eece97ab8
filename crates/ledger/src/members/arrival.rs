//! When a machine has finished joining.
//!
//! A new machine or label changes what may be lost together: each third grows, a rack gains a machine,
//! or five machines promise to outlast two disks. The copies that this calls for may need that very
//! machine, so it takes work and data at once. But it is [joining](Member::is_joining) until the data
//! and the votes suit the cluster that it makes.

use super::possible_racks::Outlook;
use super::replicas::Kept;
use crate::{Balance, Cause, Format, Join, Ledger, Member, NodeHealth};

impl Ledger {
    /// Whether `join` brings a machine or a label that the stored data may not suit yet.
    pub(super) fn changes_places(&self, join: &Join) -> bool {
        let is_alike = |it: &&Member| it.machine == join.machine && it.rack == join.rack;
        self.format() >= Format::V10
            && !self.simulations.is_empty()
            && self.members.iter().filter(is_alike).all(|it| it.is_joining)
    }

    /// Whether the data has the copies that the joining machines call for, as far as they fit where
    /// repair puts them. This visits every value.
    pub fn copies_suit_joiners(&self) -> bool {
        let can_take = |it: &Member| {
            it.is_staying() && !it.is_faulty && it.health != NodeHealth::Degraded(Cause::Disk)
        };
        let takers = self.members.iter().filter(|it| can_take(it)).map(|it| it.id);
        let awaits_a_rack = |it: &Kept| {
            !self.spans_racks(&it.holders, Outlook::Now)
                && self.first_in_second_rack(&it.holders, takers.clone()).is_some()
        };
        let becomes_five = self.has_enrolled(5) && !self.has_machines(5, |it| !it.is_joining);
        let excused =
            (becomes_five && self.has_machines(3, can_take)).then(|| self.copies_without_room());
        let awaits_a_copy = |it: &Kept| {
            it.holders.len() < it.wanted
                && excused.as_ref().is_some_and(|by| !by.contains(&it.name))
        };
        let can_be_copied = |it: &Kept| it.wanted > 1 && !it.holders.is_empty();
        let awaited = (self.kept_on_reachable_nodes().filter(can_be_copied)).filter(|it| {
            (awaits_a_rack(it) || awaits_a_copy(it)) && self.holds_up_changes(it.name)
        });
        let (balance, repairers) = (Balance::of(self), self.repairers());
        (awaited.filter_map(|it| self.need(it)))
            .all(|need| repairers(&need).iter().any(|&node| balance.lacks_room(node, need.name)))
    }
}
