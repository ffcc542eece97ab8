//! Has another machine compute a small part of one of this node's steps again.
//!
//! The step is the last of its iteration that has no twin. The part is sent with its inputs, and the
//! step's receipt waits for the answer. If the two machines differ in the part's cells, its statistics
//! or its failure, a third decides. A sample can only accuse, so one that nobody answers is dropped.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join;
use stratus_grid::{Block, Cells, Digest};
use stratus_planner::NodeId;

use super::input_check::InputCheck;
use super::job::Inputs;
use super::settings::{
    CHECK_PERIOD, MAX_CHECKERS, MIN_CHECK_TIMEOUT, MIN_UNCHECKED_TIME, STEP_RETRY_DELAY,
};
use super::{BlockTask, IterationWork, excerpt};
use crate::ledger::{Member, Summary};
use crate::message::{BlockResult, DataRequest, Excerpt, PeerResponse};
use crate::peers::call;
use crate::runtime::cancel_on;
use crate::{Ledger, MemoryUse, StateId, Time};

/// What one iteration's checks wait for.
#[derive(Default)]
pub(super) struct SpotCheck {
    /// The blocks that could be sampled, and have yet to be computed.
    left: RefCell<BTreeSet<Block>>,
    due: RefCell<Vec<TakenStep>>,
}

/// A step that may be sampled.
pub(super) struct TakenStep {
    pub block: Block,
    pub inputs: Inputs,
    pub cells: Cells,
    /// When it was queued.
    pub began: Time,
}

impl IterationWork {
    /// Notes the steps among this node's new tasks.
    pub(super) fn expect_steps(&self, block_tasks: &[BlockTask]) {
        let (lone, ledger) = (&mut *self.spot_check.left.borrow_mut(), self.cx.ledger());
        for &block_task in block_tasks.iter().filter(|_| !self.is_recomputed) {
            let BlockTask::Step(block, shards) = block_task else { continue };
            let has_twin = || self.plan.at(block).is_some_and(|it| it.has_twin);
            let is_compared = self.definition.verifies_all
                || self.other_stepper(&ledger, block).is_some()
                || !self.is_open(&ledger) && has_twin();
            // A step's shards come from other nodes, whose errors would be blamed on this one.
            lone.extend((!is_compared && shards <= 1).then_some(block));
        }
    }

    /// Whether this iteration's last step may be sampled. `is_last` says that its run ends with it.
    pub(super) fn is_check_due(&self, is_last: bool) -> bool {
        let (StateId { sim, iteration }, ledger) = (self.state, self.cx.ledger());
        iteration.is_multiple_of(CHECK_PERIOD)
            || ledger
                .simulations
                .get(&sim)
                .is_some_and(|it| it.verification.first_of_run == iteration)
            || is_last && self.cx.unchecked_time.get() >= MIN_UNCHECKED_TIME
    }

    /// Notes that `block` has just been computed and stored.
    pub(super) fn note_step(&self, block: Block, taken: Option<TakenStep>) {
        let mut left = self.spot_check.left.borrow_mut();
        let was_left = left.remove(&block);
        while left.first().is_some_and(|&it| self.has_record(it)) {
            left.pop_first();
        }
        self.spot_check.due.borrow_mut().extend(taken.filter(|_| was_left && left.is_empty()));
    }

    /// Checks the step of `block`, if that is due. It never returns once some machine has been wrong,
    /// since the leader then abandons the iteration.
    pub(super) async fn check_step(&self, block: Block) {
        let due = self.spot_check.due.borrow_mut().extract_if(.., |it| it.block == block).next();
        if let Some(taken) = due {
            self.cx.unchecked_time.take();
            Box::pin(self.check(taken)).await;
        }
    }

    async fn check(&self, taken: TakenStep) -> Option<()> {
        let (cx, block, me) = (&self.cx, taken.block, self.cx.id()?);
        // The other machine may first have to end a step that is as long as this one.
        let timeout = MIN_CHECK_TIMEOUT + (cx.rt.now() - taken.began) * 2;
        let (excerpt, body, digest) = self.excerpt_of(&taken).await?;
        let sample = (&excerpt, &body);
        // A step's statistics are those of its whole block, so this node computes the part's too.
        let again = excerpt::compute(cx, excerpt.clone(), body.clone());
        let (again, answer) = join(again, self.ask_a_second(block, sample, timeout)).await;
        let (again, (checker, second)) = again.zip(answer)?;
        cx.meter.count(|counters| counters.sampled_steps += 1);
        // The whole step has succeeded, but a sum of only some of its values may overflow.
        let has_wrong_cells = second != Summary::FAILURE && second.digest != digest;
        let own = if has_wrong_cells { Summary { digest, ..again } } else { again };
        if second == own {
            return Some(());
        }
        // A bit that has flipped since the step would be no fault of the step.
        let is_intact = taken.cells.is_intact(taken.cells.region())
            && InputCheck::new(&self.definition, taken.cells.region(), &taken.inputs)
                .finish()
                .is_ok();
        is_intact.then_some(())?;
        let third = self.ask_a_third(block, [me, checker], sample, timeout).await;
        let faulty =
            [(own, checker), (second, me)].into_iter().find(|it| Some(&it.0) == third.as_ref());
        self.report(BlockResult::Differs { block, checker, faulty: faulty.map(|it| it.1) });
        cx.outbox.send_now();
        std::future::pending().await
    }

