//! Probes: positions at which fields are interpolated and recorded with every commit.
//!
//! A position can lie between the blocks of several nodes. So each runner reports the *samples* of
//! its blocks, which are the values of the cells around each position, and the leader interpolates.
//! The resulting *readings* are part of the commit's entry, and so are as durable as the commit.
//! They are soon sealed into an LSM table, which keeps them out of the ledger.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::{Cell, Cells, Dtype, Grid, Region};

use crate::data::settings::{SEAL_COMMITS, SEAL_READING_BYTES};
use crate::{Definition, Error, Fields, Format, Iteration, Ledger, SimId, Simulation};

const MAX_PROBES: usize = 64;
/// The most readings in one commit. Every node receives them with the commit's entry.
const MAX_READINGS: usize = 1 << 15;
/// A run opens no new iteration while this many bytes of readings are not sealed.
const MAX_UNSEALED_BYTES: usize = 8 << 20;
/// A reading has up to eight samples. Each is in memory with its place, in a report and at the leader.
const SAMPLE_BYTES_PER_READING: usize = 8 * 64;
/// A reading is a little-endian float64.
pub const READING_BYTES: usize = 8;

/// Fields to record at some positions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    /// The probe's name, which is unique in its simulation.
    pub name: String,
    /// Each position along z, y and x, in cells.
    pub positions: Vec<[f64; 3]>,
    /// The fields.
    pub fields: Fields,
    /// Whatever clients want to record about the probe.
    pub attributes: String,
}

/// A probe, and when it began to record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recorder {
    /// The probe.
    pub probe: Arc<Probe>,
    /// The first iteration with readings.
    pub first: Iteration,
    /// The place of its readings among those of a commit: by position, and then by field.
    pub readings: Range<usize>,
}

/// The value of one field in one of the eight cells around a position. Its key is the number of the
/// reading, times 8, plus a bit for each axis along which it is the upper cell.
pub type Sample = (u32, f64);

/// The samples of one iteration that have arrived, by key.
#[derive(Default)]
pub struct Samples(Vec<Option<f64>>);

impl Samples {
    /// Adds the samples of one block.
    pub fn add(&mut self, samples: Vec<Sample>) {
        for (key, value) in samples.into_iter().filter(|it| (it.0 as usize) < 8 * MAX_READINGS) {
            self.0.resize(self.0.len().max(key as usize + 1), None);
            self.0[key as usize] = Some(value);
        }
    }
}

impl Probe {
    /// The type and the offset of each field in a cell.
    fn columns(&self, definition: &Definition) -> Vec<(Dtype, usize)> {
        self.fields.values(&definition.model.state).map(|(it, offset)| (it.dtype, offset)).collect()
    }

    /// Whether `other` differs at most in how its fields are divided into ranges, as a fork's may.
    fn is_like(&self, other: &Probe, definition: &Definition) -> bool {
        self.columns(definition) == other.columns(definition)
            && (&self.positions, &self.attributes) == (&other.positions, &other.attributes)
    }
}

/// How far a position is past its lower cell. `f64::fract` is a call on some processors.
fn fraction(place: f64) -> f64 {
    place - f64::from(place as u32)
}

/// The cells around `position` that have any weight, each with the bits of its sample's key.
fn corners(grid: &Grid, position: [f64; 3]) -> impl Iterator<Item = (usize, Cell)> {
    let is_upper = |corner: usize, axis: usize| corner >> (2 - axis) & 1 == 1;
    let has_weight = move |&corner: &usize| {
        (0..3).all(|axis| !is_upper(corner, axis) || fraction(position[axis]) > 0.0)
    };
    (0..8).filter(has_weight).map(move |corner| {
        let index = |axis: usize| position[axis] as u32 + u32::from(is_upper(corner, axis));
        (corner, [0, 1, 2].map(|axis| index(axis) % grid.shape()[axis]))
    })
}

