//! A block's second copy, while it is being placed.

use crate::tiling::{Piece, Tiler};

/// A share of the state and a share of the copies, with a tenth to spare.
pub const MOST_FLUSHED: f64 = 2.2;

/// Amounts are parts of a node's share.
pub struct Copy {
    pub runner: usize,
    pub work: f64,
    pub state: f64,
    /// The seats that the previous plan ranked here.
    pub before: Vec<usize>,
    pub holder: Option<usize>,
}

impl Copy {
    pub fn of(tiler: &Tiler<'_>, piece: &Piece) -> Copy {
        let before = tiler.previous(piece.block).map_or(&[][..], |assignment| &assignment.nodes);
        Copy {
            runner: piece.seat.expect("every piece is seated"),
            work: tiler.work(piece),
            state: tiler.state(piece),
            before: tiler.crew.seats(before).collect(),
            holder: None,
        }
    }

    /// Its previous holder, if its runner is the same.
    pub fn settled_with(&self) -> Option<usize> {
        self.before.get(1).copied().filter(|_| self.before[0] == self.runner)
    }

    /// The seats that have its cells already.
    pub fn keepers(&self) -> impl Iterator<Item = usize> {
        self.before.iter().copied().take(2)
    }
}

/// The state that each of `seats` seats runs.
pub fn states_run(copies: &[Copy], seats: usize) -> Vec<f64> {
    let mut states = vec![0.0; seats];
    copies.iter().for_each(|copy| states[copy.runner] += copy.state);
    states
}
