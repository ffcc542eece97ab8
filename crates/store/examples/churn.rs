//! Measures the store under the load of a cycle: many processes, each flushing its share of two
//! copies of the state every iteration and releasing the iteration before last.
//!
//!     cargo run --release -p stratus-store --example churn -- FOLDER PROCESSES MEGABYTES
//!
//! MEGABYTES is written by all the processes together each iteration. Writes are pipelined unless
//! the program is confined to one core.

use std::error::Error;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;

use bytes::Bytes;
use stratus_store::{FileDisk, Record, Store};

const WARM_UP_ITERATIONS: usize = 3;
const ITERATIONS: usize = 20;
const RECORDS_IN_A_GROUP: usize = 16;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [folder, processes, megabytes, member @ ..] = &arguments[..] else {
        return Err("usage: churn FOLDER PROCESSES MEGABYTES".into());
    };
    let processes: usize = processes.parse()?;
    if let [member] = member {
        let share_bytes = megabytes.parse::<usize>()? * 1_000_000 / processes;
        return churn(&Path::new(folder).join(member), share_bytes);
    }
    let mut members = Vec::new();
    for member in 0..processes {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(&arguments).arg(member.to_string());
        members.push(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
    }
    for output in members.iter_mut().filter_map(|member| member.stdout.take()) {
        BufReader::new(output).read_line(&mut String::new())?;
    }
    let start = Instant::now();
    members.iter_mut().for_each(|member| drop(member.stdin.take()));
    for member in &mut members {
        assert!(member.wait()?.success());
    }
    println!("{:.3} s an iteration", start.elapsed().as_secs_f64() / ITERATIONS as f64);

    let start = Instant::now();
    let (_, found) = Store::open(FileDisk::open(&Path::new(folder).join("0"))?, 0, u64::MAX)?;
    let megabytes = found.iter().map(|entry| entry.bytes).sum::<u64>() / 1_000_000;
    println!("{:.3} s to open a store of {megabytes} MB", start.elapsed().as_secs_f64());
    (0..processes)
        .try_for_each(|member| std::fs::remove_file(Path::new(folder).join(member.to_string())))?;
    Ok(())
}

fn churn(path: &Path, share_bytes: usize) -> Result<(), Box<dyn Error>> {
    let (store, _) = Store::open(FileDisk::open(path)?, 0, u64::MAX)?;
    if std::thread::available_parallelism()?.get() > 1 {
        store.pipeline_writes();
    }
    let mut payload = vec![0; share_bytes / RECORDS_IN_A_GROUP];
    fastrand::fill(&mut payload);
    let payload = Bytes::from(payload);
    let names = |iteration: usize| {
        (0..RECORDS_IN_A_GROUP).map(move |block| format!("{iteration}/{block}").into_bytes())
    };
    for iteration in 0..WARM_UP_ITERATIONS + ITERATIONS {
        if iteration == WARM_UP_ITERATIONS {
            println!("ready");
            std::io::stdin().read_to_end(&mut Vec::new())?;
        }
        let record = |name| Record { name, label: vec![], payload: payload.clone() };
        store.write(&names(iteration).map(record).collect::<Vec<_>>())?;
        iteration.checked_sub(2).into_iter().flat_map(names).for_each(|name| store.release(&name));
    }
    Ok(())
}
