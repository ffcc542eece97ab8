//! Path conditions: the set of items that reach an instruction.
//!
//! A set is a binary decision diagram, made of `Select` nodes that are ordered by their conditions.
//! So a set is also a formula, and the conditions cancel where two branches join.

use super::super::graph::{Graph, Id, Node, ONE, ZERO};
use super::super::operation::Operation;
use super::Fuel;

/// How deep a diagram may be, which bounds the recursion.
const MAX_CONDITIONS: usize = 200;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Path(pub Id);

pub(super) const NONE: Path = Path(ZERO);
pub(super) const ALL: Path = Path(ONE);

/// Builds paths in a graph, and pays for the work with fuel.
pub(super) struct Paths<'a>(pub &'a mut Graph, pub &'a mut Fuel);

impl Paths<'_> {
    /// The items of `path` for which `condition` is not zero, and then the others.
    pub fn split(&mut self, path: Path, condition: Id) -> Option<[Path; 2]> {
        let sides = [[ONE, ZERO], [ZERO, ONE]].map(|[a, b]| Path(self.0.select(condition, a, b)));
        matches!(self.0.node(condition), Node::Constant(_) | Node::Apply(..) | Node::Input(_))
            .then_some(())?;
        Some([self.combine(path, sides[0], NONE, 0)?, self.combine(path, sides[1], NONE, 0)?])
    }

    pub fn either(&mut self, a: Path, b: Path) -> Option<Path> {
        self.combine(a, b, ALL, 0)
    }

    /// The intersection if `decisive` is [`NONE`], and the union if it is [`ALL`].
    fn combine(&mut self, a: Path, b: Path, decisive: Path, depth: usize) -> Option<Path> {
        let Some((condition, [a, b])) = self.branches([a, b], decisive, depth)? else {
            let is_neutral = a != decisive && self.0.bits(a.0).is_some();
            return Some(if b == decisive || is_neutral { b } else { a });
        };
        let then = self.combine(a[0], b[0], decisive, depth + 1)?;
        let otherwise = self.combine(a[1], b[1], decisive, depth + 1)?;
        Some(Path(self.0.select(condition, then.0, otherwise.0)))
    }

    /// A condition that holds on `a` and not on `b`, which have no item in common.
    pub fn tell_apart(&mut self, a: Path, b: Path, depth: usize) -> Option<Id> {
        let Some((condition, [a, b])) = self.branches([a, b], NONE, depth)? else {
            return Some(if a == NONE { ZERO } else { ONE });
        };
        let mut side = |n: usize| self.tell_apart(a[n], b[n], depth + 1);
        Some(match [0, 1].map(|n| a[n] == NONE && b[n] == NONE) {
            [true, _] => side(1)?,
            [_, true] => side(0)?,
            _ => match (side(0)?, side(1)?) {
                (ONE, ZERO) => condition,
                (then, otherwise) => self.0.select(condition, then, otherwise),
            },
        })
    }

    /// The newest condition in two paths, and each path's two cofactors for that condition. The
    /// inner result is `None` if either path is a constant.
    fn branches(
        &mut self,
        paths: [Path; 2],
        decisive: Path,
        depth: usize,
    ) -> Option<Option<(Id, [[Path; 2]; 2])>> {
        self.1.burn(1).filter(|()| depth < MAX_CONDITIONS)?;
        let parts = paths.map(|path| match self.0.node(path.0) {
            Node::Apply(Operation::Select, [condition, a, b]) => {
                Some((condition, [a, b].map(Path)))
            }
            _ => None,
        });
        let ([Some(a), Some(b)], false) = (parts, paths.contains(&decisive)) else {
            return Some(None);
        };
        let newest = a.0.max(b.0);
        let sides =
            |(condition, sides), whole| if condition == newest { sides } else { [whole; 2] };
        Some(Some((newest, [sides(a, paths[0]), sides(b, paths[1])])))
    }
}
