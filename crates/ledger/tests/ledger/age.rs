//! A forecast that takes a cycle of batches and iterations every two minutes, for weeks.

use std::ops::Range;

use stratus_grid::{Dtype, Field, Grid, Schema};
use stratus_kernel::{Model, Reach};
use stratus_ledger::{
    Applied, Command, CommandResult, Commit, Decision, Definition, FileId, Fork, LsmChange,
    LsmConfig, Manifest, NewBatch, NewFile, NewSegment, NodeIncarnation, ParcelId, Segment, SimId,
    Simulation, Summary, Table,
};

use crate::cluster::Cluster;

const CYCLES_IN_A_DAY: u64 = 720;
const ITERATIONS: u64 = 50;

pub struct Forecast {
    pub cluster: Cluster,
    pub sim: SimId,
    uploads: u64,
    /// The bytes of records that were sealed, and of those that merges wrote again.
    sealed: u64,
    merged: u64,
}

impl Forecast {
    pub fn new(module_bytes: usize) -> Forecast {
        Forecast::in_cluster(Cluster::of(3), module_bytes)
    }

    pub fn in_cluster(cluster: Cluster, module_bytes: usize) -> Forecast {
        let mut forecast = Forecast { cluster, sim: SimId(0), uploads: 0, sealed: 0, merged: 0 };
        forecast.sim = forecast.create("forecast", |it| *it = definition(module_bytes));
        forecast
    }

    /// Creates a simulation that differs from the forecast by `change`, and sends none of its state.
    pub fn define(&mut self, name: &str, change: impl FnOnce(&mut Definition)) -> CommandResult {
        let mut definition = Box::new(definition(1));
        change(&mut definition);
        let nodes = self.cluster.ledger().members.iter();
        let nodes = nodes.map(|it| it.capacity(1.0));
        let plan = stratus_planner::plan(&definition.problem("a", &Vec::from_iter(nodes))).unwrap();
        let (name, module) = (name.into(), self.file());
        self.cluster.command(Command::Create { name, definition, module, plan, restore: None })
    }

    /// Also loads it.
    pub fn create(&mut self, name: &str, change: impl FnOnce(&mut Definition)) -> SimId {
        let Ok(Applied::Simulation(sim)) = self.define(name, change) else { panic!() };
        let ledger = self.cluster.ledger();
        for piece in 0..ledger.pieces(&ledger.simulations[&sim]).len() {
            let (digest, acked_by) = (<_>::default(), self.acked_by());
            self.cluster.command(Command::DeclarePiece { sim, piece, digest }).unwrap();
            self.cluster.command(Command::Load { sim, piece, acked_by }).unwrap();
        }
        sim
    }

    pub fn simulation(&self) -> &Simulation {
        &self.cluster.ledger().simulations[&self.sim]
    }

    pub fn acked_by(&self) -> Vec<NodeIncarnation> {
        self.cluster.ledger().members.iter().map(|it| it.node_incarnation()).collect()
    }

    pub fn upload_id(&mut self) -> ParcelId {
        self.uploads += 1;
        ParcelId { origin: self.acked_by()[0].incarnation, serial: self.uploads }
    }

    pub fn file(&mut self) -> NewFile {
        NewFile { id: FileId(self.upload_id()), pages: 1, bytes: 1, acked_by: self.acked_by() }
    }

    pub fn segment(&mut self, keys: Range<u64>, bytes: u64) -> NewSegment {
        let file = self.file();
        (Segment::new(file.id, 1, 1, keys.start..=keys.end - 1, bytes), vec![file])
    }

    pub fn record(&mut self, id: String, checked_below: u64) -> Command {
        let batch = NewBatch {
            id,
            rows: 250_000,
            dropped: 0,
            fingerprint: u64::MAX,
            is_resent: false,
            aliases: Vec::new(),
            source: 0,
            key: 0,
        };
        let (sim, parcel, acked_by) = (self.sim, self.upload_id(), self.acked_by());
        Command::AddParcel(Box::new(Manifest {
            sim,
            parcel,
            batches: vec![batch],
            booking: Default::default(),
            checked_below,
            acked_by,
            sender: None,
        }))
    }

