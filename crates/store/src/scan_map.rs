//! The parts of the disk that have to be read when it is opened.
//!
//! The disk is divided into equal zones, and one page has a bit for each. The bit is set if the
//! zone may hold a part of a record that is not deferred. The page is flushed with the first such
//! record in a zone, so every confirmed record is covered. If the page is damaged or torn, the
//! whole disk is read: that costs time and no data.
//!
//! Zones grow with the disk, and so would what is read around each small record. So while the
//! records lie in few enough runs of pages, the page lists those runs in place of the bits.

use std::collections::BTreeMap;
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
/// A run is its first page and its end, as 32-bit numbers. Unused places are zero.
const MAX_RUNS: usize = BITMAP_BYTES / 8;
/// Written in place of the zone size if the page lists runs.
const LISTS_RUNS: u64 = 0;

pub struct ScanMap {
    zone_pages: u64,
    bitmap: Vec<u8>,
    /// The end of each covered run by its first page, unless they no longer fit. No two touch.
    runs: Option<BTreeMap<u32, u32>>,
}

impl ScanMap {
    /// A map that covers `extents`, on a disk of `end` pages.
    pub fn new(end: u64, extents: impl Iterator<Item = Extent>) -> ScanMap {
        let zone_pages = end.div_ceil(ZONES).next_power_of_two();
        let mut map =
            ScanMap { zone_pages, bitmap: vec![0; BITMAP_BYTES], runs: Some(BTreeMap::new()) };
        extents.for_each(|extent| _ = map.cover(extent));
        map
    }

    /// Whether the map's zones reach to page `end`.
    pub fn spans(&self, end: u64) -> bool {
        end <= self.zone_pages * ZONES
    }

    /// Adds `extent`. Returns whether the map has changed.
    pub fn cover(&mut self, extent: Extent) -> bool {
        let mut has_changed = false;
        for zone in extent.first / self.zone_pages..extent.end().div_ceil(self.zone_pages) {
            has_changed |= !self.is_set(zone);
            self.bitmap[zone as usize / 8] |= 1 << (zone % 8);
        }
        let Some(runs) = &mut self.runs else { return has_changed };
        let added = add_run(runs, extent);
        self.runs.take_if(|runs| added.is_none() || runs.len() > MAX_RUNS);
        added.unwrap_or(true)
    }

    /// The pages of the zones whose bits are set, on a disk of `end` pages.
    fn zone_extents(&self, end: u64) -> Vec<Extent> {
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

    /// Reads the covered extents of a disk of `end` pages, no two of which touch. Also gives a
    /// sequence number above that of every fragment outside them.
    pub fn read(disk: &dyn Disk, disk_id: u64, end: u64) -> Option<(Vec<Extent>, u64)> {
        let mut buffer = Buffer::default();
        let page = buffer.pages(1);
        disk.read_uncached(PAGE, page).ok()?;
        let mut fields = &*page;
        (fields.get_u64_le() == XxHash3_64::oneshot_with_seed(disk_id, fields)).then_some(())?;
        let (next_sequence, zone_pages) = (fields.get_u64_le(), fields.get_u64_le());
        if zone_pages != LISTS_RUNS {
            let map = ScanMap { zone_pages, bitmap: fields.to_vec(), runs: None };
            return Some((map.zone_extents(end), next_sequence));
        }
        let runs = (0..MAX_RUNS).map(|_| {
            let (first, run_end) = (u64::from(fields.get_u32_le()), u64::from(fields.get_u32_le()));
            Extent { first, pages: run_end.min(end).saturating_sub(first) }
        });
        Some((runs.filter(|run| run.pages > 0).collect(), next_sequence))
    }

    /// Writes the map, without a flush.
    pub fn write(&self, disk: &dyn Disk, disk_id: u64, next_sequence: u64) -> io::Result<()> {
        let mut buffer = Buffer::default();
        let page = buffer.pages(1);
        let (mut checksum, checked) = page.split_at_mut(8);
        let mut fields = &mut *checked;
        fields.put_u64_le(next_sequence);
        if let Some(runs) = &self.runs {
            fields.put_u64_le(LISTS_RUNS);
            runs.iter()
                .flat_map(|(&first, &end)| [first, end])
                .for_each(|it| fields.put_u32_le(it));
            fields.fill(0);
        } else {
            fields.put_u64_le(self.zone_pages);
            fields.put_slice(&self.bitmap);
        }
        checksum.put_u64_le(XxHash3_64::oneshot_with_seed(disk_id, checked));
        disk.write(PAGE, page)
    }

    fn is_set(&self, zone: u64) -> bool {
        self.bitmap[zone as usize / 8] & 1 << (zone % 8) != 0
    }
}

/// Merges `extent` into `runs`. Returns whether that changed them, or `None` if it is out of range.
fn add_run(runs: &mut BTreeMap<u32, u32>, extent: Extent) -> Option<bool> {
    let (mut first, mut end) =
        (u32::try_from(extent.first).ok()?, u32::try_from(extent.end()).ok()?);
    while let Some((&other, &other_end)) =
        runs.range(..=end).next_back().filter(|it| *it.1 >= first)
    {
        if other <= first && end <= other_end {
            return Some(false);
        }
        runs.remove(&other);
        (first, end) = (first.min(other), end.max(other_end));
    }
    runs.insert(first, end);
    Some(true)
}
