//! The command line of the simulator's full-size mode.

use std::error::Error;

use clap::Parser;
use serde_json::Value;
use stratus_perfsim::{Costs, Options, run};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the main job on a simulated cluster, and prints the benchmark's figures as one JSON line.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: Options,
    /// Start from the costs of the run on 357 machines, in place of the present ones.
    #[arg(long)]
    measured_costs: bool,
    /// Change one cost, as in `trigger_ns=90`.
    #[arg(long, value_name = "NAME=VALUE")]
    cost: Vec<String>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let base = if arguments.measured_costs { Costs::MEASURED } else { Costs::PRESENT };
    let mut costs = serde_json::to_value(base)?;
    for change in &arguments.cost {
        let (name, value) = change.split_once('=').ok_or("write a cost as NAME=VALUE")?;
        costs[name] = value.parse()?;
    }
    let figures = run(&arguments.options, &serde_json::from_value(costs)?);
    println!("{}", rounded(serde_json::to_value(figures)?));
    Ok(())
}

fn rounded(value: Value) -> Value {
    match value {
        Value::Object(fields) => fields.into_iter().map(|(name, it)| (name, rounded(it))).collect(),
        Value::Array(items) => items.into_iter().map(rounded).collect(),
        _ if value.is_f64() => value.as_f64().map(|it| (it * 1e3).round() / 1e3).into(),
        _ => value,
    }
}
