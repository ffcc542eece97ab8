//! Kernels for the hashing models. They assert that their inputs meet the kernel contract.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex};

use stratus_grid::{Cell, Cells, Origin};
use stratus_kernel::{Failure, Input, Kernel, NewCells, Observations, Outcome, Totals};
use stratus_protocol::{Loader, SelfTest};

use crate::flips::Flip;
use crate::model::{ENDLESS, POISON, Rule, around, parse};
use crate::wrong_bits::FaultyProcessor;

/// The counters and faults that a process's kernels share with the simulator.
#[derive(Default)]
pub(crate) struct Gauge {
    cells: AtomicU32,
    /// While this is set, every call runs out of time, as it might on a starved machine.
    pub starved: AtomicBool,
    /// While this is set, every call is postponed, as it is while other work holds the memory.
    pub is_memory_taken: AtomicBool,
    /// This many more steps are postponed after they have written their cells over an earlier state.
    pub late_cancellations: AtomicU32,
    /// These bits are flipped in what a cone computes, as they might be by a faulty processor.
    pub cone_error: AtomicU8,
    /// While this is set, every cell that is computed is wrong.
    pub is_broken: AtomicBool,
    /// But the iterations before this one are right.
    pub broken_from: AtomicU64,
    /// Whether the self-test shows that.
    pub is_plainly_broken: AtomicBool,
    pub flip: Mutex<Option<Flip>>,
    pub fault: Mutex<Option<FaultyProcessor>>,
}

struct Hashing {
    rule: Rule,
    gauge: Arc<Gauge>,
}

impl Gauge {
    /// How many cells kernels have visited since this was last called.
    pub fn take_cells(&self) -> u32 {
        self.cells.swap(0, Relaxed)
    }
}

pub(crate) fn loader(gauge: Arc<Gauge>) -> Loader {
    Arc::new(move |model| Ok(Arc::new(Hashing { rule: Rule::of(model), gauge: gauge.clone() })))
}

pub(crate) fn self_test(gauge: Arc<Gauge>) -> SelfTest {
    Arc::new(move || !gauge.is_plainly_broken.load(Relaxed))
}

/// The old state of `cell`, which has to be among the input's parts.
fn old<'a>(input: &Input<'a>, cell: Cell) -> &'a [u8] {
    let part = input.state.iter().find(|part| part.region().contains(cell));
    let part = part.unwrap_or_else(|| panic!("the halo of {} lacks {cell:?}", input.region));
    let size = part.cell_bytes();
    &part.bytes()[part.region().index_of(cell) * size..][..size]
}

impl Hashing {
    /// The total of each cell of the region, and then the statistic.
    fn trigger_all(&self, input: &Input<'_>) -> Result<Vec<u64>, Failure> {
        if self.gauge.starved.load(Relaxed) {
            return Err(Failure::uncertain("the machine was starved"));
        }
        if self.gauge.is_memory_taken.load(Relaxed) {
            return Err(Failure::postponed());
        }
        let mut flip = self.gauge.flip.lock().expect("unpoisoned");
        flip.take_if(|it| it.strike(input, self.rule.reach.halo()).is_some());
        let Input { grid, region, .. } = *input;
        let rule = self.rule.reading(input.statistics.first());
        let sets = input.observations.iter();
        let mut rows = Vec::from_iter(
            sets.flat_map(|it| it.rows().map(|row| (row, it.reach(rule.reach.emit)))),
        );
        rows.sort_by_key(|(row, _)| Origin::of(row));
        let mut totals = vec![0; region.volume() + 1];
        for (row, reach) in rows {
            let observation @ (nearest, value) = parse(grid, &row[Origin::BYTES..]);
            let mut targets = Vec::new();
            around(grid, nearest, reach, |cell, offset| {
                targets.extend(region.contains(cell).then(|| (region.index_of(cell), offset)));
            });
            match value {
                _ if targets.is_empty() => continue,
                POISON => return Err(Failure::certain("an observation is poison")),
                ENDLESS => return Err(Failure::uncertain("a trigger ran out of time")),
                _ => self.gauge.cells.fetch_add(20 + targets.len() as u32, Relaxed),
            };
            let origin = Origin::of(row).sequence() << 32 | u64::from(Origin::of(row).row());
            let triggered = rule.trigger(grid, &|cell| old(input, cell), observation, origin);
            for (index, offset) in targets {
                totals[index] = self.rule.fold(totals[index], triggered, offset);
            }
            totals[region.volume()] += if region.contains(nearest) { triggered >> 32 } else { 0 };
        }
        Ok(totals)
    }
}

