//! The encoding of a shard's totals: the region's [lanes](super::lane) in C order, then the
//! statistics, then any carries. All are little-endian. The lane and the carries of an exact
//! sum are floats, which add up to it.

use stratus_grid::{Cell, Region};

use crate::wasm::abi::Word;
use crate::{Failure, Model, Totals};

/// z, y, x, field and carry, as i64.
const CARRY_BYTES: usize = 40;

pub(super) struct Shard<'a> {
    region: Region,
    fields: usize,
    lanes: &'a [Word],
    statistics: &'a [[u8; 16]],
    carries: &'a [[u8; CARRY_BYTES]],
}

impl<'a> Shard<'a> {
    pub fn parse(model: &Model, region: &Region, totals: &'a Totals) -> Result<Shard<'a>, Failure> {
        let mismatch = || Failure::uncertain("a shard's totals are not those of this block");
        let (lanes, rest) =
            totals.0.split_at_checked(lane_bytes(model, region)?).ok_or_else(mismatch)?;
        let (statistics, rest) =
            rest.split_at_checked(16 * model.statistic_words()).ok_or_else(mismatch)?;
        let (carries, []) = rest.as_chunks() else { return Err(mismatch()) };
        Ok(Shard {
            region: *region,
            fields: model.transition.len(),
            lanes: lanes.as_chunks().0,
            statistics: statistics.as_chunks().0,
            carries,
        })
    }

    /// The lanes of the row that starts at `first`.
    pub fn row(&self, first: Cell) -> impl Iterator<Item = i64> {
        let lanes = &self.lanes[self.region.index_of(first) * self.fields..];
        lanes[..self.region.extent()[2] as usize * self.fields]
            .iter()
            .copied()
            .map(i64::from_le_bytes)
    }

    pub fn statistic(&self, index: usize) -> i128 {
        i128::from_le_bytes(self.statistics[index])
    }

    pub fn carries(&self) -> impl Iterator<Item = ((Cell, usize), i64)> {
        self.carries.iter().map(|bytes| {
            let [z, y, x, field, carry] =
                std::array::from_fn(|index| i64::from_le_bytes(bytes.as_chunks().0[index]));
            (([z as u32, y as u32, x as u32], field as usize), carry)
        })
    }
}

pub(super) struct ShardWriter {
    bytes: Vec<u8>,
    carries: Vec<u8>,
}

impl ShardWriter {
    pub fn new(model: &Model, region: &Region) -> Result<ShardWriter, Failure> {
        let bytes = Vec::with_capacity(lane_bytes(model, region)? + 16 * model.statistic_words());
        Ok(ShardWriter { bytes, carries: Vec::new() })
    }

    pub fn add_row(&mut self, lanes: &[i64]) {
        self.bytes.extend(lanes.iter().flat_map(|lane| lane.to_le_bytes()));
    }

    pub fn add_carry(&mut self, ([z, y, x], field): (Cell, usize), carry: i64) {
        let words = [z.into(), y.into(), x.into(), field as i64, carry];
        self.carries.extend(words.into_iter().flat_map(i64::to_le_bytes));
    }

    pub fn finish(mut self, statistics: &[i128]) -> Totals {
        self.bytes.extend(statistics.iter().flat_map(|quanta| quanta.to_le_bytes()));
        self.bytes.append(&mut self.carries);
        Totals(self.bytes.into())
    }
}

fn lane_bytes(model: &Model, region: &Region) -> Result<usize, Failure> {
    match model.ordered {
        true => Err(Failure::uncertain("an ordered model's observations cannot be divided")),
        false => Ok(region.volume() * model.transition.len() * 8),
    }
}
