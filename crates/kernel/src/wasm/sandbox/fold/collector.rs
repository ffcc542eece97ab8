//! Reads a trigger's log, and folds each record.
//!
//! A value is checked only by the region that holds its cell. So in every division of the grid,
//! exactly one block reports a bad value.

use std::array::from_fn;
use std::sync::Arc;

use stratus_grid::{Margin, Origin, Region};

use super::error::{FoldError, malformed, name_aggregate, name_observation};
use super::footprint::Footprint;
use super::lanes::Lanes;
use super::lists::Lists;
use super::log::{Record, record_words, unpack_offset};
use super::vector::{Vector, weigh};
use crate::wasm::abi::{Word, record};
use crate::wasm::lane::{LINE_LANES, round};
use crate::wasm::shard::{Shard, ShardWriter};
use crate::wasm::watchdog::{Pacer, Safepoint};
use crate::{Failure, Fold, Model, TransitionField, exact};

/// Spreads of at most this many lanes are folded without safepoints, because a whole log of them
/// takes a fraction of a second.
const MAX_UNPACED_LANES: usize = 1 << 14;

/// An observation that is being triggered.
#[derive(Clone, Copy)]
struct Item {
    origin: Origin,
    footprint: usize,
    /// How many ordered transitions it has emitted, to any region. The count numbers them in the
    /// same way for every division of the grid.
    emitted: u64,
}

enum Store {
    Combined(Lanes),
    Ordered(Lists),
}

pub(in crate::wasm) struct Collector {
    model: Arc<Model>,
    /// Set if a spread can take so long that the step must be able to stop before each one.
    pacer: Option<Pacer>,
    /// The cells within reach along each axis.
    widths: [usize; 3],
    /// How far the items of this call may emit.
    pub reach: Margin,
    region: Region,
    items: Vec<Item>,
    /// Items that share a nearest cell share a footprint.
    footprints: Vec<Footprint>,
    store: Store,
    /// In quanta, over the region's cells and the observations that are nearest to them.
    statistics: Vec<i128>,
    /// The words of each kind of record.
    sizes: [usize; record::KINDS],
    /// The item of this call's last `VECTORS`.
    sharer: Option<usize>,
    /// For each lane in a row of a spread: its weight along x, and its value.
    row: [Vec<Word>; 2],
}

impl Collector {
    pub fn new(model: &Arc<Model>, safepoint: Safepoint) -> Collector {
        let widths = model.reach.emit.map(|cells| 2 * cells as usize + 1);
        Collector {
            model: model.clone(),
            pacer: (widths.iter().product::<usize>() * model.transition.len() > MAX_UNPACED_LANES)
                .then(|| Pacer::new(safepoint)),
            widths,
            reach: model.reach.emit,
            region: Region { low: [0; 3], high: [0; 3] },
            items: Vec::new(),
            footprints: Vec::new(),
            store: match model.ordered {
                true => Store::Ordered(Lists::new(model, safepoint)),
                false => Store::Combined(Lanes::new(model)),
            },
            statistics: vec![0; model.statistic_words()],
            sizes: record_words(model),
            sharer: None,
            row: from_fn(|_| vec![[0; 8]; widths[2] * model.transition.len() + LINE_LANES]),
        }
    }

    pub fn bytes(&self) -> usize {
        match &self.store {
            Store::Combined(lanes) => lanes.bytes(),
            Store::Ordered(lists) => lists.bytes(),
        }
    }

    /// What the lists of the open planes hold.
    pub fn open_list_bytes(&self) -> usize {
        match &self.store {
            Store::Combined(_) => 0,
            Store::Ordered(lists) => lists.open_bytes,
        }
    }

    /// Records the memory of the whole step, to which lists add as they grow.
    pub fn note_step_bytes(&mut self, bytes: usize) {
        if let Store::Ordered(lists) = &mut self.store {
            lists.other_bytes = bytes - lists.bytes();
        }
    }

    #[cold]
    fn pause(&mut self) -> Result<(), Failure> {
        let bytes = self.bytes();
        self.pacer.as_mut().map_or(Ok(()), |pacer| pacer.pause(bytes))
    }

    /// Starts a step.
    pub fn begin(&mut self, region: Region) -> Result<(), Failure> {
        self.region = region;
        self.statistics.fill(0);
        match &mut self.store {
            Store::Combined(lanes) => lanes.begin(region)?,
            Store::Ordered(lists) => lists.begin(region),
        }
        Ok(())
    }

