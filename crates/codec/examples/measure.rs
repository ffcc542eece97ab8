//! Measures the codec on saved iterations of one block of four float32 fields.
//!
//!     cargo run --release -p stratus-codec --example measure -- PLANES COPIES FILE...
//!
//! Each file is one iteration's cells, oldest first, and together they make one chain. COPIES of
//! the block are coded in turn, as a node's blocks are, so with enough of them no past is cached.

use std::error::Error;
use std::time::{Duration, Instant};

use stratus_codec::{MAX_PAST, decode, decode_chain, encode};
use stratus_grid::{Cells, Dtype, Field, Region, Schema};

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let value = work();
    *total += start.elapsed();
    value
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let mut number = || arguments.next().and_then(|it| it.parse::<usize>().ok());
    let (planes, copies) = number().zip(number()).ok_or("usage: measure PLANES COPIES FILE...")?;
    let schema = Schema(vec![Field::new("", Dtype::F4); 4]);
    let mut pasts = [vec![Vec::<Cells>::new(); copies], vec![Vec::new(); copies]];
    let (mut chain, mut times) = (Vec::new(), [Duration::ZERO; 3]);
    for path in arguments {
        let bytes = std::fs::read(path)?;
        let high = [planes, 1, bytes.len() / schema.bytes() / planes].map(|length| length as u32);
        let region = Region { low: [0; 3], high };
        let mut coded = Default::default();
        let [runner, holder] = &mut pasts;
        for (sent, received) in runner.iter_mut().zip(holder) {
            let cells = Cells::new(region, bytes.clone());
            coded = timed(&mut times[0], || encode(&cells, &schema, sent));
            let copy = timed(&mut times[1], || decode(&coded, region, &schema, received))?;
            for (past, cells) in [(sent, cells), (received, copy)] {
                past.insert(0, cells);
                past.truncate(MAX_PAST);
            }
        }
        chain.push(coded);
    }
    let region = pasts[0][0][0].region();
    let end = timed(&mut times[2], || decode_chain(&chain, region, &schema, &[]))?;
    assert!(end == pasts[0][0] && end == pasts[1][0]);
    times[2] *= copies as u32;
    let cells = region.volume() as f64;
    let sizes = Vec::from_iter(chain.iter().map(|coded| coded.len() as f64 / cells));
    println!("bytes a cell: {:.2}; {sizes:.2?}", sizes.iter().sum::<f64>() / sizes.len() as f64);
    let [encoding, one, all] =
        times.map(|time| time.as_nanos() as f64 / cells / (chain.len() * copies) as f64);
    println!("ns a cell: {encoding:.1} to encode, {one:.1} to decode, {all:.1} in a chain");
    Ok(())
}
