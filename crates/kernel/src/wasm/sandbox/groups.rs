//! A step's observations, in groups that share a reach.
//!
//! An observation emits as far as the least of three reaches: its model's, its batch's and its kind's.

use std::array::from_fn;
use std::ops::Range;

use stratus_grid::{Cell, Margin};

use crate::wasm::span::around;
use crate::{Input, Model, Observations};

/// The rows of one set that have one reach.
pub(super) struct Group<'a> {
    rows: &'a Observations,
    pub reach: Margin,
    /// The indices at which the region sees the nearest cells of the rows that it triggers.
    span: [Range<i64>; 3],
    shape: [u32; 3],
    /// Set if the rows of the set have several reaches.
    pub kinds: Option<KindFilter>,
}

/// Selects rows by their kind.
pub(super) struct KindFilter {
    offset: usize,
    /// For each kind, and last for any other number.
    is_selected: Vec<bool>,
}

impl KindFilter {
    pub fn selects(&self, row: &[u8]) -> bool {
        let kind = u32::from_le_bytes(row[self.offset..].as_chunks().0[0]) as usize;
        self.is_selected[kind.min(self.is_selected.len() - 1)]
    }
}

impl<'a> Group<'a> {
    /// The groups of a step. With `only_own`, they have just the rows that are nearest to its region.
    pub fn all(model: &Model, input: &Input<'a>, only_own: bool) -> Vec<Group<'a>> {
        let (most, shape, mut groups) = (model.reach.emit, input.grid.shape(), Vec::new());
        for rows in input.observations.iter().filter(|it| it.count() > 0) {
            let of_kinds = model.kinds.iter().map(|it| from_fn(|n| it.reach[n].min(most[n])));
            let reaches = Vec::from_iter(of_kinds.chain([most]).map(|it| rows.reach(it)));
            let mut distinct = reaches.clone();
            distinct.sort_unstable();
            distinct.dedup();
            let offset = (distinct.len() > 1).then(|| model.kind_offset()).flatten();
            groups.extend(distinct.into_iter().map(|reach| Group {
                rows,
                reach,
                span: around(input.grid, &input.region, if only_own { [0; 3] } else { reach }),
                shape,
                kinds: offset.map(|offset| KindFilter {
                    offset,
                    is_selected: reaches.iter().map(|&it| it == reach).collect(),
                }),
            }));
        }
        groups
    }

    /// Visits each cell that has rows and that the region sees in plane `z`, with the indices at
    /// which it is seen, and its rows of every kind.
    #[inline(always)]
    pub fn visit_plane<E>(
        &self,
        z: i64,
        mut visit: impl FnMut(Cell, [i64; 3], &'a [u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let Group { rows, span, shape, .. } = self;
        if !span[0].contains(&z) {
            return Ok(());
        }
        for (cell, numbers) in rows.in_plane(z.rem_euclid(shape[0].into()) as u32) {
            for y in images(cell[1], &span[1], shape[1]) {
                for x in images(cell[2], &span[2], shape[2]) {
                    visit(cell, [z, y, x], rows.bytes_of(numbers.clone()))?;
                }
            }
        }
        Ok(())
    }
}

/// Whether the groups trigger rows in fewer than `limit` cells.
pub(super) fn have_fewer_cells(groups: &[Group<'_>], row_bytes: usize, limit: usize) -> bool {
    let mut count = 0;
    let mut count_plane = |group: &Group<'_>, z| {
        group.visit_plane(z, |_, _, rows| {
            let selects = |it: &KindFilter| rows.chunks(row_bytes).any(|row| it.selects(row));
            count += usize::from(group.kinds.as_ref().is_none_or(selects));
            (count < limit).then_some(()).ok_or(())
        })
    };
    groups.iter().all(|group| group.span[0].clone().all(|z| count_plane(group, z).is_ok()))
}

/// The images in `span` of an `index` on an axis of this `length`. Only a periodic axis can have
/// more than one.
#[inline(always)]
fn images(index: u32, span: &Range<i64>, length: u32) -> impl Iterator<Item = i64> {
    let first = span.start + (i64::from(index) - span.start).rem_euclid(length.into());
    (first..span.end).step_by(length as usize)
}
