//! Products: maps, probabilities and scores that are pure functions of a commit.
//!
//! A client compiles an expression into a [`Recipe`], which is a list of *passes*. A pass makes one
//! array along z, y, x and members, from fields of the commit and from earlier arrays. Its arithmetic
//! is an ordinary model, which an ordinary [`Kernel`](stratus_kernel::Kernel) runs. This crate only
//! moves values.
//!
//! Each element of the array is a cell of that model. The cell's first fields are the pass's inputs,
//! and the others are its results. A pass that reduces an axis *walks* along it: each iteration
//! assigns the next level, member or neighbour to the inputs, and the aggregate adds it to the results.
//! So every element sees its values in one order, and its bits do not depend on which elements are
//! computed together. A *total* over the whole grid uses the model's exact statistics instead.
//!
//! [`Product`] is a recipe that has been checked. It says which values a tile of a pass reads
//! (`reads.rs`), and computes the tile from them (`tile.rs`).

mod check;
mod copy;
mod reads;
mod recipe;
mod tile;

pub use check::Product;
pub use reads::{Read, Store};
pub use recipe::{Anchor, Array, Input, Output, Pass, Picks, Recipe, Source, Walk};
pub use tile::{Part, Parts};
