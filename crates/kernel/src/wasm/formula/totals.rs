//! Gives the aggregate its totals, from the [ring](super::ring) or from the [cache](super::fixed).

use std::ops::Range;

use super::fixed::Fixed;
use super::groups::Group;
use super::plan::Plan;
use super::simd::{QUAD, Simd};
use super::sweep::Band;

pub(super) struct Reader<'a> {
    plan: &'a Plan,
    pub fixed: Fixed,
}

impl<'a> Reader<'a> {
    pub fn new(plan: &'a Plan, fixed: Fixed) -> Reader<'a> {
        Reader { plan, fixed }
    }

    /// The groups whose totals must be in the ring.
    #[inline(always)]
    pub fn folded(&self) -> &'a [Group] {
        let Plan { groups, varying, .. } = self.plan;
        if matches!(self.fixed, Fixed::Known(_)) { &groups[..*varying] } else { groups }
    }

    /// Takes the totals of a band's next cells, which are some whole rows or a part of one. `numbers`
    /// says which of `strips` gets each lane of each group.
    ///
    /// # Safety
    ///
    /// Each of those strips must have room for the cells, and for a vector more.
    #[inline(always)]
    pub unsafe fn take<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        band: &mut Band<'_>,
        [ys, xs]: &[Range<usize>; 2],
        numbers: &[[usize; QUAD]],
        strips: &[*mut u8],
    ) {
        let ([_, ny, nx], count) = (band.region.extent(), ys.len() * xs.len());
        let first = (band.z * ny as usize + ys.start) * nx as usize + xs.start;
        let (folded, mut fixed_fields) = (self.folded().len(), 0..0);
        for (number, (group, numbers)) in self.plan.groups.iter().zip(numbers).enumerate() {
            let mut starts = [std::ptr::null_mut::<u64>(); QUAD];
            for lane in 0..QUAD {
                starts[lane] = strips[numbers[lane]].cast();
            }
            let mut out = starts;
            for y in ys.clone().take_while(|_| number < folded) {
                let cells = ([band.z, y], xs.clone());
                // SAFETY: the caller's guarantee.
                unsafe { band.ring.take(s, (number, group), cells, out, band.ahead) };
                out.iter_mut().for_each(|lanes| *lanes = lanes.wrapping_add(xs.len()));
            }
            if number >= self.plan.varying {
                fixed_fields = fixed_fields.end..fixed_fields.end + group.fields.len();
            }
            for (field, start) in fixed_fields.clone().zip(&starts) {
                // SAFETY: the strip has these lanes, and nothing else refers to it.
                let totals = unsafe { std::slice::from_raw_parts_mut(start.cast(), count) };
                match &mut self.fixed {
                    Fixed::Known(kept) => kept[field].recall(first, totals),
                    Fixed::Recorded(kept) => kept[field].extend(totals),
                    Fixed::Folded => {}
                }
            }
        }
    }
}
