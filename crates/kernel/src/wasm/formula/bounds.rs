//! Bounds what the spreads of one plane add to any one cell.
//!
//! The plane is divided into square *bins*, so large that the spreads which reach a cell start in at most
//! two by two of them. Each spread adds its largest transition to its bin.

use super::ring::SPARE_CELLS;
use super::spreads::Spreads;

/// A total of 32 bits must stay below this many quanta.
pub(super) const MAX_NARROW_TOTAL: f64 = (1_u64 << 31) as f64;

/// Smaller bins would take longer to search than the spreads take to fold.
const MIN_SIDE: usize = 4;
/// The factor covers the rounding of a float32 sum of up to this many spreads.
const MAX_SPREADS: usize = 1 << 20;
const MARGIN: f64 = 1.08;

/// The memory for the bins.
#[derive(Default)]
pub(super) struct Bins(Vec<f32>);

impl Bins {
    pub fn bytes(&self) -> usize {
        size_of::<f32>() * self.0.capacity()
    }

    /// The most quanta that `waiting` adds to a cell of a plane with this extent. `widths` are the cells
    /// within reach along y and x.
    pub fn most_in_a_cell(
        &mut self,
        waiting: &[Spreads],
        [ny, nx]: [usize; 2],
        widths: [usize; 2],
    ) -> f64 {
        let shift = (widths[0].max(widths[1]) - 1).max(MIN_SIDE).next_power_of_two().ilog2();
        let [rows, columns] = [ny + widths[0], nx + SPARE_CELLS].map(|cells| (cells >> shift) + 2);
        let count: usize = waiting.iter().map(|it| it.places.len()).sum();
        if count > MAX_SPREADS {
            return f64::INFINITY;
        }
        self.0.clear();
        self.0.resize(rows * columns, 0.0);
        for spreads in waiting {
            for &place in &spreads.places {
                // A transition may be rounded up by half a quantum.
                let bound = spreads.bounds[place.record()] as f32 + 1.0;
                self.0[(place.y() >> shift) * columns + (place.x() >> shift)] += bound;
            }
        }
        let (above, below) = (&self.0[..self.0.len() - columns], &self.0[columns..]);
        let (left, right) = (above.iter().zip(below), above[1..].iter().zip(&below[1..]));
        // Floats that are not negative are ordered as their bits are, and so is a NaN above them.
        let sums = left.zip(right).map(|((a, b), (c, d))| ((a + b) + (c + d)).to_bits());
        f64::from(f32::from_bits(sums.max().unwrap_or(0))) * MARGIN
    }
}