/// Interpolates one reading along the axes from `axis` on. `None` if a sample has not arrived.
fn interpolate(samples: &Samples, key: usize, position: [f64; 3], axis: usize) -> Option<f64> {
    let Some(place) = position.get(axis) else { return *samples.0.get(key)? };
    let lower = interpolate(samples, key, position, axis + 1)?;
    if fraction(*place) == 0.0 {
        return Some(lower);
    }
    let upper = interpolate(samples, key | 4 >> axis, position, axis + 1)?;
    Some(lower + fraction(*place) * (upper - lower))
}

/// Where one sample is: its key, its cell, and the type and offset of its field.
pub struct SamplePlace(u32, Cell, Dtype, usize);

impl SamplePlace {
    /// Reads the sample from the cells of its block.
    pub fn read(&self, cells: &Cells) -> Sample {
        let &SamplePlace(key, cell, dtype, offset) = self;
        (
            key,
            dtype.read(
                &cells.bytes()[cells.region().index_of(cell) * cells.cell_bytes() + offset..],
            ),
        )
    }
}

impl Simulation {
    /// The probes whose readings `iteration` has. Each has a fixed place, so this includes any that
    /// begins later than a newer one, as it may if an earlier format added it.
    fn recorders_at(&self, iteration: Iteration) -> &[Recorder] {
        let last = self.recorders.iter().rposition(|recorder| recorder.first <= iteration);
        &self.recorders[..last.map_or(0, |last| last + 1)]
    }

    /// The samples of `iteration` that lie in `region`. The iteration must have started.
    pub fn sample_places(&self, iteration: Iteration, region: Region) -> Vec<SamplePlace> {
        let mut places = Vec::new();
        for Recorder { probe, readings, .. } in self.recorders_at(iteration) {
            let columns = probe.columns(&self.definition);
            for (&position, first) in
                probe.positions.iter().zip(readings.clone().step_by(columns.len()))
            {
                let around = corners(&self.definition.grid, position);
                for (corner, cell) in around.filter(|&(_, cell)| region.contains(cell)) {
                    let place = |(&(dtype, offset), reading): (&_, usize)| {
                        SamplePlace((8 * reading + corner) as u32, cell, dtype, offset)
                    };
                    places.extend(columns.iter().zip(first..).map(place));
                }
            }
        }
        places
    }

    /// The readings of `iteration`, or `None` if some of its samples have not arrived.
    pub fn readings_from(&self, iteration: Iteration, samples: &Samples) -> Option<Bytes> {
        let mut bytes = Vec::new();
        for Recorder { probe, readings, .. } in self.recorders_at(iteration) {
            let fields = readings.len() / probe.positions.len();
            for (number, reading) in readings.clone().enumerate() {
                let value = interpolate(samples, 8 * reading, probe.positions[number / fields], 0)?;
                let missing = Dtype::F8.missing().filter(|_| value.is_nan());
                bytes.extend_from_slice(missing.unwrap_or(&value.to_le_bytes()));
            }
        }
        Some(bytes.into())
    }

    /// The size of the readings that a new commit has.
    pub fn reading_bytes(&self) -> usize {
        self.recorders.last().map_or(0, |last| last.readings.end * READING_BYTES)
    }

    /// The memory that the samples of one open iteration take.
    pub fn sample_bytes(&self) -> u64 {
        (self.reading_bytes() / READING_BYTES * SAMPLE_BYTES_PER_READING) as u64
    }

    /// The size of the readings of this many `commits`, or of as many as are kept before sealing.
    pub(crate) fn kept_reading_bytes(&self, commits: u64) -> u64 {
        (commits.min(SEAL_COMMITS) as usize * self.reading_bytes()).min(SEAL_READING_BYTES) as u64
    }

    /// At most how many bytes of readings are in the ledger.
    pub(crate) fn unsealed_reading_bytes(&self) -> usize {
        self.readings.len() * self.reading_bytes()
    }

