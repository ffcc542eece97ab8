//! Reads a trigger's log, and gives each record to whatever can fold it.

mod gather;
#[cfg(test)]
mod tests;

use std::array::from_fn;
use std::sync::Arc;

use stratus_grid::{Cell, Origin, Region};

use super::error::{FoldError, malformed};
use super::lanes::{Lanes, Quick};
use super::lists::Lists;
use super::log::{Record, record_words, unpack_offset};
use super::shard::{Shard, ShardWriter};
use super::statistics::Statistics;
use super::sums::Footprint;
use super::vectors::{self, Vectors};
use crate::wasm::abi::{Word, record};
use crate::{Failure, Model};

/// An observation that is being triggered.
#[derive(Clone, Copy)]
struct Item {
    origin: Origin,
    footprint: usize,
    /// How many transitions it has emitted, to any region. It numbers them the same way in every
    /// layout.
    emitted: u64,
}

enum Keep {
    Combined(Box<Lanes>),
    Ordered(Lists),
}

pub(in crate::wasm) struct Collector {
    model: Arc<Model>,
    region: Region,
    items: Vec<Item>,
    /// One for all the items that share a nearest cell.
    footprints: Vec<Footprint>,
    keep: Keep,
    statistics: Statistics,
}

impl Collector {
    pub fn new(model: &Arc<Model>) -> Collector {
        Collector {
            model: model.clone(),
            region: Region { low: [0; 3], high: [0; 3] },
            items: Vec::new(),
            footprints: Vec::new(),
            keep: match model.ordered {
                true => Keep::Ordered(Lists::new(model)),
                false => Keep::Combined(Box::new(Lanes::new(model))),
            },
            statistics: Statistics::new(&model.statistics),
        }
    }

    pub fn bytes(&self) -> usize {
        match &self.keep {
            Keep::Combined(lanes) => lanes.bytes(),
            Keep::Ordered(lists) => lists.bytes(),
        }
    }

    /// Starts a step.
    pub fn begin(&mut self, region: Region) -> Result<(), Failure> {
        self.region = region;
        self.statistics.clear();
        match &mut self.keep {
            Keep::Combined(lanes) => lanes.begin(region),
            Keep::Ordered(lists) => {
                lists.begin(region);
                Ok(())
            }
        }
    }

    /// Adds to the observations that the next call triggers. The region sees their nearest cell
    /// at `cell`, which is within its reach.
    #[inline(always)]
    pub fn expect(&mut self, cell: [i64; 3], origins: impl Iterator<Item = Origin>) {
        let footprint = self.footprints.len();
        let centre = from_fn(|axis| cell[axis] - i64::from(self.region.low[axis]));
        self.footprints.push(Footprint::new(centre, self.model.reach.emit, self.region.extent()));
        // `extend` would be a call for each cell.
        for origin in origins {
            self.items.push(Item { origin, footprint, emitted: 0 });
        }
    }

    /// The origin of one of the observations that are expected, or of the last.
    pub fn origin(&self, item: usize) -> Origin {
        self.items[item.min(self.items.len() - 1)].origin
    }

    /// Ends a call.
    pub fn expect_none(&mut self) {
        self.items.clear();
        self.footprints.clear();
    }

    /// Folds a log, which is `None` if the module gave an impossible end for it.
    pub fn read(&mut self, log: Option<&[u8]>) -> Result<(), Failure> {
        #[multiversion::multiversion(targets("x86_64+avx2"))]
        fn portable(collector: &mut Collector, log: &[Word]) -> Result<(), Failure> {
            collector.read_with(vectors::Portable, log)
        }
        let log = log.ok_or_else(malformed)?.as_chunks().0;
        #[cfg(target_arch = "x86_64")]
        if self.longest_table() <= vectors::LINE_LANES {
            if let Some(proof) = vectors::Avx512::detect() {
                // SAFETY: the processor has its features.
                return unsafe { self.read_with_avx512(proof, log) };
            }
            if let Some(proof) = vectors::Avx2::detect() {
                // SAFETY: likewise.
                return unsafe { self.read_with_avx2(proof, log) };
            }
        }
        portable(self, log)
    }

