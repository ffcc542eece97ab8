//! Asks the nodes that hold a commit's columns for the tiles of a pass.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;

use bytes::Bytes;
use stratus_grid::{Block, Cells, Grid, Region};
use stratus_kernel::{Failure, add_words};
use stratus_planner::Plan;
use stratus_product::{Pass, Product};

use super::inputs::{ask, split_boxes};
use super::{Job, Setback};
use crate::ledger::Holders;
use crate::message::{PeerResponse, ProductPart};
use crate::peers::{Fetch, fetch_all};
use crate::runtime::{Signal, cancel_on};
use crate::{Ledger, Name, NodeId};

/// A part of the tile in one column.
pub(super) struct Wanted {
    /// The lowest block of the column.
    pub column: Block,
    pub region: Region,
    /// The block whose holders compute the tile.
    home: Block,
}

/// Divides `region` of a pass among the columns of `plan`.
pub(super) fn divide(product: &Product, plan: &Plan, pass: usize, region: Region) -> Vec<Wanted> {
    let grid = product.grid();
    let lowest = grid.overlaps(&plan.assignments, |a| a.block, &product.footprint(pass, region));
    let wanted = |(position, _): (usize, _)| {
        let column = plan.assignments[position].block;
        let region = product.tile(pass, region, grid.region(column))?;
        Some(Wanted { column, region, home: home(grid, plan, column) })
    };
    lowest.into_iter().filter_map(wanted).collect()
}

/// A block of the node that has computed the most cells of a column.
fn home(grid: &Grid, plan: &Plan, column: Block) -> Block {
    let (mut region, mut shares) = (grid.region(column), BTreeMap::new());
    region.high[0] = grid.shape()[0];
    for (position, part) in grid.overlaps(&plan.assignments, |a| a.block, &region) {
        let assignment = &plan.assignments[position];
        shares.entry(assignment.nodes.first()).or_insert((0, assignment.block)).0 += part.volume();
    }
    shares.into_values().max().map_or(column, |(_, block)| block)
}

struct Tiles<'a> {
    job: Job<'a>,
    pass: usize,
    /// What has arrived. Sums are asked for if there are any words.
    cells: RefCell<Vec<Cells>>,
    sums: RefCell<Vec<i128>>,
    failure: OnceCell<Failure>,
    failed: Signal,
}

impl<'a> Job<'a> {
    /// Some boxes of a pass's result, in pieces.
    pub(super) async fn results(
        self,
        pass: usize,
        boxes: &[Region],
    ) -> Result<Vec<Cells>, Setback> {
        Ok(self.fetch(pass, boxes, 0).await?.cells.into_inner())
    }

    /// The sums of all the elements of a total.
    pub(super) async fn sums(self, pass: usize) -> Result<Vec<i128>, Setback> {
        let elements = self.product().elements(pass).ok_or(Setback::Unavailable)?;
        let words = self.product().recipe().passes[pass].sum_words();
        Ok(self.fetch(pass, &[elements], words).await?.sums.into_inner())
    }

    async fn fetch(
        self,
        pass: usize,
        boxes: &[Region],
        words: usize,
    ) -> Result<Tiles<'a>, Setback> {
        let (cells, failure, failed) = Default::default();
        let tiles = Tiles { job: self, pass, cells, sums: vec![0; words].into(), failure, failed };
        let plan = self.plan(tiles.pass().commit)?;
        let wanted = boxes.iter().flat_map(|&region| divide(self.product(), &plan, pass, region));
        let fetching = fetch_all(&self.cx.transfer.peers, &tiles, wanted.collect());
        cancel_on(tiles.failed.next(), fetching).await;
        tiles.failure.get().cloned().map_or(Ok(tiles), |failure| Err(Setback::Failed(failure)))
    }
}

impl Tiles<'_> {
    fn pass(&self) -> &Pass {
        &self.job.product().recipe().passes[self.pass]
    }

    fn wants_sums(&self) -> bool {
        !self.sums.borrow().is_empty()
    }

    fn accept(&self, wanted: &[Wanted], body: Bytes) -> Option<()> {
        if !self.wants_sums() {
            let boxes = wanted.iter().map(|it| it.region);
            self.cells.borrow_mut().extend(split_boxes(body, boxes, self.pass().cell_bytes())?);
            return Some(());
        }
        let (mut sums, (words, rest)) = (self.sums.borrow_mut(), body.as_chunks());
        (words.len() == sums.len() && rest.is_empty()).then_some(())?;
        add_words(&mut sums, words.iter().copied().map(i128::from_le_bytes));
        Some(())
    }
}

impl Fetch for Tiles<'_> {
    type Item = Wanted;

    fn sources(&self, ledger: &Ledger, wanted: &Wanted) -> Holders {
        let (state, _) = self.job.order.name.commits[self.pass().commit];
        let name = Name::Block(state.block(wanted.home));
        let mut holders = ledger.holders(name);
        if holders.iter().any(|&it| ledger.member(it).is_faulty) {
            // Any other node can gather the cells from a faulty holder.
            holders.retain(|it| !ledger.member(*it).is_faulty);
            let mut others = ledger.ring(name.scatter()).filter(|it| it.is_schedulable());
            holders.extend(others.find(|it| !holders.contains(&it.id)).map(|it| it.id));
        }
        holders
    }

    fn bytes(&self, wanted: &Wanted) -> usize {
        if self.wants_sums() { 0 } else { wanted.region.volume() * self.pass().cell_bytes() }
    }

    async fn attempt(&self, source: NodeId, wanted: &[Wanted]) -> Option<()> {
        let part = match self.wants_sums() {
            true => ProductPart::Sums(self.pass, wanted.iter().map(|it| it.column).collect()),
            false => ProductPart::Results(
                self.pass,
                wanted.iter().map(|it| (it.column, it.region)).collect(),
            ),
        };
        match ask(self.job.cx, source, (self.job.order, part)).await? {
            (PeerResponse::Cells, body) => self.accept(wanted, body),
            (PeerResponse::Failed(failure), _) => {
                self.failure.get_or_init(|| failure);
                self.failed.notify();
                Some(())
            }
            _ => None,
        }
    }
}
