//! An operator who declares voters lost, and only where `docs/consensus.md` says that one is needed.
//!
//! A declaration would also end a wait that is a bug. So any other wait fails the test.

use std::collections::BTreeSet;

use stratus_consensus::Status;

use crate::checker;
use crate::world::{NODES, World, machine};

/// How many disks each number of voters may lose, and then all restart, with no operator.
const UNAIDED_LOSSES: [usize; 8] = [0, 0, 0, 0, 1, 1, 2, 2];
/// Enough time to find every voter that still has its disk.
const PATIENCE_S: u64 = 20;

pub struct Operator {
    /// Every declaration that was sent, as a code and voters. Any may arrive again at any node.
    declarations: Vec<(String, Vec<String>)>,
    /// The nodes that have opened their disks since the cluster last settled.
    restarted: BTreeSet<usize>,
    /// The fewest voters that were wanted since then.
    cluster_size: usize,
}

impl Operator {
    pub fn new(cluster_size: usize) -> Self {
        Self { declarations: Vec::new(), restarted: BTreeSet::new(), cluster_size }
    }

    pub fn note_restart(&mut self, node: usize) {
        self.restarted.insert(node);
    }

    pub fn note_cluster_size(&mut self, size: usize) {
        self.cluster_size = self.cluster_size.min(size);
    }

    pub fn note_settled(&mut self, size: usize) {
        (self.restarted, self.cluster_size) = (BTreeSet::new(), size);
    }
}

impl World {
    /// The voters that a waiting node's status names as missing.
    pub fn missing_voters(&self, number: usize) -> Vec<String> {
        let Some(Status::Waiting(why)) = self.status(number) else { return Vec::new() };
        let names = why.split("voter ").skip(1).filter_map(|rest| rest.split_once(" at "));
        names.map(|(name, _)| name.to_owned()).collect()
    }

    /// Declares `voters` lost to every node whose status offers a code.
    pub fn declare_lost(&mut self, voters: Vec<String>) {
        self.declare_lost_to(0..NODES, voters);
    }

    pub fn declare_lost_to(&mut self, nodes: impl IntoIterator<Item = usize>, voters: Vec<String>) {
        for number in nodes {
            let Some(Status::Waiting(why)) = self.status(number) else { continue };
            let Some(code) = why.split(' ').skip_while(|word| *word != "URL").nth(1) else {
                continue;
            };
            let process = self.nodes[number].process.as_ref().expect("it has a status");
            process.declare_lost(code.into(), voters.clone());
            self.operator.declarations.push((code.into(), voters.clone()));
        }
    }

    /// Delivers a late duplicate of every declaration to every running node.
    pub fn repeat_declarations(&self) {
        for process in self.nodes.iter().flat_map(|node| &node.process) {
            for (code, voters) in self.operator.declarations.clone() {
                process.declare_lost(code, voters);
            }
        }
    }

    /// Runs until the cluster has settled, or the operator would look for a cause.
    pub fn settles_unaided(&mut self) -> bool {
        (0..PATIENCE_S).any(|_| {
            self.run_for(1000);
            self.is_settled()
        })
    }

    /// Ends every fault, and requires progress after at most one declaration. Returns whether the
    /// cluster needed it.
    pub fn heal_with_operator(&mut self) -> bool {
        self.end_faults();
        let is_needed = !self.settles_unaided() && self.leader().is_none();
        if is_needed {
            let statuses = Vec::from_iter((0..NODES).map(|node| self.status(node)));
            let waiting = Vec::from_iter((0..NODES).filter(|&node| self.may_wait(node)));
            assert!(!waiting.is_empty(), "no declaration is allowed for {statuses:?}");
            let missing = Vec::from_iter(waiting.iter().flat_map(|&it| self.missing_voters(it)));
            tracing::info!(?missing, "declaring lost");
            self.declare_lost(missing);
        }
        self.settle();
        is_needed
    }

    /// Requires that the cluster waits though every node runs, and goes on after one declaration.
    pub fn heal_after_one_declaration(&mut self) {
        self.end_faults();
        self.assert_stalls();
        assert!(self.heal_with_operator());
    }

    /// Whether node `number` waits for voters whose disks are really gone, and that are too many.
    fn may_wait(&self, number: usize) -> bool {
        let Some((answering, voters)) = self.count_in_status(number) else { return false };
        let has_log = |&node: &usize| {
            !checker::is_foreign(node)
                && !matches!(self.status(node), Some(Status::Idle | Status::Damaged(_)))
        };
        let ids = Vec::from_iter((0..NODES).filter(has_log).filter_map(checker::latest_id));
        let is_gone = |name: &String| !ids.iter().any(|id| name.ends_with(&format!(":{id}")));
        let unaided_losses = UNAIDED_LOSSES[voters].max((self.operator.cluster_size >= 5).into());
        let is_inside = |rack: &BTreeSet<String>| {
            (0..NODES).filter(has_log).all(|it| rack.contains(&machine(it).to_string()))
        };
        let is_no_majority = 2 * answering <= voters || self.racks.iter().any(is_inside);
        has_log(&number)
            && self.missing_voters(number).iter().all(is_gone)
            && voters - answering > unaided_losses
            && (is_no_majority || self.operator.restarted.iter().any(has_log))
    }

    /// How many voters answer a waiting node, and how many there are.
    fn count_in_status(&self, number: usize) -> Option<(usize, usize)> {
        let Some(Status::Waiting(why)) = self.status(number) else { return None };
        let (answering, voters) = why.split_once(" voters answer")?.0.split_once(" of ")?;
        answering.parse().ok().zip(voters.parse().ok())
    }
}