    #[cfg(target_arch = "x86_64")]
    fn longest_table(&self) -> usize {
        let widths = self.model.reach.emit.map(|reach| 2 * reach as usize + 1);
        widths.into_iter().fold(self.model.transition.len(), usize::max)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512f,avx512dq,avx512vl,bmi2")]
    fn read_with_avx512(&mut self, v: vectors::Avx512, log: &[Word]) -> Result<(), Failure> {
        self.read_with(v, log)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,fma")]
    fn read_with_avx2(&mut self, v: vectors::Avx2, log: &[Word]) -> Result<(), Failure> {
        self.read_with(v, log)
    }

    #[inline(always)]
    fn read_with<const N: usize>(
        &mut self,
        v: impl Vectors<N>,
        mut log: &[Word],
    ) -> Result<(), Failure> {
        let sizes = record_words(&self.model);
        loop {
            log = self.read_quickly(v, log, &sizes);
            if log.is_empty() {
                return Ok(());
            }
            let next = Record::first(log, &sizes).filter(|next| next.item < self.items.len());
            let Record { kind, site, item, words, rest } = next.ok_or_else(malformed)?;
            if kind == record::SPREAD {
                log = self.read_spreads(v, log, &sizes, item)?;
                continue;
            }
            let folded = match kind {
                record::POINT => self.point(item, words),
                record::BOX if self.add_mixed_box(item, words) => Ok(()),
                record::BOX => self.cells(item, words),
                record::STATISTICS if self.inside(item, [0; 3]).is_some() => {
                    self.statistics.add(v, words)
                }
                _ => Ok(()),
            };
            folded.map_err(|refusal| refusal.explain(&self.model, self.origin(item), site))?;
            log = rest;
        }
    }

    /// Folds records until one needs care or starts a group, and returns the log from that one on.
    #[inline(always)]
    fn read_quickly<'a, const N: usize>(
        &mut self,
        v: impl Vectors<N>,
        mut log: &'a [Word],
        sizes: &[usize; 4],
    ) -> &'a [Word] {
        let Keep::Combined(lanes) = &mut self.keep else { return log };
        let (Quick { sums: Some(sums), run, .. }, mut target) = lanes.quick() else { return log };
        while let Some(Record { kind, item, words, rest, .. }) = Record::first(log, sizes)
            && let Some([item, later @ ..]) = self.items.get(item..)
        {
            let has_company = |count: usize| {
                later.get(count - 2).is_some_and(|it: &Item| it.footprint == item.footprint)
            };
            let footprint @ Footprint { centre, .. } = &self.footprints[item.footprint];
            let left = match kind {
                record::POINT => sums.add_points(&mut target, *centre, log),
                record::SPREAD
                    if run.as_ref().is_some_and(|run| run.is_quicker(footprint, has_company)) =>
                {
                    log
                }
                record::SPREAD if sums.add_spread(v, &mut target, footprint, words) => rest,
                record::BOX if sums.add_box(v, &mut target, footprint, words) => rest,
                record::SPREAD | record::BOX => log,
                _ if (0..3).any(|axis| centre[axis] as u64 >= target.extent[axis] as u64) => rest,
                _ => self.statistics.add(v, words).map_or(log, |()| rest),
            };
            if std::mem::replace(&mut log, left).len() == left.len() {
                break;
            }
        }
        log
    }

    #[inline(always)]
    fn add_mixed_box(&mut self, item: usize, words: &[Word]) -> bool {
        let Keep::Combined(lanes) = &mut self.keep else { return false };
        let (Quick { mixed_boxes: Some(boxes), .. }, mut target) = lanes.quick() else {
            return false;
        };
        boxes.add(&mut target, &self.footprints[self.items[item].footprint], words)
    }

    #[inline(never)]
    fn point(&mut self, item: usize, words: &[Word]) -> Result<(), FoldError> {
        let offset = unpack_offset(words[0]);
        if (0..3).any(|axis| offset[axis].abs() > self.model.reach.emit[axis].into()) {
            return Err(FoldError::Malformed);
        }
        self.fold(item, offset, words[1..].iter().map(|&word| f64::from_le_bytes(word)))
    }

