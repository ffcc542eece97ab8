//! Lays out a group of records in free extents, with one write for each extent.
//!
//! Small records share a write, and a large record is cut wherever an extent ends. Records that are
//! written together are adjacent and tend to be released together, which keeps holes large.

use std::sync::mpsc;
use std::thread;

use crate::disk::{Buffer, pages_for};
use crate::fragment::{self, Fragment, Place, Stamp};
use crate::space::{Extent, Space};
use crate::{Disk, Error, PAGE_BYTES, Record};

/// Where each byte of a group is to go.
pub struct Layout {
    /// One for each record.
    pub places: Vec<Place>,
    writes: Vec<(Extent, Vec<Cut>)>,
}

/// The part of a record's payload that makes one fragment.
struct Cut {
    record: usize,
    bytes: std::ops::Range<usize>,
}

fn pages_from(record: &Record, offset: usize) -> u64 {
    pages_for(fragment::header_bytes(&record.name, &record.label) + record.payload.len() - offset)
}

impl Layout {
    /// Allocates pages for all of `records`, or for none. Their stamps start at `first`.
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
                let header_bytes = fragment::header_bytes(&record.name, &record.label);
                let min_pages = pages_for(header_bytes + 1).min(needed);
                if room.pages < min_pages {
                    if let Some((last, _)) = layout.writes.last_mut() {
                        last.pages -= room.pages;
                        space.give_back(room);
                    }
                    let wanted = (needed + later_pages).min(fragment::MAX_PAGES);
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
        let header_bytes = fragment::header_bytes(&record.name, &record.label);
        let room_bytes = extent.pages as usize * PAGE_BYTES - header_bytes;
        let end = record.payload.len().min(offset + room_bytes);
        self.places[index].extents.push(extent);
        let (_, cuts) = self.writes.last_mut().expect("the extent is part of a write");
        cuts.push(Cut { record: index, bytes: offset..end });
        end
    }

    /// Returns the layout's pages to `space`.
    pub fn abandon(self, space: &mut Space) {
        self.writes.into_iter().for_each(|(extent, _)| space.give_back(extent));
    }

    /// Writes the `records` that it was made for. The caller flushes the disk.
    ///
    /// With several `buffers`, another thread fills them. Only the caller's thread uses the disk.
    pub fn write(
        &self,
        records: &[Record],
        disk: &dyn Disk,
        secret: u128,
        buffers: &mut [Buffer],
    ) -> Result<(), Error> {
        if buffers.len().min(self.writes.len()) <= 1 {
            for write @ (extent, _) in &self.writes {
                self.fill(write, records, secret, &mut buffers[0]);
                disk.write(extent.first, buffers[0].pages(extent.pages))?;
            }
            return Ok(());
        }
        thread::scope(|scope| {
            let ((give_back, written), (hand_over, filled)) = (mpsc::channel(), mpsc::channel());
            thread::Builder::new().name("checksum".into()).spawn_scoped(scope, move || {
                for (write, buffer) in self.writes.iter().zip(buffers.iter_mut().chain(written)) {
                    self.fill(write, records, secret, buffer);
                    hand_over.send((write.0, buffer)).ok();
                }
            })?;
            for (extent, buffer) in filled {
                disk.write(extent.first, buffer.pages(extent.pages))?;
                give_back.send(buffer).ok();
            }
            Ok(())
        })
    }

    /// Puts the fragments of one write into `buffer`.
    fn fill(
        &self,
        (extent, cuts): &(Extent, Vec<Cut>),
        records: &[Record],
        secret: u128,
        buffer: &mut Buffer,
    ) {
        let (bytes, mut page) = (buffer.pages(extent.pages), extent.first);
        for cut in cuts {
            let Record { name, label, payload } = &records[cut.record];
            let fragment = Fragment {
                stamp: self.places[cut.record].stamp,
                name,
                label,
                total_bytes: payload.len() as u64,
                offset: cut.bytes.start as u64,
                part: &payload[cut.bytes.clone()],
            };
            fragment.seal(secret, page, &mut bytes[(page - extent.first) as usize * PAGE_BYTES..]);
            page += fragment.pages();
        }
        assert_eq!(page, extent.end(), "the pieces do not fill their extent");
    }
}
