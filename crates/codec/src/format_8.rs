//! Decodes the records of storage formats 6 and 8, one value at a time.
//!
//! Such a record is a stack, so all of it is read from the end. Residuals were dealt to 32 lanes in
//! turn. Each lane is a stack of bits whose top is in a register, and all lanes spilled 16 bits at a
//! time to one stack of bytes. The registers end the record.

use std::array::from_fn;

use stratus_grid::{Cells, Region, Schema};

use crate::decode::{DecodeError, check_order};
use crate::group::{Group, for_type};
use crate::number::{Guess, Number};
use crate::planes::{self, PLANES};
use crate::predict::{ORDER, Past, guess, padded_weights};
use crate::tile;

const LANES: usize = 32;
const ROW_BYTES: usize = 4 * LANES;
/// The most bits that a lane pops at once.
const STEP_BITS: u32 = 16;
/// A residual that is at least this much longer than its width has all its 32 bits written.
const ESCAPE: u32 = 15;
/// A register with no bits. Its leading one marks where its bits end.
const EMPTY: u32 = 1 << STEP_BITS;

const UNCHANGED: u8 = 0;
const CHANGED: u8 = 1;
const THINNED: u8 = 2;

/// Decodes a record that is not raw. `known` are the iterations before it, newest first.
pub fn decode(
    bytes: &[u8],
    region: Region,
    schema: &Schema,
    known: &[Cells],
) -> Result<Vec<u8>, DecodeError> {
    let (bytes, registers) = bytes.split_last_chunk::<ROW_BYTES>().ok_or(DecodeError::Malformed)?;
    let (&mark, bytes) = bytes.split_last().ok_or(DecodeError::Malformed)?;
    let registers = from_fn(|lane| u32::from_le_bytes(registers.as_chunks().0[lane]));
    let (mut stack, groups) = (Stack { bytes, registers }, Group::all(schema));
    let cells = if mark == PLANES {
        let last = planes::plane_bytes(region, schema).and_then(|bytes| stack.pop_bytes(bytes));
        let tile =
            |values: &mut [u8], past: Past, order| stack.pop_tile(&groups, values, past, order);
        last.and_then(|last| planes::decode_from(last, region, schema, tile))
    } else {
        let (order, mut cells) = (mark.into(), vec![0; region.volume() * schema.bytes()]);
        check_order(order, known.len())?;
        let popped = tile::within(0..cells.len(), schema).rev().try_for_each(|tile| {
            let past = from_fn(|age| &known[age.min(order)].bytes()[tile.clone()]);
            stack.pop_tile(&groups, &mut cells[tile], past, order)
        });
        popped.map(|()| cells)
    };
    let is_empty = stack.bytes.is_empty() && stack.registers == [EMPTY; LANES];
    cells.filter(|_| is_empty).ok_or(DecodeError::Malformed)
}

struct Stack<'a> {
    bytes: &'a [u8],
    registers: [u32; LANES],
}