    #[inline(never)]
    fn spread(&mut self, item: usize, words: &[Word]) -> Result<(), FoldError> {
        let reach = self.model.reach.emit.map(|cells| cells as usize);
        let (values, weights) = words.split_at(self.model.transition.len());
        let (along_z, weights) = weights.split_at(2 * reach[0] + 1);
        let (along_y, along_x) = weights.split_at(2 * reach[1] + 1);
        let weights = [along_z, along_y, along_x];
        let along = |axis: usize| {
            let first = -(weights[axis].len() as i64 / 2);
            (first..).zip(weights[axis].iter().map(|&word| f64::from_le_bytes(word)))
        };
        for (z, gz) in along(0) {
            for (y, gy) in along(1) {
                for (x, gx) in along(2) {
                    let weighted = values.iter().map(|&word| match u64::from_le_bytes(word) {
                        record::ABSENT => f64::from_bits(record::ABSENT),
                        bits => ((gz * gy) * gx) * f64::from_bits(bits),
                    });
                    self.fold(item, [z, y, x], weighted)?;
                }
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn cells(&mut self, item: usize, words: &[Word]) -> Result<(), FoldError> {
        if let Keep::Ordered(lists) = &mut self.keep {
            let Item { origin, footprint, emitted } = &mut self.items[item];
            let first = (*origin, *emitted + 1);
            *emitted += self
                .model
                .reach
                .emit
                .iter()
                .map(|&cells| 2 * u64::from(cells) + 1)
                .product::<u64>();
            return lists.add_box(
                &self.footprints[*footprint],
                first,
                &words[record::BOX_PADDING_WORDS..],
            );
        }
        let along = self.model.reach.emit.map(|cells| -i64::from(cells)..=i64::from(cells));
        let (fields, mut words) =
            (self.model.transition.len(), &words[record::BOX_PADDING_WORDS..]);
        for z in along[0].clone() {
            for y in along[1].clone() {
                for x in along[2].clone() {
                    let values = words[..fields].iter().map(|&word| f64::from_le_bytes(word));
                    self.fold(item, [z, y, x], values)?;
                    words = &words[fields..];
                }
            }
        }
        Ok(())
    }

    /// A value is judged only by the region that holds its cell, so in every layout by one.
    #[inline(always)]
    fn fold(
        &mut self,
        item: usize,
        offset: [i64; 3],
        values: impl Iterator<Item = f64>,
    ) -> Result<(), FoldError> {
        let target = self.inside(item, offset);
        match &mut self.keep {
            Keep::Combined(lanes) => target.map_or(Ok(()), |cell| lanes.add(cell, values)),
            Keep::Ordered(lists) => {
                let Item { origin, emitted, .. } = &mut self.items[item];
                *emitted += 1;
                target.map_or(Ok(()), |cell| lists.add(cell, (*origin, *emitted), values))
            }
        }
    }

    /// The cell at `offset` from an item's nearest, if it is in the region.
    #[inline(always)]
    fn inside(&self, item: usize, offset: [i64; 3]) -> Option<Cell> {
        let (centre, low) = (self.footprints[self.items[item].footprint].centre, self.region.low);
        // A negative index becomes larger than any axis is long.
        let cell = from_fn(|axis| (i64::from(low[axis]) + centre[axis] + offset[axis]) as u32);
        self.region.contains(cell).then_some(cell)
    }

    /// Closes plane `z`, to which nothing more will be emitted.
    pub fn complete(&mut self, z: u32, shards: &[Shard<'_>]) -> Result<(), Failure> {
        match &mut self.keep {
            Keep::Combined(lanes) => {
                lanes.flush();
                shards.iter().for_each(|shard| lanes.import(z, shard));
                let Some((cell, field)) = lanes.first_overflow(z) else { return Ok(()) };
                Err(Failure::certain(format!(
                    "the total of `{}` at cell {} overflowed. Give that `Sum` a larger quantum",
                    self.model.transition[field].name,
                    self.model.source.place(cell)
                )))
            }
            Keep::Ordered(lists) => {
                lists.complete(z);
                Ok(())
            }
        }
    }

    /// Moves plane `z` into a shard's totals.
    pub fn export(&mut self, z: u32, writer: &mut ShardWriter) {
        if let Keep::Combined(lanes) = &mut self.keep {
            lanes.export(z, writer);
        }
    }

    /// How much space `deliver` needs at `lists`.
    pub fn list_bytes(&self, patch: &Region) -> usize {
        match &self.keep {
            Keep::Combined(_) => 0,
            Keep::Ordered(lists) => lists.patch_bytes(patch),
        }
    }

    /// Moves the totals of a patch of a closed plane into a module's memory.
    pub fn deliver(&mut self, patch: &Region, memory: &mut [u8], items: usize, lists: usize) {
        match &mut self.keep {
            Keep::Combined(lanes) => lanes.deliver(patch, memory[items..].as_chunks_mut().0),
            Keep::Ordered(kept) => kept.deliver(patch, memory, items, lists),
        }
    }

    /// This step's statistics, with those of `shards`.
    pub fn statistics(&self, shards: &[Shard<'_>]) -> Vec<i128> {
        let of_shards = |index| shards.iter().map(|shard| shard.statistic(index)).sum::<i128>();
        self.statistics.sums().enumerate().map(|(index, own)| own + of_shards(index)).collect()
    }
}
