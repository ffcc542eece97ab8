//! What a link costs: `cargo run --release -p stratus-rpc --example cost`.
//!
//! Both ends run on one thread, so each figure is the CPU time of the two together, the kernel's
//! included, and other load on the machine matters little.

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cpu_time::ProcessTime;
use stratus_rpc::{Arrival, Authority, Config, Lane, Link};
use tokio::sync::mpsc::Receiver;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// Asks for an answer of `bytes` bytes.
fn question(bytes: usize) -> Vec<u8> {
    (bytes as u64).to_le_bytes().to_vec()
}

async fn answer(mut arrivals: Receiver<Arrival>) {
    let block = Bytes::from(vec![7; 64 << 20]);
    while let Some(arrival) = arrivals.recv().await {
        if let Arrival::Question(question, responder) = arrival
            && let Ok(bytes) = question[..].try_into()
        {
            responder.answer(block.slice(..u64::from_le_bytes(bytes) as usize));
        }
    }
}

async fn per_call(caller: &Link, callee: &Link, bytes: usize, at_once: usize) -> Result {
    let rounds = ((2 << 30) / (bytes + 40_000) / at_once) as u32;
    let start = ProcessTime::now();
    for _ in 0..rounds {
        let call = |_| caller.call(callee.address(), Lane::Bulk, question(bytes));
        for call in Vec::from_iter((0..at_once).map(call)) {
            call.await?;
        }
    }
    let each = start.elapsed() / rounds / at_once as u32;
    let rate = bytes as f64 / each.as_secs_f64() / 1e9;
    println!("{bytes:>9} B, {at_once:>2} at once: {each:>10.1?} a call, {rate:.2} GB a CPU second");
    Ok(())
}

async fn behind_copies(caller: &Link, callee: &Link, lane: Lane, bytes: usize) -> Result {
    let call = |lane, bytes| caller.call(callee.address(), lane, question(bytes));
    let _copies = Vec::from_iter((0..64).map(|_| call(Lane::Bulk, 64 << 20)));
    let mut waits: Vec<Duration> = Vec::new();
    for _ in 0..200 {
        let start = Instant::now();
        call(lane, bytes).await?;
        waits.push(start.elapsed());
    }
    let mean = waits.iter().sum::<Duration>() / 200;
    println!("{bytes} B on {lane:?} behind 64 MiB copies: {mean:.1?} a call");
    Ok(())
}

fn resident_bytes() -> Result<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm")?;
    Ok(pages.split(' ').nth(1).ok_or("no resident size")?.parse::<usize>()? * 4096)
}

async fn per_connection(config: &Config, callee: &Link) -> Result {
    let callers: Vec<_> = (0..300).map(|_| Link::bind(config)).collect::<std::io::Result<_>>()?;
    let (start, before) = (ProcessTime::now(), resident_bytes()?);
    for (caller, _) in &callers {
        caller.call(callee.address(), Lane::Bulk, question(20_000)).await?;
    }
    let (each, bytes) = (start.elapsed() / 300, (resident_bytes()? - before) / 300);
    println!("a new connection: {each:.1?}, {bytes} B of memory");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result {
    let config = Config::new("127.0.0.1:0".parse()?, Authority::generate()?, 1);
    let (caller, _) = Link::bind(&config)?;
    let (callee, arrivals) = Link::bind(&config)?;
    tokio::spawn(answer(arrivals));
    caller.call(callee.address(), Lane::Bulk, question(0)).await?;
    per_connection(&config, &callee).await?;
    for (bytes, at_once) in [(20, 1), (20, 16), (10_000, 4), (200_000, 1), (4_000_000, 1)] {
        per_call(&caller, &callee, bytes, at_once).await?;
    }
    behind_copies(&caller, &callee, Lane::Control, 20).await?;
    behind_copies(&caller, &callee, Lane::Bulk, 20_000).await
}
