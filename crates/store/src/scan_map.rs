//! The parts of the disk that have to be read when it is opened.
//!
//! The disk is divided into equal zones, and one page has a bit for each. The bit is set if the
//! zone may hold a part of a record that is not deferred. The page is flushed with the first such
//! record in a zone, so every confirmed record is covered. If the page is damaged or torn, the
//! whole disk is read: that costs time and no data.

use std::io;

use bytes::{Buf, BufMut};
use twox_hash::XxHash3_64;

use crate::disk::Buffer;
use crate::space::Extent;
use crate::{Disk, PAGE_BYTES, superblock};

const PAGE: u64 = superblock::PAGES;
/// The first page that can hold a record.
pub const FIRST_RECORD_PAGE: u64 = PAGE + 1;

/// The bitmap's size: a page, less a checksum, a sequence number and the zone size.
const BITMAP_BYTES: usize = PAGE_BYTES - 3 * 8;
const ZONES: u64 = BITMAP_BYTES as u64 * 8;

pub struct ScanMap {
    zone_pages: u64,
    bitmap: Vec<u8>,
}

impl ScanMap {
    /// A map that covers `extents`, on a disk of `end` pages.
    pub fn new(end: u64, extents: impl Iterator<Item = Extent>) -> ScanMap {
        let zone_pages = end.div_ceil(ZONES).next_power_of_two();
        let mut map = ScanMap { zone_pages, bitmap: vec![0; BITMAP_BYTES] };
        extents.for_each(|extent| _ = map.cover(extent));
        map
    }

    /// Whether the map's zones reach to page `end`.
    pub fn spans(&self, end: u64) -> bool {
        end <= self.zone_pages * ZONES
    }

    /// Sets the bits for `extent`. Returns whether any was clear.
    pub fn cover(&mut self, extent: Extent) -> bool {
        let mut has_changed = false;
        for zone in extent.first / self.zone_pages..extent.end().div_ceil(self.zone_pages) {
            has_changed |= !self.is_set(zone);
            self.bitmap[zone as usize / 8] |= 1 << (zone % 8);
        }
        has_changed
    }

    /// The pages that it covers, on a disk of `end` pages. No two extents touch.
    pub fn extents(&self, end: u64) -> Vec<Extent> {
        let mut extents = Vec::<Extent>::new();
        for zone in (0..ZONES).filter(|&zone| self.is_set(zone)) {
            let first = (zone * self.zone_pages).max(FIRST_RECORD_PAGE);
            let pages = ((zone + 1) * self.zone_pages).min(end).saturating_sub(first);
            match extents.last_mut().filter(|last| last.end() == first) {
                Some(last) => last.pages += pages,
                None => extents.extend((pages > 0).then_some(Extent { first, pages })),
            }
        }
        extents
    }

    /// Reads the map, and a sequence number above that of every fragment that it does not cover.
    pub fn read(disk: &dyn Disk, disk_id: u64) -> Option<(ScanMap, u64)> {
        let mut buffer = Buffer::default();
        let page = buffer.pages(1);
        disk.read_uncached(PAGE, page).ok()?;
        let mut fields = &*page;
        (fields.get_u64_le() == XxHash3_64::oneshot_with_seed(disk_id, fields)).then_some(())?;
        let (next_sequence, zone_pages) = (fields.get_u64_le(), fields.get_u64_le());
        Some((ScanMap { zone_pages, bitmap: fields.to_vec() }, next_sequence))
    }

    /// Writes the map, without a flush.
    pub fn write(&self, disk: &dyn Disk, disk_id: u64, next_sequence: u64) -> io::Result<()> {
        let mut buffer = Buffer::default();
        let page = buffer.pages(1);
        let (mut checksum, checked) = page.split_at_mut(8);
        let mut fields = &mut *checked;
        fields.put_u64_le(next_sequence);
        fields.put_u64_le(self.zone_pages);
        fields.put_slice(&self.bitmap);
        checksum.put_u64_le(XxHash3_64::oneshot_with_seed(disk_id, checked));
        disk.write(PAGE, page)
    }

    fn is_set(&self, zone: u64) -> bool {
        self.bitmap[zone as usize / 8] & 1 << (zone % 8) != 0
    }
}
