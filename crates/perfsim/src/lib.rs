//! The main job at full size, in simulated time: the real protocol and planner, with modelled costs.
//!
//! The grid, its blocks and their halos are the real ones, but a cell has no fields, and one row
//! stands for 500 observations. So nodes send every message that they would, and move almost no
//! data. [`Costs`] gives each job, message and record the time that it would take at full size.
//!
//! ```console
//! make scale ARGS="--nodes 400 --scenario forecast-day"
//! ```
//!
//! It does not model elections, a shortage of memory, or lost packets. A rule
//! that goes by the length of a payload sees a tiny one. Answers are checked by the other mode.

mod clients;
mod cluster;
mod costs;
mod day;
mod figures;
mod log;
mod machine;
mod network;
mod nodes;
mod senders;
mod speeds;
mod storm;

use serde::Serialize;

pub use costs::Costs;
pub use day::run;
pub use figures::{Cycle, Figures, Reads, Times};

const NODES_PER_THREAD: usize = 25;

/// What to simulate.
#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct Options {
    /// How many one-core machines there are.
    #[arg(long, default_value_t = 400, value_parser = at_least(3))]
    pub nodes: usize,
    /// Make the job a real load for this many machines; 400 is full size
    /// [default: as many as there are, or 400 from 300 up]
    #[arg(long, value_parser = at_least(1))]
    pub load: Option<usize>,
    /// What happens besides the job.
    #[arg(long, default_value = "calm")]
    pub scenario: Scenario,
    /// How many cycles it happens in [default: 5 on a forecast day, or else 1]
    #[arg(long, value_parser = at_least(1))]
    pub cycles: Option<usize>,
    /// Places the storm, and picks machines from the recorded trace.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Give every machine the median speed.
    #[arg(long)]
    pub equal_machines: bool,
    /// How many threads to use, which changes no figure [default: one for every 25 nodes]
    #[arg(long, value_parser = at_least(1))]
    #[serde(skip)]
    pub threads: Option<usize>,
    /// Print the leader's decisions.
    #[arg(long)]
    #[serde(skip)]
    pub log: bool,
    /// Print every event and effect on this machine. The leader's is 0.
    #[arg(long, value_name = "MACHINE")]
    #[serde(skip)]
    pub trace: Option<usize>,
}

/// The benchmark's scenarios. All but the first two begin with a calm cycle, to compare with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// No faults.
    Calm,
    /// A slow node and 40 readers; in each cycle, the busiest node loses its disk.
    ForecastDay,
    /// One node is stopped for 90 ms in every 100.
    SlowNode,
    /// One disk manages 5 MiB/s.
    SlowDisk,
    /// One link manages 60 Mbit/s.
    SlowLink,
    /// The busiest node is paused for 60 s.
    LongPause,
    /// At every commit another node is paused, for two calm iterations' time.
    RotatingPause,
    /// Both holders of a block are destroyed at iteration 47.
    LostBlock,
}

impl Options {
    /// The scenario on this many machines of the recorded speeds.
    pub fn new(nodes: usize, scenario: Scenario, seed: u64) -> Options {
        let (load, cycles, equal_machines, threads, log, trace) = Default::default();
        Options { nodes, load, scenario, cycles, seed, equal_machines, threads, log, trace }
    }

    fn threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.threads.unwrap_or(self.nodes.div_ceil(NODES_PER_THREAD).min(cores))
    }

    fn load(&self) -> usize {
        self.load.unwrap_or(if self.nodes < 300 { self.nodes } else { 400 })
    }
}

fn at_least(min: u64) -> clap::builder::RangedU64ValueParser<usize> {
    clap::builder::RangedU64ValueParser::new().range(min..=u16::MAX.into())
}
