//! Moves durable copies from full disks to emptier ones.
//!
//! Repair can fill the disks that survive a loss, and a machine that joins afterwards would get only
//! what still lacks a copy. A move is a fourth copy on the emptier node, after which the fullest
//! holder gives up its own. Every node works out the moves from the ledger, and makes its own.

use std::collections::BTreeMap;

use itertools::Itertools;
use stratus_planner::NodeId;

use crate::data::disk_space::{MAX_COPIES, PAGE_BYTES};
use crate::data::retention::chain_iterations;
use crate::data::settings::SLACK_DIVISOR;
use crate::{BlockId, Holders, Ledger, Name, StateId};

/// A copy moves only from a disk of which durable copies take more than this part.
const MIN_FULLNESS: f64 = 0.5;
/// A move leaves its source fuller than its target by this part of a disk, so that no copy moves back.
const MARGIN: f64 = 0.02;

/// The durable bytes on each node that keeps its copies, as they will be after the moves so far.
pub struct Balance<'a> {
    ledger: &'a Ledger,
    bytes: BTreeMap<NodeId, u64>,
}

impl<'a> Balance<'a> {
    /// This visits every durable value.
    pub fn of(ledger: &'a Ledger) -> Balance<'a> {
        let keepers = ledger.members.iter().filter(|member| member.keeps_copies());
        let mut bytes = BTreeMap::from_iter(keepers.map(|member| (member.id, 0)));
        for (name, holders) in ledger.durable_values() {
            let size = ledger.copy_bytes(name);
            holders.into_iter().for_each(|it| _ = bytes.entry(it).and_modify(|sum| *sum += size));
        }
        Balance { ledger, bytes }
    }

    /// The values to move, each with the node that is to make its fourth copy.
    pub fn moves(mut self) -> impl Iterator<Item = (NodeId, Name)> {
        let values = self.ledger.durable_values();
        values.filter_map(move |(name, holders)| Some((self.plan_move(name, &holders)?, name)))
    }

    /// Whether `node` is to give up its copy of a value that has all its copies without it.
    pub fn gives_up(&mut self, node: NodeId, name: Name) -> bool {
        let mut holders = self.ledger.holders(name);
        if !holders.contains(&node) {
            return true;
        }
        holders.retain(|&mut holder| self.ledger.has_copies_without(holder, name));
        let all = self.ledger.holders(name);
        if all.len() as u64 > MAX_COPIES + 1 && self.ledger.has_enough_in_three(&all, None) {
            holders.retain(|&mut holder| self.ledger.has_enough_in_three(&all, Some(holder)));
        }
        let Some(fullest) = self.giver(name, &holders) else { return false };
        self.take_from(fullest, self.ledger.copy_bytes(name));
        fullest == node
    }

    /// Whether a copy of a value would take `node` into the slack of its disk, or beyond.
    pub(super) fn lacks_room(&self, node: NodeId, name: Name) -> bool {
        let disk_bytes = self.ledger.member(node).disk_bytes;
        let held = self.bytes.get(&node).copied().unwrap_or(0);
        held + self.ledger.copy_bytes(name) > disk_bytes - disk_bytes / SLACK_DIVISOR
    }

    fn plan_move(&mut self, name: Name, holders: &Holders) -> Option<NodeId> {
        let is_settled = holders.len() as u64 == MAX_COPIES
            && holders.iter().all(|holder| self.bytes.contains_key(holder));
        let from = self.giver(name, holders).filter(|&it| self.fullness(it, 0) > MIN_FULLNESS);
        let (from, size) = (from.filter(|_| is_settled)?, self.ledger.copy_bytes(name) as i64);
        let can_take = |&node: &NodeId| {
            let after = holders.iter().map(|&holder| if holder == from { node } else { holder });
            self.ledger.member(node).is_schedulable()
                && !self.ledger.shares_machine(node, holders)
                && self.ledger.copies_to_make(&Holders::from_iter(after), holders.len()) == 0
        };
        let targets = self.bytes.keys().copied().filter(can_take);
        let targets = targets.filter(|&node| self.ledger.has_memory_for(node, name));
        let to =
            targets.min_by(|&a, &b| self.fullness(a, size).total_cmp(&self.fullness(b, size)))?;
        (self.fullness(from, -size) >= self.fullness(to, size) + MARGIN).then_some(())?;
        self.take_from(from, size as u64);
        self.bytes.entry(to).and_modify(|sum| *sum += size as u64);
        Some(to)
    }

    /// The fullest of the holders that are free to give up their copies. A move from any other would
    /// end with the wrong copy given up, and would then be planned again.
    fn giver(&self, name: Name, holders: &Holders) -> Option<NodeId> {
        let is_bound = |node| matches!(name, Name::Block(id) if self.ledger.may_need(node, id));
        let keepers = holders.iter().copied().filter(|holder| self.bytes.contains_key(holder));
        keepers
            .filter(|&node| !is_bound(node))
            .max_by(|&a, &b| self.fullness(a, 0).total_cmp(&self.fullness(b, 0)))
    }

    /// The part of a node's disk that is taken, after a `change` of so many bytes.
    fn fullness(&self, node: NodeId, change: i64) -> f64 {
        (self.bytes[&node] as f64 + change as f64)
            / self.ledger.member(node).disk_bytes.max(1) as f64
    }

    fn take_from(&mut self, node: NodeId, bytes: u64) {
        self.bytes.entry(node).and_modify(|sum| *sum = sum.saturating_sub(bytes));
    }
}

impl Ledger {
    /// Whether some three of `holders`, other than `without`, keep all the copies that a value needs.
    fn has_enough_in_three(&self, holders: &[NodeId], without: Option<NodeId>) -> bool {
        let keeps = |&node: &NodeId| Some(node) != without && self.member(node).keeps_copies();
        let mut threes = holders.iter().copied().filter(keeps).combinations(MAX_COPIES as usize);
        threes.any(|three| self.stay_enough(&three, three.len()))
    }

