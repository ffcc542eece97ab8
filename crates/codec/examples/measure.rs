//! Measures the codec on saved iterations of one block of four float32 fields.
//!
//!     cargo run --release -p stratus-codec --example measure -- CHAIN FILE...
//!
//! Each file is one iteration's cells, oldest first. Every CHAIN-th is coded with no past.

use std::error::Error;
use std::time::{Duration, Instant};

use stratus_codec::{HISTORY, decode_chain, encode};
use stratus_grid::{Cells, Dtype, Field, Region, Schema};

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let chain: usize = arguments.next().ok_or("usage: measure CHAIN FILE...")?.parse()?;
    let schema = Schema(vec![Field { name: String::new(), dtype: Dtype::F4 }; 4]);
    let mut iterations = Vec::new();
    for path in arguments {
        let bytes = std::fs::read(path)?;
        let region = Region { low: [0; 3], high: [1, 1, (bytes.len() / schema.bytes()) as u32] };
        iterations.push(Cells::new(region, bytes));
    }
    let values = iterations.iter().map(|cells| cells.bytes().len() / 4).sum::<usize>() as f64;
    let (mut coded_bytes, mut encoding, mut decoding) = (0, Duration::ZERO, Duration::ZERO);
    for chain in iterations.chunks(chain) {
        let past = |index: usize| -> Vec<_> {
            chain[..index].iter().rev().take(HISTORY).cloned().collect()
        };
        let start = Instant::now();
        let coded: Vec<_> = (0..).zip(chain).map(|(k, it)| encode(it, &schema, &past(k))).collect();
        encoding += start.elapsed();
        let start = Instant::now();
        let decoded = decode_chain(&coded, chain[0].region(), &schema, &[])?;
        decoding += start.elapsed();
        assert_eq!(decoded, past(chain.len()));
        coded_bytes += coded.iter().map(|coded| coded.len()).sum::<usize>();
    }
    let [encoding, decoding] = [encoding, decoding].map(|time| time.as_nanos() as f64 / values);
    let bits = coded_bytes as f64 * 8.0 / values;
    println!("a value: {bits:.2} bits, {encoding:.2} ns to encode, {decoding:.2} ns to decode");
    Ok(())
}
