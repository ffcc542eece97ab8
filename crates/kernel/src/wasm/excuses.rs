//! Tells a small source from a sound value that is small only for now.
//!
//! A value that is computed from the state or the iteration may be small because it has converged,
//! or has yet to grow. Its size does not show that, but its response to a change does. So a few
//! observations of each batch are triggered again, if their values are small.

use stratus_grid::Dtype;

use crate::gauge::{Excuse, LARGE_QUANTA};
use crate::{Failure, Gauge};

/// Moving the state changes each value by at least half of this share, and at most all of it.
const MOVE: f64 = 1.0 / 1024.0;
/// A misfit has converged if moving the state makes it this many times as large.
const CONVERGED_RATIO: f64 = 16.0;
/// A value is the tail of a switch if moving the state changes it by over this share, and scaling
/// the state by one of these factors makes it large and this many times as large.
const STEEP_CHANGE: f64 = 0.01;
const SWITCH_FACTORS: [f64; 2] = [17.0 / 16.0, 15.0 / 16.0];
const SWITCH_RATIO: f64 = 1024.0;
/// Sizes that differ by less than this share are equal.
const TOLERANCE: f64 = 1e-6;
/// A value that is large within this many iterations is a pulse, however it grows.
const SOON_ITERATIONS: u64 = 64;
/// How far from the present iteration a pulse is looked for.
const HORIZON_ITERATIONS: u64 = 1 << 16;
/// This is beyond most thresholds, and a source of under 6e-11 times this is still small.
const FAR_VALUE: f64 = 1024.0;
/// Integers from 1 to this are tried as the code of a kind of observation.
const LAST_CODE: u8 = 31;

/// How an observation is triggered.
#[derive(Clone, Copy)]
pub(super) enum Probe {
    /// As in the step.
    Unchanged,
    /// With every float of the state moved by up to 0.1%.
    Moved,
    /// With every float of the state multiplied by this.
    Scaled(f64),
    /// With every field that is smaller than 1 raised to 1, or to -1.
    Lifted,
    /// With every field 0.
    Zeroed,
    /// In another iteration.
    Iteration(u64),
}

impl Probe {
    /// Changes the field of the state at the start of `bytes`. Values with another `number` are
    /// moved by another share, so that a difference of two cells or two fields changes too.
    pub fn change(self, dtype: Dtype, bytes: &mut [u8], number: usize) {
        let share = f64::from((number as u32).wrapping_mul(0x9e37_79b9)) / f64::from(u32::MAX);
        let (old, is_float) = (dtype.read(bytes), matches!(dtype, Dtype::F4 | Dtype::F8));
        let new = match self {
            Probe::Moved if is_float => old * (1.0 + MOVE * (1.0 - share / 2.0)),
            Probe::Scaled(factor) if is_float => old * factor,
            Probe::Lifted if old.abs() < 1.0 => 1.0_f64.copysign(old),
            Probe::Zeroed => 0.0,
            _ => return,
        };
        write(dtype, bytes, new);
    }
}

fn write(dtype: Dtype, bytes: &mut [u8], new: f64) {
    let field = &mut bytes[..dtype.bytes()];
    match dtype {
        Dtype::F4 => field.copy_from_slice(&(new as f32).to_le_bytes()),
        Dtype::F8 => field.copy_from_slice(&new.to_le_bytes()),
        Dtype::I4 => field.copy_from_slice(&(new as i32).to_le_bytes()),
        Dtype::I8 => field.copy_from_slice(&(new as i64).to_le_bytes()),
    }
}

/// The fields with which an observation is triggered.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fields {
    /// Its own.
    Given,
    /// With 1 for each float that is 0, such as the rain at a dry station.
    Filled,
    /// With 1 for each float or integer that is 0.
    Flagged,
    /// With 1 for each integer that is 0, and each float far from 0 on the side of this sign.
    Far(f64),
    /// With 1 for each float that is 0, and this for each integer.
    Coded(u8),
}

impl Fields {
    /// Changes the field of the observation at the start of `bytes`. Far fields with another
    /// `number` differ, so that their difference is not 0.
    pub fn change(self, dtype: Dtype, bytes: &mut [u8], number: usize) {
        let (old, is_float) = (dtype.read(bytes), matches!(dtype, Dtype::F4 | Dtype::F8));
        let new = match self {
            Fields::Given => return,
            Fields::Far(sign) if is_float => sign * (FAR_VALUE + number as f64),
            Fields::Coded(code) if !is_float => f64::from(code),
            Fields::Filled if !is_float => return,
            _ if old == 0.0 => 1.0_f64.copysign(old),
            _ => return,
        };
        write(dtype, bytes, new);
    }
}

/// The magnitudes of what one observation emits to one sum.
#[derive(Clone, Copy, Default)]
pub(super) struct Emitted {
    total: f64,
    largest: f64,
    has_failed: bool,
}

