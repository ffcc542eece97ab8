//! Codes the fields of one type in a tile, as an *array*: its residuals, and then its predictors.
//!
//! This file decides when predictors are fitted anew, and when the [sieve](crate::sieve) is tried. The
//! decoder is told both, so neither rule is part of the format.

use std::ops::Range;

use crate::bundles::Digits;
use crate::fit::{Purpose, fit};
use crate::lanes::vectorised;
use crate::number::Number;
use crate::pack::{Packer, Unpacker};
use crate::predict::{ORDER, Past, Predictor, RowPredictor, pattern};
use crate::rows::Prediction;
use crate::sieve::Sieve;

/// The most tiles that reuse one fit. Fitting costs about half as much as coding a tile.
const TILES_A_FIT: usize = 8;
/// The next tile is fitted again if a tile takes more than this fraction of its raw size.
const GOOD_RATIO: f64 = 0.15;
/// The same happens if its size differs by more than this factor from that of the fitted tile.
const MAX_DRIFT: f64 = 1.15;

/// The sieve is tried on float32 fields after a tile whose size was in this range of its raw size.
const SIEVE_RATIOS: Range<f64> = 0.045..0.12;
/// The sieve is so quick that a fit must serve more tiles. Its sizes also vary more between tiles.
const SIEVED_TILES_A_FIT: usize = 24;
const MAX_SIEVED_GROWTH: f64 = 1.25;

/// The predictors that were last fitted for a group, which serve the next tiles too.
#[derive(Default)]
pub struct Fitted {
    pattern: Vec<RowPredictor>,
    /// The predictors in their encoded form.
    header: Vec<u8>,
    order: usize,
    is_for_sieve: bool,
    /// The coded size of the tile that they were fitted to, over its raw size.
    ratio: f64,
    /// The same for the last tile, if there was one.
    last_ratio: Option<f64>,
    /// How many tiles use this fit, and how many of those are left. The count doubles at each new
    /// fit while tiles have similar sizes.
    tiles: usize,
    tiles_left: usize,
}

/// One group's values in a tile, and the earlier values that they are predicted from.
#[derive(Clone, Copy)]
pub struct Array<'a> {
    pub values: &'a [u8],
    pub past: Past<'a>,
    pub fields: usize,
    pub order: usize,
}

impl Fitted {
    /// Pushes an array of float32 through the sieve, unless the last tile's size or the sieve itself shows
    /// that another code is shorter.
    pub fn sift(&mut self, array: Array, sieve: &mut Sieve, packer: &mut Packer) -> Option<()> {
        let is_new = self.has_expired(array);
        if is_new {
            let is_likely = self.last_ratio.is_none_or(|it| SIEVE_RATIOS.contains(&it));
            (is_likely || self.is_for_sieve).then_some(())?;
            self.renew::<f32, 4>(array, Purpose::Sieve);
            (self.is_for_sieve, self.tiles_left) = (true, SIEVED_TILES_A_FIT);
        }
        self.is_for_sieve.then_some(())?;
        let start = packer.len();
        if sieve.encode(self.prediction(array), array.values, packer).is_none() {
            (self.is_for_sieve, self.tiles_left) = (false, 0);
            return None;
        }
        if self.end_tile(array, (start, is_new), packer) > self.ratio * MAX_SIEVED_GROWTH {
            self.tiles_left = 0;
        }
        Some(())
    }

    /// Pushes an array in bundles if it is given their memory, and otherwise in the Golomb code.
    pub fn encode<T: Number<N>, const N: usize>(
        &mut self,
        array: Array,
        digits: Option<&mut Digits>,
        packer: &mut Packer,
    ) {
        let (is_quick, is_new) = (digits.is_some(), self.has_expired(array));
        if is_new {
            self.renew::<T, N>(array, if is_quick { Purpose::Bundles } else { Purpose::Golomb });
            self.tiles = (2 * self.tiles).clamp(1, TILES_A_FIT);
            self.tiles_left = self.tiles;
        }
        let (start, prediction, values) = (packer.len(), self.prediction(array), array.values);
        match digits {
            Some(it) => prediction.encode_quickly::<T, N>((values, array.fields * N), it, packer),
            None => prediction.encode::<T, N>(values, packer),
        }
        let similar = self.ratio / MAX_DRIFT..self.ratio * MAX_DRIFT;
        let ratio = self.end_tile(array, (start, is_new), packer);
        if !similar.contains(&ratio) || ratio > GOOD_RATIO && !is_quick {
            (self.tiles, self.tiles_left) = (1, 0);
        }
    }

    /// Has the next tile fitted anew.
    pub fn expire(&mut self) {
        self.tiles_left = 0;
    }

    fn has_expired(&self, array: Array) -> bool {
        self.tiles_left == 0 || self.order != array.order
    }

    fn renew<T: Number<N>, const N: usize>(&mut self, array: Array, purpose: Purpose) {
        let Array { values, past, fields, order } = array;
        let fit = |field| vectorised!(simd => fit::<_, T, N>(simd, values, past, (field, fields), order, purpose));
        let predictors = Vec::from_iter((0..fields).map(fit));
        (self.pattern, self.order) = (pattern(&predictors), order);
        self.header.clear();
        predictors.iter().for_each(|predictor| predictor.write(order, &mut self.header));
    }

    fn prediction<'a>(&'a self, Array { past, order, .. }: Array<'a>) -> Prediction<'a> {
        Prediction { past, terms: order, pattern: &self.pattern }
    }

    /// Pushes the predictors after the residuals that began at `start`. Returns the size of both, over
    /// the array's raw size.
    fn end_tile(&mut self, array: Array, (start, is_new): (usize, bool), to: &mut Packer) -> f64 {
        to.push_bytes(&self.header);
        let ratio = (to.len() - start) as f64 / array.values.len() as f64;
        self.ratio = if is_new { ratio } else { self.ratio };
        (self.tiles_left, self.last_ratio) = (self.tiles_left - 1, Some(ratio));
        ratio
    }
}

/// How an array's residuals are stored, with the memory for reading them.
pub enum Code<'a> {
    Golomb { is_oriented: bool },
    Bundles(&'a mut Digits),
    Sieve(&'a mut Sieve),
}

/// The inverse of [`Fitted::sift`] and of [`Fitted::encode`].
pub fn decode_array<T: Number<N>, const N: usize>(
    values: &mut [u8],
    past: Past,
    (fields, order): (usize, usize),
    code: Code,
    unpacker: &mut Unpacker,
) -> Option<()> {
    let header = unpacker.pop_bytes(fields * Predictor::<N>::bytes(order))?;
    let predictors = header.chunks(Predictor::<N>::bytes(order)).map(Predictor::<N>::read);
    let by = Prediction { past, terms: order, pattern: &pattern(&Vec::from_iter(predictors)) };
    match code {
        Code::Sieve(sieve) => sieve.decode(by, values, unpacker),
        Code::Bundles(digits) => by.decode_quickly::<T, N>((values, fields * N), digits, unpacker),
        Code::Golomb { is_oriented } => {
            let terms = if is_oriented { order } else { ORDER };
            Prediction { terms, ..by }.decode::<T, N>(values, is_oriented, unpacker)
        }
    }
}
