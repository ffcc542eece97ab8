//! Finding the whole records on a disk, in one pass from its start to its end.

use std::collections::BTreeMap;

use crate::disk::Buffer;
use crate::piece::{self, Piece, Place, Stamp};
use crate::space::Extent;
use crate::{Disk, Entry, PAGE_BYTES, superblock};

/// Twice the longest piece, so that a piece cut by one window is whole in the next.
const WINDOW_PAGES: u64 = 2 * piece::MAX_PAGES;

/// What a disk holds.
pub struct Recovered {
    /// The newest whole writing of each name.
    pub records: BTreeMap<Vec<u8>, (Entry, Place)>,
    /// A sequence number beyond any that was seen.
    pub next_sequence: u64,
}

/// The sound pieces of one writing, by their offsets in its payload.
struct Writing {
    entry: Entry,
    found_bytes: u64,
    extents: BTreeMap<u64, Extent>,
}

/// Reads the first `end` pages of `disk`.
pub fn recover(disk: &dyn Disk, secret: u128, end: u64) -> Recovered {
    let mut writings = BTreeMap::<Stamp, Writing>::new();
    each_piece(disk, secret, end, |piece, extent| {
        let writing = writings.entry(piece.stamp).or_insert_with(|| {
            let (name, label) = (piece.name.to_vec(), piece.label.to_vec());
            let entry = Entry { name, label, bytes: piece.total_bytes };
            Writing { entry, found_bytes: 0, extents: BTreeMap::new() }
        });
        writing.found_bytes += piece.part.len() as u64;
        writing.extents.insert(piece.offset, extent);
    });
    let next_sequence = writings.last_key_value().map_or(0, |(stamp, _)| stamp.sequence + 1);
    let mut records = BTreeMap::new();
    for (stamp, Writing { entry, found_bytes, extents }) in writings {
        if found_bytes == entry.bytes {
            let place = Place { stamp, extents: extents.into_values().collect() };
            records.insert(entry.name.clone(), (entry, place));
        }
    }
    Recovered { records, next_sequence }
}

fn each_piece(disk: &dyn Disk, secret: u128, end: u64, mut found: impl FnMut(Piece, Extent)) {
    let mut buffer = Buffer::default();
    let mut page = superblock::PAGES;
    while page < end {
        let window = Extent { first: page, pages: WINDOW_PAGES.min(end - page) };
        let bytes = buffer.pages(window.pages);
        read_what_can_be_read(disk, page, bytes);
        while page < window.end() {
            let rest = &bytes[(page - window.first) as usize * PAGE_BYTES..];
            let claimed = piece::claimed_pages(secret, rest);
            if claimed.is_some_and(|pages| page + pages > window.end()) && window.end() < end {
                break;
            }
            // The pages that an unsound piece claims may since have gone to other records.
            let piece = Piece::verify(secret, page, rest);
            let extent = Extent { first: page, pages: piece.as_ref().map_or(1, Piece::pages) };
            if let Some(piece) = piece {
                found(piece, extent);
            }
            page = extent.end();
        }
    }
}

/// A bad sector costs only the record that it is in.
fn read_what_can_be_read(disk: &dyn Disk, first: u64, bytes: &mut [u8]) {
    if disk.read(first, bytes).is_err() {
        for (page, bytes) in (first..).zip(bytes.chunks_mut(PAGE_BYTES)) {
            if disk.read(page, bytes).is_err() {
                bytes.fill(0);
            }
        }
    }
}