impl Emitted {
    /// A trigger that raises an error, or runs out of turns, has emitted nothing.
    pub const FAILED: Emitted = Emitted { total: 0.0, largest: 0.0, has_failed: true };

    /// Values that are not finite are left out. They would fail a step.
    pub fn add(&mut self, values: impl Iterator<Item = f64>) {
        for size in values.map(f64::abs).filter(|size| size.is_finite()) {
            self.total += size;
            self.largest = self.largest.max(size);
        }
    }

    fn is_large(self, gauge: &Gauge) -> bool {
        self.largest >= LARGE_QUANTA * gauge.quantum
    }

    /// Small, but not zero.
    fn is_small(self, gauge: &Gauge) -> bool {
        self.total > 0.0 && !self.is_large(gauge)
    }
}

/// Triggers one observation, and returns what it emits to each field of the transition.
type Run<'a> = &'a mut dyn FnMut(Fields, Probe) -> Result<Vec<Emitted>, Failure>;

/// Adds one observation's excuses to the statistics of `gauges`.
pub(super) fn count_excuses(
    gauges: &[Gauge],
    iteration: u64,
    has_integers: bool,
    run: Run<'_>,
    statistics: &mut [i128],
) -> Result<(), Failure> {
    let now = run(Fields::Given, Probe::Unchanged)?;
    if gauges.iter().all(|gauge| now[gauge.field].is_large(gauge)) {
        return Ok(());
    }
    let moved = run(Fields::Given, Probe::Moved)?;
    let mut observation = Observation { run, iteration, has_integers, now, moved };
    for gauge in gauges {
        let now = observation.now[gauge.field];
        if now.is_large(gauge) {
            continue;
        }
        match observation.find_excuse(gauge)? {
            Some(excuse) => gauge.count(statistics, excuse),
            None if now.total > 0.0 => gauge.count_unexcused(statistics),
            None => {}
        }
    }
    Ok(())
}

struct Observation<'a> {
    run: Run<'a>,
    iteration: u64,
    has_integers: bool,
    now: Vec<Emitted>,
    moved: Vec<Emitted>,
}

