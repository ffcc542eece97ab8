//! Tells an operator whether any one rack could be lost now.
//!
//! It takes each [possible rack](super::possible_racks) away, and asks of the rest what work asks.

use super::possible_racks::{Outlook, Rack, possible_racks};
use crate::{Cause, Ledger, Member, NodeHealth, Simulation, lone_run_bytes};

impl Ledger {
    /// Why the loss of some rack would lose data or stop work, if it would. `votes` counts the silent
    /// voters too. This visits every value.
    pub fn rack_risk(&self, votes: usize) -> Option<String> {
        if let Some(reason) = self.why_labels_do_not_count() {
            return Some(reason);
        }
        let members = Vec::from_iter(&self.members);
        let racks = || possible_racks(&members, Outlook::Now);
        let (voters, reserved) = (Vec::from_iter(self.ready_voters()), self.reserved_bytes(0));
        let run_bytes = self.largest_run_bytes();
        let to_votes = || racks().find_map(|rack| self.risk_to_votes(rack, &voters, votes));
        (racks().find_map(|rack| self.risk_to_work(rack)))
            .or_else(|| to_votes().filter(|_| !self.lacks_a_third_place()))
            .or_else(|| racks().find_map(|rack| self.risk_to_room(rack, reserved)))
            .or_else(|| racks().find_map(|rack| self.risk_to_memory(rack, run_bytes)))
            .or_else(|| self.risk_to_copies())
            // Such rooms always have this risk, which must hide no other.
            .or_else(|| to_votes().map(|_| "two racks need a witness in a third place".into()))
    }

    fn risk_to_work(&self, rack: Rack<'_>) -> Option<String> {
        let wanted = if self.has_enrolled(4) { 3 } else { 2 };
        (!self.has_machines(wanted, |it| works_without(rack, it))).then(|| {
            let work =
                if self.has_machines(wanted, |it| !rack.contains(it)) { "work" } else { "are" };
            format!("fewer than {wanted} machines {work} outside {}", self.name_of(rack))
        })
    }

    fn risk_to_votes(&self, rack: Rack<'_>, ready: &[&Member], votes: usize) -> Option<String> {
        let left = ready.iter().filter(|it| it.is_reachable() && !rack.contains(it)).count();
        let all = votes.max(ready.len());
        (2 * left <= all)
            .then(|| format!("only {left} of {all} votes answer outside {}", self.name_of(rack)))
    }

    fn risk_to_room(&self, rack: Rack<'_>, reserved: u64) -> Option<String> {
        let usable = self.usable_bytes_of(|it| works_without(rack, it));
        // The two machines that remain of three keep two copies.
        let is_pair = !self.has_enrolled(4) && self.copies_wanted() == 3;
        let needed = reserved - if is_pair { self.lasting_bytes() } else { 0 };
        (needed > usable).then(|| {
            let [needed, usable] = [needed, usable].map(|bytes| bytes as f64 / 1e9);
            let rack = self.name_of(rack);
            format!("{needed:.3} GB of disk are needed, and only {usable:.3} GB are outside {rack}")
        })
    }

    fn risk_to_memory(&self, rack: Rack<'_>, needed: u64) -> Option<String> {
        let rest = self.members.iter().filter(|it| works_without(rack, it));
        let there = rest.map(|it| lone_run_bytes(it.memory_bytes)).fold(0, u64::saturating_add);
        (needed > there).then(|| {
            let [needed, there] = [needed, there].map(|bytes| bytes as f64 / 1e9);
            let rack = self.name_of(rack);
            format!("a run needs {needed:.3} GB of memory, and {there:.3} GB are outside {rack}")
        })
    }

    /// The least memory in which the largest simulation can take its next iteration.
    fn largest_run_bytes(&self) -> u64 {
        let with_rows = |it: &Simulation| it.live_rows(it.started + 1);
        let all = self.simulations.values().map(|it| (&it.definition, with_rows(it)));
        let largest = all.max_by_key(|&(of, rows)| {
            let (in_parcel, in_block) = of.row_memory_bytes();
            of.state_bytes().saturating_mul(2).saturating_add(rows * (in_parcel + in_block))
        });
        largest.map_or(0, |(of, rows)| self.run_memory_bytes(of, rows, 1))
    }

    fn risk_to_copies(&self) -> Option<String> {
        let kept = self.kept_on_reachable_nodes().filter(|it| it.wanted > 1);
        let count = kept.filter(|it| !self.spans_racks(&it.holders, Outlook::Now)).count();
        (count > 0).then(|| format!("{count} blocks or batches have no copy in a second rack"))
    }

    fn name_of(&self, rack: Rack<'_>) -> String {
        let inside = self.members.iter().filter(|it| rack.contains(it));
        let first = inside.min_by_key(|it| (it.rack.is_none(), it.standing.rank));
        match first.expect("each possible rack has the member that it was derived from") {
            Member { rack: Some(label), .. } => format!("rack {label}"),
            Member { machine, is_witness: true, .. } => format!("the witness on {machine}"),
            Member { machine, .. } => format!("the rack of {machine}"),
        }
    }
}

/// Whether `member` would take work after the loss of `rack`. A slow node does if too few others can.
fn works_without(rack: Rack<'_>, member: &Member) -> bool {
    let is_able = matches!(member.health, NodeHealth::Up | NodeHealth::Degraded(Cause::Slow));
    is_able && member.is_staying() && !member.is_faulty && !rack.contains(member)
}
