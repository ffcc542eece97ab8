//! Ordered transitions: every one is kept, but only until the sweep closes its plane.

use std::ops::Range;

use stratus_grid::{Cell, Origin, Region};

use super::refusal::{MOST_TOTALS_BYTES, Refusal};
use crate::Model;

/// The derived order is the documented one: by cell, then by origin, then as emitted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Transition {
    /// Counted along the plane.
    cell: u32,
    order: (Origin, u64),
    first_value: u32,
}

#[derive(Default)]
struct Plane {
    transitions: Vec<Transition>,
    values: Vec<f64>,
}

pub(super) struct Lists {
    fields: usize,
    region: Region,
    ring: Vec<Plane>,
    /// The plane that is being aggregated.
    closed: Plane,
    open_bytes: usize,
}

impl Lists {
    pub fn new(model: &Model) -> Lists {
        Lists {
            fields: model.transition.len(),
            region: Region { low: [0; 3], high: [0; 3] },
            ring: (0..=2 * model.reach.emit[0]).map(|_| Plane::default()).collect(),
            closed: Plane::default(),
            open_bytes: 0,
        }
    }

    fn transition_bytes(&self) -> usize {
        size_of::<Transition>() + 8 * self.fields
    }

    pub fn bytes(&self) -> usize {
        let planes = self.ring.iter().chain([&self.closed]);
        planes.map(|plane| plane.transitions.capacity() * self.transition_bytes()).sum()
    }

    pub fn begin(&mut self, region: Region) {
        self.region = region;
    }

    fn index_in_plane(&self, [_, y, x]: Cell) -> u32 {
        self.region.index_of([self.region.low[0], y, x]) as u32
    }

    pub fn add(
        &mut self,
        cell: Cell,
        order: (Origin, u64),
        values: impl Iterator<Item = f64>,
    ) -> Result<(), Refusal> {
        self.open_bytes += self.transition_bytes();
        if self.open_bytes > MOST_TOTALS_BYTES {
            return Err(Refusal::OutOfMemory);
        }
        let (slot, cell) = (cell[0] as usize % self.ring.len(), self.index_in_plane(cell));
        let plane = &mut self.ring[slot];
        plane.transitions.push(Transition { cell, order, first_value: plane.values.len() as u32 });
        for (field, value) in values.enumerate() {
            if !value.is_finite() {
                return Err(Refusal::Value(field, value));
            }
            plane.values.push(value);
        }
        Ok(())
    }

    pub fn complete(&mut self, z: u32) {
        self.closed.transitions.clear();
        self.closed.values.clear();
        let slot = z as usize % self.ring.len();
        std::mem::swap(&mut self.closed, &mut self.ring[slot]);
        self.open_bytes -= self.closed.transitions.len() * self.transition_bytes();
        self.closed.transitions.sort_unstable();
    }

    /// A patch is whole rows or part of one row, so its cells are consecutive in the plane.
    fn span(&self, patch: &Region) -> (Range<u32>, &[Transition]) {
        let first = self.index_in_plane(patch.low);
        let cells = first..first + patch.volume() as u32;
        let all = &self.closed.transitions;
        let [start, end] =
            [cells.start, cells.end].map(|cell| all.partition_point(|t| t.cell < cell));
        (cells, &all[start..end])
    }

    pub fn patch_bytes(&self, patch: &Region) -> usize {
        self.span(patch).1.len() * self.fields * 8
    }

    /// Writes the transitions of `patch` at `address`, and where each cell's start at `starts`.
    pub fn deliver(&self, patch: &Region, memory: &mut [u8], starts: usize, mut address: usize) {
        let (cells, transitions) = self.span(patch);
        let mut transitions = transitions.iter().peekable();
        for (index, cell) in (cells.start..=cells.end).enumerate() {
            memory[starts + 8 * index..][..8].copy_from_slice(&(address as u64).to_le_bytes());
            while let Some(transition) = transitions.next_if(|t| t.cell == cell) {
                for value in &self.closed.values[transition.first_value as usize..][..self.fields] {
                    memory[address..][..8].copy_from_slice(&value.to_le_bytes());
                    address += 8;
                }
            }
        }
    }
}
