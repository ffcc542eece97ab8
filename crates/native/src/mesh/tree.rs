//! A k-d tree of a mesh's centres. It finds nearest neighbours, and how far apart the slots of
//! nearby centres can be.

use std::array::from_fn;
use std::cmp::Ordering;
use std::ops::Range;

use super::vector::{Vector, squared_chord};

const LEAF_POINTS: usize = 8;
/// The centres and triangles of so many points fit in a core's cache.
const DISTRICT_POINTS: usize = 2048;

/// The least and the greatest value along each axis.
#[derive(Clone, Copy)]
struct Bounds<const N: usize>([f64; N], [f64; N]);

impl<const N: usize> Bounds<N> {
    const EMPTY: Self = Bounds([f64::INFINITY; N], [f64::NEG_INFINITY; N]);

    fn of(points: impl Iterator<Item = [f64; N]>) -> Self {
        points.fold(Self::EMPTY, |all, it| all.joined(&Bounds(it, it)))
    }

    fn joined(&self, other: &Self) -> Self {
        Bounds(from_fn(|n| self.0[n].min(other.0[n])), from_fn(|n| self.1[n].max(other.1[n])))
    }

    fn squared_gap(&self, other: &Self) -> f64 {
        let gap = |n: usize| (self.0[n] - other.1[n]).max(other.0[n] - self.1[n]).max(0.0);
        (0..N).map(|n| gap(n) * gap(n)).sum()
    }
}

/// A subtree: its position in heap order, and its points.
#[derive(Clone)]
struct Node(usize, Range<usize>);

impl Node {
    fn children(&self) -> Option<[Node; 2]> {
        let Node(number, Range { start, end }) = *self;
        let middle = start + (end - start) / 2;
        (end - start > LEAF_POINTS)
            .then_some([Node(2 * number, start..middle), Node(2 * number + 1, middle..end)])
    }
}

pub struct Tree {
    /// The centres, in an order that depends only on where they are.
    pub points: Vec<Vector>,
    /// The number that the mesh gives to each of `points`.
    pub cells: Vec<u32>,
    bounds: Vec<Bounds<3>>,
}

impl Tree {
    pub fn new(points: &[Vector]) -> Tree {
        let mut items: Vec<_> = points.iter().copied().zip(0..).collect();
        let nodes = 2 * points.len().div_ceil(LEAF_POINTS).next_power_of_two();
        let mut bounds = vec![Bounds::EMPTY; nodes];
        divide(&mut items, &mut bounds, &Node(1, 0..points.len()));
        let (points, cells) = items.into_iter().unzip();
        Tree { points, cells, bounds }
    }

    fn root(&self) -> Node {
        Node(1, 0..self.points.len())
    }

    /// The `N` points nearest to a place, each with its squared chord, nearest first.
    pub fn nearest<const N: usize>(&self, place: Vector) -> [(f64, usize); N] {
        let mut found = [(f64::INFINITY, 0); N];
        self.find_nearest(&self.root(), place, &mut found);
        found
    }

    /// The points whose squared chord to a place is under this.
    pub fn within(&self, place: Vector, squared: f64) -> Vec<usize> {
        let (mut found, mut nodes) = (Vec::new(), vec![self.root()]);
        while let Some(node) = nodes.pop() {
            if self.bounds[node.0].squared_gap(&Bounds(place, place)) >= squared {
                continue;
            }
            match node.children() {
                Some(children) => nodes.extend(children),
                None => {
                    found.extend(
                        node.1.filter(|&it| squared_chord(self.points[it], place) < squared),
                    );
                }
            }
        }
        found
    }

    /// A number that places near each other tend to share. It reads only the top of the tree.
    pub fn district(&self, place: Vector) -> usize {
        let gap = |node: &Node| self.bounds[node.0].squared_gap(&Bounds(place, place));
        let mut node = self.root();
        while node.1.len() > DISTRICT_POINTS {
            let [first, second] = node.children().expect("a district is larger than a leaf");
            node = if gap(&second) < gap(&first) { second } else { first };
        }
        node.1.start
    }

