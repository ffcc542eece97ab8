//! Collects a product's outputs at the node that its client has asked.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::try_join_all;
use stratus_grid::Cells;
use stratus_planner::Plan;
use stratus_product::Product;

use super::cache::{Key, once};
use super::fetch::divide;
use super::inputs::{Offer, load};
use super::settings::{MIN_SIZE_BYTES, SIZE_DIVISOR};
use super::{Job, Products, Setback, compute_patiently};
use crate::message::{ProductName, ProductOrder};
use crate::runtime::OnDrop;
use crate::{Derivation, Error, Priority};

/// A product's outputs, if this node has collected them lately.
pub(crate) fn known_answer(cx: &Products, name: &ProductName) -> Option<Bytes> {
    cx.cache.get(&Key::Answer(name.clone()), cx.rt.now()).as_deref().cloned()
}

/// A product's outputs, one after another. `plans` divide its commits, which must stay on disk.
pub(crate) async fn answer(
    cx: &Rc<Products>,
    order: &ProductOrder,
    derivation: &Derivation,
    plans: Vec<Arc<Plan>>,
) -> Result<Bytes, Error> {
    let mut refusal = None;
    let make = async {
        let (product, memory_bytes) = (derivation.product.clone(), cx.ledger().min_memory_bytes());
        let admitted = cx.compute_urgent(move || check_size(&product, &plans, memory_bytes)).await;
        let admitted = admitted.and_then(|()| cx.admit(derivation.product.output_bytes(), None));
        let _admission =
            admitted.map_err(|error| (refusal = Some(error), Setback::Unavailable).1)?;
        check_modules(cx, order, &derivation.product).await?;
        let outputs = collect(cx, order, derivation).await?;
        let bytes = outputs.len();
        Ok((outputs, bytes))
    };
    match once(cx, (Key::Answer(order.name.clone()), order.rank), Box::pin(make)).await {
        Ok(outputs) => Ok(Bytes::clone(&outputs)),
        Err(Setback::Failed(failure)) if failure.certain => {
            Err(Error::Invalid(format!("the product cannot be computed: {failure}")).shortened())
        }
        Err(Setback::Failed(failure)) => Err(Error::Busy(failure.message)),
        Err(Setback::Unavailable) => Err(refusal.unwrap_or_else(|| {
            Error::Busy("the product's commit was moved meanwhile; try again".into())
        })),
    }
}

/// Refuses a product whose arrays the nodes could not hold.
fn check_size(product: &Product, plans: &[Arc<Plan>], memory_bytes: u64) -> Result<(), Error> {
    let (mut largest_tile, mut all_tiles) = (0, 0_usize);
    for (number, pass) in product.recipe().passes.iter().enumerate() {
        let Some(elements) = product.elements(number) else { continue };
        for tile in divide(product, &plans[pass.commit], number, elements) {
            largest_tile = largest_tile.max(product.tile_bytes(number, tile.region));
            all_tiles = all_tiles.saturating_add(product.result_bytes(number, tile.region));
        }
    }
    let runners = plans.iter().flat_map(|plan| plan.assignments.iter().map(|it| it.nodes.first()));
    let share = all_tiles / BTreeSet::from_iter(runners).len().max(1);
    let (needed, most) =
        (largest_tile.max(share), (memory_bytes / SIZE_DIVISOR).max(MIN_SIZE_BYTES));
    if needed as u64 <= most {
        return Ok(());
    }
    Err(Error::TooLarge(format!(
        "this product needs {:.1} MB on a node, and the smallest has {:.1} MB for one. Reduce levels \
         and members before taking windows, or select or coarsen a part of the grid",
        needed as f64 / 1e6,
        most as f64 / 1e6
    )))
}

/// Refuses modules that cost too much to compile, before every node tries.
async fn check_modules(
    cx: &Rc<Products>,
    order: &ProductOrder,
    product: &Product,
) -> Result<(), Setback> {
    let (checker, priority) = (cx.config.checker, order.priority_of_compile());
    let check = async {
        let models = product.recipe().passes.iter().map(|pass| pass.model.clone());
        let checks = models.map(|model| compute_patiently(cx, priority, move || checker(&model)));
        try_join_all(checks).await.map(|_| ((), 0))
    };
    once(cx, (Key::Checked(order.name.recipe), order.rank), check).await.map(drop)
}

async fn collect(
    cx: &Rc<Products>,
    order: &ProductOrder,
    derivation: &Derivation,
) -> Result<Bytes, Setback> {
    let _forget = OnDrop(|| cx.offers.borrow_mut().retain(|_, offer| offer.strong_count() > 0));
    let own = derivation.clone();
    let new = Rc::new(cx.compute_urgent(move || Offer::of(&own)).await);
    let known = cx.offers.borrow().get(&derivation.hash).and_then(|it| it.upgrade());
    let offer = known.unwrap_or(new);
    cx.offers.borrow_mut().insert(derivation.hash, Rc::downgrade(&offer));

    let (job, product) =
        (Job { cx, order, loaded: &*load(cx, order).await? }, derivation.product.clone());
    let passes = &derivation.product.recipe().passes;
    let outputs =
        derivation.product.recipe().outputs.iter().map(async |output| {
            job.results(output.pass, &[passes[output.pass].result_region()]).await
        });
    let outputs = try_join_all(outputs).await?;
    Ok(cx.compute(Priority::Coding, move || join_outputs(&product, outputs)).await)
}

fn join_outputs(product: &Product, outputs: Vec<Vec<Cells>>) -> Bytes {
    let (mut bytes, mut start) = (vec![0; product.output_bytes()], 0);
    for (output, parts) in product.recipe().outputs.iter().zip(outputs) {
        let pass = &product.recipe().passes[output.pass];
        let region = pass.result_region();
        assert_eq!(parts.iter().map(|it| it.region().volume()).sum::<usize>(), region.volume());
        parts.iter().for_each(|part| part.copy_into(region, &mut bytes[start..]));
        start += region.volume() * pass.cell_bytes();
    }
    bytes.into()
}
