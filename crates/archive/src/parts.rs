//! What each part of a stretch contains, and which node has that on its own disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stratus_grid::Block;
use stratus_protocol::ledger::{ParcelRef, Simulation, Stretch, share};
use stratus_protocol::{Ledger, Name, NodeId};

/// A stretch's cells and parcels. Each part has neighbouring tiles, or consecutive batches.
pub(crate) struct Layout {
    tiles: Vec<Block>,
    pub parcels: Vec<ParcelRef>,
    /// The position in `parcels` of each batch's parcel, by sequence.
    places: BTreeMap<u64, usize>,
    sequences: Range<u64>,
    cell_parts: u32,
    parcel_parts: u32,
}

impl Layout {
    pub fn of(sim: &Simulation, stretch: &Stretch) -> Layout {
        let (grid, cell_parts) = (sim.definition.grid, stretch.cell_parts);
        let parcels = Vec::from_iter(sim.parcels_with(&stretch.sequences).cloned());
        let places = parcels.iter().enumerate().flat_map(|(place, parcel)| {
            parcel.sequences.iter().flatten().map(move |&sequence| (sequence, place))
        });
        Layout {
            places: places.collect(),
            sequences: stretch.sequences.clone(),
            tiles: grid.tiles(grid.whole().volume().div_ceil(cell_parts.max(1) as usize)),
            parcels,
            cell_parts,
            parcel_parts: stretch.parts.count - cell_parts,
        }
    }

    /// A part writes the chunks whose centres lie in these tiles, of each state and assignment.
    pub fn tiles(&self, part: u32) -> &[Block] {
        match part < self.cell_parts {
            true => &self.tiles[share(part, self.cell_parts, self.tiles.len())],
            false => &[],
        }
    }

    /// The sequences of a part's batches. Only the stretch fixes them, since a parcel can be
    /// released while the parts are written.
    pub fn sequences(&self, part: u32) -> Range<u64> {
        let Range { start, end } = self.sequences;
        let own = |part| share(part, self.parcel_parts, (end - start) as usize);
        let own = part.checked_sub(self.cell_parts).map_or(0..0, own);
        start + own.start as u64..start + own.end as u64
    }

    /// The parcels that have those batches.
    pub fn parcels(&self, part: u32) -> Vec<&ParcelRef> {
        let places = BTreeSet::from_iter(self.places.range(self.sequences(part)).map(|it| *it.1));
        places.into_iter().map(|place| &self.parcels[place]).collect()
    }
}

/// For each remaining part, a working node that can write it with little or no traffic.
pub(crate) fn homes(ledger: &Ledger, sim: &Simulation, stretch: &Stretch) -> Vec<(u32, NodeId)> {
    let layout = Layout::of(sim, stretch);
    let state = sim.states_of(stretch).find_map(|k| ledger.checkpoints.get(&sim.state(k)));
    let works = |node: &NodeId| ledger.members.get(*node).is_some_and(|it| it.is_schedulable());
    let of_cells = |part| {
        let position = state?.plan().position_of_key(layout.tiles(part).first()?.first_key());
        state?.holders(position).into_iter().find(works)
    };
    let of_parcels = |part: u32| {
        let name = Name::Parcel(layout.parcels(part).iter().max_by_key(|it| it.rows)?.parcel);
        // A few nodes may have received all parcels, so their holders take turns.
        let mut holders = ledger.holders(name);
        let turn = (part as usize).checked_rem(holders.len())?;
        holders.rotate_left(turn);
        let mut nodes = holders.into_iter().chain(ledger.members.iter().map(|it| it.id));
        nodes.find(|node| works(node) && ledger.has_memory_for(*node, name))
    };
    let home = |&part: &u32| Some((part, of_cells(part).or_else(|| of_parcels(part))?));
    stretch.parts.remaining.iter().filter_map(home).collect()
}
