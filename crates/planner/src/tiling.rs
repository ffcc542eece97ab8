//! Which blocks there are: as large as balance allows, since every border is computed twice.

use stratus_grid::{Block, Region};

use crate::cost::{Cost, Costs};
use crate::crew::Crew;
use crate::grain::Grain;
use crate::{Assignment, Problem};

const MOST_BLOCK_BYTES: usize = 4 << 20;
/// A block with more of a node's work than this is sharded, if it cannot be split.
const MOST_UNSHARDED_WORK: f64 = 0.42;
/// A hot block with more of a node's state than this is parted from any calm half that it has.
const MOST_MIXED_STATE: f64 = 0.06;
/// Shards cannot be split to fit, so they start smaller than blocks.
const SHARD_WORK: f64 = 0.1;
/// A cut that multiplies the cost of a block's observations by more than this runs through a crowd
/// of them. A cut through evenly spread observations never does.
const MAX_REPEATED_WORK: f64 = 1.5;
/// A block's steps follow each other, so no iteration is shorter than the longest step. That may be
/// this part of one thread's share, which leaves time for its halo to travel.
const MAX_THREAD_WORK: f64 = 0.75;
/// A step this short is not split for more threads: its messages would take longer.
const MIN_THREAD_NS: f64 = 4e6;
/// A block is hot if its cells cost this many times the mean.
const HOT: f64 = 1.25;

/// A block, or one shard of it.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    pub block: Block,
    pub region: Region,
    /// Of the whole block.
    pub cost: Cost,
    /// Which shard, of how many. The first one's node runs the block.
    pub shard: usize,
    pub shards: usize,
    /// The seat of its node, once it has one.
    pub seat: Option<usize>,
}

impl Piece {
    pub fn ns(&self) -> f64 {
        self.cost.shard_ns(self.shards)
    }

    /// The cells that its node must flush for it.
    pub fn cells(&self) -> f64 {
        if self.shard == 0 { self.region.volume() as f64 } else { 0.0 }
    }

    /// Key order.
    pub fn place(&self) -> (u64, usize) {
        (self.block.first_key().0, self.shard)
    }

    /// The depth of the smallest block that holds both pieces.
    pub fn fork_depth(&self, other: &Piece) -> u32 {
        (self.place().0 ^ other.place().0).leading_zeros()
    }
}

/// Makes, measures, splits and merges pieces.
pub struct Tiler<'a> {
    problem: &'a Problem<'a>,
    costs: &'a Costs,
    pub crew: &'a Crew,
    pub grain: Grain,
    /// What a node of mean speed should get.
    share_ns: f64,
    share_cells: f64,
    threads: f64,
}