    /// Adds observations to the next call of the trigger. The region sees their nearest cell at
    /// `cell`, which must be within reach of the region.
    #[inline(always)]
    pub fn add_items(&mut self, cell: [i64; 3], origins: impl Iterator<Item = Origin>) {
        let footprint = self.footprints.len();
        let centre = from_fn(|axis| cell[axis] - i64::from(self.region.low[axis]));
        self.footprints.push(Footprint::new(
            centre,
            self.model.reach.emit,
            self.reach,
            self.region.extent(),
        ));
        // `extend` would not be inlined.
        for origin in origins {
            self.items.push(Item { origin, footprint, emitted: 0 });
        }
    }

    /// The origin of an item of this call. A module may report any number, so it is clamped.
    pub fn origin(&self, item: usize) -> Origin {
        self.items.get(item).or(self.items.last()).map_or(Origin::new(0, 0), |item| item.origin)
    }

    /// Ends a call.
    pub fn clear_items(&mut self) {
        self.sharer = None;
        self.items.clear();
        self.footprints.clear();
    }

    /// Folds a log, which is `None` if the module reported an impossible end for it.
    pub fn read(&mut self, log: Option<&[u8]>) -> Result<(), Failure> {
        #[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
        fn read(collector: &mut Collector, log: &[Word]) -> Result<(), Failure> {
            match &collector.store {
                Store::Combined(lanes) if lanes.is_plain => collector.read_records::<true>(log),
                _ => collector.read_records::<false>(log),
            }
        }
        read(self, log.ok_or_else(malformed)?.as_chunks().0)
    }

    #[inline(always)]
    fn read_records<const PLAIN: bool>(&mut self, mut log: &[Word]) -> Result<(), Failure> {
        let sizes = self.sizes;
        while !log.is_empty() {
            let next = Record::first(log, &sizes).filter(|next| next.item < self.items.len());
            let Record { kind, site, item, words, rest } = next.ok_or_else(malformed)?;
            if kind == record::SPREAD && self.pacer.is_some() {
                self.pause()?;
            }
            let folded = match kind {
                record::POINT => self.add_point::<PLAIN>(item, words[0], &log[2..]),
                record::SPREAD => self.add_spread::<PLAIN>(item, words),
                record::BOX => self.add_box::<PLAIN>(item, &words[record::BOX_PADDING_WORDS..]),
                record::VECTORS => self.share(item, words),
                record::SCALARS => self.add_scalars(item, words[0], &words[1..]),
                _ if self.inside(item, [0; 3]).is_none() => Ok(()),
                _ => self.add_statistics(words),
            };
            let culprit = || format!("the trigger of {}", name_observation(self.origin(item)));
            folded.map_err(|error| error.explain(&self.model, &culprit(), site))?;
            log = rest;
        }
        Ok(())
    }

    /// Folds a log that the aggregate of `patch` wrote. It may hold only statistics.
    pub fn read_cell_statistics(
        &mut self,
        log: Option<&[u8]>,
        patch: &Region,
    ) -> Result<(), Failure> {
        let (mut log, sizes) = (log.ok_or_else(malformed)?.as_chunks().0, self.sizes);
        while !log.is_empty() {
            let next = Record::first(log, &sizes).filter(|next| next.kind == record::STATISTICS);
            let Record { site, item, words, rest, .. } = next.ok_or_else(malformed)?;
            self.add_statistics(words).map_err(|error| {
                error.explain(&self.model, &name_aggregate(&self.model, patch, item), site)
            })?;
            log = rest;
        }
        Ok(())
    }

    /// `values` starts with the transition's values, and continues to the end of the log.
    #[inline(always)]
    fn add_point<const PLAIN: bool>(
        &mut self,
        item: usize,
        offset: Word,
        values: &[Word],
    ) -> Result<(), FoldError> {
        let (target, fields) = (self.target(item, offset)?, self.model.transition.len());
        match (target, &mut self.store) {
            (None, Store::Combined(_)) => Ok(()),
            (Some(cell), Store::Combined(lanes)) if values.len() >= fields + LINE_LANES => {
                lanes.add_box::<PLAIN>(cell, [1, 1, fields], None, |_, _, lane| {
                    *vector_at(values, lane)
                })
            }
            (Some(cell), Store::Combined(lanes)) => lanes.add_singly(cell, &values[..fields]),
            (cell, Store::Ordered(lists)) => {
                let Item { origin, emitted, .. } = &mut self.items[item];
                *emitted += 1;
                let Some(cell) = cell else { return Ok(()) };
                lists.add(cell, (*origin, *emitted), &values[..fields])
            }
        }
    }