    /// A commit of the head whose blocks are on every node.
    pub fn commit_everywhere(&self) -> Commit {
        let (_, head) = self.cluster.ledger().head(self.sim).unwrap();
        let everywhere = || self.acked_by().iter().map(|it| it.node).collect();
        let blocks = 0..self.cluster.ledger().plan_of(head).unwrap().assignments.len();
        let summary = Summary { statistics: vec![1 << 60; 3], ..Summary::default() };
        Commit {
            has_differences: false,
            summary,
            checks: Default::default(),
            busiest_ms: 2000,
            exceptions: blocks.map(|at| (at, everywhere())).collect(),
            block_digests: Vec::new(),
            readings: vec![0; self.simulation().reading_bytes()].into(),
        }
    }

    pub fn cycle(&mut self, batches: u64) {
        let (sim, first) = (self.sim, self.simulation().next_sequence);
        let until = self.simulation().until + ITERATIONS;
        let records = (first..first + batches).map(|n| self.record(format!("{n:032}"), first));
        let commands = records.chain([Command::Run { sim, until }]).collect();
        let outcomes = self.cluster.append(&self.cluster.entry(Vec::new(), commands));
        assert!(outcomes.iter().all(Result::is_ok));

        let (run, commit) = (self.cluster.ledger().head(sim).unwrap().0, self.commit_everywhere());
        let iteration = |k| {
            let open = Decision::Open { run, chain_blocks: 0 };
            [open, Decision::StartIterations(run, k), Decision::Commit(run, commit.clone())]
        };
        let decisions = (until - ITERATIONS + 1..=until).flat_map(iteration).collect();
        self.cluster.append(&self.cluster.entry(decisions, Vec::new()));
        self.update_tables();
    }

    /// Seals and merges all that is due.
    pub fn update_tables(&mut self) {
        while let Some(change) = self.due_change() {
            self.cluster.command(Command::UpdateLsm(self.sim, Box::new(change))).unwrap();
        }
    }

    /// What a node would propose next. Each record counts as one byte.
    pub fn due_change(&mut self) -> Option<LsmChange> {
        let config = LsmConfig::default();
        if let Some(sequences) = config.due_batches(self.simulation()) {
            let count = sequences.end - sequences.start;
            let (ids, batches) =
                (self.segment(0..u64::MAX, count), self.segment(sequences.clone(), count));
            self.sealed += 2 * count;
            return Some(LsmChange::SealBatches { sequences, ids, batches });
        }
        if let Some(iterations) = config.due_commits(self.simulation()) {
            let commits = self.segment(iterations.clone(), iterations.end - iterations.start);
            self.sealed += commits.0.bytes;
            return Some(LsmChange::SealCommits { iterations, commits });
        }
        let (table, [old, new]) = config.due_merge(self.simulation())?;
        let output = self.segment(
            *old.keys.start()..new.last_visible_key + 1,
            old.visible_bytes() + new.visible_bytes(),
        );
        self.merged += output.0.bytes;
        Some(LsmChange::Merge { table, inputs: [old.file, new.file], output })
    }

    /// The ledger's largest size in the last cycles of that many more days.
    fn run_for(&mut self, days: u64, batches: u64) -> usize {
        (0..days * CYCLES_IN_A_DAY - 4).for_each(|_| self.cycle(batches));
        let size = |_| (self.cycle(batches), self.cluster.encoded_bytes()).1;
        (0..4).map(size).max().unwrap()
    }

    pub fn fork(&mut self, name: String) -> SimId {
        let parent = self.simulation();
        let fork = Fork {
            parent: parent.id,
            iteration: parent.until,
            name,
            without: Vec::new(),
            later_batches: false,
            definition: (*parent.definition).clone(),
        };
        match self.cluster.command(Command::Fork(Box::new(fork), Vec::new(), None)) {
            Ok(Applied::Simulation(child)) => child,
            other => panic!("a fork gave {other:?}"),
        }
    }
}

