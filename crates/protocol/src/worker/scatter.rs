//! Steps in which each observation is triggered once, by the block of its nearest cell.
//!
//! A block first triggers the observations that reach beyond it, and offers its neighbours their
//! totals. Once it has theirs, it triggers the rest and aggregates. So only the totals near a
//! border ever leave the cache. There are no ordered folds, periodic axes or shards here.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use futures_util::future::join_all;
use stratus_grid::{Block, Digest, Grid, Margin, Origin, Region, RowFormat};
use stratus_kernel::{Failure, Input, Kernel};
use stratus_planner::NodeId;

use super::Stage;
use super::step::Inputs;
use crate::fetch::{Errand, Gather, Purpose, call, fetch_all};
use crate::ledger::{Definition, Holders, Summary};
use crate::message::{Answer, Area, BlockResult, Share, Want};
use crate::runtime::{Signal, beside};
use crate::shelf::{self, History};
use crate::variant::VARIANT;
use crate::{Ledger, Name};

/// The totals that a node's blocks await, by the blocks that they are from and for.
struct Exchange<'a> {
    stage: &'a Stage,
    arrived: RefCell<BTreeMap<(Block, Block), Bytes>>,
    arrival: Signal,
}

impl Stage {
    /// Computes `blocks`, with two questions to each neighbouring node. Says which are flushed.
    pub(super) async fn scatter(&self, blocks: &[Block]) -> Vec<bool> {
        let (before, grid) = ((self.before.0, &self.before.1), self.definition.grid);
        let reach = self.definition.model.reach;
        let halo = std::array::from_fn(|axis| reach.read[axis].max(reach.neighbours[axis]));
        let mut gather = Gather::new(&self.cx, &self.definition, before, Purpose::Step(self.run));
        let (mut sources, mut pairs) = (Vec::new(), Vec::new());
        for &block in blocks {
            let region = grid.region(block);
            sources.push(gather.add(&grid.surroundings(&region, halo), Some(region)));
            pairs.extend(self.neighbours(block).into_iter().map(|(from, _)| (from, block)));
        }
        let areas: Vec<_> = blocks.iter().map(|&block| Area { block, share: Share::ALL }).collect();
        self.cx.observations.request(self, &areas);
        let exchange = Exchange { stage: self, arrived: <_>::default(), arrival: <_>::default() };
        let tries = areas.iter().zip(&sources).map(async |(&area, sources)| {
            if let Err(failure) = self.scatter_block(area, &gather, sources, &exchange).await {
                self.report(BlockResult::Failure(area.block, failure));
            }
            self.confirm(area.block).await
        });
        let fetching = beside(fetch_all(&self.cx, &exchange, pairs), join_all(tries));
        beside(gather.run(), fetching).await
    }

    /// The other blocks that `block` emits to, and which of their cells.
    fn neighbours(&self, block: Block) -> Vec<(Block, Region)> {
        let (grid, assignments) = (&self.definition.grid, &self.plan.assignments);
        let reached = grown(grid, grid.region(block), self.definition.model.reach.emit);
        let parts = grid.overlaps(assignments, |a| a.block, &reached).into_iter();
        parts.map(|(at, part)| (assignments[at].block, part)).filter(|&(b, _)| b != block).collect()
    }

    async fn scatter_block(
        &self,
        area @ Area { block, .. }: Area,
        gather: &Gather<'_>,
        sources: &[Block],
        exchange: &Exchange<'_>,
    ) -> Result<(), Failure> {
        let (cx, id, grid) = (&self.cx, self.id(block), self.definition.grid);
        let (region, emit) = (grid.region(block), self.definition.model.reach.emit);
        let kernel = cx.kernels.get(cx, id.sim, &self.definition).await?;
        let mut inner = cx.observations.rows(self, Some(area)).await;
        let (format, core) = (self.definition.row_format(), shrunk(&grid, region, emit));
        let outer = inner.iter_mut().map(|rows| split_outer(format, &core, rows)).collect();
        let state = gather.parts(sources).await;

        let neighbours = self.neighbours(block);
        let own = shell(region, shrunk(&grid, region, emit.map(|cells| 2 * cells)));
        let theirs = neighbours.iter().map(|&(_, part)| (part, VARIANT.packed));
        let boxes: Vec<_> = theirs.chain(own.iter().map(|&part| (part, VARIANT.packed))).collect();
        let spill = move |kernel: &dyn Kernel, input: &Input, _: &_| {
            kernel.spill(&Input { region: grown(&grid, region, emit), ..*input }, &boxes)
        };
        let (first, parts) = (kernel.clone(), state.clone());
        let inputs = Inputs { kernel: first, state: parts, observations: outer, interior: false };
        let (mut spilled, counted) = self.call(block, inputs, spill).await?;
        let mut patches: Vec<_> =
            own.into_iter().zip(spilled.split_off(neighbours.len())).collect();
        let offers = neighbours.iter().map(|&(to, _)| (id, to)).zip(spilled);
        cx.shelf.spills.borrow_mut().extend(offers);
        cx.shelf.notify(Name::Block(id));
        if cx.shelf.catalog.borrow().label(Name::Block(id)).is_some() {
            return Ok(());
        }

        for (from, _) in neighbours {
            let take = || exchange.arrived.borrow_mut().remove(&(from, block));
            patches.push((exchange.part(from, block), exchange.arrival.until(take).await));
        }
        let history = History::for_disk(cx, id, self.chain_blocks);
        let step = move |kernel: &dyn Kernel, input: &Input, definition: &Definition| {
            let mut outcome = kernel.step_with(input, &patches)?;
            outcome.statistics.iter_mut().zip(counted).for_each(|(sum, more)| *sum += more);
            let digest = Digest::of(input.grid, &outcome.cells);
            let summary = Summary { digest, statistics: outcome.statistics };
            let record = history.encode(&outcome.cells, &definition.model.state, summary);
            Ok::<_, Failure>((outcome.cells, record))
        };
        let inputs = Inputs { kernel, state, observations: inner, interior: true };
        let (cells, (label, payload)) = self.call(block, inputs, step).await?;
        cx.meter.count(|counters| {
            counters.steps += 1;
            counters.cells += region.volume() as u64;
        });
        cx.shelf.memory.borrow_mut().put_cells(id, cells, cx.rt.now());
        shelf::store(cx, Name::Block(id), label, payload);
        Ok(())
    }
}