    fn durable_values(&self) -> impl Iterator<Item = (Name, Holders)> {
        let parcels = self.parcels.iter().map(|(&id, it)| (Name::Parcel(id), it.holders.clone()));
        let files = self.files.iter().map(|(&id, it)| (Name::Page(id, 0), it.holders.clone()));
        let commits = self.checkpoints.iter().filter(|&(&state, _)| self.is_durable(state));
        let blocks = commits.flat_map(|(&state, checkpoint)| {
            let names = checkpoint.plan().blocks().map(move |it| Name::Block(state.block(it)));
            names.zip(checkpoint.all_holders())
        });
        parcels.chain(files).chain(blocks)
    }

    /// Whether `node` may have to keep a block however many others have it: its state is still being
    /// loaded, or the node has a later commit that may be coded against it.
    fn may_need(&self, node: NodeId, id: BlockId) -> bool {
        let at = |iteration| StateId { sim: id.sim, iteration };
        let chain_end = |blocks| (id.iteration + 1).next_multiple_of(chain_iterations(blocks));
        let mut later = self.checkpoints.range(at(id.iteration + 1)..at(chain_end(u8::MAX)));
        self.simulations.get(&id.sim).is_some_and(|sim| sim.committed.is_none())
            || later.any(|(&state, checkpoint)| {
                let blocks = checkpoint.chain_blocks();
                blocks > 0
                    && state.iteration < chain_end(blocks)
                    && !self.is_durable(state)
                    && self.holders(Name::Block(state.block(id.block))).contains(&node)
            })
    }

    /// The most disk that one copy of a value takes. Page 0 stands for its whole file.
    pub fn copy_bytes(&self, name: Name) -> u64 {
        let bytes = match name {
            Name::Block(id) => self.definition_of(id.state()).map(|it| {
                (it.grid.region(id.block).volume() * it.model.state.bytes()) as u64 + PAGE_BYTES
            }),
            Name::Parcel(id) => self.parcels.get(&id).map(|parcel| parcel.bytes),
            Name::Page(id, 0) => self.files.get(&id).map(|file| file.bytes),
            Name::Page(..) => None,
        };
        bytes.unwrap_or(0)
    }
}
