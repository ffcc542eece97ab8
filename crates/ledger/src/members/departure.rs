//! When a node may leave, or be removed.
//!
//! A machine counts until the entry that takes it out. So a node leaves only if the data then has the
//! copies that the remaining machines promise, whether or not their own drains ever end.

use std::cmp::Reverse;

use stratus_planner::NodeId;

use super::possible_racks::Outlook;
use crate::{Cause, Error, Format, Holders, Ledger, Member, NodeHealth, Run};

impl Ledger {
    /// Whether `node` has no part in an open iteration, and all the data has enough copies without it.
    pub fn is_dispensable(&self, node: NodeId) -> bool {
        !self.has_steps(node)
            && self.values_that_need(node).next().is_none()
            && !self.keeps_others_apart(node)
            && !self.lacks_successors(node)
    }

    /// Whether an open iteration may be waiting for `node`.
    pub fn has_steps(&self, node: NodeId) -> bool {
        self.runs.values().any(|run| !run.does_without(node) && !self.is_stranded(run))
    }

    /// Whether so many machines are down that the others could not keep what the cluster promises
    /// without `node`: three disks of five machines or more, and two racks.
    pub fn lacks_successors(&self, node: NodeId) -> bool {
        let own = self.member(node);
        if self.format() < Format::V10
            || self.members.alive() == self.members.len()
            || own.is_witness
        {
            return false;
        }
        let others = Vec::from_iter(self.members.holders().filter(|it| it.id != node));
        let running = Vec::from_iter(others.iter().copied().filter(|it| it.is_alive()));
        let may_be_one_rack = |members: &[&Member]| {
            !members.is_empty() && self.most_in_one_rack(members, Outlook::Now) == members.len()
        };
        // Data is in one room already while the other is down.
        let is_one_room =
            || self.has_two_rooms() && may_be_one_rack(&[&running[..], &[own]].concat());
        self.leaves_two_running_of(5, node)
            || may_be_one_rack(&running)
                && !may_be_one_rack(&others)
                && !self.has_the_third_label(node)
                && !is_one_room()
    }

    /// Whether `node` has one of the fewest votes that there may be, and only a machine that is down
    /// could take it. Such a machine can do so only if it is still a learner.
    pub fn has_vote_for_a_down_machine(&self, node: NodeId) -> bool {
        let floor = self.min_voters(|it| it.id != node);
        self.members.alive() < self.members.len()
            && self.voters.len() <= floor
            && self.voters.contains(&self.member(node).address)
            && self.voters_for(|it| it.id != node && it.is_alive()) < floor
    }

    /// Whether new batches have their third machine only until `node`, or all that drain, have left.
    pub fn do_batches_need(&self, node: NodeId) -> bool {
        !self.member(node).is_witness
            && self.has_machines(3, Member::is_alive)
            && self.leaves_two_running_of(4, node)
    }

    fn leaves_two_running_of(&self, machines: usize, node: NodeId) -> bool {
        let lack_a_third = |remains: &dyn Fn(&Member) -> bool| {
            self.has_machines(machines, remains)
                && !self.has_machines(3, |it| remains(it) && it.is_alive())
        };
        lack_a_third(&|it| it.id != node) || lack_a_third(&|it| !it.draining)
    }

    /// How many of the nodes that stay must hold a durable value before those that drain may leave.
    pub fn copies_wanted_after_drains(&self) -> usize {
        self.copies_to_leave(|it| !it.draining)
    }

    /// The copies that a drain leaves on the machines that `remain`. Four machines promise to outlast
    /// one disk, so two copies do if only two of them run.
    fn copies_to_leave(&self, remains: impl Fn(&Member) -> bool) -> usize {
        let has_third = self.format() < Format::V10
            || self.has_machines(5, &remains)
            || self.has_machines(3, |it| remains(it) && it.is_alive());
        if has_third { self.copies_wanted_among(remains) } else { 2 }
    }

