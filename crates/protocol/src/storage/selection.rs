//! Finds the rows of many areas in sorted parcels.
//!
//! A node's areas lie side by side, and each reaches a little into its neighbours. Searching for one
//! at a time would scan every neighbour's rows again. So one descent of the key tree serves them all,
//! and takes along only the boxes that meet each branch.

use std::array::from_fn;
use std::ops::Range;

use stratus_grid::{Grid, Margin, Origin};

use super::SortedRows;
use super::settings::LEAF_ROWS;
use crate::message::{Area, ShardIndex};

/// Some areas, as boxes of keys.
pub(crate) struct Selection {
    /// The bits of a key that each axis gives. They grow with the index along that axis, so a key
    /// alone tells whether a row is in a box.
    axis_bits: [u64; 3],
    boxes: Vec<KeyBox>,
    shares: Vec<ShardIndex>,
}

#[derive(Clone, Copy)]
struct KeyBox {
    area: u32,
    /// Each axis's bits of the keys of the first and of the last cell.
    first: [u64; 3],
    last: [u64; 3],
}

/// A parcel's rows, and the [sequences](crate::ledger::ParcelRef::sequences) of its batches.
pub(crate) type Source<'a> = (&'a SortedRows, &'a [Option<u64>]);

/// Where the rows of a [`Selection`] are.
pub(crate) struct Selected<'a> {
    sources: &'a [Source<'a>],
    shares: &'a [ShardIndex],
    /// In the order of their areas.
    runs: Vec<Run>,
}

/// Consecutive rows of one source that reach one area.
struct Run {
    area: u32,
    source: u32,
    rows: Range<u32>,
}

/// The search of one source.
struct Descent<'a> {
    axis_bits: [u64; 3],
    rows: &'a SortedRows,
    /// The keys before this one have been checked, as far as the search depends on them.
    checked_end: usize,
    source: u32,
    /// A stack of lists, each of the boxes that cut through one branch.
    boxes: &'a mut Vec<KeyBox>,
    runs: &'a mut Vec<Run>,
}

impl Selection {
    /// The rows whose nearest cells are within `reach` of each area's block.
    pub fn new(grid: &Grid, reach: Margin, areas: &[Area]) -> Selection {
        let axis_bits = from_fn(|axis| grid.key_bits(axis, grid.shape()[axis] - 1));
        let mut boxes = Vec::new();
        for (area, it) in (0..).zip(areas) {
            let regions = grid.surroundings(&grid.region(it.block), reach);
            boxes.extend(regions.iter().filter(|it| !it.is_empty()).map(|region| KeyBox {
                area,
                first: from_fn(|axis| grid.key_bits(axis, region.low[axis])),
                last: from_fn(|axis| grid.key_bits(axis, region.high[axis] - 1)),
            }));
        }
        Selection { axis_bits, boxes, shares: areas.iter().map(|it| it.share).collect() }
    }

    pub fn find<'a>(&'a self, sources: &'a [Source<'a>]) -> Selected<'a> {
        let (axis_bits, mut boxes, mut runs) = (self.axis_bits, self.boxes.clone(), Vec::new());
        for (source, (rows, _)) in (0..).zip(sources) {
            let (count, boxes, runs) = (rows.keys().len(), &mut boxes, &mut runs);
            if count > 0 {
                let mut descent = Descent { axis_bits, rows, checked_end: 0, source, boxes, runs };
                descent.visit(0..count as u32, 0);
            }
        }
        runs.sort_by_key(|run| run.area);
        Selected { sources, shares: &self.shares, runs }
    }

    /// Adds its rows to the body of each of the first areas. Once the bodies pass `max_bytes`, it
    /// drops the later ones and returns `false`.
    pub fn add_within(&self, max_bytes: u64, source: Source, bodies: &mut Vec<Vec<u8>>) -> bool {
        let (sources, mut bytes) = ([source], 0);
        let selected = self.find(&sources);
        let last = bodies.iter_mut().enumerate().position(|(area, body)| {
            selected.append(area, body);
            bytes += body.len() as u64;
            bytes > max_bytes
        });
        bodies.truncate(last.map_or(usize::MAX, |last| last + 1));
        last.is_none()
    }
}

