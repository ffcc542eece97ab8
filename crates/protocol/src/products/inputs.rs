//! Gets what a tile needs from outside the product: its recipe and its user's arrays from the node
//! that the client asked, and the cells of its commits.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join;
use stratus_grid::{Cells, Region};
use stratus_product::{Part, Product, Read, Recipe};

use super::cache::{Key, once};
use super::settings::MAX_SENT_ARRAY_BYTES;
use super::{Job, Products, Setback};
use crate::ledger::Definition;
use crate::message::{self, DataRequest, PeerResponse, ProductOrder, ProductPart};
use crate::peers::call;
use crate::runtime::{join_each, with_background};
use crate::transfer::{Gather, Purpose};
use crate::{Derivation, NodeId, storage};

/// What the other nodes may need of a client's request.
pub(super) struct Offer {
    /// The recipe, and each array that is small.
    pub message: Bytes,
    pub arrays: Vec<Cells>,
}

/// A recipe, at a node that computes some of it.
pub(super) struct Loaded {
    pub product: Arc<Product>,
    /// The arrays that came with the recipe.
    arrays: Vec<Option<Bytes>>,
    definitions: Vec<Arc<Definition>>,
}

impl Offer {
    pub fn of(Derivation { product, arrays, .. }: &Derivation) -> Offer {
        let small = arrays.iter().map(|it| (it.len() <= MAX_SENT_ARRAY_BYTES).then_some(it));
        let message = message::encode(&(product.recipe(), Vec::from_iter(small)));
        let arrays = product.recipe().arrays.iter().zip(arrays);
        let arrays = arrays.map(|(it, values)| Cells::new(it.region(), values.clone()));
        Offer { message, arrays: arrays.collect() }
    }
}

/// Asks a node for a part of a product. `None` if that fails, and may succeed later or elsewhere.
pub(super) async fn ask(
    cx: &Products,
    node: NodeId,
    (order, part): (&ProductOrder, ProductPart),
) -> Option<(PeerResponse, Bytes)> {
    let request = DataRequest::Product(Box::new(order.clone()), part);
    let (answer, body) = call(&cx.transfer.peers, node, request, Bytes::new()).await?;
    if cx.id() != Some(node) {
        cx.meter.count(|counters| counters.product_bytes += body.len() as u64);
    }
    Some((answer, body))
}

async fn ask_origin(
    cx: &Products,
    order: &ProductOrder,
    part: ProductPart,
) -> Result<Bytes, Setback> {
    match ask(cx, order.origin, (order, part)).await {
        Some((PeerResponse::Cells, body)) => Ok(body),
        _ => Err(Setback::Unavailable),
    }
}

/// Divides a response into its boxes. `None` if its size is wrong.
pub(super) fn split_boxes(
    mut body: Bytes,
    boxes: impl Iterator<Item = Region>,
    cell_bytes: usize,
) -> Option<Vec<Cells>> {
    let take = |region: Region| {
        let bytes = region.volume() * cell_bytes;
        (bytes <= body.len()).then(|| Cells::new(region, body.split_to(bytes)))
    };
    boxes.map(take).collect::<Option<_>>().filter(|_| body.is_empty())
}

pub(super) async fn load(cx: &Rc<Products>, order: &ProductOrder) -> Result<Rc<Loaded>, Setback> {
    let make = async {
        let body = ask_origin(cx, order, ProductPart::Recipe).await?;
        let definitions = order.name.commits.iter().map(|it| cx.ledger().definition_of(it.0));
        let definitions: Vec<_> = definitions.collect::<Option<_>>().ok_or(Setback::Unavailable)?;
        let bytes = 2 * body.len();
        let check = move || {
            let ((recipe, arrays), _) = message::unpack::<(Recipe, _)>(&body)?;
            let states = Vec::from_iter(definitions.iter().map(|it| it.model.state.clone()));
            let product = Product::new(recipe, definitions.first()?.grid, &states).ok()?.into();
            Some((Loaded { product, arrays, definitions }, bytes))
        };
        cx.compute_urgent(check).await.ok_or(Setback::Unavailable)
    };
    once(cx, (Key::Loaded(order.name.clone()), order.rank), Box::pin(make)).await
}

