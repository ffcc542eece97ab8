//! Which disks are full or failing, and whether so many are that runs must save space.

use super::settings::FULL_FOR_ENTRIES;
use crate::{Cause, Ledger, Member, NodeHealth};

impl Ledger {
    /// How many members' disks are full or failing, or recently were.
    pub fn full_disks(&self) -> usize {
        self.members.holders().filter(|member| member.is_alive() && self.is_full(member)).count()
    }

    /// Whether the disk of `member` is full or failing, or recently was.
    pub fn is_full(&self, member: &Member) -> bool {
        member.health == NodeHealth::Degraded(Cause::Disk)
            || member.full_at.is_some_and(|at| self.index.0 < at.0 + FULL_FOR_ENTRIES)
    }

    /// Whether the working disks that are not full have room for the whole reservation by themselves.
    pub fn has_room_beside_full_disks(&self) -> bool {
        let has_room = |member: &Member| member.is_schedulable() && !self.is_full(member);
        self.has_machines(2, has_room) && self.usable_bytes_of(has_room) >= self.reserved_bytes(0)
    }

    /// True when more than `1 + members / 16` disks are full, or recently were. Runs then keep one
    /// iteration open, and write no differences.
    pub fn under_disk_pressure(&self) -> bool {
        self.full_disks() > 1 + self.members.alive() / 16
    }

    /// Whether more than half of the disks are full, so that a full disk does not indicate a faulty
    /// node.
    pub fn are_most_disks_full(&self) -> bool {
        let alive = self.members.holders().filter(|member| member.is_alive());
        self.full_disks() * 2 > alive.count()
    }
}
