//! Gives the aggregate its totals where they are: in the [ring](super::ring), or in the
//! [cache](super::fixed). Its formula begins by converting them to floats.

use stratus_grid::Dtype;

use super::fixed::{Fixed, Width};
use super::graph::{Graph, Id, Node, Source};
use super::groups::{Group, Kind};
use super::operation::Operation;
use super::plan::Plan;
use super::rows::Access;
use super::simd::Simd;
use super::stencil::{Patch, STRIP_CELLS, Supplier, TotalsFormat};
use super::sweep::Band;

/// Each field has three rows. A group in the ring uses two of its first field's, for its segments. The
/// totals of a fixed field are read from the cache through its first row, or are copied to its third.
const ROWS: usize = 3;

/// A float whose unit in the last place is 1, and whose mantissa is zero.
const WHOLE: f64 = (1_u64 << 52) as f64;

pub(super) struct Format<'a> {
    pub plan: &'a Plan,
    /// The width of the fixed totals, if they are in the cache.
    pub cached: Option<Width>,
}

impl Format<'_> {
    fn field_count(&self) -> usize {
        self.plan.groups.iter().map(|group| group.fields.len()).sum()
    }

    /// A field's group and lane, and whether the group is fixed.
    fn find(&self, field: usize) -> (&Group, usize, bool) {
        let found = self.plan.groups.iter().enumerate().find_map(|(number, group)| {
            let lane = group.fields.iter().position(|&it| it == field)?;
            Some((group, lane, number >= self.plan.varying))
        });
        found.expect("every field is in a group")
    }
}

/// The inputs are the fields' lanes, and then the `low` of each that is an exact sum.
impl TotalsFormat for Format<'_> {
    fn row_count(&self) -> usize {
        ROWS * self.field_count()
    }

    fn total(&self, graph: &mut Graph, field: usize) -> Id {
        use Operation::*;
        let ((group, lane, is_fixed), low) = (self.find(field), self.field_count() + field);
        let [stored, low] = [field, low].map(|input| graph.add(Node::Input(Source::Total(input))));
        // Flipping the sign of an integer of this many bits gives the mantissa of `bias + integer`. A
        // quantum that is a power of two only changes the exponent of both.
        let unit = group.units[lane];
        let (scale, factor) = if group.kind == Kind::Sum { (unit, 1.0) } else { (1.0, unit) };
        let to_float = |graph: &mut Graph, integer, bits: u32| {
            let bias = (WHOLE * scale).to_bits() | 1 << (bits - 1);
            let biased = graph.with_constant(Xor, integer, bias);
            graph.with_constant(Subtract, biased, bias)
        };
        let total = match (self.cached.filter(|_| is_fixed), group.kind) {
            (Some(width), kind) if width.of(kind) == Dtype::I4 => to_float(graph, stored, 32),
            (Some(_), _) => return stored,
            // One addition rounds correctly.
            (None, Kind::Exact) => graph.binary(Add, stored, low),
            (None, Kind::Extreme) => graph.with_constant(Xor, stored, f64::NEG_INFINITY.to_bits()),
            (None, Kind::Sum | Kind::DividedSum) => {
                let integer = graph.with_constant(And, stored, (1 << 51) - 1);
                to_float(graph, integer, 51)
            }
        };
        if factor == 1.0 { total } else { graph.with_constant(Multiply, total, factor.to_bits()) }
    }

    fn access(&self, input: usize) -> Access {
        let (segment, field) = (input / self.field_count(), input % self.field_count());
        let (group, lane, is_fixed) = self.find(field);
        let row = ROWS * group.fields[0] + segment;
        match self.cached.filter(|_| is_fixed) {
            Some(width) => Access::whole(ROWS * field, width.of(group.kind)),
            None => Access { row, item_bytes: 8 * group.lanes, offset: 8 * lane, dtype: Dtype::I8 },
        }
    }

    fn is_cold(&self, field: usize) -> bool {
        self.cached.is_some() && self.find(field).2
    }

    fn copy(&self, field: usize) -> Option<Access> {
        let is_copied = self.cached.is_none() && self.find(field).2;
        is_copied.then(|| Access::whole(ROWS * field + 2, Dtype::F8))
    }
}