impl Job<'_> {
    pub(super) async fn array_parts(
        &self,
        index: usize,
        read: &Read,
    ) -> Result<Vec<Part>, Setback> {
        let array = &self.product().recipe().arrays[index];
        let (body, boxes) = match self.loaded.arrays.get(index) {
            Some(Some(values)) => (values.clone(), vec![array.region()]),
            _ => {
                let part = ProductPart::Array(index, read.boxes.clone());
                (ask_origin(self.cx, self.order, part).await?, read.boxes.clone())
            }
        };
        let found = split_boxes(body, boxes.into_iter(), array.cell_bytes());
        Ok(found.ok_or(Setback::Unavailable)?.into_iter().map(|it| Part::new(it, 0)).collect())
    }

    /// The most memory that [`commit_parts`](Self::commit_parts) keeps in use: whole blocks.
    pub(super) fn commit_bytes(&self, commit: usize, read: &Read) -> Result<usize, Setback> {
        let (plan, grid) = (self.plan(commit)?, self.product().grid());
        let parts =
            read.boxes.iter().flat_map(|it| grid.overlaps(&plan.assignments, |a| a.block, it));
        let blocks =
            BTreeSet::from_iter(parts.map(|(position, _)| plan.assignments[position].block));
        let cells: usize = blocks.into_iter().map(|block| grid.region(block).volume()).sum();
        Ok(cells * self.loaded.definitions[commit].cell_bytes())
    }

    /// The blocks that this node has computed are read in place, and the rest is gathered.
    pub(super) async fn commit_parts(
        &self,
        commit: usize,
        read: &Read,
    ) -> Result<Vec<Part>, Setback> {
        let (transfer, (state, _)) = (&self.cx.transfer, self.order.name.commits[commit]);
        let (plan, definition) = (self.plan(commit)?, &self.loaded.definitions[commit]);
        let purpose = Purpose::Read(Some(read.span()));
        let mut gather = Gather::new(transfer, definition, (state, &plan), purpose);
        let (mut own, mut others) = (BTreeSet::new(), BTreeSet::new());
        let overlaps = |it| definition.grid.overlaps(&plan.assignments, |a| a.block, it);
        for (position, part) in read.boxes.iter().flat_map(overlaps) {
            let (assignment, me) = (&plan.assignments[position], self.cx.id());
            let holders =
                self.cx.ledger().holders(crate::Name::Block(state.block(assignment.block)));
            let is_twin = assignment.twin() == me && holders.iter().any(|&it| Some(it) == me);
            if holders.first().copied() == me || is_twin {
                own.insert(assignment.block);
            } else {
                others.extend(gather.add(&[part], None));
            }
        }
        let own = own.into_iter().map(async |block| {
            let cells = storage::cells(&transfer.store, state.block(block), None).await?;
            let boxes = read.boxes.clone();
            let check = move || boxes.iter().all(|&it| cells.is_intact(it)).then_some(cells);
            let checked = self.cx.compute(self.order.priority(), check).await;
            checked.or_else(|| transfer.store.drop_flipped_block(state.block(block)))
        });
        let others = Vec::from_iter(others);
        let others = with_background(gather.run(), gather.parts(&others));
        let (own, others) = join(join_each(own), others).await;
        let gathered: usize = others.iter().map(|it| it.bytes().len()).sum();
        self.cx.meter.count(|counters| counters.product_bytes += gathered as u64);
        let own =
            own.into_iter().map(|it| it.map(|it| Part::new(it, 0)).ok_or(Setback::Unavailable));
        own.chain(others.into_iter().map(|it| Ok(Part::new(it, read.bytes.start)))).collect()
    }
}
