//! Remnants: the sound records of a chain that has lost a link.
//!
//! A leased commit that has expired cannot be recomputed, and its blocks may be the ends of chains.
//! Each holder can lose another link of its chain, and the block can then still be decoded from the
//! records of both. So a node that has lost its copy of a leased block keeps the rest of the chain.
//!
//! A remnant only keeps its pages. It is never claimed, never read by a step or a reader, and no
//! record is coded against it.

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;

use super::catalog::Catalog;
use super::{LocalStore, load};
use crate::ledger::ANCHOR_INTERVAL;
use crate::message::{Coding, RecordMeta};
use crate::{BlockId, Ledger, Name};

impl Catalog {
    /// Whether a record may be in the chain of a leased block that this node has lost. The ledger
    /// says so, since a start cannot tell a damaged record from one that was released.
    pub(super) fn may_mend_lease(
        &self,
        cx: &LocalStore,
        ledger: &Ledger,
        (name, label): (Name, &RecordMeta),
    ) -> bool {
        let me = ledger.member_with(cx.config.disk).map(|member| member.id);
        let was_here = |id: BlockId| {
            let holders = ledger.holders(Name::Block(id));
            holders.len() < 2
                || me.is_some_and(|me| holders.contains(&me) || ledger.was_placed_on(me, id))
                || self.remnants_between(id, id).next().is_some()
        };
        leased_ends(ledger, name).any(|id| {
            let end = Name::Block(id);
            !self.can_claim(ledger, end)
                && !ledger.is_surplus_on(cx.config.disk, end)
                && was_here(id)
                && !is_of_later_replay(ledger, label, id)
        })
    }

    /// Whether any record is on the disk without counting.
    pub fn has_loose_records(&self) -> bool {
        !self.remnants.is_empty() || !self.withdrawn.is_empty()
    }

    /// Whether such a record has this name and `past_len`.
    pub(super) fn has_loose_record(&self, name: Name, past_len: u8) -> bool {
        self.remnants.contains_key(&(name, past_len))
            || self.withdrawn.get(&name).is_some_and(|it| it.label.past_len == past_len)
    }

    /// The [lost](Catalog::is_lost) blocks of whose chains this node has a record that does not
    /// count.
    pub fn lost_ends(&self, ledger: &Ledger) -> BTreeSet<BlockId> {
        expired_ends(ledger, self.loose_names()).filter(|&id| self.is_lost(ledger, id)).collect()
    }

    /// Whether a record here may be in the chain of a block that cannot be recomputed, and is lost or
    /// lacks a second copy on the nodes that stay. Only making that copy shows that the first is sound.
    pub(super) fn has_scarce_link(&self, ledger: &Ledger) -> bool {
        let is_scarce = |id| ledger.non_draining(&ledger.holders(Name::Block(id))).len() < 2;
        expired_ends(ledger, self.names().chain(self.loose_names())).any(is_scarce)
            || !self.lost_ends(ledger).is_empty()
    }

    /// The records that are on the disk without counting.
    fn loose_names(&self) -> impl Iterator<Item = Name> {
        self.remnants.keys().map(|&(name, _)| name).chain(self.withdrawn.keys().copied())
    }

    /// Whether a block of a commit that can no longer be recomputed is neither here, nor on a holder
    /// that responds.
    pub fn is_lost(&self, ledger: &Ledger, id: BlockId) -> bool {
        let name = Name::Block(id);
        ledger.keeps(name)
            && has_expired(ledger, id)
            && self.label(name).is_none()
            && !ledger.holders(name).iter().any(|&node| ledger.member(node).is_reachable())
    }

    /// The records on this disk that may be in a chain which ends at `end`, whether they count or
    /// not.
    pub fn links(&self, end: BlockId) -> Vec<Coding> {
        let first = chain_start(end);
        let known = |iteration| {
            let id = BlockId { iteration, ..end };
            let entries = self.entry(Name::Block(id)).into_iter();
            let entries = entries.chain(self.withdrawn.get(&Name::Block(id)));
            entries.map(move |entry| Coding { id, past_len: entry.label.past_len })
        };
        let known = (first.iteration..=end.iteration).flat_map(known);
        known.chain(self.remnants_between(first, end)).collect()
    }

