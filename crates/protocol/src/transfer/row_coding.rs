//! Compresses rows for a link, without loss. Disks and memory have them plain.
//!
//! Rows are transposed so that equal places of each are together, as in Blosc and Parquet's
//! `BYTE_STREAM_SPLIT`, and Zstandard codes each such plane with a table of its own. In sorted rows,
//! the high bytes of origins and positions then nearly vanish. Low bytes are noise, and are copied.

use std::array::from_fn;
use std::io;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, compress_bound, find_frame_compressed_size};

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

/// `None` unless `coded` has exactly the rows that `coding` describes, and they fit in memory.
pub(crate) async fn decode_rows(cx: &Context, coded: Bytes, coding: RowCoding) -> Option<Bytes> {
    (coding.bytes as u64 <= cx.pool.limit_bytes()).then_some(())?;
    cx.compute_urgent(move || decode(&coded, coding)).await
}

/// A row is whole words, so the transposition moves words, and divides them with vector instructions.
const WORD_BYTES: usize = 4;

fn stripe_bytes(row_bytes: usize) -> usize {
    STRIPE_BYTES.next_multiple_of(row_bytes)
}

pub(super) fn encode(rows: &[u8], row_bytes: usize) -> Bytes {
    let write = || -> io::Result<Vec<u8>> {
        // Runs and frequent bytes are all that there is to find, so the search is the shortest.
        let mut coder = Compressor::new(1)?;
        coder.set_parameter(CParameter::HashLog(6))?;
        coder.set_parameter(CParameter::MinMatch(7))?;
        let (mut coded, mut frame) = (Vec::with_capacity(rows.len()), Vec::new());
        for stripe in rows.chunks(stripe_bytes(row_bytes)) {
            for place in (0..row_bytes).step_by(WORD_BYTES) {
                let word = |row: &[u8]| *row[place..].first_chunk().expect("a row is whole words");
                let words = Vec::from_iter(stripe.chunks_exact(row_bytes).map(word));
                for shift in [0, 8, 16, 24] {
                    let bytes = words.iter().map(|&word| (u32::from_le_bytes(word) >> shift) as u8);
                    frame.reserve(compress_bound(words.len()));
                    coder.compress_to_buffer(&Vec::from_iter(bytes), &mut frame)?;
                    coded.append(&mut frame);
                }
            }
        }
        Ok(coded)
    };
    write().expect("each frame has room").into()
}

fn decode(mut coded: &[u8], RowCoding { row_bytes, bytes }: RowCoding) -> Option<Bytes> {
    let are_words = (1..=bytes).contains(&row_bytes) && row_bytes.is_multiple_of(WORD_BYTES);
    (are_words && bytes.is_multiple_of(row_bytes)).then_some(())?;
    let (mut decoder, mut rows) = (Decompressor::new().ok()?, vec![0; bytes]);
    for stripe in rows.chunks_mut(stripe_bytes(row_bytes)) {
        let count = stripe.len() / row_bytes;
        let mut planes: [_; WORD_BYTES] = from_fn(|_| vec![0; count]);
        for place in (0..row_bytes).step_by(WORD_BYTES) {
            for plane in &mut planes {
                let frame = coded.split_off(..find_frame_compressed_size(coded).ok()?)?;
                let size = decoder.decompress_to_buffer(frame, &mut plane[..]).ok()?;
                (size == count).then_some(())?;
            }
            let [a, b, c, d] = planes.each_ref().map(|plane| &plane[..count]);
            let words = Vec::from_iter((0..count).map(|n| [a[n], b[n], c[n], d[n]]));
            for (row, word) in stripe.chunks_exact_mut(row_bytes).zip(&words) {
                row[place..][..WORD_BYTES].copy_from_slice(word);
            }
        }
    }
    coded.is_empty().then(|| rows.into())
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
            assert!(coded.len() < 200 + count * 9 / 2, "{} bytes for {count} rows", coded.len());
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
