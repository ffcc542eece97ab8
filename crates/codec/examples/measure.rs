//! Measures the codec on saved iterations of one block of four float32 fields.
//!
//!     cargo run --release -p stratus-codec --example measure -- CODING PLANES COPIES DEPTH FILE...
//!
//! Each file is one iteration's cells, oldest first, and together they make one chain. Each is coded
//! against DEPTH earlier ones. COPIES of the block are coded in turn, as a node's blocks are, so
//! with enough of them only the planes that a step has just read and written are cached.

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use stratus_codec::{Coding, Encoder, decode, decode_chain};
use stratus_grid::{Cells, Dtype, Field, Region, Schema};

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let value = work();
    *total += start.elapsed();
    value
}

/// Makes `bytes` a plane at a time, as a step does. Only the coding is added to `time`.
fn step(
    bytes: &[u8],
    (coding, region, schema): (Coding, Region, &Schema),
    past: &[Cells],
    time: &mut Duration,
) -> (Cells, Bytes) {
    let mut encoder = timed(time, || Encoder::new(coding, region, schema, past.to_vec()));
    let (mut pending, mut offset) = (Vec::new(), 0);
    for plane in bytes.chunks(bytes.len() / region.extent()[0] as usize) {
        black_box(past.first().map(|old| old.bytes()[offset..][..plane.len()].to_vec()));
        offset += plane.len();
        pending.extend_from_slice(plane);
        pending.drain(..timed(time, || encoder.advance(&pending)));
    }
    timed(time, || encoder.finish())
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let coding = match arguments.next().as_deref() {
        Some("compact") => Coding::Compact,
        Some("quick") => Coding::Quick,
        Some("shallow") => Coding::Shallow,
        _ => return Err("the coding is compact, quick or shallow".into()),
    };
    let mut number = || {
        let number = arguments.next().and_then(|it| it.parse::<usize>().ok());
        number.ok_or("usage: measure CODING PLANES COPIES DEPTH FILE...")
    };
    let (planes, copies, depth) = (number()?, number()?, number()?);
    let schema = Schema(vec![Field::new("", Dtype::F4); 4]);
    let mut pasts = vec![Vec::<Cells>::new(); copies];
    let (mut chain, mut times) = (Vec::new(), [Duration::ZERO; 3]);
    for path in arguments {
        let bytes = std::fs::read(path)?;
        let high = [planes, 1, bytes.len() / schema.bytes() / planes].map(|length| length as u32);
        let region = Region { low: [0; 3], high };
        let step = |past: &Vec<Cells>| step(&bytes, (coding, region, &schema), past, &mut times[0]);
        let made = Vec::from_iter(pasts.iter().map(step));
        chain.push(made[0].1.clone());
        for (past, (cells, coded)) in pasts.iter_mut().zip(made) {
            assert!(timed(&mut times[1], || decode(&coded, region, &schema, past))? == cells);
            past.insert(0, cells);
            past.truncate(depth);
        }
    }
    let region = pasts[0][0].region();
    let end = timed(&mut times[2], || decode_chain(&chain, region, &schema, &[]))?;
    assert!(end[0] == pasts[0][0]);
    times[2] *= copies as u32;
    let cells = region.volume() as f64;
    let sizes = Vec::from_iter(chain.iter().map(|coded| coded.len() as f64 / cells));
    let [encoding, one, all] =
        times.map(|time| time.as_nanos() as f64 / cells / (chain.len() * copies) as f64);
    println!("ns a cell: {encoding:.2} to encode, {one:.2} to decode, {all:.2} in a chain");
    println!("bytes a cell: {:.3}; {sizes:.2?}", sizes.iter().sum::<f64>() / sizes.len() as f64);
    Ok(())
}