impl Exchange<'_> {
    /// The cells of `to` that `from` emits to.
    fn part(&self, from: Block, to: Block) -> Region {
        let Definition { grid, model, .. } = &*self.stage.definition;
        let reached = grown(grid, grid.region(from), model.reach.emit);
        reached.intersect(&grid.region(to)).expect("they are neighbours")
    }
}

impl Errand for Exchange<'_> {
    type Item = (Block, Block);

    fn sources(&self, ledger: &Ledger, &(from, _): &(Block, Block)) -> Holders {
        let placement = self.stage.placement(ledger, self.stage.state.iteration);
        placement.and_then(|placement| placement.runner(from)).into_iter().collect()
    }

    fn bytes(&self, &(from, to): &(Block, Block)) -> usize {
        self.part(from, to).volume() * self.stage.definition.model.transition.len() * 8
    }

    async fn attempt(&self, source: NodeId, pairs: &[(Block, Block)]) -> Option<()> {
        let (cx, state) = (&self.stage.cx, self.stage.state);
        if cx.me.get().is_some_and(|(me, _)| me == source) {
            let take = async |&(from, to): &(Block, Block)| {
                let index = cx.ledger().index;
                let totals = crate::fetch::spill(cx, index, state.block(from), to).await?;
                self.arrived.borrow_mut().insert((from, to), totals);
                self.arrival.notify();
                Some(())
            };
            return join_all(pairs.iter().map(take)).await.into_iter().collect();
        }
        let want = Want::Spills(state, pairs.to_vec());
        let (Answer::Rows(sizes), mut body) = call(cx, source, want, Bytes::new()).await? else {
            return None;
        };
        let parts = sizes.into_iter().map(|size| body.split_to(size));
        self.arrived.borrow_mut().extend(pairs.iter().copied().zip(parts));
        self.arrival.notify();
        Some(())
    }
}

/// Puts the rows that reach beyond `block` first. This is done once a cycle.
pub(super) fn outer_first(format: RowFormat, block: Block, emit: Margin, rows: &[u8]) -> Bytes {
    let core = shrunk(format.grid(), format.grid().region(block), emit);
    let (inner, mut outer): (Vec<_>, Vec<_>) =
        rows.chunks_exact(format.row_bytes()).partition(|row| is_in(format, &core, row));
    outer.extend(inner);
    outer.concat().into()
}

/// Takes the rows that `outer_first` put first.
fn split_outer(format: RowFormat, core: &Region, rows: &mut Bytes) -> Bytes {
    let size = format.row_bytes();
    let (mut low, mut high) = (0, rows.len() / size);
    while low < high {
        let middle = (low + high) / 2;
        match is_in(format, core, &rows[middle * size..][..size]) {
            true => high = middle,
            false => low = middle + 1,
        }
    }
    rows.split_to(low * size)
}

fn is_in(format: RowFormat, region: &Region, row: &[u8]) -> bool {
    format.nearest(&row[Origin::BYTES..]).is_some_and(|cell| region.contains(cell))
}

fn grown(grid: &Grid, Region { low, high }: Region, margin: Margin) -> Region {
    Region {
        low: std::array::from_fn(|axis| low[axis].saturating_sub(margin[axis])),
        high: std::array::from_fn(|axis| (high[axis] + margin[axis]).min(grid.shape()[axis])),
    }
}

/// A region less `margin` at each face that has a neighbour. It may be empty.
fn shrunk(grid: &Grid, mut region: Region, margin: Margin) -> Region {
    for (axis, margin) in margin.into_iter().enumerate() {
        let (low, high) = (&mut region.low[axis], &mut region.high[axis]);
        if *low > 0 {
            *low = (*low + margin).min(*high);
        }
        if *high < grid.shape()[axis] {
            *high = high.saturating_sub(margin).max(*low);
        }
    }
    region
}

/// The cells of `region` that are outside `core`, as disjoint boxes.
fn shell(mut region: Region, core: Region) -> Vec<Region> {
    let mut boxes = Vec::new();
    for axis in 0..3 {
        let (mut below, mut above) = (region, region);
        (below.high[axis], above.low[axis]) = (core.low[axis], core.high[axis]);
        (region.low[axis], region.high[axis]) = (core.low[axis], core.high[axis]);
        boxes.extend([below, above].into_iter().filter(|part| !part.is_empty()));
    }
    boxes
}
