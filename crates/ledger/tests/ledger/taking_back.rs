//! Iterations that have started, and are taken back.

use stratus_grid::{Block, Digest};
use stratus_ledger::{
    ArchiveConfig, ArchiveMode, ArchiveStep, Command, Confirmation, Decision, DraftId, Fields,
    Format, Iteration, LsmConfig, Name, NewPiece, Probe, RunId,
};

use crate::age::Forecast;
use crate::cluster::Cluster;

fn temperature() -> Fields {
    Fields(Vec::from_iter(std::iter::once(0..4)))
}

impl Forecast {
    fn head(&self) -> RunId {
        self.cluster.ledger().head(self.sim).unwrap().0
    }

    fn ask(&mut self, command: Command) {
        self.cluster.command(command).unwrap();
    }

    /// Asks for a long run, and opens and starts its iterations up to `last`.
    pub fn start_through(&mut self, last: Iteration) {
        self.ask(Command::Run { sim: self.sim, until: last.max(self.simulation().until) });
        let run = self.head();
        for _ in self.cluster.ledger().runs[&run].opened()..last {
            self.cluster.apply_decision(Decision::Open { run, chain_blocks: 0 });
        }
        self.cluster.apply_decision(Decision::StartIterations(run, last));
    }

    pub fn commit_through(&mut self, last: Iteration) {
        for _ in self.simulation().committed.unwrap()..last {
            self.cluster.apply_decision(Decision::Commit(self.head(), self.commit_everywhere()));
        }
    }

    pub fn send(&mut self, id: &str, at: Option<Iteration>) {
        let mut batch = self.record(id.into(), self.simulation().next_sequence);
        let Command::AddParcel(manifest) = &mut batch else { panic!() };
        manifest.booking.at = at;
        self.ask(batch);
    }

    fn assign(&mut self, id: &str) {
        let draft = DraftId { sim: self.sim, id: id.into(), fields: temperature(), source: 0 };
        let (block, digest, acked_by) = (Block::at(0, 0), Digest(7), self.acked_by());
        let piece = NewPiece { block, digest, parcel: self.upload_id(), acked_by };
        self.ask(Command::AddPiece(draft.clone(), piece));
        let sent = Confirmation { blocks: block..=block, digest, at: None, room_until: None };
        self.ask(Command::ConfirmPieces(draft, sent, self.simulation().next_sequence));
    }

    fn add_probe(&mut self, name: &str, positions: usize) {
        let (name, positions) = (name.into(), vec![[0.0; 3]; positions]);
        let probe = Probe { name, positions, fields: temperature(), attributes: String::new() };
        self.ask(Command::AddProbe(self.sim, probe.into()));
    }

    fn first_of(&self, id: &str) -> Iteration {
        self.simulation().recent_batches[id].first_iteration
    }

    fn block(&self, iteration: Iteration) -> Name {
        Name::Block(self.simulation().state(iteration).block(Block::at(0, 0)))
    }
}

/// A forecast at commit 5, with input and probes for the iterations 4, 21 and 41.
fn with_waiting_input() -> Forecast {
    let mut it = Forecast::new(1);
    for last in [3, 20, 40] {
        it.start_through(last);
        it.send(&format!("batch-{last}"), None);
        it.assign(&format!("fields-{last}"));
        it.add_probe(&format!("probe-{last}"), 1);
    }
    it.send("booked", Some(41));
    it.commit_through(5);
    it
}

fn assert_all_has_moved_up(mut it: Forecast) {
    it.send("newer", None);
    let ids = ["batch-3", "fields-3", "batch-20", "fields-20", "batch-40", "fields-40", "newer"];
    assert_eq!(ids.map(|id| it.first_of(id)), [4, 4, 6, 6, 6, 6, 6]);
    assert_eq!(it.first_of("booked"), 41);
    let sim = it.simulation();
    let beginning = |k| Vec::from_iter(sim.beginning(k).flat_map(|it| it.sequences[0]));
    assert_eq!([6, 21, 41].map(beginning), [vec![2, 4, 7], vec![], vec![6]]);
    assert_eq!(Vec::from_iter(sim.assignments.keys().copied()), [(4, 1), (6, 3), (6, 5)]);
    assert_eq!(Vec::from_iter(sim.recorders.iter().map(|it| it.first)), [4, 6, 6]);
}

#[test]
fn a_cancel_moves_up_all_that_was_not_booked() {
    let mut it = with_waiting_input();
    it.ask(Command::Cancel(it.sim));
    assert_all_has_moved_up(it);
}

#[test]
fn input_stays_in_order_through_a_failure_and_a_set_aside() {
    let mut it = Forecast::new(1);
    it.send("bad", None);
    it.start_through(6);
    it.assign("older");
    it.cluster.apply_decision(Decision::Fail(it.head(), "a bad batch".into()));
    it.add_probe("mast", 1);
    it.ask(Command::SetAside(it.sim, vec![it.simulation().recent_batches["bad"]]));
    it.assign("newer");
    assert_eq!(Vec::from_iter(it.simulation().assignments.keys().copied()), [(1, 1), (1, 2)]);
    assert_eq!(it.simulation().recorders[0].first, 1);
}

#[test]
fn a_run_that_goes_on_computes_the_same_iterations_again() {
    let mut it = with_waiting_input();
    let stored_at = it.cluster.ledger().index;
    it.cluster.apply_decision(Decision::Abandon(it.head()));
    assert!(it.cluster.ledger().is_abandoned(it.block(6), stored_at));
    assert_eq!((it.simulation().started, it.first_of("batch-40")), (40, 41));
    it.ask(Command::Cancel(it.sim));
    assert_all_has_moved_up(it);
}

