//! Triggers single observations with other states and in other iterations, to find out why their
//! values are small. [`excuses`](crate::wasm::excuses) says what is tried.
//!
//! An observation is probed by the region that holds its nearest cell, over its whole reach. So
//! the counts are the same in every division of the grid. Nothing that a probe emits is kept.

use std::array::from_fn;

use stratus_grid::{Cell, Dtype, Origin, Region};

use super::instance::{Instance, Stop};
use super::{Sandbox, Sweep, blame, name_observation};
use crate::wasm::abi::slot;
use crate::wasm::excuses::{Emitted, Fields, Probe, count_excuses};
use crate::wasm::span::around;
use crate::wasm::watchdog::watch;
use crate::{Failure, Input, Reach};

/// A probe's trigger is stopped after this many turns of loops and calls of functions, since it may
/// never return with a state that it was not written for. Unlike a time, this is the same on every
/// machine.
const MAX_TURNS: u32 = 1 << 18;

impl Sandbox {
    /// What the input's sampled observations add to each statistic.
    pub fn excuses(&self, input: &Input<'_>) -> Result<Vec<i128>, Failure> {
        let mut counts = vec![0; self.model.statistics.len()];
        if self.gauges.is_empty() {
            return Ok(counts);
        }
        let (mut instance, _watched) = (None, watch());
        let mut fields = self.model.observation.offsets().skip(3);
        let has_integers = fields.any(|(it, _)| matches!(it.dtype, Dtype::I4 | Dtype::I8));
        let sampled = input.observations.iter().flat_map(|rows| rows.sampled());
        for (cell, row) in sampled.filter(|&(cell, _)| input.region.contains(cell)) {
            let region = Region { low: cell, high: cell.map(|index| index + 1) };
            let input = Input { region, ..*input };
            let mut run = |fields, probe| {
                self.probe(&mut instance, &input, &self.changed_row(row, fields), probe)
            };
            count_excuses(&self.gauges, input.iteration, has_integers, &mut run, &mut counts)?;
        }
        instance.into_iter().for_each(|instance| self.put_back(instance));
        Ok(counts)
    }

    /// The row's position stays as it is.
    fn changed_row(&self, row: &[u8], fields: Fields) -> Vec<u8> {
        let mut row = row.to_vec();
        for (number, (field, offset)) in self.model.observation.offsets().skip(3).enumerate() {
            fields.change(field.dtype, &mut row[Origin::BYTES + offset..], number);
        }
        row
    }

    fn probe(
        &self,
        kept: &mut Option<Instance>,
        input: &Input<'_>,
        row: &[u8],
        probe: Probe,
    ) -> Result<Vec<Emitted>, Failure> {
        let probed = self.arena.retry(|arena_bytes| {
            let mut instance = kept.take().map_or_else(|| self.take_instance(), Ok)?;
            instance.allow_arena(arena_bytes);
            let emitted = self.trigger_alone(&mut instance, input, row, probe)?;
            *kept = Some(instance);
            Ok(emitted)
        });
        match probed {
            Err(Failure { certain: true, .. }) => {
                Ok(vec![Emitted::FAILED; self.model.transition.len()])
            }
            other => other,
        }
    }

    /// The input's region is the observation's nearest cell.
    fn trigger_alone(
        &self,
        instance: &mut Instance,
        input: &Input<'_>,
        row: &[u8],
        probe: Probe,
    ) -> Result<Vec<Emitted>, Failure> {
        let (model, cell) = (&*self.model, input.region.low.map(i64::from));
        let reach = Reach { emit: [0; 3], neighbours: [0; 3], ..model.reach };
        let mut sweep = Sweep::start(model, reach, instance, &self.finite, input)?;
        sweep.load_changed_state(cell[0], probe);
        sweep.set_plane_table(cell[0], reach.read[0]);

        let span = around(input.grid, &input.region, model.reach.emit);
        let extent: Cell = from_fn(|axis| (span[axis].end - span[axis].start) as u32);
        let Sweep { instance, items, .. } = sweep;
        instance.set(slot::REGION_LOW, span.iter().map(|axis| axis.start));
        instance.set(slot::REGION_HIGH, span.iter().map(|axis| axis.end));
        instance.set(slot::FIRST, [cell[0]]);
        if let Probe::Iteration(iteration) = probe {
            instance.set(slot::ITERATION, [iteration as i64]);
        }
        let (memory, collector) = instance.parts();
        memory[items..][..row.len()].copy_from_slice(row);
        memory[items..][..Origin::BYTES].copy_from_slice(&(cell[2] << 32 | cell[1]).to_le_bytes());
        let centre = from_fn(|axis| cell[axis] - span[axis].start);
        collector.begin_probe(extent, centre, Origin::of(row));
        instance.trigger_within(MAX_TURNS).map_err(|stop| explain(stop, row))?;
        Ok(instance.parts().1.end_probe())
    }
}

impl Sweep<'_> {
    fn load_changed_state(&mut self, z: i64, probe: Probe) {
        let memory = self.instance.parts().0;
        self.window.advance(z, memory);
        let (cells, state) = (&mut memory[self.window.addresses()], &self.model.state);
        for (index, cell) in cells.chunks_exact_mut(state.bytes()).enumerate() {
            for (number, (field, offset)) in state.offsets().enumerate() {
                probe.change(field.dtype, &mut cell[offset..], index * state.0.len() + number);
            }
        }
    }
}

fn explain(stop: Stop, row: &[u8]) -> Failure {
    blame(stop, |_| {
        format!(
            "{} has values that may be too small for a Sum() with no stated quantum. \
             With another state or iteration, its trigger",
            name_observation(Origin::of(row))
        )
    })
}
