//! Times the decoding of a storm batch, in this process and in a confined one.
//!
//!     cargo run --release -p stratus-http --example decode -- FILE...

use std::error::Error;
use std::time::Instant;

use bytes::Bytes;
use stratus_grid::{Dtype, Field, Grid, Schema};
use stratus_http::batch::{Decoder, Target, decode, run_decoder};
use stratus_protocol::SimId;

const REPEATS: usize = 41;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let paths: Vec<String> = std::env::args().skip(1).collect();
    if paths == ["--child"] {
        return Ok(run_decoder()?);
    }
    let names = ["z", "y", "x", "ez", "ey", "ex", "vr", "dbz"];
    let schema = Schema(names.map(|name| Field { name: name.into(), dtype: Dtype::F4 }).into());
    let target = Target { grid: Grid::new([100, 360, 560], [false; 3])?, dimensions: 3, schema };
    let decoder = Decoder::this_program("--child");
    for path in paths {
        let table = [Bytes::from(std::fs::read(&path)?)];
        let (mut here, mut apart) = (Vec::new(), Vec::new());
        for _ in 0..REPEATS {
            let started = Instant::now();
            decode(&target, table[0].clone())?;
            here.push(started.elapsed());
            let started = Instant::now();
            decoder.decode(SimId(0), &target, &table).await??;
            apart.push(started.elapsed());
        }
        here.sort();
        apart.sort();
        for (rank, index) in [("fastest", 0), ("median", REPEATS / 2)] {
            println!("{path}, {rank}: {:.2?} here, {:.2?} apart", here[index], apart[index]);
        }
    }
    Ok(())
}
