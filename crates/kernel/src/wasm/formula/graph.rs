//! A formula: what a function computes for one observation or cell, as a directed acyclic graph.

use std::collections::HashMap;
use std::sync::Arc;

use super::operation::Operation;

/// A node's index in its graph. An operand always has a lower index than its user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Id(pub u32);

pub(super) const ZERO: Id = Id(0);
pub(super) const ONE: Id = Id(1);
/// A value that has no formula. It is an obstacle only if a result depends on it.
pub(super) const UNKNOWN: Id = Id(2);

/// An input of a formula: a field by its number, or a slot of the frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Source {
    Observation(usize),
    Interpolated(usize),
    Cell(usize),
    /// A field of the cell at this offset from the aggregated cell.
    Neighbour(usize, [i16; 3]),
    /// The aggregated cell's index along an axis.
    Index(usize),
    /// A stored total, or a part of one.
    Total(usize),
    Slot(usize),
}

impl Source {
    /// Whether it can differ between the items of a column, or the cells of a row.
    pub fn varies(self) -> bool {
        !matches!(self, Source::Slot(_) | Source::Index(0 | 1))
    }

    /// The field of the state that an aggregate's input reads, and the offset of its cell.
    pub fn field(self) -> Option<(usize, [i64; 3])> {
        match self {
            Source::Cell(field) => Some((field, [0; 3])),
            Source::Neighbour(field, offset) => Some((field, offset.map(i64::from))),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Node {
    Constant(u64),
    Input(Source),
    /// `[c, a, b, d]` stands for `c + a * z + b * y + d * x`, at the aggregated cell's indices. Loop
    /// counters and addresses have this form in kernel interface 2. No result may depend on one.
    Place([i64; 4]),
    Unknown,
    Apply(Operation, [Id; 3]),
}

/// Equal nodes are stored once.
pub(super) struct Graph {
    nodes: Vec<Node>,
    ids: HashMap<Node, Id>,
    /// The bytes that [`Operation::LookUp`] reads.
    pub tables: Arc<[u8]>,
}

impl Graph {
    pub fn new(tables: Arc<[u8]>) -> Graph {
        let mut graph = Graph { nodes: Vec::new(), ids: HashMap::new(), tables };
        let first = [Node::Constant(0), Node::Constant(1), Node::Unknown];
        assert_eq!(first.map(|node| graph.add(node)), [ZERO, ONE, UNKNOWN]);
        graph
    }

    pub fn len(&self) -> usize {
        self.nodes.len()
    }

    pub fn node(&self, id: Id) -> Node {
        self.nodes[id.0 as usize]
    }

    pub fn add(&mut self, node: Node) -> Id {
        *self.ids.entry(node).or_insert_with(|| {
            self.nodes.push(node);
            Id(self.nodes.len() as u32 - 1)
        })
    }

    pub fn constant(&mut self, bits: u64) -> Id {
        self.add(Node::Constant(bits))
    }

    pub fn float(&mut self, value: f64) -> Id {
        self.constant(value.to_bits())
    }

    pub fn bits(&self, id: Id) -> Option<u64> {
        if let Node::Constant(bits) = self.node(id) { Some(bits) } else { None }
    }

    pub fn unary(&mut self, operation: Operation, a: Id) -> Id {
        self.apply(operation, [a, ZERO, ZERO])
    }

    pub fn binary(&mut self, operation: Operation, a: Id, b: Id) -> Id {
        self.apply(operation, [a, b, ZERO])
    }

    pub fn with_constant(&mut self, operation: Operation, a: Id, bits: u64) -> Id {
        let b = self.constant(bits);
        self.binary(operation, a, b)
    }

    pub fn select(&mut self, condition: Id, then: Id, otherwise: Id) -> Id {
        match self.bits(condition) {
            Some(0) => otherwise,
            Some(_) => then,
            None if then == otherwise => then,
            None => self.apply(Operation::Select, [condition, then, otherwise]),
        }
    }

    pub fn apply(&mut self, operation: Operation, operands: [Id; 3]) -> Id {
        match operands.map(|id| self.node(id)) {
            [Node::Constant(a), Node::Constant(b), Node::Constant(c)] => {
                self.constant(operation.apply_once([a, b, c], &self.tables))
            }
            nodes if nodes.iter().any(|it| matches!(it, Node::Unknown | Node::Place(_))) => UNKNOWN,
            _ => self.add(Node::Apply(operation, operands)),
        }
    }

    /// For each node, whether `results` need it.
    pub fn needed_by(&self, results: impl IntoIterator<Item = Id>) -> Vec<bool> {
        let mut needed = vec![false; self.nodes.len()];
        results.into_iter().for_each(|id| needed[id.0 as usize] = true);
        for (index, node) in self.nodes.iter().enumerate().rev() {
            if let (true, Node::Apply(_, operands)) = (needed[index], node) {
                operands.iter().for_each(|id| needed[id.0 as usize] = true);
            }
        }
        needed
    }

    /// For each node, whether it can differ between the items of a column, or the cells of a row.
    pub fn varying(&self) -> Vec<bool> {
        self.depending_on(Source::varies)
    }

    /// For each node, whether it depends on an input that `is_chosen` accepts.
    pub fn depending_on(&self, is_chosen: impl Fn(Source) -> bool) -> Vec<bool> {
        let mut depends: Vec<bool> = Vec::with_capacity(self.nodes.len());
        for node in &self.nodes {
            depends.push(match *node {
                Node::Input(source) => is_chosen(source),
                Node::Apply(_, operands) => operands.iter().any(|id| depends[id.0 as usize]),
                _ => false,
            });
        }
        depends
    }
}