    /// A part of a step with its inputs, and the digest of its new cells. `None` if it is too large.
    async fn excerpt_of(&self, taken: &TakenStep) -> Option<(Excerpt, Bytes, Digest)> {
        let (cx, definition) = (&self.cx, self.definition.clone());
        let Inputs { mut state, observations, .. } = taken.inputs.clone();
        let part = excerpt::choose(&definition, taken.block, &observations, self.state.iteration)?;
        let (region, halo) = (definition.grid.region(part), definition.model.reach.halo());
        let (assignments, input) = (self.assignments().await, (region, halo, &mut state));
        let _overlay = self.overlays.apply(&cx.transfer, &definition, &assignments, input).await;
        let (cells, id, statistics) = (taken.cells.clone(), self.id(part), self.statistics.clone());
        let (priority, mut memory) = (self.priority, cx.pool.reservation(MemoryUse::Loads));
        let cut = move || {
            let (sets, body) = excerpt::cut(&definition, region, &state, &observations);
            let digest = Digest::of(&definition.grid, &cells.cut(region, None));
            (Excerpt { id, priority, statistics, sets }, body, digest)
        };
        let (excerpt, body, digest) = cx.compute_urgent(cut).await;
        memory.resize(body.len() as u64);
        Some((excerpt, memory.attach(body), digest))
    }

    /// A node that `is_fit`, on another machine than all of `asked`. Those that run the next blocks
    /// come first, since they have compiled the model and exchange halos with this node.
    fn checker(
        &self,
        ledger: &Ledger,
        block: Block,
        asked: &[NodeId],
        is_fit: fn(&Member) -> bool,
    ) -> Option<NodeId> {
        let (earlier, later) =
            self.plan.assignments.split_at(self.plan.position_of_key(block.first_key()));
        let runners = later.iter().chain(earlier).filter_map(|it| it.nodes.first().copied());
        runners.chain(ledger.members.holders().map(|it| it.id)).find(|&node| {
            is_fit(ledger.member(node))
                && !ledger.shares_machine(node, asked)
                && ledger.can_compile(node, &self.definition)
        })
    }

    /// The result that `node` gets, unless it fails, is late, or becomes less healthy first.
    async fn ask(
        &self,
        node: NodeId,
        (excerpt, body): (&Excerpt, &Bytes),
        timeout: Duration,
    ) -> Option<Summary> {
        let (cx, health) = (&self.cx, self.cx.ledger().member(node).health);
        let is_worse = || (cx.ledger().member(node).health > health).then_some(());
        let asking =
            call(&cx.peers, node, DataRequest::Step(Box::new(excerpt.clone())), body.clone());
        let asking = cancel_on(cx.topology_changed.until(is_worse), asking);
        match cx.rt.timeout(timeout, asking).await??? {
            (PeerResponse::Stepped(result), _) => Some(result),
            _ => None,
        }
    }

    /// The first of a few other machines to answer, and its result.
    async fn ask_a_second(
        &self,
        block: Block,
        sample: (&Excerpt, &Bytes),
        timeout: Duration,
    ) -> Option<(NodeId, Summary)> {
        let mut asked = vec![self.cx.id()?];
        while asked.len() <= MAX_CHECKERS {
            let checker = self.checker(&self.cx.ledger(), block, &asked, Member::is_schedulable)?;
            asked.push(checker);
            if let Some(result) = self.ask(checker, sample, timeout).await {
                return Some((checker, result));
            }
        }
        None
    }

    /// Asks one third machine after another, for as long as there is any.
    async fn ask_a_third(
        &self,
        block: Block,
        parties: [NodeId; 2],
        sample: (&Excerpt, &Bytes),
        mut timeout: Duration,
    ) -> Option<Summary> {
        let (is_sound, mut asked) =
            (|it: &Member| it.is_alive() && !it.is_faulty, Vec::from(parties));
        loop {
            let Some(node) = self.checker(&self.cx.ledger(), block, &asked, is_sound) else {
                (asked.len() > parties.len()).then_some(())?;
                (asked, timeout) = (parties.into(), timeout.saturating_add(MIN_CHECK_TIMEOUT));
                self.cx.rt.sleep(STEP_RETRY_DELAY).await;
                continue;
            };
            asked.push(node);
            if let Some(result) = self.ask(node, sample, timeout).await {
                return Some(result);
            }
        }
    }
}
