//! More old disks than the quorum rules tolerate, beside a frontier that has survived.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use stratus_consensus::{Frontier, Status};

use crate::checker;
use crate::disk::Image;
use crate::world::{NODES, WATCH_MS, World};

/// Longer than a node takes to learn the frontier and to save it.
pub const SAVED_MS: u64 = 1000;

/// Copies of some nodes' folders, and of their `members/`.
pub struct Backup(Vec<(usize, Option<Image>, Option<Frontier>)>);

impl World {
    /// As [`World::new`], with nodes that keep the frontier.
    pub fn with_members(voters: usize) -> Self {
        let mut world = Self::new(0, voters);
        world.has_members = true;
        world
    }

    pub fn back_up(&self, nodes: impl IntoIterator<Item = usize>) -> Backup {
        let copy = |node| (node, self.copy_disk(node), self.nodes[node].members);
        Backup(nodes.into_iter().map(copy).collect())
    }

    /// Stops the nodes of `backup`, and puts their folders back. Returns the folders that they had.
    pub fn copy_back(&mut self, backup: Backup, with_members: bool) -> Backup {
        backup.0.iter().for_each(|&(node, ..)| self.kill(node));
        let newest = self.back_up(backup.0.iter().map(|it| it.0));
        for (node, image, members) in backup.0 {
            self.swap_disk(node, image);
            if with_members {
                self.nodes[node].members = members;
            }
        }
        newest
    }

    /// Requires that nothing goes on, and that `node` names the ways out and offers no declaration.
    pub fn assert_waits_for_frontier(&mut self, node: usize) {
        self.assert_stalls();
        let status = self.status(node).expect("it runs");
        let why = status.obstacle().unwrap_or_default();
        assert!(why.contains("`stratus restore`") && why.contains("`stratus rescue`"), "{status}");
        assert!(!status.to_string().contains("declare-lost URL"), "{status}");
    }

    /// A backup of at least a majority of the voters, and of any other nodes.
    pub fn back_up_a_quorum(&mut self) -> Backup {
        self.has_members = true;
        let mut nodes = self.wanted.clone();
        nodes.shuffle(&mut self.rng);
        nodes.truncate(self.rng.random_range(nodes.len() / 2 + 1..=nodes.len()));
        nodes.extend((0..NODES).filter(|it| !self.wanted.contains(it) && self.rng.random()));
        self.back_up(nodes)
    }

    /// Copies `backup` back into a healthy cluster, so that only a frontier or a voter outside it has
    /// the newest commits. The cluster must go on with those, or wait until it has its folders again.
    pub fn roll_back_a_quorum(&mut self, backup: Backup) {
        let mut others =
            Vec::from_iter((0..NODES).filter(|node| backup.0.iter().all(|it| it.0 != *node)));
        let mut lagging = Vec::from_iter(others.iter().copied().filter(|_| self.rng.random()));
        lagging.truncate((self.wanted.len() - 1) / 2);
        others.retain(|&node| !lagging.contains(&node) && !checker::is_foreign(node));
        self.isolate(&lagging);
        self.run_for(2000);
        self.commit();
        self.proposing = false;
        self.run_for(SAVED_MS);
        let witness = others.choose(&mut self.rng).copied().filter(|_| self.rng.random());
        if self.rng.random() {
            self.cut_all_power();
        }
        let old = Vec::from_iter(backup.0.iter().map(|it| it.0));
        tracing::info!(?old, ?lagging, ?witness, "rolling back a quorum");
        let newest = self.copy_back(backup, witness.is_some());
        let before = (checker::applied(), checker::elections());
        self.proposing = true;
        self.end_faults();
        if !self.settles_unaided() && before == (checker::applied(), checker::elections()) {
            self.copy_back(newest, true);
        }
        self.heal();
    }
}

#[test]
fn voters_that_are_all_copied_back_wait_for_their_newest_folders() {
    for voters in [2, 3, 7] {
        let mut world = World::with_members(voters);
        let backup = world.back_up(0..voters);
        world.run_for(SAVED_MS);
        world.cut_all_power();
        let newest = world.copy_back(backup, false);
        (0..voters).for_each(|node| world.start(node));
        world.assert_waits_for_frontier(0);
        world.copy_back(newest, false);
        world.heal();
    }
}

