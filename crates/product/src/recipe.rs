//! A product as a client sends it. `python/stratus/products/passes.py` is the other half.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::{Dtype, Region};
use stratus_kernel::Model;

/// The number of the axis of members, which follows z, y and x.
pub(crate) const MEMBER: usize = 3;

/// How to compute some arrays from one or more commits on one grid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recipe {
    /// The shape of the grid that it was compiled for.
    pub shape: [u32; 3],
    /// The arrays that its user gave.
    pub arrays: Vec<Array>,
    /// Each pass reads only those before it.
    pub passes: Vec<Pass>,
    /// What the client receives, in order.
    pub outputs: Vec<Output>,
}

/// An array that the user gave, such as the heights of the levels or an observed map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Array {
    /// Its lengths along z, y, x and members.
    pub shape: [u32; 4],
    /// The type of its values.
    pub dtype: Dtype,
}

/// An array for the client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Output {
    /// The pass whose whole result it is.
    pub pass: usize,
}

/// One model, and the values that it is given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pass {
    /// The number of its elements along z, y, x and members.
    pub shape: [u32; 4],
    /// The commit beside whose blocks it is computed.
    pub commit: usize,
    /// Where its elements lie along y and x.
    pub anchors: [Anchor; 2],
    /// The values of the model's first fields.
    pub inputs: Vec<Input>,
    /// The axis that it reduces, if any.
    pub walk: Option<Walk>,
    /// Set if its result is the model's statistics, summed along y and x. It says whether the levels
    /// keep sums of their own, and whether the members do.
    pub total: Option<[bool; 2]>,
    /// A model with only an aggregate, which reads only its own cell.
    pub model: Model,
}

/// Element `i` lies at cell `start + i * step`. That decides only which node computes it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the struct's comment covers its fields")]
pub struct Anchor {
    pub start: u32,
    pub step: u32,
}

/// In iteration `k + 1`, element `i` reads position `start + i * scale + k` of one axis.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the struct's comment covers its fields")]
pub struct Walk {
    pub axis: usize,
    pub start: i32,
    pub scale: u32,
    /// The number of iterations.
    pub steps: u32,
    /// Whether positions beyond an end wrap round. If not, the end's own value stands in.
    pub wraps: bool,
}

/// A view of some stored values.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Input {
    /// Where the values are.
    pub source: Source,
    /// For each axis, the source's index at each position. A single index serves every position.
    pub picks: [Picks; 4],
}

/// Stored values.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Source {
    /// A field of a commit.
    Field { commit: usize, name: String },
    /// One of the recipe's arrays.
    Array(usize),
    /// The result of a pass, whose cells have the first member at `offset` and each further one
    /// `stride` bytes later.
    Pass { pass: usize, offset: u32, stride: u32 },
}

/// Some indices of an axis.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Picks {
    /// Evenly spaced indices.
    Range { start: u32, step: u32, count: u32 },
    /// Any indices.
    List(Vec<u32>),
}

/// The box of z, y and x that an array of this shape fills.
pub(crate) fn region_of([z, y, x, _]: [u32; 4]) -> Region {
    Region { low: [0; 3], high: [z, y, x] }
}

impl Array {
    /// Its cells, each of which has all the members.
    pub fn region(&self) -> Region {
        region_of(self.shape)
    }

    /// The size of one cell.
    pub fn cell_bytes(&self) -> usize {
        self.shape[MEMBER] as usize * self.dtype.bytes()
    }

    /// The size of its values, or more than any memory if the shape is absurd.
    pub fn bytes(&self) -> usize {
        self.shape.iter().fold(self.dtype.bytes(), |bytes, &n| bytes.saturating_mul(n as usize))
    }
}

impl Recipe {
    /// Divides the values of all its arrays, which follow each other. `None` if their size is wrong.
    pub fn split_arrays(&self, mut values: Bytes) -> Option<Vec<Bytes>> {
        let take = |it: &Array| (it.bytes() <= values.len()).then(|| values.split_to(it.bytes()));
        self.arrays.iter().map(take).collect::<Option<_>>().filter(|_| values.is_empty())
    }
}

impl Pass {
    /// The shape of its result.
    pub fn result_shape(&self) -> [u32; 4] {
        let Some([by_level, by_member]) = self.total else { return self.shape };
        let kept = |is_kept, axis: usize| if is_kept { self.shape[axis] } else { 1 };
        [kept(by_level, 0), 1, 1, kept(by_member, MEMBER)]
    }

    /// The cells of its result, each of which has all the members.
    pub fn result_region(&self) -> Region {
        region_of(self.result_shape())
    }

    /// The size of one such cell.
    pub fn cell_bytes(&self) -> usize {
        self.result_shape()[MEMBER] as usize * self.element_bytes()
    }

    /// The number of words in the sums of a total, or of a part of one.
    pub fn sum_words(&self) -> usize {
        let [levels, _, _, members] = self.result_shape().map(|length| length as usize);
        levels * members * self.model.statistic_words()
    }

    pub(crate) fn element_bytes(&self) -> usize {
        match self.total {
            Some(_) => size_of::<f64>() * self.model.statistics.len(),
            None => self.model.state.0[self.inputs.len()..].iter().map(|it| it.dtype.bytes()).sum(),
        }
    }

    pub(crate) fn steps(&self) -> u32 {
        self.walk.map_or(1, |walk| walk.steps)
    }

    /// The walk along `axis`. On any axis but its own, an element reads its own position.
    pub(crate) fn walk_along(&self, axis: usize) -> Walk {
        let own = Walk { axis, start: 0, scale: 1, steps: 1, wraps: false };
        self.walk.filter(|walk| walk.axis == axis).unwrap_or(own)
    }
}

impl Walk {
    /// The position that an element reads in a step, before the ends are taken into account.
    pub(crate) fn position(&self, element: u32, step: u32) -> i64 {
        i64::from(self.start) + i64::from(element) * i64::from(self.scale) + i64::from(step)
    }

    /// The position that stands for `position` on an axis of `length`.
    pub(crate) fn within(&self, position: i64, length: u32) -> u32 {
        match self.wraps {
            true => position.rem_euclid(length.into()) as u32,
            false => position.clamp(0, i64::from(length) - 1) as u32,
        }
    }
}

impl Picks {
    pub(crate) fn count(&self) -> u32 {
        match self {
            Picks::Range { count, .. } => *count,
            Picks::List(indices) => indices.len() as u32,
        }
    }

    pub(crate) fn at(&self, position: u32) -> u32 {
        match self {
            Picks::Range { start, step, .. } => start + position * step,
            Picks::List(indices) => indices[position as usize],
        }
    }

    /// The least and the greatest index at the positions from `first` to `last`.
    pub(crate) fn extremes(&self, first: u32, last: u32) -> [u32; 2] {
        match self {
            Picks::Range { .. } => [self.at(first), self.at(last)],
            Picks::List(indices) => indices[first as usize..=last as usize]
                .iter()
                .fold([u32::MAX, 0], |[least, most], &it| [least.min(it), most.max(it)]),
        }
    }

    /// Whether there are some, and all are below `length`.
    pub(crate) fn fit(&self, length: u32) -> bool {
        match *self {
            Picks::Range { start, step, count } => count.checked_sub(1).is_some_and(|last| {
                u64::from(start) + u64::from(last) * u64::from(step) < u64::from(length)
            }),
            Picks::List(ref indices) => indices.iter().max().is_some_and(|&most| most < length),
        }
    }
}