impl Descent<'_> {
    /// Looks among `rows`, which are not empty, for the boxes from `first_box` on.
    fn visit(&mut self, rows: Range<u32>, first_box: usize) {
        let keys = &self.rows.keys()[rows.start as usize..rows.end as usize];
        let (first, last) = (keys[0], keys[keys.len() - 1]);
        if first > last {
            // A bit has flipped, and the search would not end.
            return self.check_keys(rows.start as usize..rows.end as usize);
        }
        // The smallest branch of the tree that has all these rows.
        let free_bits = u64::MAX.checked_shr((first ^ last).leading_zeros()).unwrap_or(0);
        let [low, high] =
            [first & !free_bits, first | free_bits].map(|key| self.axis_bits.map(|it| key & it));
        let given = self.boxes.len();
        for place in first_box..given {
            let it = self.boxes[place];
            if (0..3).any(|axis| it.last[axis] < low[axis] || high[axis] < it.first[axis]) {
                continue;
            }
            if (0..3).all(|axis| it.first[axis] <= low[axis] && high[axis] <= it.last[axis]) {
                self.runs.push(Run { area: it.area, source: self.source, rows: rows.clone() });
            } else if keys.len() <= LEAF_ROWS {
                self.scan(keys, rows.start, it);
            } else {
                self.boxes.push(it);
            }
        }
        if self.boxes.len() > given {
            let cut = free_bits ^ free_bits >> 1;
            let middle = rows.start + keys.partition_point(|key| key & cut == 0) as u32;
            self.visit(rows.start..middle, given);
            self.visit(middle..rows.end, given);
            self.boxes.truncate(given);
            return;
        }
        // The ends of every branch are the ends of some branch that is not divided.
        let (start, end) = (rows.start as usize, rows.end as usize);
        match keys.len() <= LEAF_ROWS {
            true => self.check_keys(start..end),
            false => {
                [start..start + 1, end - 1..end].into_iter().for_each(|it| self.check_keys(it))
            }
        }
    }

    fn check_keys(&mut self, rows: Range<usize>) {
        if rows.end > self.checked_end {
            self.checked_end = self.rows.check_keys(rows.start.max(self.checked_end)..rows.end);
        }
    }

    /// Tests each of `keys`, which are those of the rows from `start` on.
    fn scan(&mut self, keys: &[u64], start: u32, KeyBox { area, first, last }: KeyBox) {
        const { assert!(LEAF_ROWS < u64::BITS as usize) };
        // There is no branch on a key, because the processor could not predict it.
        let is_inside = |key: u64| {
            let within = |axis: usize| {
                (key & self.axis_bits[axis]).wrapping_sub(first[axis]) <= last[axis] - first[axis]
            };
            within(0) & within(1) & within(2)
        };
        let mut inside = keys.iter().rfold(0, |bits, &key| bits << 1 | u64::from(is_inside(key)));
        while inside != 0 {
            let from = inside.trailing_zeros();
            let to = from + (inside >> from).trailing_ones();
            self.runs.push(Run { area, source: self.source, rows: start + from..start + to });
            inside &= u64::MAX << to;
        }
    }
}

impl Selected<'_> {
    /// About how many bytes [`Self::append`] adds for an area.
    pub fn likely_bytes(&self, area: usize) -> usize {
        let bytes = |run: &Run| run.rows.len() * self.sources[run.source as usize].0.row_bytes();
        self.runs_of(area).iter().map(bytes).sum::<usize>() / self.shares[area].of as usize
    }

    /// Appends an area's rows, with each origin's batch position replaced by the batch's sequence.
    pub fn append(&self, area: usize, out: &mut Vec<u8>) {
        let ShardIndex { index, of } = self.shares[area];
        out.reserve(self.likely_bytes(area));
        let mut checked = (0, 0..0);
        for run in self.runs_of(area) {
            let (start, end) = (run.rows.start as usize, run.rows.end as usize);
            // The runs of one box ascend, and often share a checksum.
            if checked.0 != run.source || start < checked.1.start || end > checked.1.end {
                let rows = self.sources[run.source as usize].0;
                checked = (run.source, start..rows.check_rows(start..end));
            }
            let (source, sequences) = self.sources[run.source as usize];
            let (rows, size) = (source.bytes_of(run.rows.clone()), source.row_bytes());
            if let (&[Some(sequence)], 1) = (sequences, of) {
                let start = out.len();
                out.extend_from_slice(rows);
                for (copy, row) in out[start..].chunks_exact_mut(size).zip(rows.chunks_exact(size))
                {
                    let origin = Origin::new(sequence, Origin::of(row).row());
                    copy[..Origin::BYTES].copy_from_slice(&origin.to_bytes());
                }
                continue;
            }
            for row in rows.chunks_exact(size) {
                let stored = Origin::of(row);
                if let Some(&Some(sequence)) = sequences.get(stored.sequence() as usize)
                    && (sequence + u64::from(stored.row())) % u64::from(of) == u64::from(index)
                {
                    out.extend_from_slice(&Origin::new(sequence, stored.row()).to_bytes());
                    out.extend_from_slice(&row[Origin::BYTES..]);
                }
            }
        }
    }

    fn runs_of(&self, area: usize) -> &[Run] {
        let before = |area| self.runs.partition_point(|run| (run.area as usize) < area);
        &self.runs[before(area)..before(area + 1)]
    }
}

