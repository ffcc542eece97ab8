//! Which nodes the runs in progress use.
//!
//! A small experiment uses a few nodes of a large cluster. Those are *engaged*, and keep the pace of
//! a small cluster. The others are *bystanders*, and hear of its iterations only now and then.

use std::collections::BTreeSet;
use std::sync::Arc;

use stratus_planner::{NodeId, Plan};

use crate::{ChangeKind, Decision, Entry, Ledger};

/// In a smaller cluster, every node counts as engaged.
const MIN_MEMBERS: usize = 64;

impl Ledger {
    /// About how many nodes are engaged. If most are, all count.
    pub fn engaged_nodes(&self) -> usize {
        self.few_engaged().map_or(self.members.alive(), |nodes| nodes.len())
    }

    /// Whether runs are in progress, and leave most nodes as bystanders.
    pub fn has_only_small_runs(&self) -> bool {
        self.few_engaged().is_some_and(|nodes| !nodes.is_empty())
    }

    /// Whether `node` needs each commit at once.
    pub fn is_engaged(&self, node: NodeId) -> bool {
        self.few_engaged().is_none_or(|nodes| nodes.contains(&node))
    }

    /// Whether bystanders should be sent `entry`, the next one, at once: it may engage them, or it
    /// is urgent and does more than advance a run.
    pub fn concerns_bystanders(&self, entry: &Entry) -> bool {
        let may_engage = |decision: &Decision| match decision {
            Decision::Plan(..) | Decision::Prefetch(..) => true,
            Decision::Open { run, .. } => self.runs.get(run).is_none_or(|it| it.open.is_empty()),
            _ => false,
        };
        entry.decisions.iter().any(may_engage)
            || self.change_kind_of(entry) == ChangeKind::Topology && self.is_urgent(entry)
    }

    /// The engaged nodes, unless they are half of the cluster or more.
    fn few_engaged(&self) -> Option<BTreeSet<NodeId>> {
        let (members, mut nodes) = (self.members.alive(), BTreeSet::new());
        (members >= MIN_MEMBERS).then_some(())?;
        for (_, run) in self.active_runs() {
            let next = self
                .plan_of(run)
                .filter(|_| !run.open.is_empty() || run.is_prefetching || self.can_advance(run));
            let mut plans: Vec<&Arc<Plan>> =
                run.open.iter().map(|it| &it.plan).chain(next).collect();
            plans.dedup_by(|one, other| Arc::ptr_eq(one, other));
            for plan in plans {
                // This is asked for each event, so a large plan is not read.
                (plan.assignments.len() < (members / 2).max(2 * MIN_MEMBERS)).then_some(())?;
                nodes.extend(plan.nodes());
            }
            (nodes.len() < members / 2).then_some(())?;
        }
        Some(nodes)
    }
}