/// Nodes drop abandoned blocks, and the leader its receipts, when the run is replaced.
#[test]
fn a_cancel_replaces_a_head_that_has_nothing_open() {
    let mut it = Forecast::new(1);
    it.start_through(40);
    it.cluster.apply_decision(Decision::Restart(it.head()));
    let (head, stored_at) = (it.head(), it.cluster.ledger().index);
    it.ask(Command::Cancel(it.sim));
    assert!(it.cluster.ledger().is_abandoned(it.block(1), stored_at));
    assert_ne!(it.head(), head);
}

#[test]
fn iterations_that_are_placed_again_stay_open_while_readings_wait_to_be_sealed() {
    let mut it = Forecast::new(1);
    it.add_probe("everywhere", 1 << 15);
    it.start_through(40);
    it.commit_through(35);
    assert_eq!(it.cluster.ledger().last_to_open(it.simulation(), 35), 35);
    it.cluster.apply_decision(Decision::Reassign(it.head()));
    assert_eq!(it.cluster.ledger().runs[&it.head()].opened(), 40);
}

#[test]
fn what_may_move_is_neither_sealed_nor_archived() {
    let (mut it, mode) = (with_waiting_input(), ArchiveMode::Writing);
    let archive = ArchiveConfig { location: "/a".into(), state_every: 50, mode, first_term: 0 };
    it.ask(Command::SetArchive(Some(archive)));
    it.ask(Command::Archive(ArchiveStep::Begin { sim: it.sim, number: 0 }));
    let stretch = it.simulation().watermark.clone().unwrap().pending.unwrap();
    assert_eq!((stretch.commits, stretch.sequences, stretch.probes), (0..6, 0..2, 0..1));
    assert_eq!(it.simulation().history_index().sequences_end, 2);

    let config = LsmConfig { seal_batches: 1, ..LsmConfig::default() };
    assert_eq!(config.due_batches(it.simulation()), Some(0..2));
    it.commit_through(20);
    assert_eq!(config.due_batches(it.simulation()), Some(0..4));
    it.ask(Command::Cancel(it.sim));
    assert_eq!(config.due_batches(it.simulation()), Some(0..7));
}

#[test]
fn new_input_follows_that_of_format_11_which_cannot_move() {
    let old = Cluster { format: Some(Format::V11), ..Cluster::default() };
    let mut it = Forecast::in_cluster(old.with_nodes(3), 1);
    it.start_through(20);
    it.assign("older");
    it.start_through(40);
    it.ask(Command::Cancel(it.sim));
    assert_eq!(it.simulation().started, 40);
    it.cluster.format = None;
    it.assign("newer");
    assert_eq!(["older", "newer"].map(|id| it.first_of(id)), [21, 21]);
    assert_eq!(it.simulation().fixed_sequences_end(), 2);
}

#[test]
fn an_iteration_that_failed_in_format_11_takes_a_corrected_batch() {
    let old = Cluster { format: Some(Format::V11), ..Cluster::default() };
    let mut it = Forecast::in_cluster(old.with_nodes(3), 1);
    it.send("bad", None);
    it.send("booked", Some(3));
    it.start_through(6);
    it.cluster.apply_decision(Decision::Fail(it.head(), "a bad batch".into()));
    let stored_at = it.cluster.ledger().index;
    it.cluster.format = None;
    it.ask(Command::SetAside(it.sim, vec![it.simulation().recent_batches["bad"]]));
    it.send("corrected", Some(1));
    assert!(it.cluster.ledger().is_abandoned(it.block(1), stored_at));
}

#[test]
fn batches_move_up_only_as_far_as_they_fit_in_memory() {
    let mut cluster = Cluster::of(3);
    for node in 0..3 {
        let Command::Join(mut join) = cluster.join_command(node.into(), node, node) else {
            panic!()
        };
        join.memory_bytes = 256 << 20;
        cluster.command(Command::Join(join)).unwrap();
    }
    let mut it = Forecast::in_cluster(cluster, 1);
    it.sim = it.create("short", |it| it.model.lifetime = Some(3));
    let is_taken = |number: &u64| {
        let batch = it.record(number.to_string(), *number);
        it.cluster.command(batch).is_ok()
    };
    assert!((1..1000).contains(&(0..1000).take_while(is_taken).count()));
    it.start_through(6);
    it.send("later", None);
    it.ask(Command::Cancel(it.sim));
    assert_eq!((it.first_of("later"), it.simulation().started), (4, 3));
    it.ask(Command::Run { sim: it.sim, until: 9 });
}

#[test]
fn the_ledger_does_not_grow_with_each_cancel_and_still_protects_a_tag() {
    let mut it = Forecast::new(1);
    let cancel_after_ten = |it: &mut Forecast| {
        let newest = it.simulation().committed.unwrap();
        it.start_through(newest + 12);
        it.commit_through(newest + 10);
        it.ask(Command::Cancel(it.sim));
        it.update_tables();
        it.cluster.encoded_values()
    };
    let stored_at = it.cluster.ledger().index;
    cancel_after_ten(&mut it);
    cancel_after_ten(&mut it);
    it.ask(Command::Tag { sim: it.sim, tag: "early".into(), iteration: 20 });
    let [_, second, third] = [0; 3].map(|_| (0..200).map(|_| cancel_after_ten(&mut it)).min());
    assert!(third.unwrap() < second.unwrap() + 200, "{second:?} values, and then {third:?}");
    assert!(it.cluster.ledger().is_abandoned(it.block(20), stored_at));
}