    fn find_nearest(&self, node: &Node, place: Vector, found: &mut [(f64, usize)]) {
        let last = found.len() - 1;
        let Some(children) = node.children() else {
            for point in node.1.clone() {
                let squared = squared_chord(self.points[point], place);
                if squared < found[last].0 {
                    let rank = found.partition_point(|it| it.0 <= squared);
                    found[rank..].rotate_right(1);
                    found[rank] = (squared, point);
                }
            }
            return;
        };
        let gaps = [0, 1].map(|n| self.bounds[children[n].0].squared_gap(&Bounds(place, place)));
        for n in if gaps[1] < gaps[0] { [1, 0] } else { [0, 1] } {
            if gaps[n] < found[last].0 {
                self.find_nearest(&children[n], place, found);
            }
        }
    }

    /// The most slots along each axis from any point to another that is within its own `chords`.
    pub fn reach(&self, slots: &[[u32; 2]], chords: &[f64]) -> [u32; 2] {
        let extras = slots.iter().zip(chords).map(|(&[j, i], &chord)| [j.into(), i.into(), chord]);
        let mut search = ReachSearch {
            tree: self,
            extras: extras.collect(),
            bounds: vec![Bounds::EMPTY; self.bounds.len()],
            reach: [0.0; 2],
        };
        search.bound(&self.root());
        search.visit(&self.root(), &self.root());
        search.reach.map(|it| it as u32)
    }
}

fn divide(items: &mut [(Vector, u32)], bounds: &mut [Bounds<3>], node: &Node) {
    let own = &mut items[node.1.clone()];
    let Bounds(low, high) = Bounds::of(own.iter().map(|it| it.0));
    bounds[node.0] = Bounds(low, high);
    let wider = |a: usize, b: usize| if high[b] - low[b] > high[a] - low[a] { b } else { a };
    let axis = wider(wider(0, 1), 2);
    let order = |(a, _): &(Vector, u32), (b, _): &(Vector, u32)| {
        a[axis].total_cmp(&b[axis]).then_with(|| a.partial_cmp(b).unwrap_or(Ordering::Equal))
    };
    let Some(children) = node.children() else { return own.sort_unstable_by(order) };
    own.select_nth_unstable_by(children[0].1.len(), order);
    children.iter().for_each(|child| divide(items, bounds, child));
}

/// Walks pairs of subtrees, and skips those that are too far apart or cannot raise the reach.
struct ReachSearch<'a> {
    tree: &'a Tree,
    /// Each point's slot and chord, and the bounds of those in each subtree.
    extras: Vec<[f64; 3]>,
    bounds: Vec<Bounds<3>>,
    reach: [f64; 2],
}

impl ReachSearch<'_> {
    fn bound(&mut self, node: &Node) -> Bounds<3> {
        self.bounds[node.0] = match node.children() {
            Some([left, right]) => self.bound(&left).joined(&self.bound(&right)),
            None => Bounds::of(self.extras[node.1.clone()].iter().copied()),
        };
        self.bounds[node.0]
    }

    /// Whether something in `to` may be within the chord of something in `from`, and beyond the
    /// reach so far. Each is given as the bounds of its places and of its extras.
    fn may_raise(&self, from: [&Bounds<3>; 2], to: &Node) -> bool {
        let ([places, own], other) = (from, &self.bounds[to.0]);
        let apart = |n: usize| (own.1[n] - other.0[n]).max(other.1[n] - own.0[n]);
        (apart(0) > self.reach[0] || apart(1) > self.reach[1])
            && places.squared_gap(&self.tree.bounds[to.0]) <= own.1[2] * own.1[2]
    }

    fn visit(&mut self, from: &Node, to: &Node) {
        if !self.may_raise([&self.tree.bounds[from.0], &self.bounds[from.0]], to) {
            return;
        }
        match (from.children(), to.children()) {
            (Some(halves), other) if other.is_none() || from.1.len() >= to.1.len() => {
                halves.iter().for_each(|half| self.visit(half, to));
            }
            (_, Some(halves)) => halves.iter().for_each(|half| self.visit(from, half)),
            _ => from.1.clone().for_each(|point| self.visit_leaf(point, to)),
        }
    }

    fn visit_leaf(&mut self, point: usize, to: &Node) {
        let (place, own) = (self.tree.points[point], self.extras[point]);
        if !self.may_raise([&Bounds(place, place), &Bounds(own, own)], to) {
            return;
        }
        for other in to.1.clone() {
            if squared_chord(place, self.tree.points[other]) <= own[2] * own[2] {
                self.reach = from_fn(|n| self.reach[n].max((own[n] - self.extras[other][n]).abs()));
            }
        }
    }
}