    fn share(&mut self, item: usize, values: &[Word]) -> Result<(), FoldError> {
        let Store::Ordered(lists) = &mut self.store else { return Err(FoldError::Malformed) };
        lists.share(values)?;
        self.sharer = Some(item);
        Ok(())
    }

    #[inline(always)]
    fn add_scalars(
        &mut self,
        item: usize,
        offset: Word,
        scalars: &[Word],
    ) -> Result<(), FoldError> {
        let (target, is_sharer) = (self.target(item, offset)?, self.sharer == Some(item));
        let (Store::Ordered(lists), true) = (&mut self.store, is_sharer) else {
            return Err(FoldError::Malformed);
        };
        let Item { origin, emitted, .. } = &mut self.items[item];
        *emitted += 1;
        let Some(cell) = target else { return Ok(()) };
        lists.add_scalars(cell, (*origin, *emitted), scalars)
    }

    /// The cell of a single transition, if it is in the region.
    #[inline(always)]
    fn target(&self, item: usize, offset: Word) -> Result<Option<[usize; 3]>, FoldError> {
        let offset = unpack_offset(offset);
        if (0..3).any(|axis| offset[axis].abs() > self.reach[axis].into()) {
            return Err(FoldError::Malformed);
        }
        Ok(self.inside(item, offset))
    }

    #[inline(always)]
    fn add_spread<const PLAIN: bool>(
        &mut self,
        item: usize,
        words: &[Word],
    ) -> Result<(), FoldError> {
        let (values, weights) = words.split_at(self.model.transition.len());
        let (along_z, weights) = weights.split_at(self.widths[0]);
        let (along_y, along_x) = weights.split_at(self.widths[1]);
        let Item { origin, footprint, emitted } = &mut self.items[item];
        let Footprint { kept: [planes, rows, cells], first, .. } = &self.footprints[*footprint];
        let [lane_weights, lane_values] = &mut self.row;
        for (x, &weight) in along_x[cells.clone()].iter().enumerate() {
            for (field, &value) in values.iter().enumerate() {
                let lane = x * values.len() + field;
                (lane_weights[lane], lane_values[lane]) = (weight, value);
            }
        }
        let (along_z, along_y) = (&along_z[planes.clone()], &along_y[rows.clone()]);
        let face =
            |z: usize, y: usize| f64::from_le_bytes(along_z[z]) * f64::from_le_bytes(along_y[y]);
        let lists = match &mut self.store {
            Store::Ordered(lists) => lists,
            Store::Combined(lanes) => {
                let (lane_weights, lane_values) = (&lane_weights[..], &lane_values[..]);
                return lanes.add_box::<PLAIN>(
                    *first,
                    [planes.len(), rows.len(), cells.len() * values.len()],
                    Some(lane_values),
                    |z, y, lane| {
                        weigh(
                            face(z, y),
                            vector_at(lane_weights, lane),
                            vector_at(lane_values, lane),
                        )
                    },
                );
            }
        };
        let products = &mut lane_values[..values.len()];
        for (z, y) in (0..planes.len()).flat_map(|z| (0..rows.len()).map(move |y| (z, y))) {
            let row = (planes.start + z) * self.widths[1] + rows.start + y;
            for (x, column) in cells.clone().enumerate() {
                let order = (*origin, *emitted + (row * self.widths[2] + column + 1) as u64);
                let weight = face(z, y) * f64::from_le_bytes(along_x[column]);
                for (product, &word) in products.iter_mut().zip(values) {
                    *product = (weight * f64::from_le_bytes(word)).to_le_bytes();
                }
                lists.add([first[0] + z, first[1] + y, first[2] + x], order, products)?;
            }
        }
        *emitted += self.widths.iter().product::<usize>() as u64;
        Ok(())
    }

