//! Tells a small source from a sound value that is small only for now.
//!
//! A value that is computed from the state or the iteration may be small because it has converged,
//! or has yet to grow. Its size does not show that, but its response to a change does. So an
//! observation whose values are small is triggered again, in other states and iterations.

use stratus_grid::Dtype;

use crate::gauge::{FLOOR_QUANTA, Finding, LARGE_QUANTA};
use crate::{Failure, Gauge};

/// Moving the state changes each value by at least half of this share, and at most all of it.
const MOVE: f64 = 1.0 / 1024.0;
/// A misfit has converged if moving the state makes it this many times as large.
const CONVERGED_RATIO: f64 = 16.0;
/// A value is the tail of a switch if moving the state changes it by over this share, and scaling
/// the state by one of these factors makes it large and steeply larger.
const STEEP_CHANGE: f64 = 0.01;
const SWITCH_FACTORS: [f64; 2] = [17.0 / 16.0, 15.0 / 16.0];
/// The tail of a switch or a pulse is this many times smaller than its peak.
const TAIL_RATIO: f64 = 1024.0;
/// Sizes that differ by less than this share are equal.
const TOLERANCE: f64 = 1e-6;
/// A value that is large within this many iterations is a pulse, however it grows.
const SOON_ITERATIONS: u64 = 64;
/// How far from the present iteration a pulse is looked for.
const HORIZON_ITERATIONS: u64 = 1 << 16;
/// A field is faint if it is below this in one of the cells that the observation may read.
pub(super) const FAINT_VALUE: f64 = 0.01;
/// Even a cube root of this is within the tolerance of 0. Unlike 0, it can be a divisor.
const SHRINK_FACTOR: f64 = 1e-20;
/// A sink hides a source if raising the faint fields makes the value this many times as large.
const SINK_RATIO: f64 = 65_536.0;

/// How an observation is triggered.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Probe {
    /// As in the step.
    Unchanged,
    /// With every float of the state moved by up to 0.1%.
    Moved,
    /// With every float of the state multiplied by this.
    Scaled(f64),
    /// With every field that is smaller than 1 raised to 1, or to -1.
    Lifted,
    /// The same for the faint fields alone.
    FaintLifted,
    /// With the faint fields nearly 0.
    FaintShrunk,
    /// With the field of this number nearly 0.
    Shrunk(usize),
    /// With every field 0.
    Zeroed,
    /// In another iteration.
    Iteration(u64),
}

impl Probe {
    /// Whether it may change the field of this number.
    pub fn applies_to(self, number: usize, is_faint: impl FnOnce() -> bool) -> bool {
        match self {
            Probe::Unchanged | Probe::Iteration(_) => false,
            Probe::FaintLifted | Probe::FaintShrunk => is_faint(),
            Probe::Shrunk(only) => number == only,
            _ => true,
        }
    }

    /// Changes the field of the state at the start of `bytes`. Values with another `number` are
    /// moved by another share, so that a difference of two cells or two fields changes too.
    pub fn change(self, dtype: Dtype, bytes: &mut [u8], number: usize) {
        let share = f64::from((number as u32).wrapping_mul(0x9e37_79b9)) / f64::from(u32::MAX);
        let (old, is_float) = (dtype.read(bytes), matches!(dtype, Dtype::F4 | Dtype::F8));
        let new = match self {
            Probe::Moved if is_float => old * (1.0 + MOVE * (1.0 - share / 2.0)),
            Probe::Scaled(factor) if is_float => old * factor,
            Probe::FaintShrunk | Probe::Shrunk(_) if is_float => old * SHRINK_FACTOR,
            Probe::Lifted | Probe::FaintLifted if old.abs() < 1.0 => 1.0_f64.copysign(old),
            Probe::Zeroed => 0.0,
            _ => return,
        };
        write(dtype, bytes, new);
    }
}