/// Where one step's totals are.
pub(super) struct Totals<'a> {
    /// The groups that are in the ring.
    pub folded: &'a [Group],
    pub fixed: Fixed,
    /// The fixed fields, and a strip for the copies of each.
    fixed_fields: Vec<usize>,
    copies: Vec<[f64; STRIP_CELLS]>,
    /// The cells that have been aggregated.
    done: usize,
    /// The checksum of their cached totals, which were summed while the aggregate had them in the cache.
    checksum: u64,
}

impl<'a> Totals<'a> {
    pub fn new(plan: &'a Plan, fixed: Fixed) -> Totals<'a> {
        let (varying, others) = plan.groups.split_at(plan.varying);
        let fixed_fields = Vec::from_iter(others.iter().flat_map(|it| it.fields.iter().copied()));
        let (folded, copied) = match fixed {
            Fixed::Known(_) => (varying, 0),
            _ => (&plan.groups[..], fixed_fields.len()),
        };
        Totals { folded, fixed, fixed_fields, copies: vec![[0.0; _]; copied], done: 0, checksum: 0 }
    }

    /// What the [`Format`] must have.
    pub fn cached(&self) -> Option<Width> {
        if let Fixed::Known(kept) = &self.fixed { Some(kept.width()) } else { None }
    }

    /// Whether a bit of the cached totals has flipped in memory.
    pub fn has_flipped(&self) -> bool {
        matches!(&self.fixed, Fixed::Known(kept) if !kept.is_intact(self.done, self.checksum))
    }
}

// SAFETY: each row comes from a slice that has the cells.
unsafe impl Supplier for (&mut Totals<'_>, &mut Band<'_>) {
    #[inline(always)]
    fn supply(&mut self, patch: &mut Patch, rows: &mut [*mut u8], strides: &mut [usize]) {
        let (totals, Band { z, ring, .. }) = self;
        patch.ys.end = patch.ys.end.min(ring.next_wrap(patch.ys.start));
        for (number, group) in totals.folded.iter().enumerate() {
            let segments = ring.complete((number, group), *z, [&patch.ys, &patch.xs]);
            rows[ROWS * group.fields[0]..][..2].copy_from_slice(&segments);
            strides[ROWS * group.fields[0]..][..2].fill(ring.row_bytes());
        }
        for (number, field) in totals.fixed_fields.iter().enumerate() {
            let (row, first, total_bytes) = match &totals.fixed {
                Fixed::Known(kept) => {
                    let (bytes, size) =
                        kept.bytes_of(number, totals.done..totals.done + patch.cells());
                    (ROWS * field, bytes.as_ptr().cast_mut(), size)
                }
                _ => {
                    (ROWS * field + 2, totals.copies[number].as_mut_ptr().cast(), size_of::<f64>())
                }
            };
            (rows[row], strides[row]) = (first, patch.xs.len() * total_bytes);
        }
    }

    #[inline(always)]
    fn release<const N: usize>(&mut self, s: impl Simd<N>, patch: &Patch) {
        let (totals, Band { z, ring, .. }) = self;
        for group in totals.folded.iter().enumerate() {
            ring.clear(s, group, *z, [&patch.ys, &patch.xs]);
        }
        for number in 0..totals.fixed_fields.len() {
            match &mut totals.fixed {
                Fixed::Known(kept) => {
                    let used = kept.checksum_of(number, totals.done..totals.done + patch.cells());
                    totals.checksum = totals.checksum.wrapping_add(used);
                }
                Fixed::Recorded(kept) => {
                    kept.extend(number, &totals.copies[number][..patch.cells()])
                }
                Fixed::Folded => {}
            }
        }
        totals.done += patch.cells();
    }
}