#[cfg(test)]
mod tests {
    use stratus_grid::{Block, Dtype, Field, RowFormat, Schema};

    use super::*;

    #[test]
    fn a_flipped_key_or_row_is_noticed_if_it_changes_a_selection() {
        let schema = Schema(["z", "y", "x"].map(|name| Field::new(name, Dtype::I4)).into());
        let grid = Grid::new([4, 40, 40], [false; 3]).unwrap();
        let cells = (0..500u32).flat_map(|it| [it % 4, it * 7 % 40, it * it % 37]);
        let format = RowFormat::new(grid, &schema);
        let payload = SortedRows::pack(format, &[cells.flat_map(u32::to_le_bytes).collect()]);
        let area = Area { block: Block::at(3, 2), share: ShardIndex::ALL };
        let (payload, selection) = (payload.unwrap().0, Selection::new(&grid, [1; 3], &[area]));
        let select = |rows: &SortedRows| {
            let mut bodies = vec![Vec::new()];
            selection.add_within(u64::MAX, (rows, &[Some(1)]), &mut bodies);
            bodies
        };
        let (right, mut changes) = (select(&SortedRows::index(format, payload.clone())), 0);
        for (row, bit) in (0..500).flat_map(|row| [20, 52, 57, 62, 70, 130].map(|bit| (row, bit))) {
            let mut rows = SortedRows::index(format, payload.clone());
            rows.flip(row, bit);
            let has_changed = select(&rows) != right;
            assert!(!has_changed || rows.has_flipped(), "bit {bit} of row {row}");
            changes += usize::from(has_changed);
        }
        assert!(changes > 100);
    }

    #[test]
    fn each_area_gets_exactly_its_share_of_the_rows_that_reach_it() {
        let mut draws = (0u32..).map(|n| twox_hash::XxHash3_64::oneshot(&n.to_le_bytes()) as u32);
        let mut below = |end: u32| draws.next().unwrap() % end;
        let schema = Schema(["z", "y", "x"].map(|name| Field::new(name, Dtype::I4)).into());
        let shapes = [[1, 1, 1], [1, 1, 70_001], [1, 2, 3], [7, 33, 100], [64, 1, 64]];
        for shape in shapes.into_iter().cycle().take(40) {
            let grid = Grid::new(shape, from_fn(|_| below(2) == 0)).unwrap();
            let (format, reach) = (RowFormat::new(grid, &schema), from_fn(|_| below(4)));
            // The batch that has no sequence was resent, and the last parcel is empty.
            let parcels: [&[Option<u64>]; 3] = [&[Some(9)], &[Some(4), None, Some(7)], &[Some(1)]];
            let (mut stored, mut all) = (Vec::new(), Vec::new());
            for (sequences, count) in parcels.into_iter().zip([3000, 100, 0]) {
                let batch = |sequence: &Option<u64>| {
                    let cells = Vec::from_iter((0..count).map(|_| shape.map(&mut below)));
                    let numbered = (0..).zip(cells.clone());
                    all.extend(
                        numbered.flat_map(|(n, it)| Some((Origin::new((*sequence)?, n), it))),
                    );
                    cells.as_flattened().iter().flat_map(|it| it.to_le_bytes()).collect()
                };
                let batches = Vec::from_iter(sequences.iter().map(batch));
                let payload = SortedRows::pack(format, &batches).unwrap().0;
                stored.push(SortedRows::index(format, payload));
            }
            all.sort();
            let areas = Vec::from_iter((0..30).map(|_| {
                let block = Block::around(grid.key(shape.map(&mut below)), below(grid.depth() + 1));
                let of = 1 + below(3);
                Area { block, share: ShardIndex { index: below(of), of } }
            }));
            let selection = Selection::new(&grid, reach, &areas);
            let sources = Vec::from_iter(stored.iter().zip(parcels));
            let selected = selection.find(&sources);
            for (place, &Area { block, share }) in areas.iter().enumerate() {
                let (regions, mut out) =
                    (grid.surroundings(&grid.region(block), reach), Vec::new());
                selected.append(place, &mut out);
                let read = |row: &[u8]| (Origin::of(row), format.nearest(&row[8..]).unwrap());
                let mut found = Vec::from_iter(out.chunks(format.row_bytes()).map(read));
                found.sort();
                let is_wanted = |&(origin, cell): &(Origin, _)| {
                    regions.iter().any(|it| it.contains(cell))
                        && (origin.sequence() as u32 + origin.row()) % share.of == share.index
                };
                assert_eq!(found, Vec::from_iter(all.iter().copied().filter(is_wanted)));
            }
        }
    }
}
