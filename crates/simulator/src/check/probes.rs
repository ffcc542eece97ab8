//! What a page of a probe's readings must have.

use std::ops::Range;

use bytes::Bytes;
use stratus_grid::{Cells, Grid};
use stratus_protocol::ledger::{Probe, Simulation};
use stratus_protocol::{Iteration, Page};

use super::Promise;
use crate::World;

impl World {
    /// Checks that a new probe is as it was sent and begins in the next iteration, and that no
    /// probe changes, except to move up if iterations start anew. `started` is from before the entry.
    pub(super) fn check_probes(&mut self, sim: &Simulation, started: Iteration, starts_anew: bool) {
        let latest = if starts_anew { sim.started + 1 } else { Iteration::MAX };
        let known = self.oracle.probe_starts.entry(sim.id).or_default();
        let how = format_args!("a probe of {} is not as it should be", sim.name);
        Promise::Durable.require(sim.recorders.len() >= known.len(), how);
        for recorder in &sim.recorders {
            let is_next = (started.min(sim.started) + 1..=started.max(sim.started) + 1)
                .contains(&recorder.first);
            let old = known.insert(recorder.probe.name.clone(), recorder.first);
            let is_right = old.map_or(is_next, |first| first.min(latest) == recorder.first)
                && recorder.first <= latest
                && self.oracle.probes[&recorder.probe.name] == *recorder.probe;
            Promise::Durable.require(is_right, how);
        }
    }

    /// Whether `page` has consecutive commits from the first of `known` on, with the readings of
    /// the reference's states. A last page has all of `known`.
    pub(super) fn lists_readings(
        &self,
        sim: &Simulation,
        (name, known): (&String, Range<Iteration>),
        page: &Page<(Iteration, Bytes)>,
    ) -> bool {
        let first = known.start.max(self.oracle.probe_starts[&sim.id][name]);
        let is_right = |((iteration, readings), expected): (&(Iteration, Bytes), u64)| {
            let cells = &self.oracle.states[&sim.state(expected)];
            *iteration == expected && *readings == read(sim, &self.oracle.probes[name], cells)
        };
        let end = first + page.items.len() as u64;
        page.items.iter().zip(first..).all(is_right)
            && page.next.map_or(end >= known.end, |next| next == end)
    }
}

fn read(sim: &Simulation, probe: &Probe, cells: &Cells) -> Vec<u8> {
    let mut readings = Vec::new();
    for position in &probe.positions {
        let fields = sim.definition.model.state.offsets();
        for (field, offset) in
            fields.filter(|(_, at)| probe.fields.0.iter().any(|it| it.start == *at))
        {
            let at = |index: usize| {
                field.dtype.read(&cells.bytes()[index * cells.cell_bytes() + offset..])
            };
            let value = along(&sim.definition.grid, position, 0, &at);
            readings
                .extend(if value.is_nan() { 0x7ff8 << 48 } else { value.to_bits() }.to_le_bytes());
        }
    }
    readings
}

/// Interpolates along the last axes, whose positions are `rest`, at `index` along the others.
fn along(grid: &Grid, rest: &[f64], index: usize, at: &dyn Fn(usize) -> f64) -> f64 {
    let [place, inner @ ..] = rest else { return at(index) };
    let (length, low) = (grid.shape()[3 - rest.len()] as usize, place.floor());
    let side = |step| along(grid, inner, index * length + (low as usize + step) % length, at);
    if *place == low { side(0) } else { side(0) + (place - low) * (side(1) - side(0)) }
}