pub fn definition(module_bytes: usize) -> Definition {
    let fields =
        |names: &[&str]| Schema(names.iter().map(|&name| Field::new(name, Dtype::F4)).collect());
    let model = Model {
        state: fields(&["t"]),
        observation: fields(&["z", "y", "x"]),
        transition: Vec::new(),
        reach: Reach { emit: [0; 3], read: [0; 3], neighbours: [0; 3] },
        lifetime: Some(ITERATIONS),
        ordered: false,
        statistics: Vec::new(),
        reads_statistics: false,
        takes_outside: false,
        kinds: Vec::new(),
        interface: 3,
        diagnostics: Schema::default(),
        stages: None,
        seed: 0,
        module: vec![1; module_bytes].into(),
        source: <_>::default(),
    };
    let mut definition = Definition {
        grid: Grid::new([1, 1, 8], [false; 3]).unwrap(),
        model,
        stored_module: None,
        keep_every: None,
        verifies_all: false,
        retention: 100,
        dimensions: 1,
        readers: vec!["ada".into()],
        priority: 1,
        owner: "admin".into(),
        attributes: String::new(),
    };
    definition.take_module();
    definition
}

/// Not one value may be added. The bytes still grow, because larger numbers need more of them.
fn assert_the_size_is_the_same_after_thirty_days(batches: u64) {
    let mut forecast = Forecast::new(1);
    let mut age = |days| (forecast.run_for(days, batches), forecast.cluster.encoded_values());
    let ((first, first_values), (last, last_values)) = (age(1), age(29));
    let rewrites = forecast.merged as f64 / forecast.sealed as f64;
    println!(
        "{first} B after a day, {last} B after 30; each record was rewritten {rewrites:.1} times"
    );
    assert_eq!(forecast.simulation().next_sequence, 30 * CYCLES_IN_A_DAY * batches);
    assert_eq!(last_values, first_values);
    assert!(last < first * 11 / 10, "{first} B grew to {last} B");
    // Two numbers gain a byte for each of two cycles' batches, and a few others do.
    assert!(last < first + 4 * batches as usize + 500, "{first} B grew to {last} B");
    assert!(rewrites < 30.0, "merges write each record {rewrites} times");
}

#[test]
fn the_size_is_the_same_after_thirty_days_as_after_one() {
    assert_the_size_is_the_same_after_thirty_days(40);
}

#[test]
#[ignore = "26 million batches; `make soak` runs it"]
fn the_size_is_the_same_after_thirty_days_of_1200_batches_a_cycle() {
    assert_the_size_is_the_same_after_thirty_days(1200);
}

#[test]
fn a_file_is_recorded_only_with_all_its_copies() {
    let mut forecast = Forecast::new(1);
    let initial = &forecast.cluster.ledger().checkpoints[&forecast.simulation().base];
    let plan = stratus_planner::Plan::clone(initial.plan());
    for copies in 0..=3 {
        let (name, definition) = ("second".into(), Box::new(definition(1)));
        let mut module = forecast.file();
        module.acked_by.truncate(copies);
        let file = module.id;
        let create =
            Command::Create { name, definition, module, plan: plan.clone(), restore: None };
        let outcome = forecast.cluster.command(create);
        assert_eq!(outcome.is_ok(), copies == 3, "{copies} copies gave {outcome:?}");
        assert_eq!(forecast.cluster.ledger().files.contains_key(&file), copies == 3);
    }
}

#[test]
fn a_fork_copies_neither_its_parents_ids_nor_its_module() {
    let mut forecast = Forecast::new(8 << 20);
    let before = forecast.run_for(1, 40);
    let files = forecast.cluster.ledger().files.len();
    (0..100).for_each(|n| _ = forecast.fork(n.to_string()));
    assert!(forecast.cluster.encoded_bytes() < before + 100 * 1000);
    assert_eq!(forecast.cluster.ledger().files.len(), files);
}

#[test]
fn forks_keep_no_segments_that_their_parent_has_merged() {
    let mut forecast = Forecast::new(1);
    for n in 0..100 {
        (0..3).for_each(|_| forecast.cycle(40));
        forecast.fork(n.to_string());
    }
    assert_eq!(forecast.cluster.ledger().files.len(), forecast.simulation().files().count());
}

#[test]
fn a_long_line_of_forks_lists_few_segments() {
    let mut forecast = Forecast::new(1);
    for generation in 0..100 {
        (0..3).for_each(|_| forecast.cycle(40));
        let (parent, child) = (forecast.sim, forecast.fork(generation.to_string()));
        forecast.cluster.command(Command::Delete(parent)).unwrap();
        forecast.sim = child;
    }
    forecast.cycle(40);
    let most = 2 * LsmConfig::default().max_segments;
    assert!(forecast.simulation().lsm[Table::Ids].all.len() <= most);
    assert!(forecast.cluster.ledger().files.len() <= 2 * most + 1);
}
