//! Rebuilds a ledger from the nodes that are left after a majority of the voters is lost.
//!
//! The rescued ledger may lack the last entries of the old history, which are its *abandoned tail*.
//! The survivors' disks can have records that the tail made. So a rescue skips every index,
//! incarnation and simulation id that the tail can have used. Iterations cannot be skipped, so the
//! ledger records which blocks from before the rescue are not to be trusted.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::Block;

use crate::{
    ANCHOR_INTERVAL, DiskId, Format, Incarnation, Index, Iteration, Ledger, Log, Member, Name,
    NodeHealth, ParcelId, Run, SimId, Simulation, StateId, formats,
};

/// More entries, joins or simulations than any abandoned tail has.
const SKIPPED_IDS: u64 = 1 << 32;

/// The blocks of `sim` from iteration `from` on, if they were stored before the index `at`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AbandonedBlocks {
    sim: SimId,
    from: Iteration,
    at: Index,
    /// The pieces of an unfinished initial state that the rescued ledger lists. They are kept.
    loaded: BTreeSet<Block>,
}

/// The newest ledger that one node can supply.
pub struct Salvage {
    /// The ledger, with any entries at its end that are not known to be committed.
    pub ledger: Ledger,
    /// The index up to which the ledger is known to be committed.
    pub committed: Index,
}

/// What the holders in a ledger have of one simulation.
#[derive(Debug, Serialize)]
pub struct Remains {
    /// The simulation's name.
    pub name: String,
    /// The newest commit that the ledger records.
    pub committed: Option<Iteration>,
    /// How many batches the ledger records.
    pub batches: u64,
    /// The number of blocks of the newest commit, or else of the initial state, with no holder.
    pub lost_blocks: usize,
    /// The newest commit whose every block has a holder. Later commits are recomputed from it.
    pub newest_whole: Option<Iteration>,
    /// The tags whose commits have a block with no holder.
    pub damaged_tags: Vec<String>,
    /// The promised commits that are neither whole nor can be recomputed, as first and last.
    pub lost_commits: Vec<[Iteration; 2]>,
    /// The kept batches with a part that has no holder: their ids, or else `#` and their sequences.
    pub lost_batches: Vec<String>,
    /// Whether a page of the model's module has no holder.
    pub is_model_lost: bool,
}

impl Salvage {
    /// A replica, which has only committed entries.
    pub fn of_replica(mut ledger: Ledger) -> Salvage {
        ledger.upgrade_to(Format::CURRENT);
        Salvage { committed: ledger.index, ledger }
    }

    /// A voter's snapshot and the entries after it. An entry proves that the log was committed up
    /// to its basis. The remaining entries are kept too: a leader made them on the committed
    /// ledger, and a client may have been told of them.
    pub fn of_voter(snapshot: Option<Bytes>, entries: Vec<Bytes>) -> Option<Salvage> {
        let log = snapshot.map_or(Ok(Log::default()), |bytes| Log::restore(&bytes)).ok()?;
        let (mut ledger, mut committed) = (log.ledger().clone(), log.ledger().index);
        for bytes in entries {
            let (format, entry) =
                formats::decode(&bytes).ok().filter(|it| ledger.matches(&it.1))?;
            committed = committed.max(entry.basis);
            ledger.apply_in(format, entry);
        }
        Some(Salvage { committed, ..Salvage::of_replica(ledger) })
    }

    /// The salvage with the highest rank has every entry that any other knows to be committed.
    pub fn rank(&self) -> (Index, Index) {
        (self.committed, self.ledger.index)
    }
}

impl Ledger {
    /// Makes the first ledger of a rescued cluster, whose members are those with these disks.
    pub fn rescue(&mut self, survivors: &BTreeSet<DiskId>) {
        self.index.0 += SKIPPED_IDS;
        self.last_incarnation.0 += SKIPPED_IDS;
        self.last_sim.0 += SKIPPED_IDS;
        self.voters.clear();
        self.begin_comparison();
        self.forget_abandoned_blocks_of_deleted();
        let loaded = |sim: &Simulation| {
            let loading = self.checkpoints.get(&sim.base).filter(|_| sim.committed.is_none());
            let pieces =
                loading.into_iter().flat_map(|it| it.plan().blocks().zip(it.all_holders()));
            pieces.filter(|(_, holders)| !holders.is_empty()).map(|(block, _)| block).collect()
        };
        self.abandoned_blocks.extend(self.simulations.values().map(|sim| AbandonedBlocks {
            sim: sim.id,
            from: sim.committed.map_or(sim.base.iteration, |committed| committed + 1),
            at: self.index,
            loaded: loaded(sim),
        }));
        self.sort_abandoned_blocks();
        let lost = self.members.iter().filter(|member| !survivors.contains(&member.disk));
        for node in Vec::from_iter(lost.map(|member| member.id)) {
            self.set_health(node, NodeHealth::Gone);
        }
        self.settle();
    }