    fn remnants_between(&self, first: BlockId, last: BlockId) -> impl Iterator<Item = Coding> {
        let range = (Name::Block(first), 0)..=(Name::Block(last), u8::MAX);
        self.remnants.range(range).filter_map(|(&(name, past_len), _)| match name {
            Name::Block(id) => Some(Coding { id, past_len }),
            _ => None,
        })
    }
}

/// The earliest record that the chain of `end` can have.
pub(crate) fn chain_start(end: BlockId) -> BlockId {
    BlockId { iteration: end.iteration / ANCHOR_INTERVAL * ANCHOR_INTERVAL, ..end }
}

/// Whether a record was recomputed after the commit of `end` was stored, which can itself still be
/// recomputed. A replay has room for few of its iterations, so it must not leave them all behind.
fn is_of_later_replay(ledger: &Ledger, label: &RecordMeta, end: BlockId) -> bool {
    label.is_recomputed
        && ledger.checkpoints.get(&end.state()).is_some_and(|kept| kept.since <= label.stored_at)
        && !has_expired(ledger, end)
}

/// Whether a block can no longer be recomputed.
fn has_expired(ledger: &Ledger, id: BlockId) -> bool {
    ledger.simulation(id.sim).is_ok_and(|sim| id.iteration < sim.oldest())
}

/// The blocks of leased commits that have expired, whose chains may have one of the records `names`.
fn expired_ends(
    ledger: &Ledger,
    names: impl Iterator<Item = Name>,
) -> impl Iterator<Item = BlockId> {
    let blocks = names.filter_map(|name| if let Name::Block(id) = name { Some(id) } else { None });
    let mut firsts = Vec::from_iter(blocks.filter(|&id| has_expired(ledger, id)));
    // A chain's first record is in every chain that its later ones are in.
    firsts.sort_unstable();
    firsts.dedup_by_key(|&mut id| chain_start(id));
    let ends = firsts.into_iter().flat_map(|id| leased_ends(ledger, Name::Block(id)));
    ends.filter(|&end| has_expired(ledger, end))
}

/// The blocks of leased commits whose chains may have the record `name`.
fn leased_ends(ledger: &Ledger, name: Name) -> impl Iterator<Item = BlockId> {
    let id = if let Name::Block(id) = name { Some(id) } else { None };
    let ends = id.into_iter().flat_map(|id| {
        let later = id.iteration..chain_start(id).iteration.saturating_add(ANCHOR_INTERVAL);
        let sim = ledger.simulations.get(&id.sim).into_iter();
        let leased = sim.flat_map(move |sim| sim.leases.range(later.clone()));
        leased.map(move |(&iteration, _)| BlockId { iteration, ..id })
    });
    ends.filter(|&end| ledger.keeps(Name::Block(end)))
}

/// One of the [`Catalog::links`], as it is stored. It may have wrong cells, or lack its base.
pub(crate) async fn link(cx: &Rc<LocalStore>, coding: Coding) -> Option<(RecordMeta, Bytes)> {
    let Coding { id, past_len } = coding;
    let name = Name::Block(id);
    if cx.catalog.borrow().label(name).is_some_and(|label| label.past_len == past_len) {
        return load::read(cx, name).await.map(|(entry, payload)| (entry.label, payload));
    }
    let entry = {
        let catalog = cx.catalog.borrow();
        let withdrawn = catalog.withdrawn.get(&name).filter(|it| it.label.past_len == past_len);
        withdrawn.or(catalog.remnants.get(&(name, past_len)))?.clone()
    };
    let payload = entry.read(cx, name, 0..entry.bytes).await.ok()?;
    Some((entry.label, payload))
}