impl Kernel for Hashing {
    /// Steps a whole region at once. Only cones call this method.
    fn step(&self, input: &Input<'_>, shards: &[Totals]) -> Result<Outcome, Failure> {
        let mut cells = NewCells::default();
        let statistics = self.step_into(input, shards, &mut cells)?;
        let mut bytes = cells.into_cells(input.region).bytes().to_vec();
        bytes[0] ^= self.gauge.cone_error.load(Relaxed);
        Ok(Outcome { cells: Cells::new(input.region, bytes), statistics })
    }

    fn step_into(
        &self,
        input: &Input<'_>,
        shards: &[Totals],
        made: &mut NewCells<'_>,
    ) -> Result<Vec<i128>, Failure> {
        let mut totals = self.trigger_all(input)?;
        for Totals(shard) in shards {
            assert_eq!(shard.len(), totals.len() * 8, "these are another block's totals");
            for (total, &part) in totals.iter_mut().zip(shard.as_chunks().0) {
                *total = total.wrapping_add(u64::from_le_bytes(part));
            }
        }
        let statistics = Vec::from_iter(totals.pop().map(i128::from));
        let (region, mut bytes) = (input.region, Vec::new());
        let rule = self.rule.reading(input.statistics.first());
        let row = |[z, y, _]: Cell| (region.low[2]..region.high[2]).map(move |x| [z, y, x]);
        for (cell, total) in region.rows().flat_map(row).zip(totals) {
            let state = |cell| old(input, cell);
            rule.aggregate(input.grid, &state, cell, (input.iteration, total), &mut bytes);
        }
        self.gauge.cells.fetch_add(region.volume() as u32, Relaxed);
        if let Some(fault) = &*self.gauge.fault.lock().expect("unpoisoned") {
            fault.corrupt(input.iteration, region, &mut bytes);
        }
        if self.gauge.is_broken.load(Relaxed)
            && input.iteration >= self.gauge.broken_from.load(Relaxed)
        {
            bytes.iter_mut().step_by(4).for_each(|byte| *byte ^= 0x40);
        }
        made.put_whole(Cells::new(region, bytes));
        match self.gauge.late_cancellations.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)) {
            Ok(_) => Err(Failure::postponed()),
            Err(_) => Ok(statistics),
        }
    }

    fn diagnose(&self, input: &Input<'_>) -> Result<Vec<u8>, Failure> {
        let (rule, mut diagnoses) = (self.rule.reading(input.statistics.first()), Vec::new());
        for row in input.observations.iter().flat_map(Observations::rows) {
            let (origin, observation) = (Origin::of(row), parse(input.grid, &row[Origin::BYTES..]));
            let number = origin.sequence() << 32 | u64::from(origin.row());
            let hash = rule.trigger(input.grid, &|cell| old(input, cell), observation, number);
            diagnoses.extend(origin.to_bytes().into_iter().chain(hash.to_le_bytes()).chain([1]));
        }
        Ok(diagnoses)
    }

    fn totals(&self, input: &Input<'_>) -> Result<Totals, Failure> {
        assert!(!self.rule.ordered, "an ordered model's observations were divided");
        Ok(Totals(self.trigger_all(input)?.into_iter().flat_map(u64::to_le_bytes).collect()))
    }
}