impl<'a> Tiler<'a> {
    pub fn new(problem: &'a Problem<'a>, costs: &'a Costs, crew: &'a Crew) -> Tiler<'a> {
        let share_ns = costs.of(Block::ROOT).total_ns() / crew.len() as f64;
        let share_cells = problem.grid.whole().volume() as f64 / crew.len() as f64;
        let grain = Grain::of(problem, crew.len());
        Tiler { problem, costs, crew, grain, share_ns, share_cells, threads: crew.threads() }
    }

    /// A piece's arithmetic, where a node's share is 1.
    pub fn work(&self, piece: &Piece) -> f64 {
        piece.ns() / self.share_ns
    }

    /// A piece's bytes, where a node's share is 1.
    pub fn state(&self, piece: &Piece) -> f64 {
        piece.cells() / self.share_cells
    }

    pub fn is_hot(&self, piece: &Piece) -> bool {
        let work = (piece.cost.observations_ns + piece.cost.cells_ns) / self.share_ns;
        piece.shards > 1 || work > HOT * self.state(piece)
    }

    pub fn tolerance(&self) -> f64 {
        self.grain.tolerance
    }

    /// A calm piece's weight: its arithmetic, or its part of the most state that a node runs.
    pub fn bulk(&self, piece: &Piece) -> f64 {
        self.work(piece).max(self.state(piece) / self.grain.most_state)
    }

    pub fn piece(&self, block: Block, seat: Option<usize>) -> Piece {
        let (region, cost) = (self.problem.grid.region(block), self.costs.of(block));
        Piece { block, region, cost, shard: 0, shards: 1, seat }
    }

    /// Sets a node's share of the arithmetic by what these pieces cost, borders included.
    pub fn reckon(&mut self, pieces: &[Piece]) {
        self.share_ns = pieces.iter().map(Piece::ns).sum::<f64>() / self.crew.len() as f64;
    }

    /// Splits pieces until each is a small enough part of a node's share. Splitting adds to the
    /// cost, and so to the share; hence one level at a time.
    pub fn refine(&mut self, mut pieces: Vec<Piece>) -> Vec<Piece> {
        let mut settled = vec![false; pieces.len()];
        while settled.contains(&false) {
            self.reckon(&pieces);
            let mut finer = Vec::with_capacity(2 * pieces.len());
            for (piece, settled) in pieces.into_iter().zip(settled) {
                match if settled { None } else { self.needed_halves(&piece) } {
                    Some(halves) => finer.extend(halves.map(|half| (half, false))),
                    None => finer.push((piece, true)),
                }
            }
            (pieces, settled) = finer.into_iter().unzip();
        }
        pieces
    }

    fn needed_halves(&self, piece: &Piece) -> Option<[Piece; 2]> {
        if self.is_too_large(piece) {
            return self.halves(piece);
        }
        let may_be_mixed = self.is_hot(piece) && self.state(piece) > MOST_MIXED_STATE;
        may_be_mixed.then(|| self.halves(piece))?.filter(|halves| self.is_mixed(piece, halves))
    }

    fn is_too_large(&self, piece: &Piece) -> bool {
        piece.region.volume() * self.problem.cell_bytes > MOST_BLOCK_BYTES
            || self.work(piece) > self.grain.most_block
            || piece.ns() > (MAX_THREAD_WORK * self.share_ns / self.threads).max(MIN_THREAD_NS)
            || self.state(piece) > self.most_block_state()
    }

    fn most_block_state(&self) -> f64 {
        (self.grain.most_block + 0.02) * self.grain.most_state
    }

    fn is_mixed(&self, whole: &Piece, halves: &[Piece; 2]) -> bool {
        self.is_hot(whole)
            && self.state(whole) > MOST_MIXED_STATE
            && halves.iter().any(|half| 3.0 * half.ns() < whole.ns())
    }

    /// The two halves of a piece, unless it is of no use to divide its space.
    pub fn halves(&self, piece: &Piece) -> Option<[Piece; 2]> {
        if piece.shards > 1 || piece.region.volume() == 1 {
            return None;
        }
        // Within one observation's reach, both halves would see nearly every observation.
        let extent = piece.region.extent();
        let narrow = (0..3).all(|axis| extent[axis] <= 2 * self.problem.reach[axis] + 1)
            && piece.region.volume() * self.problem.cell_bytes <= MOST_BLOCK_BYTES;
        if narrow && (self.problem.divisible || self.work(piece) <= 1.0) {
            return None;
        }
        let mut block = piece.block;
        let grid = &self.problem.grid;
        while let Some(all) = block.halves().into_iter().find(|&h| grid.region(h) == piece.region) {
            block = all;
        }
        let halves = block.halves().map(|half| self.piece(half, piece.seat));
        let is_useful = !narrow || halves.iter().all(|half| half.ns() < 0.9 * piece.ns());
        (is_useful && !self.is_better_sharded(piece, &halves)).then_some(halves)
    }

    /// Whether both halves would trigger the same observations, which shards can divide instead.
    fn is_better_sharded(&self, whole: &Piece, halves: &[Piece; 2]) -> bool {
        let halves_ns: f64 = halves.iter().map(|half| half.cost.observations_ns).sum();
        self.problem.divisible
            && halves_ns > MAX_REPEATED_WORK * whole.cost.observations_ns
            && whole.region.volume() * self.problem.cell_bytes <= MOST_BLOCK_BYTES
            && self.state(whole) <= self.most_block_state()
            && whole.cost.affordable_shards() > (self.work(whole) / SHARD_WORK).max(1.0)
    }

    /// Joins neighbours in key order that have the same seat, or none, and make a block.
    pub fn merge(&self, pieces: Vec<Piece>) -> Vec<Piece> {
        let mut merged: Vec<Piece> = Vec::with_capacity(pieces.len());
        for mut piece in pieces {
            while let Some(whole) = merged.last().and_then(|last| self.joined(last, &piece)) {
                merged.pop();
                piece = whole;
            }
            merged.push(piece);
        }
        merged
    }

    fn joined(&self, low: &Piece, high: &Piece) -> Option<Piece> {
        let hopeless = low.seat != high.seat
            || low.shards + high.shards > 2
            || self.state(low) + self.state(high) > self.most_block_state();
        if hopeless {
            return None;
        }
        let block = Block::around(low.block.first_key(), low.fork_depth(high));
        if self.problem.grid.region(block).volume() != low.region.volume() + high.region.volume() {
            return None;
        }
        let whole = self.piece(block, low.seat);
        (!self.is_too_large(&whole) && !self.is_mixed(&whole, &[*low, *high])).then_some(whole)
    }

    /// Divides the observations of each block that is still far too much for one piece.
    pub fn shard(&mut self, pieces: Vec<Piece>) -> Vec<Piece> {
        let mut sharded = Vec::with_capacity(pieces.len());
        for piece in pieces {
            let work = piece.cost.observations_ns / self.share_ns;
            let affordable = piece.cost.affordable_shards();
            if !self.problem.divisible
                || work <= MOST_UNSHARDED_WORK.max(self.grain.most_block)
                || affordable <= 1.0
            {
                sharded.push(piece);
                continue;
            }
            let before = self.previous(piece.block).filter(|a| a.block == piece.block);
            let before = before.map_or(&[][..], |assignment| &assignment.shards);
            let wanted = (work / SHARD_WORK).min(affordable).ceil() as usize;
            // A new number of shards gives every one of them different observations.
            let steady = (wanted * 3 / 4..=wanted * 3 / 2).contains(&before.len());
            let shards = if steady { before.len() } else { wanted };
            sharded.extend((0..shards).map(|shard| {
                let seat = before.get(shard).and_then(|&node| self.crew.seat(node));
                Piece { shard, shards, seat: if shard == 0 { piece.seat } else { seat }, ..piece }
            }));
        }
        self.reckon(&sharded);
        sharded
    }

    /// The seats that ran parts of `piece` under the previous plan, and the cells of each part.
    pub fn previous_runners(&self, piece: &Piece) -> impl Iterator<Item = (usize, usize)> {
        let before = self.problem.previous.map_or(&[][..], |plan| &plan.assignments);
        let parts = self.problem.grid.overlaps(before, |a| a.block, &piece.region).into_iter();
        parts.filter_map(|(at, part)| Some((self.crew.seat(before[at].nodes[0])?, part.volume())))
    }

    /// The previous plan's assignment for the start of `block`.
    pub fn previous(&self, block: Block) -> Option<&'a Assignment> {
        self.problem.previous?.at(block)
    }
}