    #[inline(always)]
    fn add_box<const PLAIN: bool>(&mut self, item: usize, words: &[Word]) -> Result<(), FoldError> {
        let Item { origin, footprint, emitted } = &mut self.items[item];
        let (footprint, [depth, height, width]) = (&self.footprints[*footprint], self.widths);
        let lanes = match &mut self.store {
            Store::Combined(lanes) => lanes,
            Store::Ordered(lists) => {
                let order = (*origin, *emitted + 1);
                *emitted += (depth * height * width) as u64;
                return lists.add_box(footprint, order, words);
            }
        };
        let Footprint { kept: [planes, rows, cells], first, .. } = footprint;
        let fields = self.model.transition.len();
        let words = &words[((planes.start * height + rows.start) * width + cells.start) * fields..];
        lanes.add_box::<PLAIN>(
            *first,
            [planes.len(), rows.len(), cells.len() * fields],
            None,
            |z, y, lane| *vector_at(words, (z * height + y) * width * fields + lane),
        )
    }

    #[inline(always)]
    fn add_statistics(&mut self, values: &[Word]) -> Result<(), FoldError> {
        let places = self.model.statistic_places().zip(values).enumerate();
        for (index, ((declared, place), &word)) in places {
            let (value, words) = (f64::from_le_bytes(word), &mut self.statistics[place]);
            let added = match declared.is_exact() {
                true => value.is_finite().then(|| exact::add(words, value)),
                false if declared.is_extreme() => crate::statistics::add_extremes(
                    &mut words[0],
                    declared.quantum,
                    &[value.to_bits()],
                ),
                false => round(value / declared.quantum).map(|it| words[0] += i128::from(it)),
            };
            added.ok_or(FoldError::Statistic(index, value))?;
        }
        Ok(())
    }

    /// The cell at `offset` from an item's nearest cell, counted from the region's first cell, if
    /// it is in the region.
    #[inline(always)]
    fn inside(&self, item: usize, offset: [i64; 3]) -> Option<[usize; 3]> {
        let centre = self.footprints[self.items[item].footprint].centre;
        // A negative index wraps to a number that is larger than any extent.
        let cell: [usize; 3] = from_fn(|axis| (centre[axis] + offset[axis]) as usize);
        (0..3).all(|axis| cell[axis] < self.region.extent()[axis] as usize).then_some(cell)
    }

    /// Closes plane `z`, to which nothing more will be emitted.
    pub fn complete(&mut self, z: u32, shards: &[Shard<'_>]) -> Result<(), Failure> {
        match &mut self.store {
            Store::Combined(lanes) => {
                shards.iter().for_each(|shard| lanes.import(z, shard));
                let Err((cell, field)) = lanes.complete(z) else { return Ok(()) };
                let TransitionField { name, fold } = &self.model.transition[field];
                let advice =
                    if *fold == Fold::Exact { "" } else { ". Give that `Sum` a larger quantum" };
                Err(Failure::certain(format!(
                    "the total of `{name}` at cell {} overflowed{advice}",
                    self.model.source.place(cell)
                )))
            }
            Store::Ordered(lists) => lists.complete(z),
        }
    }

    /// Moves plane `z` into a shard's totals.
    pub fn export(&mut self, z: u32, writer: &mut ShardWriter) {
        if let Store::Combined(lanes) = &mut self.store {
            lanes.export(z, writer);
        }
    }

    /// How much space `deliver` needs at `lists`.
    pub fn list_bytes(&self, patch: &Region) -> usize {
        match &self.store {
            Store::Combined(_) => 0,
            Store::Ordered(lists) => lists.patch_bytes(patch),
        }
    }

    /// Moves the totals of a patch of a closed plane into a module's memory.
    pub fn deliver(&mut self, patch: &Region, memory: &mut [u8], items: usize, lists: usize) {
        match &mut self.store {
            Store::Combined(lanes) => lanes.deliver(patch, memory[items..].as_chunks_mut().0),
            Store::Ordered(kept) => kept.deliver(patch, memory, items, lists),
        }
    }

    /// The statistics since this was last called.
    pub fn take_statistics(&mut self) -> Vec<i128> {
        self.statistics.iter_mut().map(std::mem::take).collect()
    }
}

#[inline(always)]
fn vector_at(words: &[Word], first: usize) -> &Vector {
    words[first..].first_chunk().expect("the values are padded to a whole vector")
}