    /// Whether the ledger has more readings than it should.
    pub(crate) fn is_sealing_behind(&self) -> bool {
        self.unsealed_reading_bytes() >= MAX_UNSEALED_BYTES
    }

    /// The size of the probes themselves.
    pub(crate) fn probe_bytes(&self) -> u64 {
        let bytes = |Recorder { probe, .. }: &Recorder| {
            let lists = size_of_val(&*probe.positions) + size_of_val(&*probe.fields.0);
            (lists + probe.name.len() + probe.attributes.len()) as u64
        };
        self.recorders.iter().map(bytes).sum()
    }

    /// Gives a new fork its parent's probes, which record from the fork's first new commit on.
    pub(crate) fn inherit_probes(&mut self, parent: &Simulation) {
        let first = self.base.iteration + 1;
        self.recorders =
            parent.recorders.iter().map(|it| Recorder { first, ..it.clone() }).collect();
    }

    /// Adds a probe of an archived simulation, with its original first iteration.
    pub(crate) fn restore_probe(&mut self, probe: Probe, first: Iteration) -> Result<(), Error> {
        let readings = self.check_probe(&probe)?;
        self.recorders.push(Recorder { probe: probe.into(), first, readings });
        Ok(())
    }

    /// An error unless the simulation can take this new probe. Returns the place of its readings.
    fn check_probe(&self, probe: &Probe) -> Result<Range<usize>, Error> {
        let (grid, start) = (self.definition.grid, self.reading_bytes() / READING_BYTES);
        probe.fields.check(&self.definition)?;
        let is_on_axis = |position: &[f64; 3], axis: usize| {
            let end = grid.shape()[axis] - u32::from(!grid.periodic()[axis]);
            (0.0..=f64::from(end)).contains(&position[axis])
        };
        if let Some(row) =
            probe.positions.iter().position(|it| !(0..3).all(|axis| is_on_axis(it, axis)))
        {
            return Err(Error::Invalid(format!("row {row} of the probe lies off the grid")));
        }
        let end = start + probe.positions.len() * probe.columns(&self.definition).len();
        if end == start || end > MAX_READINGS || self.recorders.len() == MAX_PROBES {
            return Err(Error::Invalid(format!(
                "a simulation may have {MAX_PROBES} probes, with 1 to {MAX_READINGS} values in all \
                 (positions times fields), and this one would have {end}"
            )));
        }
        Ok(start..end)
    }
}

impl Ledger {
    /// Adds a probe, which records from the first iteration that has not started.
    pub(crate) fn add_probe(&mut self, id: SimId, probe: Probe) -> Result<(), Error> {
        let sim = self.simulation(id)?;
        match sim.recorders.iter().find(|it| it.probe.name == probe.name) {
            Some(same) if *same.probe == probe => return Ok(()),
            Some(same)
                if self.format() >= Format::V12 && same.probe.is_like(&probe, &sim.definition) =>
            {
                return Ok(());
            }
            Some(_) => {
                return Err(Error::Conflict(format!(
                    "a probe named {:?} exists with other positions or fields; choose another name",
                    probe.name
                )));
            }
            None => {}
        }
        sim.check_restored()?;
        let readings = sim.check_probe(&probe)?;
        let mut probed = sim.clone();
        probed.recorders.push(Recorder { probe: probe.into(), first: sim.started + 1, readings });
        if self.format() >= Format::V12 {
            probed.note_probe();
        }
        probed.note_change();
        probed.recount();
        let more = probed.holdings().map(|(it, then)| (it, then.saturating_sub(sim.holds(it))));
        self.check_quota(&sim.definition, more)?;
        self.check_memory_for_metadata(Some(sim), &probed)?;
        self.check_space_for_readings(&probed, sim.until)?;
        *self.simulation_mut(id)? = probed;
        Ok(())
    }
}
