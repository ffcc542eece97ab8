//! The simulator's command line.

use std::process::ExitCode;
use std::time::SystemTime;

use clap::Parser;
use stratus_simulator::{simulate, sweep};

/// The allocator. With the system's allocator, a fifth of a run is spent allocating.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs simulated clusters through faults, and checks every promise. A seed replays a failure.
#[derive(Parser)]
struct Options {
    /// How many seeds to run.
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    /// The first seed [default: one that has not been run before]
    #[arg(long)]
    from: Option<u64>,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    /// Stop after this many failures.
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
    /// Run this one seed, and print every fault, event, effect and entry of the log.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "from", "jobs"])]
    trace: Option<u64>,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let violations = match options.trace {
        Some(seed) => Vec::from_iter(simulate(seed, true).err()),
        None => {
            let fresh = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
            let from = options.from.unwrap_or_else(fresh);
            let cores = || std::thread::available_parallelism().map_or(1, usize::from);
            println!("{} seeds from {from}", options.seeds);
            // Each failure is reported once, below, with its seed.
            std::panic::set_hook(Box::new(|_| {}));
            let sweep = sweep(
                from..from + options.seeds,
                options.jobs.unwrap_or_else(cores),
                options.max_failures,
            );
            sweep.marks.iter().for_each(|(mark, seeds)| println!("{seeds:7} in which {mark}"));
            sweep.violations
        }
    };
    violations.iter().for_each(|violation| println!("{violation}"));
    println!("{} failed", violations.len());
    if violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
