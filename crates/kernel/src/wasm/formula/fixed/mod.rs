//! The totals that are the same in every iteration, such as a sum of weights.
//!
//! They are folded once and kept in a [`cache`], where they take 4 or 8 bytes for each fixed field of each
//! cell. When a few observations come or go, the sums are updated by their [`difference`].

mod cache;
pub(super) mod difference;
#[cfg(test)]
mod tests;

use std::ops::Range;

use stratus_grid::Dtype;

use super::groups::{Group, Kind};
use super::ring::MAX_TOTAL;
use crate::wasm::lane::{LINE_LANES, round_small};
use crate::wasm::prefetch::prefetch;
pub(crate) use cache::FixedTotals;
pub(super) use cache::{Entry, Found, Identity, Sealed};

/// Where a step gets the totals of the fixed fields.
pub(super) enum Fixed {
    /// An earlier step recorded them.
    Known(Sealed),
    /// They are folded, and recorded here.
    Recorded(Kept),
    /// They are only folded.
    Folded,
}

/// How the sums that have a quantum are kept. Other totals are always floats.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Width {
    /// As an i32 of quanta.
    Narrow,
    /// As floats, because one of them exceeds that.
    Wide,
}

impl Width {
    pub fn of(self, kind: Kind) -> Dtype {
        if self == Width::Narrow && kind.has_quantum() { Dtype::I4 } else { Dtype::F8 }
    }
}

/// The totals of each fixed field, in the C order of the cells, and its quantum if they are narrow.
#[derive(Clone, Debug)]
pub(super) struct Kept(Vec<(Vec<u8>, Option<f64>)>);

fn total_bytes(quantum: Option<f64>) -> usize {
    if quantum.is_some() { size_of::<i32>() } else { size_of::<f64>() }
}

impl Kept {
    /// An empty record for the fields of `groups`.
    pub fn new(groups: &[Group]) -> Kept {
        let units =
            groups.iter().flat_map(|it| it.units[..it.fields.len()].iter().zip([it.kind; 4]));
        Kept(units.map(|(&unit, kind)| (Vec::new(), kind.has_quantum().then_some(unit))).collect())
    }

    pub fn reserve(&mut self, cells: usize) {
        for (bytes, quantum) in &mut self.0 {
            bytes.reserve_exact((cells + LINE_LANES) * total_bytes(*quantum));
        }
    }

    /// Appends spare totals to those of this many cells, so that a line can be [added](Self::add) at any.
    fn pad(&mut self, cells: usize) {
        for (bytes, quantum) in &mut self.0 {
            bytes.resize((cells + LINE_LANES) * total_bytes(*quantum), 0);
        }
    }

    /// Prefetches what [`add`](Self::add) changes.
    #[inline(always)]
    fn prefetch(&self, field: usize, first: usize) {
        let (bytes, size) = (&self.0[field].0, total_bytes(self.0[field].1));
        for cell in [first, first + LINE_LANES - 1] {
            prefetch(bytes.as_ptr().wrapping_add(cell * size), 1);
        }
    }

    /// Adds quanta to a sum's totals from cell `first` on. Returns false if one no longer fits.
    #[inline(always)]
    fn add(
        &mut self,
        (field, quantum): (usize, f64),
        first: usize,
        quanta: [i64; LINE_LANES],
    ) -> bool {
        let ((bytes, narrow), mut all_fit) = (&mut self.0[field], true);
        if narrow.is_some() {
            for (total, more) in
                bytes.as_chunks_mut().0[first..][..LINE_LANES].iter_mut().zip(quanta)
            {
                let sum = more.wrapping_add(i32::from_le_bytes(*total).into());
                *total = (sum as i32).to_le_bytes();
                all_fit &= sum == i64::from(sum as i32);
            }
            return all_fit;
        }
        for (total, more) in bytes.as_chunks_mut().0[first..][..LINE_LANES].iter_mut().zip(quanta) {
            let sum = more.wrapping_add(round_small(f64::from_le_bytes(*total) / quantum)) as f64;
            *total = (sum * quantum).to_le_bytes();
            all_fit &= sum.abs() < MAX_TOTAL;
        }
        all_fit
    }

    pub fn width(&self) -> Width {
        if self.0.iter().any(|(_, quantum)| quantum.is_some()) {
            Width::Narrow
        } else {
            Width::Wide
        }
    }

    pub fn cell_bytes(&self) -> usize {
        self.0.iter().map(|&(_, quantum)| total_bytes(quantum)).sum()
    }

    /// The checksum of the totals from cell `first` on.
    fn checksum_from(&self, first: usize) -> u64 {
        let end = |(bytes, quantum): &(Vec<u8>, _)| bytes.len() / total_bytes(*quantum);
        let rests =
            self.0.iter().enumerate().map(|(field, it)| self.checksum_of(field, first..end(it)));
        rests.fold(0, u64::wrapping_add)
    }

    /// The checksum of some totals of one field. The fields count as one value.
    pub fn checksum_of(&self, field: usize, cells: Range<usize>) -> u64 {
        let (bytes, size) = self.bytes_of(field, cells.clone());
        let earlier: usize = self.0[..field].iter().map(|it| it.0.len()).sum();
        stratus_grid::checksum(bytes, earlier + cells.start * size)
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(|(bytes, _)| bytes.len()).sum()
    }

    /// A field's totals in some cells, and the size of each.
    #[inline(always)]
    pub fn bytes_of(&self, field: usize, cells: Range<usize>) -> (&[u8], usize) {
        let (bytes, size) = (&self.0[field].0, total_bytes(self.0[field].1));
        (&bytes[cells.start * size..cells.end * size], size)
    }

    /// Appends totals of one field.
    #[inline(always)]
    pub fn extend(&mut self, field: usize, totals: &[f64]) {
        if let (ref mut bytes, Some(quantum)) = self.0[field] {
            let (start, scale, mut are_same) = (bytes.len(), quantum.recip(), true);
            bytes.resize(start + size_of::<i32>() * totals.len(), 0);
            for (narrow, &total) in bytes[start..].as_chunks_mut().0.iter_mut().zip(totals) {
                let quanta = round_small(total * scale) as i32;
                *narrow = quanta.to_le_bytes();
                are_same &= f64::from(quanta) * quantum == total;
            }
            if are_same {
                return;
            }
            bytes.truncate(start);
            self.widen();
        }
        self.0[field].0.extend(totals.iter().flat_map(|total| total.to_le_bytes()));
    }

    fn widen(&mut self) {
        for (bytes, quantum) in &mut self.0 {
            let Some(quantum) = quantum.take() else { continue };
            let narrow = std::mem::replace(bytes, Vec::with_capacity(2 * bytes.capacity()));
            let quanta = narrow.as_chunks().0.iter().map(|&it| i32::from_le_bytes(it));
            bytes.extend(quanta.flat_map(|it| (f64::from(it) * quantum).to_le_bytes()));
        }
    }
}
