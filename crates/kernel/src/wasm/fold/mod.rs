//! Folds a trigger's log into totals, for the planes that the sweep has open.

mod lanes;
mod lists;
mod log;
mod shard;
mod sums;
mod vectors;

use std::array::from_fn;
use std::sync::Arc;

use stratus_grid::{Cell, Origin, Region};

use super::abi::record;
use crate::{Failure, Model};
use lanes::{Lanes, quanta};
use lists::Lists;
pub(super) use log::most_record_bytes;
use log::{Record, record_words, unpack_offset};
pub(super) use shard::{Shard, ShardWriter};
use vectors::{Portable, Vectors};

/// Cells are aggregated in patches whose totals fit the first-level cache.
pub(super) const MOST_PATCH_CELLS: usize = 256;
const MOST_TOTALS_BYTES: usize = 2 << 30;

/// Eight bytes of a module's memory.
type Word = [u8; 8];

/// An observation that is being triggered.
#[derive(Clone, Copy)]
pub(super) struct Item {
    pub origin: Origin,
    /// Where the region sees its nearest cell.
    pub cell: [i64; 3],
}

/// Why a record was not folded.
enum Refusal {
    /// This field's value is not finite, or is too large to count in its quanta.
    Value(usize, f64),
    /// Likewise, for a statistic.
    Statistic(usize, f64),
    /// No compiled Python writes such a record.
    Malformed,
    OutOfMemory,
}

enum Keep {
    Combined(Lanes),
    Ordered(Lists),
}

pub(super) struct Collector {
    model: Arc<Model>,
    region: Region,
    items: Vec<Item>,
    /// How many transitions each item has emitted, to any region. It numbers them the same way
    /// in every layout.
    emitted: Vec<u64>,
    keep: Keep,
    statistics: Vec<i128>,
}

