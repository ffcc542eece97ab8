//! Compresses rows for a link, without loss. Disks and memory have them plain.
//!
//! Rows are transposed so that equal places of each are together, as in Blosc and Parquet's
//! `BYTE_STREAM_SPLIT`, and Zstandard codes each such plane with a table of its own. In sorted rows,
//! the high bytes of origins and positions then nearly vanish. Low bytes are noise, and are copied.

use std::io::{self, Read, Write};

use bytes::Bytes;

use super::settings::{CODED_MEMORY_DIVISOR, STRIPE_BYTES};
use crate::NodeId;
use crate::context::Context;
use crate::message::RowCoding;

/// Whether `bytes` of rows are worth coding between this node and `peer`, and both have the memory.
pub(super) fn is_worth_coding(cx: &Context, peer: NodeId, bytes: u64) -> bool {
    let memory_bytes = cx.ledger().member(peer).memory_bytes.min(cx.pool.limit_bytes());
    is_over_link(cx, peer)
        && (cx.config.min_prefetch_bytes..=memory_bytes / CODED_MEMORY_DIVISOR).contains(&bytes)
}

/// Whether messages to `peer` leave this computer.
pub(super) fn is_over_link(cx: &Context, peer: NodeId) -> bool {
    cx.ledger().member(peer).address.ip() != cx.config.address.ip()
}

fn stripe_bytes(row_bytes: usize) -> usize {
    STRIPE_BYTES.next_multiple_of(row_bytes)
}

pub(super) fn encode(rows: &[u8], row_bytes: usize) -> Bytes {
    let write = || -> io::Result<Vec<u8>> {
        let mut coder = zstd::Encoder::new(Vec::with_capacity(rows.len()), 1)?;
        coder.set_pledged_src_size(Some(rows.len() as u64))?;
        let mut plane = Vec::new();
        for stripe in rows.chunks(stripe_bytes(row_bytes)) {
            for place in 0..row_bytes {
                plane.clear();
                plane.extend(stripe.chunks_exact(row_bytes).map(|row| row[place]));
                coder.write_all(&plane)?;
                coder.flush()?;
            }
        }
        coder.finish()
    };
    write().expect("whole rows are written to memory").into()
}

/// `None` unless `coded` has exactly the rows that `coding` describes, and they fit in memory.
pub(crate) async fn decode_rows(cx: &Context, coded: Bytes, coding: RowCoding) -> Option<Bytes> {
    (coding.bytes as u64 <= cx.pool.limit_bytes()).then_some(())?;
    cx.compute_urgent(move || decode(&coded, coding)).await
}

fn decode(coded: &[u8], RowCoding { row_bytes, bytes }: RowCoding) -> Option<Bytes> {
    ((1..=bytes).contains(&row_bytes) && bytes.is_multiple_of(row_bytes)).then_some(())?;
    let mut decoder = zstd::Decoder::with_buffer(coded).ok()?;
    let (mut rows, mut plane) = (vec![0; bytes], Vec::new());
    for stripe in rows.chunks_mut(stripe_bytes(row_bytes)) {
        plane.resize(stripe.len() / row_bytes, 0);
        for place in 0..row_bytes {
            decoder.read_exact(&mut plane).ok()?;
            stripe.chunks_exact_mut(row_bytes).zip(&plane).for_each(|(row, &it)| row[place] = it);
        }
    }
    (decoder.read(&mut [0]).ok()? == 0).then(|| rows.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows(count: u32) -> Vec<u8> {
        let row = |n: u32| [7, n / 9, twox_hash::XxHash3_64::oneshot(&n.to_le_bytes()) as u32];
        (0..count).flat_map(row).flat_map(u32::to_le_bytes).collect()
    }

    #[test]
    fn rows_come_back_whole_and_cost_little_more_than_their_noise() {
        for count in [1, 5, stripe_bytes(12) / 12, 200_001] {
            let rows = rows(count as u32);
            let coded = encode(&rows, 12);
            assert!(coded.len() < 100 + count * 9 / 2, "{} bytes for {count} rows", coded.len());
            assert!(
                decode(&coded, RowCoding { row_bytes: 12, bytes: rows.len() }).unwrap() == rows
            );
        }
    }

    #[test]
    fn a_body_of_another_size_is_refused() {
        let coded = encode(&rows(100), 12);
        for (row_bytes, bytes) in [(12, 1188), (12, 1212), (0, 1200), (7, 1200), (12, 0)] {
            assert_eq!(decode(&coded, RowCoding { row_bytes, bytes }), None);
        }
        assert_eq!(decode(&coded[..200], RowCoding { row_bytes: 12, bytes: 1200 }), None);
    }
}