    /// Whether this ledger, or one that it continues, was made by a rescue.
    pub(crate) fn was_rescued(&self) -> bool {
        self.last_incarnation.0 >= SKIPPED_IDS
    }

    /// Whether a rescue left several members, and no second node has joined since. The founder may
    /// then have been given up by a later rescue, which made another cluster of the others.
    pub fn awaits_survivors(&self) -> bool {
        let rescues_before = |incarnation: Incarnation| incarnation.0 / SKIPPED_IDS;
        let has_joined =
            |it: &&Member| rescues_before(it.incarnation) == rescues_before(self.last_incarnation);
        let joined = self.members.iter().filter(has_joined).count();
        joined < 2 && joined < self.members.iter().count()
    }

    /// Makes every node discard what it has stored so far of `sim`, from the iteration `from` on.
    pub(crate) fn abandon_blocks(&mut self, sim: SimId, from: Iteration) {
        self.forget_abandoned_blocks_of_deleted();
        self.abandoned_blocks.push(AbandonedBlocks {
            sim,
            from,
            at: self.index,
            loaded: BTreeSet::new(),
        });
        if self.format() >= Format::V10 {
            self.sort_abandoned_blocks();
        }
        if self.format() >= Format::V12 {
            self.forget_unneeded_abandonments(sim);
        }
    }

    /// Keeps the list from growing with each cancel. An entry decides only up to the iteration at which
    /// the next begins, so it is needed while a commit before that, or one coded against it, is kept.
    fn forget_unneeded_abandonments(&mut self, id: SimId) {
        let Some(sim) = self.simulations.get(&id) else { return };
        let is_needed = |[old, new]: [&AbandonedBlocks; 2]| {
            let (start, end) = (old.from, new.from + 2 * ANCHOR_INTERVAL);
            let state = |iteration| StateId { sim: id, iteration };
            !new.loaded.is_empty()
                || start < new.from
                    && (end > sim.oldest()
                        || sim.leased_spans.needing(start, end).is_some()
                        || self.checkpoints.range(state(start)..state(end)).next().is_some())
        };
        let first = self.abandoned_blocks.partition_point(|it| it.sim < id);
        let pairs = self.abandoned_since(id, Index(0)).windows(2).zip(first..);
        let unneeded = pairs.filter(|(it, _)| !is_needed([&it[0], &it[1]])).map(|(_, at)| at);
        for position in Vec::from_iter(unneeded).into_iter().rev() {
            self.abandoned_blocks.remove(position);
        }
    }

    pub(crate) fn sort_abandoned_blocks(&mut self) {
        self.abandoned_blocks.sort_by_key(|it| (it.sim, it.at));
    }

    /// What has been abandoned of `sim` after the entry `index`, oldest first.
    fn abandoned_since(&self, sim: SimId, index: Index) -> &[AbandonedBlocks] {
        let all = &self.abandoned_blocks;
        let later = &all[all.partition_point(|it| (it.sim, it.at) <= (sim, index))..];
        &later[..later.partition_point(|it| it.sim == sim)]
    }

    fn forget_abandoned_blocks_of_deleted(&mut self) {
        let stored = BTreeSet::from_iter(self.checkpoints.keys().map(|state| state.sim));
        self.abandoned_blocks
            .retain(|it| stored.contains(&it.sim) || self.simulations.contains_key(&it.sim));
    }

    /// The last index at which blocks of `sim` were abandoned.
    pub fn last_abandonment(&self, sim: SimId) -> Option<Index> {
        self.abandoned_since(sim, Index(0)).last().map(|it| it.at)
    }

    /// Whether a record that a node stored at the index `stored_at` may be from an abandoned tail, or
    /// from an iteration that has been taken back.
    pub fn is_abandoned(&self, name: Name, stored_at: Index) -> bool {
        let Name::Block(id) = name else { return false };
        self.abandoned_since(id.sim, stored_at).iter().any(|it| {
            let is_loaded = id.iteration == it.from && it.loaded.contains(&id.block);
            it.sim == id.sim && it.from <= id.iteration && stored_at < it.at && !is_loaded
        })
    }