#[test]
fn a_node_that_never_voted_stops_voters_that_are_copied_back_with_their_cluster_folders() {
    for restarts in [false, true] {
        let mut world = World::with_members(3);
        let backup = world.back_up(0..NODES - 1);
        world.run_for(SAVED_MS);
        if restarts {
            world.cut_all_power();
        }
        let newest = world.copy_back(backup, true);
        // It takes longer to answer than the voters take to agree.
        world.start_all();
        world.nodes[NODES - 1].paused_until_ms = world.now_ms + 1500;
        world.assert_waits_for_frontier(0);
        world.copy_back(newest, true);
        world.heal();
    }
}

#[test]
fn a_deposed_leader_does_not_go_on_with_two_voters_that_have_forgotten_its_successor() {
    let mut world = World::with_members(3);
    let (sleeper, followers) = (world.leader().expect("a leader"), world.followers());
    world.nodes[sleeper].paused_until_ms = u64::MAX;
    world.isolate(&[sleeper]);
    let backup = world.back_up(followers);
    world.until("a successor", |world| world.leader() != Some(sleeper));
    world.run_for(SAVED_MS);
    let newest = world.copy_back(backup, false);
    world.end_faults();
    world.run_for(WATCH_MS);
    world.assert_waits_for_frontier(sleeper);
    world.copy_back(newest, false);
    world.heal();
}

#[test]
fn a_candidate_asks_for_the_frontier_again_although_it_has_only_just_done_so() {
    let mut world = World::with_members(3);
    world.cut_all_power();
    world.heal();
    let (deposed, followers) = (world.leader().expect("a leader"), world.followers());
    let backup = world.back_up(followers);
    world.isolate(&[deposed]);
    world.until("a successor", |world| world.leader().is_some_and(|it| it != deposed));
    world.commit();
    world.until("it steps down", |world| world.status(deposed) != Some(Status::Leading));
    let newest = world.copy_back(backup, true);
    world.end_faults();
    world.assert_waits_for_frontier(deposed);
    world.copy_back(newest, true);
    world.heal();
}

#[test]
fn two_old_voters_are_caught_up_by_the_third_if_it_has_every_commit() {
    let mut world = World::with_members(3);
    let backup = world.back_up([0, 1]);
    world.run_for(SAVED_MS);
    world.proposing = false;
    world.run_for(SAVED_MS);
    world.cut_all_power();
    world.copy_back(backup, false);
    world.proposing = true;
    world.heal();
    assert!(matches!(world.status(2), Some(Status::Leading)));
}

#[test]
fn a_newest_log_takes_no_entries_from_old_copies_that_have_elected_a_leader_without_it() {
    const LATE: usize = 4;
    let mut world = World::with_members(5);
    let backup = world.back_up((0..NODES).filter(|&node| node != LATE));
    let old = Vec::from_iter(backup.0.iter().map(|it| it.0));
    world.run_for(2 * SAVED_MS);
    world.cut_all_power();
    let newest = world.copy_back(backup, true);
    // The checker would find that their leader lacks commits.
    let start_unchecked = |world: &mut World, node: usize| {
        world.start(node);
        world.nodes[node].process.iter_mut().for_each(|it| it.is_checked = false);
    };
    old.iter().for_each(|&node| start_unchecked(&mut world, node));
    world.until("a leader", |it| old.iter().any(|&node| it.status(node) == Some(Status::Leading)));
    start_unchecked(&mut world, LATE);
    let last = |world: &World| world.nodes[LATE].process.as_ref()?.consensus.last_entry();
    let before = last(&world);
    world.run_for(WATCH_MS);
    assert_eq!((last(&world), world.status(LATE)), (before, Some(Status::Abstaining)));

    world.cut_all_power();
    world.copy_back(newest, true);
    world.nodes[LATE].members = None;
    world.heal();
}