impl Collector {
    pub fn new(model: &Arc<Model>) -> Collector {
        Collector {
            model: model.clone(),
            region: Region { low: [0; 3], high: [0; 3] },
            items: Vec::new(),
            emitted: Vec::new(),
            keep: match model.ordered {
                true => Keep::Ordered(Lists::new(model)),
                false => Keep::Combined(Lanes::new(model)),
            },
            statistics: vec![0; model.statistics.len()],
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
        self.statistics.fill(0);
        match &mut self.keep {
            Keep::Combined(lanes) => lanes.begin(region),
            Keep::Ordered(lists) => {
                lists.begin(region);
                Ok(())
            }
        }
    }

    /// Says which observations the next call triggers.
    pub fn expect(&mut self, items: impl Iterator<Item = Item>) {
        self.items.clear();
        self.items.extend(items);
        self.emitted.clear();
        self.emitted.resize(self.items.len(), 0);
    }

    /// Folds a log, which is `None` if the module gave an impossible end for it.
    pub fn read(&mut self, log: Option<&[u8]>) -> Result<(), Failure> {
        #[multiversion::multiversion(targets("x86_64+avx2"))]
        fn portable(collector: &mut Collector, log: &[Word]) -> Result<(), Failure> {
            collector.read_with(Portable, log)
        }
        let log = log.ok_or_else(malformed)?.as_chunks().0;
        #[cfg(target_arch = "x86_64")]
        if let Some(proof) = vectors::Avx512::detect(self.longest_table()) {
            #[target_feature(enable = "avx512f,avx512dq,avx512vl")]
            fn wide(
                collector: &mut Collector,
                v: impl Vectors,
                log: &[Word],
            ) -> Result<(), Failure> {
                collector.read_with(v, log)
            }
            // SAFETY: the processor has those features.
            return unsafe { wide(self, proof, log) };
        }
        portable(self, log)
    }

    #[cfg(target_arch = "x86_64")]
    fn longest_table(&self) -> usize {
        let widths = self.model.reach.emit.map(|reach| 2 * reach as usize + 1);
        widths.into_iter().fold(self.model.transition.len(), usize::max)
    }

    #[inline(always)]
    fn read_with(&mut self, v: impl Vectors, mut log: &[Word]) -> Result<(), Failure> {
        let sizes = record_words(&self.model);
        loop {
            log = self.read_quickly(v, log, &sizes);
            if log.is_empty() {
                return Ok(());
            }
            let next = Record::first(log, &sizes).filter(|next| next.item < self.items.len());
            let Record { kind, site, item, words, rest } = next.ok_or_else(malformed)?;
            let folded = match kind {
                record::POINT => self.point(item, words),
                record::SPREAD => self.spread(item, words),
                record::STATISTICS if self.inside(self.items[item].cell).is_some() => {
                    count(&mut self.statistics, &self.model, words)
                }
                _ => Ok(()),
            };
            folded.map_err(|refusal| self.explain(refusal, item, site))?;
            log = rest;
        }
    }

    /// Folds records until one needs care, and returns the log from that one on.
    #[inline(always)]
    fn read_quickly<'a>(
        &mut self,
        v: impl Vectors,
        mut log: &'a [Word],
        sizes: &[usize; 3],
    ) -> &'a [Word] {
        let Keep::Combined(lanes) = &mut self.keep else { return log };
        let Some((sums, mut target)) = lanes.quick() else { return log };
        while let Some(Record { kind, item, words, rest, .. }) = Record::first(log, sizes)
            && let Some(Item { cell, .. }) = self.items.get(item)
        {
            let centre = from_fn(|axis| cell[axis] - i64::from(self.region.low[axis]));
            let left = match kind {
                record::POINT => sums.points(&mut target, centre, log),
                record::SPREAD if sums.spread(v, &mut target, centre, words) => rest,
                record::SPREAD => log,
                _ if (0..3).any(|axis| centre[axis] as u64 >= target.extent[axis] as u64) => rest,
                // A refusal fails the step, so it does not matter that some were counted.
                _ => count(&mut self.statistics, &self.model, words).map_or(log, |()| rest),
            };
            if std::mem::replace(&mut log, left).len() == left.len() {
                break;
            }
        }
        log
    }

    #[inline(never)]
    fn point(&mut self, item: usize, words: &[Word]) -> Result<(), Refusal> {
        let offset = unpack_offset(words[0]);
        if (0..3).any(|axis| offset[axis].abs() > self.model.reach.emit[axis].into()) {
            return Err(Refusal::Malformed);
        }
        self.fold(item, offset, words[1..].iter().map(|&word| f64::from_le_bytes(word)))
    }

    #[inline(never)]
    fn spread(&mut self, item: usize, words: &[Word]) -> Result<(), Refusal> {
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

    /// A value is judged only by the region that holds its cell, so in every layout by one.
    #[inline(always)]
    fn fold(
        &mut self,
        item: usize,
        offset: [i64; 3],
        values: impl Iterator<Item = f64>,
    ) -> Result<(), Refusal> {
        let Item { origin, cell } = self.items[item];
        let target = self.inside(from_fn(|axis| cell[axis] + offset[axis]));
        match &mut self.keep {
            Keep::Combined(lanes) => target.map_or(Ok(()), |cell| lanes.add(cell, values)),
            Keep::Ordered(lists) => {
                self.emitted[item] += 1;
                target.map_or(Ok(()), |cell| lists.add(cell, (origin, self.emitted[item]), values))
            }
        }
    }

    #[inline(always)]
    fn inside(&self, cell: [i64; 3]) -> Option<Cell> {
        // A negative index becomes larger than any axis is long.
        Some(cell.map(|index| index as u32)).filter(|&cell| self.region.contains(cell))
    }

    #[cold]
    fn explain(&self, refusal: Refusal, item: usize, site: u32) -> Failure {
        let (name, value) = match refusal {
            Refusal::Value(field, value) => (&self.model.transition[field].name, value),
            Refusal::Statistic(index, value) => (&self.model.statistics[index].name, value),
            Refusal::Malformed => return malformed(),
            Refusal::OutOfMemory => return too_many_totals(),
        };
        let why = match value.is_finite() {
            true => "overflows its sum. Give that `Sum` a larger quantum",
            false => "is not finite",
        };
        Failure::certain(format!(
            "the trigger of {} emitted {name}={value:e}, which {why}{}",
            name_observation(self.items[item].origin),
            self.model.source.cite(site)
        ))
    }

    /// Closes plane `z`, to which nothing more will be emitted.
    pub fn complete(&mut self, z: u32, shards: &[Shard<'_>]) -> Result<(), Failure> {
        match &mut self.keep {
            Keep::Combined(lanes) => {
                shards.iter().for_each(|shard| lanes.import(z, shard));
                let Some((cell, field)) = lanes.first_overflow(z) else { return Ok(()) };
                Err(Failure::certain(format!(
                    "the total of `{}` at {} overflowed. Give that `Sum` a larger quantum",
                    self.model.transition[field].name,
                    name_cell(cell)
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
        self.statistics.iter().enumerate().map(|(index, own)| own + of_shards(index)).collect()
    }
}

/// Adds to the statistics, for an observation whose nearest cell is in the region.
#[inline(always)]
fn count(sums: &mut [i128], model: &Model, values: &[Word]) -> Result<(), Refusal> {
    for (index, ((sum, statistic), &word)) in
        sums.iter_mut().zip(&model.statistics).zip(values).enumerate()
    {
        let value = f64::from_le_bytes(word);
        *sum +=
            i128::from(quanta(value / statistic.quantum).ok_or(Refusal::Statistic(index, value))?);
    }
    Ok(())
}

pub(super) fn name_observation(origin: Origin) -> String {
    format!("the observation in row {} of batch {}", origin.row(), origin.sequence())
}

pub(super) fn name_cell([z, y, x]: Cell) -> String {
    format!("cell (z={z}, y={y}, x={x})")
}

fn malformed() -> Failure {
    Failure::certain("the model wrote a malformed transition")
}

fn too_many_totals() -> Failure {
    Failure::uncertain(format!(
        "the model ran out of memory: a few planes of one block's transitions take over {} GiB",
        MOST_TOTALS_BYTES >> 30
    ))
}