    /// The holders of each value that `node` has yet to hand over. Only holders that respond count: a
    /// silent holder may have lost its disk, and a copy cannot be made from a node that has left.
    pub fn values_that_need(&self, node: NodeId) -> impl Iterator<Item = Holders> {
        let start = |run: &Run| self.checkpoints.get(&self.simulations[&run.sim].state(run.done));
        let starts = self.runs.values().filter_map(start).flat_map(|it| it.all_holders());
        let kept = self.kept_among(self.simulations.values()).map(|it| (it.holders, it.wanted));
        let loose_pages = self.files.values().flat_map(move |file| {
            let pages = file.partial_holders.get(&node).into_iter().flatten().cloned().flatten();
            pages.map(|page| (file.holders_of(page), usize::MAX))
        });
        let (at_once, at_last) =
            (self.copies_to_leave(|it| it.id != node), self.copies_wanted_after_drains());
        let values = starts.map(|holders| (holders, 2)).chain(kept).chain(loose_pages);
        values.filter(move |it| it.0.contains(&node)).filter_map(move |(mut holders, wanted)| {
            holders.retain(|&mut other| other != node && self.member(other).is_reachable());
            let staying = self.non_draining(&holders);
            let is_covered = self.suffice(&staying, wanted.min(at_last), Member::is_staying)
                && (self.format() < Format::V10 || {
                    let is_other = |it: &Member| it.id != node && it.is_alive();
                    self.suffice(&self.one_per_machine(&holders), wanted.min(at_once), is_other)
                });
            (!is_covered).then_some(holders)
        })
    }

    /// The draining nodes that take a copy if those that stay are too few, or all in one rack. Every
    /// value goes to the same one, so that all the others can leave. A voter leaves last in any case.
    pub(super) fn stand_ins(&self) -> Vec<NodeId> {
        let can_write =
            |it: &&Member| it.is_reachable() && it.health != NodeHealth::Degraded(Cause::Disk);
        let mut able =
            Vec::from_iter(self.members.holders().filter(|it| it.draining).filter(can_write));
        able.sort_by_key(|it| (it.health, !self.voters.contains(&it.address), Reverse(it.id)));
        able.into_iter().map(|it| it.id).collect()
    }

    /// Whether the departure of `node` would put all the copies of a value, or most of the votes, in
    /// one third of the names, and they are still being moved.
    fn keeps_others_apart(&self, node: NodeId) -> bool {
        let Some(member) = self.members.get(node) else { return false };
        let is_beside = |it: &Member| it.machine_id == member.machine_id && it.id != node;
        if self.format() < Format::V10
            || member.is_witness
            || self.members.iter().any(is_beside)
            || self.members.iter().all(|it| it.location.rack.is_some())
        {
            return false;
        }
        let after = Outlook::Without(member.standing.rank);
        let is_exposed = |mut holders: Holders| {
            holders.retain(|&mut other| other != node && self.member(other).is_reachable());
            !self.spans_racks(&holders, after)
                && self.spans_racks(&holders, Outlook::Now)
                && self.can_spread(&self.non_draining(&holders))
        };
        let mut kept = self.kept_among(self.simulations.values());
        self.must_votes_move(after)
            || kept
                .any(|it| it.wanted > 1 && is_exposed(it.holders) && self.holds_up_changes(it.name))
    }

    /// Refuses to remove `node` while it keeps others apart. It is then down at once, since copies and
    /// votes move only for a machine that is down or draining.
    pub(crate) fn prepare_removal(&mut self, node: NodeId) -> Result<(), Error> {
        if self.format() >= Format::V10 && self.member(node).is_alive() {
            self.set_health(node, NodeHealth::Down);
        }
        if self.keeps_others_apart(node) {
            return Err(Error::Unavailable(format!(
                "without {node}, its neighbours by name may be one rack, so their copies and \
                 votes are being moved first; try again"
            )));
        }
        Ok(())
    }
}
