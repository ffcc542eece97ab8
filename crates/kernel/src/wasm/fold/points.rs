//! The hot loop for single transitions.

use std::array::from_fn;

use super::log::unpack_offset;
use super::sums::{Sums, Target};
use super::vectors::{SMALL, round_small};
use crate::wasm::abi::Word;

impl Sums {
    /// Adds the records of single transitions at the start of `log` that share a header,
    /// for as long as it can vouch for them. Returns the rest of the log.
    #[inline(always)]
    pub fn add_points<'a>(
        &self,
        target: &mut Target<'_>,
        centre: [i64; 3],
        log: &'a [Word],
    ) -> &'a [Word] {
        match self.scales.len() {
            1 => self.points_of::<1>(target, centre, log),
            2 => self.points_of::<2>(target, centre, log),
            3 => self.points_of::<3>(target, centre, log),
            4 => self.points_of::<4>(target, centre, log),
            5 => self.points_of::<5>(target, centre, log),
            6 => self.points_of::<6>(target, centre, log),
            7 => self.points_of::<7>(target, centre, log),
            8 => self.points_of::<8>(target, centre, log),
            _ => log,
        }
    }

    #[inline(always)]
    fn points_of<'a, const FIELDS: usize>(
        &self,
        target: &mut Target<'_>,
        centre: [i64; 3],
        mut log: &'a [Word],
    ) -> &'a [Word] {
        if *target.headroom < (log.len() / (2 + FIELDS)) as f64 * SMALL {
            return log;
        }
        let scales: [f64; FIELDS] = from_fn(|field| self.scales[field]);
        let (mut sizes, before, header) = ([0.0; FIELDS], log.len(), log[0]);
        while let [first, packed, rest @ ..] = log
            && let Some((values, rest)) = rest.split_first_chunk::<FIELDS>()
            && *first == header
        {
            let offset = unpack_offset(*packed);
            let scaled: [f64; FIELDS] = from_fn(|n| f64::from_le_bytes(values[n]) * scales[n]);
            let small = scaled.iter().fold(true, |all, value| all & (value.abs() < SMALL));
            if !small || offset[0].unsigned_abs() as usize > self.widths[0] / 2 {
                break;
            }
            let [z, y, x] = from_fn(|axis| (centre[axis] + offset[axis]) as usize);
            if let Some(plane) = target.planes.get(z)
                && y < target.extent[1] as usize
                && x < target.extent[2] as usize
            {
                let lanes = &mut target.ring[plane + y * target.row_lanes + x * FIELDS..][..FIELDS];
                for n in 0..FIELDS {
                    lanes[n] = lanes[n].wrapping_add(round_small(scaled[n]));
                    sizes[n] += scaled[n].abs();
                }
            }
            log = rest;
        }
        *target.headroom -= sizes.into_iter().fold(0.0, f64::max) + (before - log.len()) as f64;
        log
    }
}
