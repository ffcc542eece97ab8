//! Shards: shares of a crowded block's observations, which other nodes trigger.

use std::cell::RefCell;

use futures_util::future::try_join_all;
use stratus_grid::{Block, Digest};
use stratus_kernel::{Failure, Input, Kernel, Totals};

use super::attempts::Outcome;
use super::settings::STEP_RETRY_DELAY;
use super::{BlockTask, IterationWork};
use crate::Ledger;
use crate::message::{Area, Attempt, DataRequest, PeerResponse, ShardIndex};
use crate::peers::fetch_one;
use crate::transfer::Gather;

impl IterationWork {
    /// Keeps the totals of `area` for the step that asks for them.
    pub(super) async fn trigger_shard(
        &self,
        area @ Area { block, share }: Area,
        gather: &Gather<'_>,
        sources: &[Block],
    ) -> Outcome {
        let trigger = |kernel: &dyn Kernel, input: &Input, _: &_, _: &mut _| kernel.totals(input);
        // `compute` cannot retry a postponed shard: it waits for the step that needs it.
        let totals = async {
            let inputs = self.inputs(BlockTask::Shard(area), gather, sources).await?;
            loop {
                match self.call(block, inputs.clone(), trigger).await {
                    Err(it) if it.is_postponed && !it.is_of_machine => {
                        self.cx.rt.sleep(STEP_RETRY_DELAY).await
                    }
                    totals => return totals,
                }
            }
        };
        let result = totals.await;
        self.keep_attempt(self.id(block), share, Attempt { result, inputs: gather.digest(sources) })
    }

    /// Fetches each shard's totals once. A shard's name includes the number of shards, so shards
    /// cannot overlap. It also returns the digests of their inputs.
    pub(super) async fn totals(
        &self,
        block: Block,
        shards: u32,
    ) -> (Result<Vec<Totals>, Failure>, Vec<Digest>) {
        let read = &RefCell::new(Vec::new());
        let fetch = |index: u32| {
            let runner = move |ledger: &Ledger| {
                let placement = self.placement(ledger, self.state.iteration)?;
                placement.shard_runner(placement.position(block)?, index as usize)
            };
            let want =
                move || DataRequest::Totals(self.id(block), ShardIndex { index, of: shards });
            let accept = |answer, _| {
                let PeerResponse::Totals(attempt) = answer else { return None };
                read.borrow_mut().extend(attempt.inputs);
                Some(attempt.result)
            };
            fetch_one(
                &self.cx.peers,
                move |ledger| runner(ledger).into_iter().collect(),
                want,
                accept,
            )
        };
        let _waiting = self.cx.meter.awaited_halos.enter();
        (try_join_all((0..shards).filter(|_| shards > 1).map(fetch)).await, read.take())
    }
}
