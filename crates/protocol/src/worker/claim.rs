//! Claims the memory of this node's part of the open iterations, before it is taken (`loans.rs`).

use std::collections::BTreeMap;

use super::settings::LOAN_POLL_PERIOD;
use super::{BlockTask, IterationWork, RunningTasks, Worker};
use crate::ledger::record_room_bytes;
use crate::{Iteration, RunId};

/// The memory of some tasks of one iteration.
#[derive(Default)]
pub(super) struct Claim {
    /// One state of the blocks that this node computes.
    state_bytes: u64,
    /// One state of the blocks whose records it receives.
    copied_bytes: u64,
    /// Its part of the observations, if they are spread evenly.
    row_bytes: u64,
}

impl Claim {
    pub fn add(&mut self, work: &IterationWork, block_tasks: &[BlockTask]) {
        let definition = &work.definition;
        for &block_task in block_tasks {
            let cells = definition.grid.region(block_task.block()).volume();
            let bytes = (cells * definition.cell_bytes()) as u64;
            match block_task {
                BlockTask::Step(..) | BlockTask::Shard(_) => self.state_bytes += bytes,
                BlockTask::Copy(_) => self.copied_bytes += bytes,
            }
        }
        let ledger = work.cx.ledger();
        let rows = ledger.simulations[&ledger.runs[&work.run].sim].live_rows(work.state.iteration);
        let (in_parcel, in_block) = definition.row_memory_bytes();
        let share = self.state_bytes as f64 / definition.state_bytes() as f64;
        self.row_bytes = ((rows * (in_parcel + in_block)) as f64 * share.min(1.0)) as u64;
    }

    /// What all open iterations of the run need only once: its newest commit, records and rows.
    fn shared_bytes(&self, cx: &Worker) -> u64 {
        let record_bytes = record_room_bytes(self.copied_bytes, cx.pool.limit_bytes());
        self.state_bytes + record_bytes + self.row_bytes
    }
}

/// Tells the pool what the `running` tasks will take.
pub(super) fn publish(cx: &Worker, running: &BTreeMap<(RunId, Iteration), RunningTasks>) {
    let (mut bytes, mut has_forecast, mut last) = (0, false, None);
    for (&(run, _), RunningTasks { iteration_work, claim, .. }) in running {
        let counted = last.filter(|&(it, _)| it == run).map_or(0, |(_, bytes)| bytes);
        let shared = claim.shared_bytes(cx).max(counted);
        bytes += claim.state_bytes + shared - counted;
        has_forecast |= iteration_work.priority > 0;
        last = Some((run, shared));
    }
    // The leader admits no more than this, and its estimate is the better one.
    cx.pool.set_claim(bytes.min(cx.pool.capacity_bytes()), has_forecast);
}

/// Waits until the requests that have borrowed the claimed memory have given it back.
pub(super) async fn await_memory(cx: &Worker) {
    while cx.pool.is_run_held_up() {
        cx.rt.sleep(LOAN_POLL_PERIOD).await;
    }
}
