//! Two labelled racks, which are usually two machine rooms.
//!
//! Copies follow [the rule for all racks](super::racks), so every value is in both rooms. But the loss of
//! one leaves no second. While a whole room is silent or cannot write, new data is therefore confirmed in the other
//! alone. It still lacks a copy, which repair makes when the room is back. Until then it replaces
//! nothing: no anchor expires, and no records are sealed or merged. They pile up as far as the disks and
//! the ledger's memory allow.
//!
//! With a [witness](super::witnesses) the votes are in three places, and follow
//! [the rules for three racks](super::votes). Without one, no division of the votes outlasts the loss
//! of either room. One room may then have most of them, so that at least the other can be lost.

use itertools::Itertools;
use serde::Serialize;

use super::votes::MAX_VOTERS;
use crate::data::settings::LEDGER_MEMORY_DIVISOR;
use crate::{Cause, Error, Format, Ledger, Member, NodeHealth, Simulation};

/// The most votes of one room, if there is no third place. The other room has the rest.
pub(super) const MAX_ROOM_VOTES: usize = MAX_VOTERS / 2 + 1;

/// What the loss of one of two rooms would mean.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct RoomLoss {
    /// The room's label.
    pub rack: String,
    /// The command without which the other voters would wait, if they would.
    pub command: Option<&'static str>,
    /// Whether new data is confirmed in this room alone, so that no command would make up for it.
    pub has_only_copies: bool,
}

impl Ledger {
    /// Whether labels put the machines that hold data in just two racks.
    pub fn has_two_rooms(&self) -> bool {
        self.do_labels_count() && count_racks(self.members.holders()) == 2
    }

    /// Whether those two racks have all the votes too.
    pub fn lacks_a_third_place(&self) -> bool {
        self.do_labels_count() && count_racks(self.members.iter()) == 2
    }

    /// Whether every node of one of two rooms is silent, or cannot write.
    pub fn is_a_room_out(&self) -> bool {
        self.do_labels_count() && count_racks(self.storing()) < 2 && self.has_two_rooms()
    }

    /// Whether the records of `sim` stay where they are until a room is back. Those of an unfinished
    /// restore need not, since the archive has them.
    pub fn postpones_sealing(&self, sim: &Simulation) -> bool {
        self.format() >= Format::V12 && sim.restoring.is_none() && self.is_a_room_out()
    }

    /// Whether `sim` may add to its unsealed records, although they are beyond their usual limit.
    pub(crate) fn has_room_for_unsealed(&self, sim: &Simulation) -> bool {
        // A witness has the ledger too, and is often the smallest node.
        let fits =
            |bytes| self.members.iter().all(|it| bytes < it.memory_bytes / LEDGER_MEMORY_DIVISOR);
        self.postpones_sealing(sim) && fits(self.simulations.ledger_bytes())
    }

    /// What an operator can do when data piles up for a room that is out, if one is.
    pub fn advice_on_room_out(&self) -> Option<String> {
        (self.format() >= Format::V12 && self.is_a_room_out()).then_some(())?;
        let works = |it: &Member| self.storing().any(|by| by.location.shares_rack(it.location));
        let rack =
            self.members.holders().filter(|it| !works(it)).find_map(|it| it.rack.as_ref())?;
        Some(format!(
            "Nothing expires or is sealed while rack {rack} is out. Bring it back, or give it up \
             with `stratus remove` for each of its machines"
        ))
    }

    /// The error for records of `sim` that are beyond their usual limit, if a room that is out is the cause.
    pub fn lack_of_room_for_unsealed(&self, sim: &Simulation) -> Option<Error> {
        (self.postpones_sealing(sim) && !self.has_room_for_unsealed(sim)).then_some(())?;
        Some(Error::Unavailable(format!(
            "the smallest node has no memory for more records. {}",
            self.advice_on_room_out()?
        )))
    }

    fn storing(&self) -> impl Iterator<Item = &Member> {
        let holders = self.members.holders();
        holders.filter(|it| it.is_reachable() && it.health != NodeHealth::Degraded(Cause::Disk))
    }

    /// What the loss of each of two rooms would need. `votes` counts the silent voters too, and any of
    /// those may be in the lost room. Other clusters have no rooms.
    pub fn room_losses(&self, votes: usize) -> Vec<RoomLoss> {
        let ready = Vec::from_iter(self.ready_voters().filter(|it| it.is_reachable()));
        let all = votes.max(self.ready_voters().count());
        let loss = |room: &Member| {
            let left = ready.iter().filter(|it| !it.location.shares_rack(room.location)).count();
            let has_only_copies = self.storing().all(|it| it.location.shares_rack(room.location));
            let command = match (2 * left).cmp(&all) {
                _ if has_only_copies => None,
                std::cmp::Ordering::Greater => None,
                std::cmp::Ordering::Equal => Some("stratus declare-lost"),
                std::cmp::Ordering::Less => Some("stratus rescue"),
            };
            RoomLoss { rack: room.rack.clone().unwrap_or_default(), command, has_only_copies }
        };
        let labelled = self.members.holders().filter(|it| it.rack.is_some());
        let rooms = labelled.sorted_by_key(|it| it.location.rack).unique_by(|it| it.location.rack);
        if self.has_two_rooms() { rooms.map(loss).collect() } else { Vec::new() }
    }
}

/// In how many racks `members` are, up to three.
pub(super) fn count_racks<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    let mut seen = smallvec::SmallVec::<[u32; 3]>::new();
    for rack in members.filter_map(|it| it.location.rack) {
        if !seen.contains(&rack) {
            seen.push(rack);
        }
        if seen.len() == 3 {
            break;
        }
    }
    seen.len()
}
