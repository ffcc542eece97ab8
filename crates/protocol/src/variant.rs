//! The other side of three trade-offs, chosen by `STRATUS_VARIANT` so that one build can be timed
//! every way. It is a list with commas, and must be the same on every node.

use std::sync::LazyLock;

use stratus_planner::Assignment;

#[derive(Default)]
pub(crate) struct Variant {
    /// `recompute`: the holder of a block's second copy computes it again.
    recompute: bool,
    /// `recompute-calm`: it does so only where observations are few.
    recompute_calm: bool,
    /// `raw`: blocks are written whole.
    pub raw: bool,
    /// `scatter-dense` or `scatter-packed`: totals cross borders, and observations do not.
    pub scatter: bool,
    pub packed: bool,
}

pub(crate) static VARIANT: LazyLock<Variant> = LazyLock::new(|| {
    let mut variant = Variant::default();
    for word in std::env::var("STRATUS_VARIANT").unwrap_or_default().split(',') {
        match word {
            "" | "main" => {}
            "recompute" => variant.recompute = true,
            "recompute-calm" => variant.recompute_calm = true,
            "raw" => variant.raw = true,
            "scatter-dense" => variant.scatter = true,
            "scatter-packed" => (variant.scatter, variant.packed) = (true, true),
            _ => panic!("STRATUS_VARIANT has the unknown word `{word}`"),
        }
    }
    variant
});

impl Variant {
    pub fn recomputes(&self, assignment: &Assignment) -> bool {
        self.recompute || self.recompute_calm && assignment.calm
    }
}
