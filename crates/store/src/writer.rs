//! Pours a group of records into free extents, with one write for each extent.
//!
//! Small records share a write, and a large one is cut wherever an extent ends. Records that are
//! written together lie together and tend to be released together, which keeps holes large.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::disk::{Buffer, pages_for};
use crate::piece::{self, Piece, Place, Stamp};
use crate::space::{Extent, Space};
use crate::{Disk, Error, PAGE_BYTES, Record};

/// Less than this is not worth starting a thread for.
const MIN_PAGES_PER_WRITER: u64 = 256;

/// Where each byte of a group is to go.
pub struct Layout {
    /// One for each record.
    pub places: Vec<Place>,
    writes: Vec<(Extent, Vec<Cut>)>,
}

/// The part of a record's payload that makes one piece.
struct Cut {
    record: usize,
    bytes: std::ops::Range<usize>,
}

fn pages_from(record: &Record, offset: usize) -> u64 {
    pages_for(piece::header_bytes(&record.name, &record.label) + record.payload.len() - offset)
}

impl Layout {
    /// Takes room for all of `records` from `space`, or for none. They are stamped from `first` on.
    pub fn new(
        records: &[Record],
        first: Stamp,
        space: &mut Space,
        limit_pages: u64,
    ) -> Result<Layout, Error> {
        let stamps = (first.sequence..).map(|sequence| Stamp { sequence, ..first });
        let places = stamps.take(records.len()).map(|stamp| Place { stamp, extents: vec![] });
        let mut layout = Layout { places: places.collect(), writes: vec![] };
        let mut later_pages: u64 = records.iter().map(|record| pages_from(record, 0)).sum();
        let mut room = Extent { first: 0, pages: 0 };
        for (index, record) in records.iter().enumerate() {
            later_pages -= pages_from(record, 0);
            let mut offset = 0;
            while offset < record.payload.len() || layout.places[index].extents.is_empty() {
                let needed = pages_from(record, offset);
                let header_bytes = piece::header_bytes(&record.name, &record.label);
                let min_pages = pages_for(header_bytes + 1).min(needed);
                if room.pages < min_pages {
                    if let Some((last, _)) = layout.writes.last_mut() {
                        last.pages -= room.pages;
                        space.give_back(room);
                    }
                    let wanted = (needed + later_pages).min(piece::MAX_PAGES);
                    let Some(taken) = space.take(min_pages, wanted, limit_pages) else {
                        layout.abandon(space);
                        return Err(Error::Full);
                    };
                    room = taken;
                    layout.writes.push((taken, vec![]));
                }
                let extent = Extent { first: room.first, pages: needed.min(room.pages) };
                room = Extent { first: extent.end(), pages: room.pages - extent.pages };
                offset = layout.cut(index, record, offset, extent);
            }
        }
        Ok(layout)
    }

    /// Fills `extent` with `record` from `offset` on, and returns how far that got.
    fn cut(&mut self, index: usize, record: &Record, offset: usize, extent: Extent) -> usize {
        let header_bytes = piece::header_bytes(&record.name, &record.label);
        let room_bytes = extent.pages as usize * PAGE_BYTES - header_bytes;
        let end = record.payload.len().min(offset + room_bytes);
        self.places[index].extents.push(extent);
        let (_, cuts) = self.writes.last_mut().expect("the extent is part of a write");
        cuts.push(Cut { record: index, bytes: offset..end });
        end
    }

    /// Gives its room back.
    pub fn abandon(self, space: &mut Space) {
        self.writes.into_iter().for_each(|(extent, _)| space.give_back(extent));
    }

    /// Writes and flushes the `records` that it was made for.
    pub fn write(
        &self,
        records: &[Record],
        disk: &dyn Disk,
        secret: u128,
        buffers: &mut Vec<Buffer>,
    ) -> Result<(), Error> {
        let extents = || self.writes.iter().map(|(extent, _)| extent);
        let worthwhile = extents().map(|extent| extent.pages).sum::<u64>() / MIN_PAGES_PER_WRITER;
        let writers = disk.max_writers().min(self.writes.len()).min(worthwhile as usize).max(1);
        buffers.resize_with(writers.max(buffers.len()), Buffer::reused);
        if writers > 1 {
            disk.reserve(extents().map(Extent::end).max().unwrap_or(0))?;
        }
        let next = AtomicUsize::new(0);
        let work = |buffer: &mut Buffer| -> io::Result<()> {
            while let Some((extent, cuts)) = self.writes.get(next.fetch_add(1, Relaxed)) {
                let bytes = buffer.pages(extent.pages);
                self.seal(records, *extent, cuts, secret, bytes);
                disk.write(extent.first, bytes)?;
            }
            Ok(())
        };
        let (own, others) = buffers[..writers].split_at_mut(1);
        std::thread::scope(|scope| {
            // If a thread cannot be started, the others do its part.
            let start = |buffer| std::thread::Builder::new().spawn_scoped(scope, || work(buffer));
            let helpers: Vec<_> = others.iter_mut().flat_map(start).collect();
            work(&mut own[0])?;
            helpers
                .into_iter()
                .try_for_each(|helper| helper.join().expect("a panic stops the node"))
        })?;
        Ok(disk.flush()?)
    }

    /// Fills `bytes` with the pieces of one write.
    fn seal(
        &self,
        records: &[Record],
        extent: Extent,
        cuts: &[Cut],
        secret: u128,
        bytes: &mut [u8],
    ) {
        let mut page = extent.first;
        for cut in cuts {
            let Record { name, label, payload } = &records[cut.record];
            let piece = Piece {
                stamp: self.places[cut.record].stamp,
                name,
                label,
                total_bytes: payload.len() as u64,
                offset: cut.bytes.start as u64,
                part: &payload[cut.bytes.clone()],
            };
            piece.seal(secret, page, &mut bytes[(page - extent.first) as usize * PAGE_BYTES..]);
            page += piece.pages();
        }
        assert_eq!(page, extent.end(), "the pieces do not fill their extent");
    }
}
