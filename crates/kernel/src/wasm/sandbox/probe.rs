//! Triggers single observations with other states and in other iterations, to find out why their
//! values are small. [`excuses`](crate::wasm::excuses) says what is tried.
//!
//! A step with a large value probes nothing. Any other probes the sample, and if it has a small
//! value, every observation that can reach it. A probe covers an observation's whole reach, so its
//! finding is the same in every region. Nothing that a probe emits is kept.

use std::array::from_fn;

use stratus_grid::{Cell, Origin, Region};

use super::instance::{Instance, Stop};
use super::{Sandbox, Sweep, blame, name_observation};
use crate::wasm::abi::slot;
use crate::wasm::excuses::{Emitted, FAINT_VALUE, Inquiry, Observation, Probe, fill};
use crate::wasm::span::around;
use crate::wasm::watchdog::watch;
use crate::{Failure, Input, Observations, Reach};

/// A probe's trigger is stopped after this many turns of loops and calls of functions, since it may
/// never return with a state that it was not written for. Unlike a time, this is the same on every
/// machine.
const MAX_TURNS: u32 = 1 << 18;

impl Sandbox {
    /// What the findings add to each of a step's `statistics`.
    pub fn findings(&self, input: &Input<'_>, statistics: &[i128]) -> Result<Vec<i128>, Failure> {
        let inquiries = input.in_doubt.iter().filter_map(|&it| Inquiry::open(it, statistics));
        let (mut inquiries, sets) = (Vec::from_iter(inquiries), input.observations.iter());
        if !inquiries.is_empty() {
            let sampled = sets.clone().flat_map(Observations::sampled);
            self.examine(input, sampled, true, &mut inquiries)?;
            self.examine(input, sets.flat_map(Observations::unsampled), false, &mut inquiries)?;
        }
        let mut counts = vec![0; statistics.len()];
        for Inquiry { gauge, strongest, .. } in inquiries {
            strongest.into_iter().for_each(|finding| gauge.report(&mut counts, finding));
        }
        Ok(counts)
    }

    /// Probes the rows that can reach the region, for as long as they may change a finding.
    fn examine<'a>(
        &self,
        input: &Input<'_>,
        rows: impl Iterator<Item = (Cell, &'a [u8])>,
        are_sampled: bool,
        inquiries: &mut [Inquiry],
    ) -> Result<(), Failure> {
        let near = input.grid.surroundings(&input.region, self.model.reach.emit);
        let (mut instance, _watched) = (None, watch());
        for (cell, row) in rows.filter(|&(cell, _)| near.iter().any(|part| part.contains(cell))) {
            if !inquiries.iter().any(|it| it.wants(are_sampled)) {
                break;
            }
            let region = Region { low: cell, high: cell.map(|index| index + 1) };
            let input = Input { region, ..*input };
            let mut run = |is_filled, probe| match is_filled {
                true => self.probe(&mut instance, &input, &self.filled(row), probe),
                false => self.probe(&mut instance, &input, row, probe),
            };
            let fields = self.model.state.0.len();
            let mut observation = Observation::new(&mut run, input.iteration, fields, are_sampled);
            inquiries.iter_mut().try_for_each(|inquiry| observation.examine(inquiry))?;
        }
        instance.into_iter().for_each(|instance| self.put_back(instance));
        Ok(())
    }

    /// The row's position stays as it is.
    fn filled(&self, row: &[u8]) -> Vec<u8> {
        let mut row = row.to_vec();
        for (field, offset) in self.model.observation.offsets().skip(3) {
            fill(field.dtype, &mut row[Origin::BYTES + offset..]);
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
                Ok(vec![Emitted::default(); self.model.transition.len()])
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
        for (number, (field, offset)) in state.offsets().enumerate() {
            let is_faint = |cell: &[u8]| field.dtype.read(&cell[offset..]).abs() < FAINT_VALUE;
            if !probe.applies_to(number, || cells.chunks_exact(state.bytes()).any(is_faint)) {
                continue;
            }
            for (index, cell) in cells.chunks_exact_mut(state.bytes()).enumerate() {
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
