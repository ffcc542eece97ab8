//! The observations that this node's blocks trigger. They are fetched once, not each iteration.
//!
//! Batches that begin in the same iteration also end together, so each such cohort is fetched
//! and kept as one run of rows for each area.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::future::join_all;
use stratus_grid::RowFormat;
use stratus_kernel::Observations as Sorted;
use stratus_planner::NodeId;

use super::Stage;
use crate::context::Cx;
use crate::fetch::{Errand, call, fetch_all};
use crate::ledger::Holders;
use crate::message::{Answer, Area, Want};
use crate::runtime::{Signal, Task};
use crate::{Iteration, Ledger, Name, ParcelId, RunId, SimId};

/// Rows outlive their last use by this many iterations, since a late node soon has its blocks back.
const GRACE_ITERATIONS: u64 = 8;
const MANY_MEMBERS: usize = 64;
/// Three times as many large parcels still fit in a node's spare memory.
const FEW_PARCELS_EACH: usize = 5;

#[derive(Default)]
pub(crate) struct Observations {
    /// By the cohort's first iteration and the area.
    slots: RefCell<BTreeMap<(RunId, Iteration, Area), Slot>>,
    filled: Signal,
}

struct Slot {
    rows: Option<Sorted>,
    /// It is dropped once the run has committed this iteration.
    keep_until: Iteration,
    _fetching: Rc<Task>,
}

/// Fetches one cohort's rows for some areas.
struct Collection {
    cx: Cx,
    sim: SimId,
    first: Iteration,
    areas: Vec<Area>,
    /// The likely size of these areas' part of a parcel, for each of its rows.
    bytes_per_row: f64,
    /// Asking only one holder of each parcel spares the others from reading it; but in a large
    /// cluster links cost more, and with few parcels that holder is swamped.
    uses_every_copy: bool,
    runs: RefCell<Vec<Vec<Bytes>>>,
}

impl Observations {
    pub fn len(&self) -> usize {
        self.slots.borrow().len()
    }

    /// Starts to fetch whatever `areas` lack for the stage's iteration, of the batches that are fixed.
    pub(super) fn request(&self, stage: &Stage, areas: &[Area]) {
        let (ledger, mut slots) = (stage.cx.ledger(), self.slots.borrow_mut());
        let Some(sim) = ledger.simulations.get(&stage.state.sim) else { return };
        for (first, portions) in sim.live(stage.state.iteration).filter(|it| it.0 <= sim.started) {
            let last = stage.definition.last_iteration(first);
            let keep_until = last.min(stage.state.iteration + GRACE_ITERATIONS);
            let mut missing = Vec::new();
            for &area in areas {
                match slots.get_mut(&(stage.run, first, area)) {
                    Some(slot) => slot.keep_until = slot.keep_until.max(keep_until),
                    None => missing.push(area),
                }
            }
            if missing.is_empty() {
                continue;
            }
            let format = stage.definition.row_format();
            let members = ledger.members.alive();
            let collection = Collection {
                cx: stage.cx.clone(),
                sim: sim.id,
                first,
                bytes_per_row: format.row_bytes() as f64 * missing.len() as f64
                    / stage.plan.assignments.len() as f64,
                uses_every_copy: portions.len() * 3 < members
                    || members > MANY_MEMBERS && portions.len() <= members * FEW_PARCELS_EACH,
                runs: vec![Vec::new(); missing.len()].into(),
                areas: missing.clone(),
            };
            let parcels = portions.iter().map(|portion| portion.parcel).collect();
            let task = Rc::new(stage.cx.rt.spawn(collection.run(stage.run, parcels, format)));
            for area in missing {
                let slot = Slot { rows: None, keep_until, _fetching: task.clone() };
                slots.insert((stage.run, first, area), slot);
            }
        }
    }

    /// Waits for an area's rows. The stage's iteration must have started.
    pub(super) async fn rows(&self, stage: &Stage, area: Option<Area>) -> Vec<Sorted> {
        let Some(area) = area else { return Vec::new() };
        let all = || {
            let (ledger, slots) = (stage.cx.ledger(), self.slots.borrow());
            // Once the iteration is closed its cohorts may be gone, and a step would be wrong.
            stage.placement(&ledger, stage.state.iteration)?;
            let cohorts = ledger.simulations[&stage.state.sim].live(stage.state.iteration);
            cohorts.map(|(first, _)| slots.get(&(stage.run, first, area))?.rows.clone()).collect()
        };
        self.filled.until(all).await
    }

    /// Drops the rows that are no longer used.
    pub(super) fn retire(&self, ledger: &Ledger) {
        self.slots.borrow_mut().retain(|(run, ..), slot| {
            ledger.runs.get(run).is_some_and(|run| run.done < slot.keep_until)
        });
    }
}

impl Collection {
    async fn run(self, run: RunId, parcels: Vec<ParcelId>, format: RowFormat) {
        fetch_all(&self.cx, &self, parcels).await;
        let (cx, first) = (&self.cx, self.first);
        let merge = async |(&area, runs): (&Area, Vec<Bytes>)| {
            let rows = match runs.is_empty() {
                true => Sorted::default(),
                false => cx.urgently(move || Sorted::sort(format, &runs)).await,
            };
            if let Some(slot) = cx.observations.slots.borrow_mut().get_mut(&(run, first, area)) {
                slot.rows = Some(rows);
            }
            cx.observations.filled.notify();
        };
        join_all(self.areas.iter().zip(self.runs.take()).map(merge)).await;
    }
}

impl Errand for Collection {
    type Item = ParcelId;

    fn sources(&self, ledger: &Ledger, &parcel: &ParcelId) -> Holders {
        let mut holders = ledger.holders(Name::Parcel(parcel));
        if let Some((me, _)) = self.cx.me.get().filter(|_| self.uses_every_copy) {
            // Holders are neighbours in the ring, so a node needs links to only a third of them.
            let alike = holders.iter().position(|holder| holder.0 % 3 == me.0 % 3);
            let turn = alike.unwrap_or(me.0 as usize % holders.len().max(1));
            holders.rotate_left(turn);
        }
        holders
    }

    fn bytes(&self, parcel: &ParcelId) -> usize {
        let rows = self.cx.ledger().parcels.get(parcel).map_or(0, |parcel| parcel.rows);
        (rows as f64 * self.bytes_per_row) as usize
    }

    async fn attempt(&self, source: NodeId, parcels: &[ParcelId]) -> Option<()> {
        let (parcels, areas) = (parcels.to_vec(), self.areas.clone());
        let want = Want::Rows { sim: self.sim, first: self.first, parcels, areas };
        let (Answer::Rows(sizes), mut body) = call(&self.cx, source, want, Bytes::new()).await?
        else {
            return None;
        };
        (sizes.len() == self.areas.len() && sizes.iter().sum::<usize>() == body.len())
            .then_some(())?;
        // No wait lies between here and success, so no parcel's rows can be taken twice.
        for (runs, size) in self.runs.borrow_mut().iter_mut().zip(sizes) {
            runs.extend((size > 0).then(|| body.split_to(size)));
        }
        Some(())
    }
}