impl<'a> Stack<'a> {
    fn pop_bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        self.bytes.split_off(self.bytes.len().checked_sub(count)?..)
    }

    fn pop_tile(
        &mut self,
        groups: &[Group],
        values: &mut [u8],
        mut past: Past,
        order: usize,
    ) -> Option<()> {
        match self.pop_bytes(1)?[0] {
            UNCHANGED => {
                values.copy_from_slice(past[0]);
                return Some(());
            }
            CHANGED => {}
            THINNED => past[2] = past[1],
            _ => return None,
        }
        groups.iter().rev().try_for_each(|group| {
            let past = past.map(|bytes| group.select(bytes));
            let (past, shape) = (past.each_ref().map(|it| &**it), (group.fields(), order));
            group.fill(values, |array| for_type!(group.dtype, self.pop_array(array, past, shape)))
        })
    }

    fn pop_array<T: Number<N>, const N: usize>(
        &mut self,
        values: &mut [u8],
        past: Past,
        (fields, order): (usize, usize),
    ) -> Option<()> {
        let predictors = self.pop_bytes(fields * (3 + order * N))?.chunks(3 + order * N);
        let predictors = Vec::from_iter(predictors.map(|bytes| {
            let absolute = i32::from(u16::from_le_bytes([bytes[0], bytes[1]]));
            (absolute, i32::from(bytes[2]), padded_weights::<N>(&bytes[3..]))
        }));
        let [a, b, c, d, e] = past.map(|bytes| bytes.as_chunks::<N>().0);
        for (row, values) in values.as_chunks_mut().0.chunks_mut(ROW_BYTES / N).enumerate().rev() {
            let mut widths = [0; LANES];
            for (at, value) in values.iter_mut().enumerate() {
                let index = row * ROW_BYTES / N + at;
                let (absolute, relative, weights) = predictors[index % fields];
                let past = [a[index], b[index], c[index], d[index], e[index]];
                *value = guess::<T, N, ORDER>(past, weights).value;
                let exponent = T::exponent(*value);
                let width = relative.max(if exponent == 0 { 0 } else { absolute - exponent });
                for word in 0..N / 4 {
                    widths[at * N / 4 + word] = (width - 32 * word as i32).clamp(0, 32) as u32;
                }
            }
            let residuals = self.pop_row(widths)?.map(u32::to_le_bytes);
            for (value, &residual) in values.iter_mut().zip(residuals.as_flattened().as_chunks().0)
            {
                *value = T::corrected(Guess { value: *value, is_low: false }, residual);
            }
        }
        Some(())
    }

    /// A residual takes up to three steps. The first has its excess in unary, and as many of its
    /// low bits as fit.
    fn pop_row(&mut self, widths: [u32; LANES]) -> Option<[u32; LANES]> {
        let excess = self.registers.map(|it| it.trailing_zeros().min(ESCAPE));
        let plain: [_; LANES] = from_fn(|lane| plain_bits(widths[lane], excess[lane]));
        let heads = self.pop_step(from_fn(|lane| excess[lane] + 1 + plain[lane][0]))?;
        let mut rest = [[0; LANES]; 2];
        if plain.iter().any(|counts| counts[1] > 0) {
            rest[0] = self.pop_step(plain.map(|counts| counts[1]))?;
            rest[1] = self.pop_step(plain.map(|counts| counts[2]))?;
        }
        Some(from_fn(|lane| {
            let [head, middle, tail] = plain[lane];
            heads[lane] >> (excess[lane] + 1)
                | rest[0][lane] << head
                | rest[1][lane] << (head + middle)
                | u32::from(excess[lane] > 0).unbounded_shl(head + middle + tail)
        }))
    }

    fn pop_step(&mut self, counts: [u32; LANES]) -> Option<[u32; LANES]> {
        let (mut bits, mut short_lanes) = ([0; LANES], 0u32);
        for (lane, register) in self.registers.iter_mut().enumerate() {
            bits[lane] = *register & ((1 << counts[lane]) - 1);
            *register >>= counts[lane];
            short_lanes |= u32::from(*register < EMPTY) << lane;
        }
        while let Some(lane) = short_lanes.checked_ilog2() {
            let spilled = u16::from_le_bytes(*self.pop_bytes(2)?.first_chunk()?);
            let register = &mut self.registers[lane as usize];
            *register = *register << STEP_BITS | u32::from(spilled);
            short_lanes ^= 1 << lane;
        }
        Some(bits)
    }
}

/// How many plain bits are in each step, for a residual that is `excess` longer than its `width`.
fn plain_bits(width: u32, excess: u32) -> [u32; 3] {
    let all = if excess == ESCAPE { 32 } else { (width + excess.saturating_sub(1)).min(32) };
    let head = all.min(ESCAPE - excess);
    let middle = (all - head).min(STEP_BITS);
    [head, middle, all - head - middle]
}