impl Observation<'_> {
    fn find_excuse(&mut self, gauge: &Gauge) -> Result<Option<Excuse>, Failure> {
        let (now, moved) = (self.now[gauge.field], self.moved[gauge.field]);
        // A misfit may be exactly zero in this observation, and a last bit in another.
        if moved.is_large(gauge) || now.total > 0.0 && moved.total > CONVERGED_RATIO * now.total {
            return Ok(Some(Excuse::Misfit));
        }
        if now.total == 0.0 {
            return Ok(self.excuses_others(gauge)?.then_some(Excuse::Unsampled));
        }
        if self.is_pulse(gauge, Fields::Given, now)? {
            return Ok(Some(Excuse::Pulse));
        }
        if self.is_switch(gauge)? {
            return Ok(Some(Excuse::Misfit));
        }
        self.find_excuse_in_other_states(gauge)
    }

    fn find_excuse_in_other_states(&mut self, gauge: &Gauge) -> Result<Option<Excuse>, Failure> {
        let (now, moved) = (self.now[gauge.field], self.moved[gauge.field]);
        let lifted = (self.run)(Fields::Given, Probe::Lifted)?;
        let may_grow = lifted[gauge.field].is_large(gauge);
        let partners = self.partners(gauge, &lifted);
        if !may_grow && partners.is_empty() {
            return Ok(None);
        }
        let zeroed = (self.run)(Fields::Given, Probe::Zeroed)?;
        let at_zero = zeroed[gauge.field];
        let reads_the_state =
            [moved, lifted[gauge.field], at_zero].iter().any(|it| !is_close(it.total, now.total));
        let is_part = |&other: &usize| self.keeps_ratio(gauge.field, other, &zeroed);
        if at_zero.total > 0.0 && reads_the_state && partners.iter().any(is_part) {
            return Ok(Some(Excuse::Misfit));
        }
        // What is small but not zero with no state is the misfit of a field that is always small.
        let is_tiny_field = at_zero.is_small(gauge);
        Ok((may_grow && !is_tiny_field).then_some(Excuse::SmallState))
    }

    /// For an observation that emits nothing. A front or a shower may have reached only others,
    /// which are not sampled. If its own values would be large as things are, theirs are small
    /// because of their fields.
    fn excuses_others(&mut self, gauge: &Gauge) -> Result<bool, Failure> {
        let filled = (self.run)(Fields::Filled, Probe::Unchanged)?[gauge.field];
        if filled.is_large(gauge) {
            return Ok(false);
        }
        let may_grow = (self.run)(Fields::Filled, Probe::Lifted)?[gauge.field].is_large(gauge);
        if may_grow && !self.has_small_source(gauge)? {
            return Ok(true);
        }
        Ok(filled.total > 0.0 && self.is_pulse(gauge, Fields::Filled, filled)?)
    }

    /// What is small but not zero with no state has a small source, whatever its sink does. A
    /// count, a flag, a threshold or a code may have to switch that source on.
    fn has_small_source(&mut self, gauge: &Gauge) -> Result<bool, Failure> {
        if self.source(gauge, Fields::Filled)?.is_small(gauge) {
            return Ok(true);
        }
        // Far floats would show only the tail of a source that is large with the row's own.
        let flagged = self.source(gauge, Fields::Flagged)?;
        if flagged.is_large(gauge) {
            return Ok(false);
        }
        // Far floats could make a source large, or zero, that is small with the row's own.
        if self.stays_small(gauge, &[(Fields::Flagged, flagged)])? {
            return Ok(true);
        }
        let mut far = Vec::new();
        for fields in [Fields::Far(1.0), Fields::Far(-1.0)] {
            far.push((fields, self.source(gauge, fields)?));
        }
        if self.stays_small(gauge, &far)? {
            return Ok(true);
        }
        let coded = if flagged.total == 0.0 { self.coded_sources(gauge)? } else { Vec::new() };
        self.stays_small(gauge, &coded)
    }

    fn source(&mut self, gauge: &Gauge, fields: Fields) -> Result<Emitted, Failure> {
        Ok((self.run)(fields, Probe::Zeroed)?[gauge.field])
    }

    /// A failure ends the search, since it is slow and most often would recur with later codes.
    fn coded_sources(&mut self, gauge: &Gauge) -> Result<Vec<(Fields, Emitted)>, Failure> {
        let last = if self.has_integers { LAST_CODE } else { 0 };
        let mut sources = Vec::new();
        for fields in (1..=last).map(Fields::Coded) {
            let source = self.source(gauge, fields)?;
            if source.has_failed {
                break;
            }
            sources.push((fields, source));
        }
        Ok(sources)
    }

    /// Whether the largest of these sources is small, and is no pulse.
    fn stays_small(&mut self, gauge: &Gauge, tried: &[(Fields, Emitted)]) -> Result<bool, Failure> {
        match tried.iter().max_by(|a, b| a.1.largest.total_cmp(&b.1.largest)) {
            Some(&(fields, it)) if it.is_small(gauge) => Ok(!self.is_pulse(gauge, fields, it)?),
            _ => Ok(false),
        }
    }

    /// Whether the value is the tail of a smooth function of the state, such as a logistic one.
    fn is_switch(&mut self, gauge: &Gauge) -> Result<bool, Failure> {
        let (now, moved) = (self.now[gauge.field], self.moved[gauge.field]);
        if (moved.total - now.total).abs() <= STEEP_CHANGE * now.total {
            return Ok(false);
        }
        for factor in SWITCH_FACTORS {
            let scaled = (self.run)(Fields::Given, Probe::Scaled(factor))?[gauge.field];
            if scaled.is_large(gauge) && scaled.total > SWITCH_RATIO * now.total {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The large sums of which this one is a fixed multiple, as one component of a misfit is of
    /// another.
    fn partners(&self, gauge: &Gauge, lifted: &[Emitted]) -> Vec<usize> {
        let probes = [&self.now[..], &self.moved, lifted];
        let is_partner = |&other: &usize| {
            other != gauge.field
                && probes.iter().any(|it| it[other].is_large(gauge))
                && probes.iter().all(|it| self.keeps_ratio(gauge.field, other, it))
        };
        (0..self.now.len()).filter(is_partner).collect()
    }

    fn keeps_ratio(&self, a: usize, b: usize, probed: &[Emitted]) -> bool {
        is_close(probed[a].total * self.now[b].total, probed[b].total * self.now[a].total)
    }

    /// Whether the value was large earlier, or will be. A small rate times the iteration becomes
    /// large too, so a distant value counts only if it grows faster than that.
    fn is_pulse(&mut self, gauge: &Gauge, fields: Fields, now: Emitted) -> Result<bool, Failure> {
        if !gauge.reads_the_iteration() {
            return Ok(false);
        }
        let present = self.iteration;
        let distances = std::iter::successors(Some(1_u64), |it| Some(it + it.div_ceil(4)));
        let around =
            |distance| [present.saturating_add(distance), present.saturating_sub(distance)];
        let others = distances.take_while(|&it| it <= HORIZON_ITERATIONS).flat_map(around);
        for other in others.filter(|&it| it > 1).chain([1]) {
            let then = (self.run)(fields, Probe::Iteration(other))?[gauge.field];
            let is_soon = other <= present.saturating_add(SOON_ITERATIONS);
            let is_steep = then.total / now.total > 2.0 * other as f64 / present as f64;
            if then.is_large(gauge) && (is_soon || is_steep) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn is_close(a: f64, b: f64) -> bool {
    (a - b).abs() <= TOLERANCE * a.max(b)
}