    /// Whether a run has not committed since its blocks were abandoned, as by a rescue, and cannot
    /// until a node brings back its model, a batch or a whole commit. Nothing should wait for it.
    pub fn is_stranded(&self, run: &Run) -> bool {
        let Some(last) = self.abandoned_since(run.sim, Index(0)).last() else { return false };
        let sim = &self.simulations[&run.sim];
        if self.format() < Format::V10 || Some(last.from) <= sim.committed {
            return false;
        }
        let is_whole = |iteration: &Iteration| {
            let checkpoint = self.checkpoints.get(&sim.state(*iteration));
            checkpoint.is_some_and(|it| it.all_holders().all(|holders| !holders.is_empty()))
        };
        let observed = sim.live(run.done + 1).flat_map(|(_, refs)| refs).map(|it| it.parcel);
        let model = self.records_of(Name::Page(sim.module_file, 0));
        !(is_whole(&run.done) || sim.anchors.range(..=run.done).rev().any(is_whole))
            || model.chain(observed.map(Name::Parcel)).any(|name| self.holders(name).is_empty())
    }

    /// The least index at which a record can have been stored without being abandoned.
    pub fn abandoned_before(&self, name: Name) -> Index {
        let later = self.abandoned_blocks.iter().map(|it| it.at);
        let is_sound = |at: &Index| !self.is_abandoned(name, *at);
        Some(Index(0)).filter(is_sound).or_else(|| later.filter(is_sound).min()).unwrap_or_default()
    }

    /// Every record that the ledger [keeps](Ledger::keeps).
    pub fn kept_records(&self) -> impl Iterator<Item = Name> {
        let blocks = self.checkpoints.iter().flat_map(|(state, checkpoint)| {
            checkpoint.plan().blocks().map(|block| Name::Block(state.block(block)))
        });
        let pages = self.files.keys().flat_map(|&id| self.records_of(Name::Page(id, 0)));
        blocks.chain(self.parcels.keys().map(|&id| Name::Parcel(id))).chain(pages)
    }

    /// What the listed holders have of `sim`.
    pub fn remains(&self, sim: &Simulation) -> Remains {
        self.remains_without(sim, |name| self.holders(name).is_empty())
    }

    /// What is left of `sim` without the records that are missing.
    pub fn remains_without(&self, sim: &Simulation, is_missing: impl Fn(Name) -> bool) -> Remains {
        let lost_blocks = |iteration| {
            let state = sim.state(iteration);
            let blocks = self.checkpoints.get(&state)?.plan().blocks();
            Some(blocks.filter(|&block| is_missing(Name::Block(state.block(block)))).count())
        };
        let is_whole = |iteration: &Iteration| lost_blocks(*iteration) == Some(0);
        let is_lost = |id: ParcelId| is_missing(Name::Parcel(id));
        let parcels = sim.parcel_refs().filter(|it| is_lost(it.parcel));
        let mut lost = BTreeSet::from_iter(parcels.flat_map(|it| it.sequences.iter().flatten()));
        for ((_, sequence), assignment) in sim.acknowledged_assignments() {
            lost.extend(assignment.pieces.iter().any(|&(_, id)| is_lost(id)).then_some(sequence));
        }
        let batch_name = |&sequence: &u64| {
            let recent = sim.recent_batches.iter().find(|(_, ack)| ack.sequence == sequence);
            recent.map_or_else(|| format!("#{sequence}"), |(id, _)| id.clone())
        };
        let damaged_tags = sim.tags.iter().filter(|(_, iteration)| !is_whole(iteration));
        let (promised, oldest) = (self.promised(sim), sim.oldest());
        let first = promised.next_pinned(sim.base.iteration);
        let pinned = std::iter::successors(first, |k| promised.next_pinned(k + 1));
        let pinned = pinned.take_while(|&k| k < oldest).filter(|&k| !sim.has_expired(k));
        let mut lost_commits = Vec::from_iter(pinned.filter(|k| !is_whole(k)).map(|k| [k, k]));
        let retained = sim.committed.into_iter().flat_map(|newest| oldest..=newest);
        lost_commits.extend(retained.take_while(|k| !is_whole(k)).last().map(|k| [oldest, k]));
        Remains {
            name: sim.name.clone(),
            committed: sim.committed,
            batches: sim.next_sequence,
            lost_blocks: lost_blocks(sim.committed.unwrap_or(sim.base.iteration)).unwrap_or(0),
            newest_whole: sim.committed.and_then(|newest| (sim.oldest()..=newest).rfind(is_whole)),
            damaged_tags: damaged_tags.map(|(tag, _)| tag.clone()).collect(),
            lost_commits,
            lost_batches: lost.into_iter().map(batch_name).collect(),
            is_model_lost: self.records_of(Name::Page(sim.module_file, 0)).any(&is_missing),
        }
    }
}
