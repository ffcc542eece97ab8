//! The values of a box of cells.

use std::fmt;
use std::hint::black_box;
use std::sync::Arc;

use bytes::Bytes;

use crate::{Margin, Region, Seal, Span};

/// Every field of every cell in a region: cells in C order, each a packed record.
#[derive(Clone)]
pub struct Cells {
    region: Region,
    bytes: Bytes,
    /// Cells that stay in memory for steps to read have one.
    seal: Option<Arc<Seal>>,
}

impl Cells {
    /// The cells of `region`, which is not empty.
    pub fn new(region: Region, bytes: impl Into<Bytes>) -> Cells {
        let bytes = bytes.into();
        assert!(bytes.len().is_multiple_of(region.volume()), "the bytes do not fill {region}");
        Cells { region, bytes, seal: None }
    }

    /// The same cells, with a `seal` that was taken of all of them.
    pub fn with_seal(self, seal: Seal) -> Cells {
        Cells { seal: Some(seal.into()), ..self }
    }

    /// The same cells, with a new [`Seal`] that has this `margin`.
    pub fn sealed(self, margin: Margin) -> Cells {
        let mut seal = Seal::new(self.region, self.cell_bytes(), margin);
        seal.add(&self.bytes);
        self.with_seal(seal)
    }

    pub(crate) fn seal(&self) -> Option<&Seal> {
        self.seal.as_deref()
    }

    /// Puts `region` together from `parts`, and panics unless they cover it.
    pub fn assemble(region: Region, cell_bytes: usize, parts: &[Cells]) -> Cells {
        let is_covered = region.is_covered_by(parts.iter().map(Cells::region));
        assert!(is_covered, "the parts do not cover {region}");
        let mut bytes = vec![0; region.volume() * cell_bytes];
        for part in parts {
            let Some(both) = part.region.intersect(&region) else { continue };
            for (first, run) in part.runs(both) {
                bytes[region.index_of(first) * cell_bytes..][..run.len()].copy_from_slice(run);
            }
        }
        Cells::new(region, bytes)
    }

    /// Writes these cells into `bytes`, the values of `region`, which must enclose them.
    pub fn copy_into(&self, region: Region, bytes: &mut [u8]) {
        assert!(region.encloses(&self.region), "{} is not within {region}", self.region);
        let cell_bytes = self.cell_bytes();
        for (first, run) in self.runs(self.region) {
            bytes[region.index_of(first) * cell_bytes..][..run.len()].copy_from_slice(run);
        }
    }

    /// Where the cells are.
    pub fn region(&self) -> Region {
        self.region
    }

    /// Their values.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The size of one cell.
    pub fn cell_bytes(&self) -> usize {
        self.bytes.len() / self.region.volume()
    }

    /// Each row of `part`, with the row's first cell. `part` must lie within these cells.
    pub fn runs(&self, part: Region) -> impl Iterator<Item = (crate::Cell, &[u8])> {
        assert!(self.region.encloses(&part), "{part} is not within {}", self.region);
        let cell_bytes = self.cell_bytes();
        let run_bytes = part.extent()[2] as usize * cell_bytes;
        part.rows().take_while(move |_| run_bytes > 0).map(move |first| {
            (first, &self.bytes[self.region.index_of(first) * cell_bytes..][..run_bytes])
        })
    }

    /// The cells of `part`: whole, or only `span` of each.
    pub fn cut(&self, part: Region, span: Option<Span>) -> Cells {
        let Some(Span { offset, bytes }) = span.filter(|it| it.bytes < self.cell_bytes()) else {
            if part == self.region {
                return self.clone();
            }
            let mut out = Vec::with_capacity(part.volume() * self.cell_bytes());
            self.append_to(part, &mut out);
            return Cells::new(part, out);
        };
        // A copy of a constant length needs no call.
        match bytes {
            4 => self.column(part, offset, 4),
            8 => self.column(part, offset, 8),
            _ => self.column(part, offset, bytes),
        }
    }

    #[inline(always)]
    fn column(&self, part: Region, offset: usize, bytes: usize) -> Cells {
        let (mut out, cell_bytes) = (vec![0; part.volume() * bytes], self.cell_bytes());
        let rows = out.chunks_exact_mut(part.extent()[2] as usize * bytes);
        for ((_, run), row) in self.runs(part).zip(rows) {
            for (cell, value) in run.chunks_exact(cell_bytes).zip(row.chunks_exact_mut(bytes)) {
                value.copy_from_slice(&cell[offset..][..bytes]);
            }
        }
        Cells::new(part, out)
    }

    /// Appends the values of `part` to `out`.
    pub fn append_to(&self, part: Region, out: &mut Vec<u8>) {
        assert!(self.region.encloses(&part), "{part} is not within {}", self.region);
        let (cell_bytes, [_, y, x]) = (self.cell_bytes(), part.low);
        let [row_bytes, run_bytes] =
            [self.region, part].map(|it| it.extent()[2] as usize * cell_bytes);
        for z in (part.low[0]..part.high[0]).filter(|_| !part.is_empty()) {
            let rows = self.bytes[self.region.index_of([z, y, x]) * cell_bytes..].chunks(row_bytes);
            let runs = rows.take(part.extent()[1] as usize).map(|row| &row[..run_bytes]);
            // Each short run misses the cache. Reading their ends first makes those waits overlap.
            black_box(runs.clone().fold(0, |all, run| all ^ run[0] ^ run[run_bytes - 1]));
            runs.for_each(|run| out.extend_from_slice(run));
        }
    }
}

impl PartialEq for Cells {
    fn eq(&self, other: &Cells) -> bool {
        (self.region, &self.bytes) == (other.region, &other.bytes)
    }
}

impl Eq for Cells {}

impl From<Cells> for Bytes {
    fn from(cells: Cells) -> Bytes {
        cells.bytes
    }
}

impl fmt::Debug for Cells {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "cells {}", self.region)
    }
}