/// Puts 1 for a float of an observation that is 0, such as the rain at a dry station.
pub(super) fn fill(dtype: Dtype, bytes: &mut [u8]) {
    let old = dtype.read(bytes);
    if old == 0.0 && matches!(dtype, Dtype::F4 | Dtype::F8) {
        write(dtype, bytes, 1.0_f64.copysign(old));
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

/// The magnitudes of what one observation emits to one sum. A trigger that raises an error, or runs
/// out of turns, has emitted nothing.
#[derive(Clone, Copy, Default)]
pub(super) struct Emitted {
    total: f64,
    largest: f64,
}

impl Emitted {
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

    fn is_negligible_beside(self, other: Emitted) -> bool {
        self.total <= TOLERANCE * other.total
    }
}

/// Triggers one observation, [filled](fill) or as it is, and returns what it emits to each field of
/// the transition.
type Run<'a> = &'a mut dyn FnMut(bool, Probe) -> Result<Vec<Emitted>, Failure>;

/// What a step's observations have shown so far of one sum.
pub(super) struct Inquiry {
    pub gauge: Gauge,
    pub strongest: Option<Finding>,
    /// Whether the step had a small value. If not, only the sample can show anything.
    has_values: bool,
    /// The iteration in which the last pulse was large. Other observations try it first.
    last_pulse: Option<u64>,
}

impl Inquiry {
    /// There is none if the step's `statistics` have a large value, since the sum is then legal.
    pub fn open(gauge: Gauge, statistics: &[i128]) -> Option<Inquiry> {
        let has_values = gauge.has_small_values(statistics);
        let inquiry = Inquiry { gauge, strongest: None, has_values, last_pulse: None };
        (!gauge.has_large_values(statistics)).then_some(inquiry)
    }

    /// Whether such an observation could give a stronger finding.
    pub fn wants(&self, is_sampled: bool) -> bool {
        match is_sampled {
            true => self.strongest < Some(Finding::SampledExcuse),
            false => self.has_values && self.strongest < Some(Finding::Source),
        }
    }
}

/// One observation, and what it has emitted in each probe so far.
pub(super) struct Observation<'a> {
    run: Run<'a>,
    iteration: u64,
    state_fields: usize,
    is_sampled: bool,
    is_filled: bool,
    probed: Vec<(Probe, Vec<Emitted>)>,
}

impl<'a> Observation<'a> {
    pub fn new(run: Run<'a>, iteration: u64, state_fields: usize, is_sampled: bool) -> Self {
        Observation { run, iteration, state_fields, is_sampled, is_filled: false, probed: vec![] }
    }

    /// Adds its finding to `inquiry`.
    pub fn examine(&mut self, inquiry: &mut Inquiry) -> Result<(), Failure> {
        if inquiry.wants(self.is_sampled) {
            let found = match self.is_sampled {
                true => self.judge_sampled(inquiry)?,
                false => self.judge_unsampled(inquiry)?,
            };
            inquiry.strongest = inquiry.strongest.max(found);
        }
        Ok(())
    }

    fn judge_sampled(&mut self, inquiry: &mut Inquiry) -> Result<Option<Finding>, Failure> {
        let gauge = &inquiry.gauge.clone();
        if self.emitted(gauge, Probe::Unchanged)?.total == 0.0 {
            return self.judge_silent(inquiry);
        }
        if self.has_lasting_excuse(inquiry)? {
            return Ok(Some(Finding::SampledExcuse));
        }
        Ok(Some(self.find_fault(gauge)?.unwrap_or(Finding::SampledSmallState)))
    }

    /// For a sampled observation that emits nothing.
    fn judge_silent(&mut self, inquiry: &mut Inquiry) -> Result<Option<Finding>, Failure> {
        let gauge = &inquiry.gauge.clone();
        // A misfit may be exactly zero in this observation, and a last bit in another.
        if self.emitted(gauge, Probe::Moved)?.is_large(gauge) {
            return Ok(Some(Finding::SampledExcuse));
        }
        // If its own values would be large as things are, others are small because of their fields.
        let mut filled = Observation { run: self.run, is_filled: true, probed: vec![], ..*self };
        let now = filled.emitted(gauge, Probe::Unchanged)?;
        let is_waiting = !now.is_large(gauge)
            && (filled.emitted(gauge, Probe::Lifted)?.is_large(gauge)
                || now.total > 0.0 && filled.is_pulse(inquiry)?);
        Ok(is_waiting.then_some(Finding::Waiting))
    }

    fn judge_unsampled(&mut self, inquiry: &mut Inquiry) -> Result<Option<Finding>, Failure> {
        let gauge = &inquiry.gauge.clone();
        if self.emitted(gauge, Probe::Unchanged)?.total == 0.0 {
            return Ok(None);
        }
        // A slight rate, or a weak pulse, is no fault beside stronger ones. Nor is it an excuse.
        if self.comes_from_faint_fields(gauge)? {
            let may_grow = inquiry.strongest < Some(Finding::SmallState)
                && (self.emitted(gauge, Probe::Lifted)?.is_large(gauge)
                    || self.has_lasting_excuse(inquiry)?);
            return Ok(may_grow.then_some(Finding::SmallState));
        }
        if self.has_lasting_excuse(inquiry)? {
            return Ok(Some(Finding::Excuse));
        }
        if self.is_tail_in_time(gauge)? {
            return Ok(None);
        }
        Ok(Some(self.find_fault(gauge)?.unwrap_or(Finding::SmallState)))
    }

    fn emitted(&mut self, gauge: &Gauge, probe: Probe) -> Result<Emitted, Failure> {
        Ok(self.all_emitted(probe)?[gauge.field])
    }

    fn all_emitted(&mut self, probe: Probe) -> Result<&[Emitted], Failure> {
        let known = self.probed.iter().position(|(it, _)| *it == probe);
        if known.is_none() {
            self.probed.push((probe, (self.run)(self.is_filled, probe)?));
        }
        Ok(&self.probed[known.unwrap_or(self.probed.len() - 1)].1)
    }

    /// Whether the value is legal even if it does not grow.
    fn has_lasting_excuse(&mut self, inquiry: &mut Inquiry) -> Result<bool, Failure> {
        let gauge = &inquiry.gauge.clone();
        let now = self.emitted(gauge, Probe::Unchanged)?;
        let moved = self.emitted(gauge, Probe::Moved)?;
        Ok(now.is_large(gauge)
            || moved.is_large(gauge)
            || moved.total > CONVERGED_RATIO * now.total
            || self.is_pulse(inquiry)?
            || self.is_tail_in_state(gauge, |peak| peak.is_large(gauge))?
            || self.is_part_of_a_misfit(gauge)?)
    }

    /// For a value with no lasting excuse. It has no fault if it is small because the state is.
    fn find_fault(&mut self, gauge: &Gauge) -> Result<Option<Finding>, Failure> {
        if self.is_source(gauge)? {
            return Ok(Some(Finding::Source));
        }
        // What is small but not zero with no state is the misfit of a field that is always small.
        // Or it is a source that rises steeply with a field, as with the temperature.
        let is_small_at_zero = self.emitted(gauge, Probe::Zeroed)?.is_small(gauge);
        let may_grow = !is_small_at_zero && self.emitted(gauge, Probe::Lifted)?.is_large(gauge);
        if self.is_hidden_by_a_sink(gauge)?
            || self.is_sampled && !may_grow
            || is_small_at_zero && !self.is_tail_in_state(gauge, |_| true)?
        {
            return Ok(Some(Finding::NoExcuse));
        }
        // Outside the sample, the field that would make it large must be one that it comes from.
        let is_excused = self.is_sampled
            || may_grow && !self.emitted(gauge, Probe::FaintLifted)?.is_large(gauge);
        Ok((!is_excused).then_some(Finding::Slight))
    }

    fn is_source(&mut self, gauge: &Gauge) -> Result<bool, Failure> {
        if self.comes_from_faint_fields(gauge)? || self.is_tail_in_time(gauge)? {
            return Ok(false);
        }
        let now = self.emitted(gauge, Probe::Unchanged)?;
        let at_zero = self.emitted(gauge, Probe::Zeroed)?;
        if at_zero.total > 0.0 {
            return Ok(at_zero.is_small(gauge) && !at_zero.is_negligible_beside(now));
        }
        // A source that is divided by a density has no value at zero, but grows on the way there.
        let mut is_source =
            self.emitted(gauge, Probe::Scaled(SHRINK_FACTOR))?.total > 2.0 * now.total;
        for number in 0..self.state_fields {
            is_source =
                is_source && !self.emitted(gauge, Probe::Shrunk(number))?.is_negligible_beside(now);
        }
        Ok(is_source)
    }

    fn comes_from_faint_fields(&mut self, gauge: &Gauge) -> Result<bool, Failure> {
        let now = self.emitted(gauge, Probe::Unchanged)?;
        Ok(self.emitted(gauge, Probe::FaintShrunk)?.is_negligible_beside(now))
    }

    /// Whether faint fields would make the value large, although it does not come from them. In
    /// the sample, a value above the floor may still show by its growth that it is a front.
    fn is_hidden_by_a_sink(&mut self, gauge: &Gauge) -> Result<bool, Failure> {
        let rest = self.emitted(gauge, Probe::FaintShrunk)?;
        let may_be_a_front = self.is_sampled && rest.largest >= FLOOR_QUANTA * gauge.quantum;
        if may_be_a_front
            || self.comes_from_faint_fields(gauge)?
            || self.is_steep(gauge)?
            || self.is_tail_in_time(gauge)?
        {
            return Ok(false);
        }
        let lifted = self.emitted(gauge, Probe::FaintLifted)?;
        Ok(lifted.is_large(gauge) && lifted.total > SINK_RATIO * rest.total)
    }

    fn is_steep(&mut self, gauge: &Gauge) -> Result<bool, Failure> {
        let now = self.emitted(gauge, Probe::Unchanged)?;
        Ok((self.emitted(gauge, Probe::Moved)?.total - now.total).abs() > STEEP_CHANGE * now.total)
    }

    /// Whether the value is the tail of a smooth function of the state, such as a logistic one,
    /// that rises to a value as wanted.
    fn is_tail_in_state(
        &mut self,
        gauge: &Gauge,
        is_wanted: impl Fn(Emitted) -> bool,
    ) -> Result<bool, Failure> {
        if !self.is_steep(gauge)? {
            return Ok(false);
        }
        let now = self.emitted(gauge, Probe::Unchanged)?;
        for factor in SWITCH_FACTORS {
            let scaled = self.emitted(gauge, Probe::Scaled(factor))?;
            if is_wanted(scaled) && scaled.total > TAIL_RATIO * now.total {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the value is a fixed multiple of a large sum, as one component of a misfit is of
    /// another.
    fn is_part_of_a_misfit(&mut self, gauge: &Gauge) -> Result<bool, Failure> {
        let mut all = |probe| self.all_emitted(probe).map(<[_]>::to_vec);
        let tried = [all(Probe::Unchanged)?, all(Probe::Moved)?, all(Probe::Lifted)?];
        let (now, own) = (&tried[0], gauge.field);
        let keeps_ratio = |other: usize, then: &[Emitted]| {
            is_close(then[own].total * now[other].total, then[other].total * now[own].total)
        };
        let is_partner = |&other: &usize| {
            other != own
                && tried.iter().any(|it| it[other].is_large(gauge))
                && tried.iter().all(|it| keeps_ratio(other, it))
        };
        let partners = Vec::from_iter((0..now.len()).filter(is_partner));
        if partners.is_empty() {
            return Ok(false);
        }
        let zeroed = all(Probe::Zeroed)?;
        let mut states = tried.iter().chain([&zeroed]);
        let reads_the_state = states.any(|it| !is_close(it[own].total, now[own].total));
        Ok(zeroed[own].total > 0.0
            && reads_the_state
            && partners.into_iter().any(|other| keeps_ratio(other, &zeroed)))
    }

    /// Whether the value was large earlier, or will be.
    fn is_pulse(&mut self, inquiry: &mut Inquiry) -> Result<bool, Failure> {
        let Inquiry { gauge, last_pulse, .. } = inquiry;
        let found = self.find_iteration(gauge, *last_pulse, |then| then.is_large(gauge))?;
        *last_pulse = found.or(*last_pulse);
        Ok(found.is_some())
    }

    /// Whether the value has the shape of a pulse, however weak that is.
    fn is_tail_in_time(&mut self, gauge: &Gauge) -> Result<bool, Failure> {
        let now = self.emitted(gauge, Probe::Unchanged)?;
        let is_peak = |then: Emitted| then.total > TAIL_RATIO * now.total;
        Ok(self.find_iteration(gauge, None, is_peak)?.is_some())
    }

    /// Another iteration in which the value is as wanted. A small rate times the iteration grows
    /// without end, so a distant value counts only if it grows faster than that.
    fn find_iteration(
        &mut self,
        gauge: &Gauge,
        first: Option<u64>,
        is_wanted: impl Fn(Emitted) -> bool,
    ) -> Result<Option<u64>, Failure> {
        if !gauge.reads_the_iteration() {
            return Ok(None);
        }
        let (now, present) = (self.emitted(gauge, Probe::Unchanged)?, self.iteration);
        let distances = std::iter::successors(Some(1_u64), |it| Some(it + it.div_ceil(4)));
        let around =
            |distance| [present.saturating_add(distance), present.saturating_sub(distance)];
        let others = distances.take_while(|&it| it <= HORIZON_ITERATIONS).flat_map(around);
        for other in first.into_iter().chain(others.filter(|&it| it > 1)).chain([1]) {
            let then = self.emitted(gauge, Probe::Iteration(other))?;
            let is_soon = other <= present.saturating_add(SOON_ITERATIONS);
            let is_steep = then.total / now.total > 2.0 * other as f64 / present as f64;
            if is_wanted(then) && (is_soon || is_steep) {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }
}

fn is_close(a: f64, b: f64) -> bool {
    (a - b).abs() <= TOLERANCE * a.max(b)
}
