//! Computes the tiles that this node is asked for.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::future::{try_join, try_join_all};
use futures_util::stream::FuturesUnordered;
use stratus_grid::{Block, Cells, Region};
use stratus_kernel::{Failure, Kernel, PhaseTimes, add_words};
use stratus_product::{Part, Parts, Product, Read, Store};

use super::cache::{Key, once};
use super::inputs::load;
use super::settings::{KERNEL_BYTES, MAX_QUICK_CUT_BYTES, MODULE_COPIES};
use super::{Job, Products, Setback, compute_patiently};
use crate::MemoryUse;
use crate::message::{PeerResponse, ProductOrder, ProductPart};

/// [`Product::compute`] or [`Product::sum`].
type Evaluation<T> = fn(&Product, (usize, Region), &dyn Kernel, &Parts) -> Result<T, Failure>;

pub(crate) async fn serve(
    cx: &Rc<Products>,
    order: &ProductOrder,
    part: ProductPart,
) -> Option<(PeerResponse, Vec<Bytes>)> {
    match respond(cx, order, part).await {
        Ok(parts) => {
            let counted = |part| cx.pool.reservation(MemoryUse::Products).attach(part);
            Some((PeerResponse::Cells, parts.into_iter().map(counted).collect()))
        }
        Err(Setback::Failed(failure)) => Some((PeerResponse::Failed(failure), Vec::new())),
        Err(Setback::Unavailable) => None,
    }
}

async fn respond(
    cx: &Rc<Products>,
    order: &ProductOrder,
    part: ProductPart,
) -> Result<Vec<Bytes>, Setback> {
    let offer = || {
        let found = cx.offers.borrow().get(&order.name.recipe).and_then(|it| it.upgrade());
        found.ok_or(Setback::Unavailable)
    };
    match part {
        ProductPart::Recipe => Ok(vec![offer()?.message.clone()]),
        ProductPart::Array(index, boxes) => {
            let array = offer()?.arrays.get(index).cloned().ok_or(Setback::Unavailable)?;
            cut(cx, boxes.into_iter().map(|region| (array.clone(), region)).collect()).await
        }
        ProductPart::Results(..) | ProductPart::Sums(..) if cx.is_faulty() => {
            Err(Setback::Unavailable)
        }
        ProductPart::Results(pass, boxes) => {
            let job = Job { cx, order, loaded: &*load(cx, order).await? };
            job.product().recipe().passes.get(pass).ok_or(Setback::Unavailable)?;
            let tile = async |(column, region)| Ok((job.tile(pass, column).await?, region));
            cut(cx, try_join_all(boxes.into_iter().map(tile)).await?).await
        }
        ProductPart::Sums(pass, columns) => {
            let job = Job { cx, order, loaded: &*load(cx, order).await? };
            let total = job.product().recipe().passes.get(pass).filter(|it| it.total.is_some());
            let mut sums = vec![0_i128; total.ok_or(Setback::Unavailable)?.sum_words()];
            let mut columns = FuturesUnordered::from_iter(
                columns.into_iter().map(|it| job.column_sums(pass, it)),
            );
            while let Some(words) = columns.try_next().await? {
                add_words(&mut sums, words.iter().copied());
            }
            Ok(vec![sums.into_iter().flat_map(i128::to_le_bytes).collect()])
        }
    }
}

async fn cut(cx: &Products, boxes: Vec<(Cells, Region)>) -> Result<Vec<Bytes>, Setback> {
    let are_inside = boxes.iter().all(|(all, it)| !it.is_empty() && all.region().encloses(it));
    are_inside.then_some(()).ok_or(Setback::Unavailable)?;
    let copied = boxes.iter().filter(|(all, it)| all.region() != *it);
    let bytes: usize = copied.map(|(all, it)| it.volume() * all.cell_bytes()).sum();
    let cut = move || boxes.iter().map(|(all, it)| all.cut(*it, None).into()).collect();
    Ok(if bytes <= MAX_QUICK_CUT_BYTES { cut() } else { cx.compute_urgent(cut).await })
}

impl Job<'_> {
    /// The part of `region` of a pass that is in a column.
    fn within(
        &self,
        pass: usize,
        region: Option<Region>,
        column: Block,
    ) -> Result<Region, Setback> {
        let block = self.product().grid().region(column);
        region.and_then(|it| self.product().tile(pass, it, block)).ok_or(Setback::Unavailable)
    }

    async fn tile(self, pass: usize, column: Block) -> Result<Cells, Setback> {
        let make = async {
            let region = self.within(pass, self.product().results(pass), column)?;
            let cells = match self.product().recipe().passes[pass].total {
                Some(_) => self.product().round(pass, &self.sums(pass).await?),
                None => self.evaluate(pass, region, Product::compute).await?,
            };
            let bytes = cells.bytes().len();
            Ok((cells, bytes))
        };
        let key = Key::Results(self.order.name.clone(), pass, column);
        Ok(Cells::clone(&*once(self.cx, (key, self.order.rank), Box::pin(make)).await?))
    }

    async fn column_sums(self, pass: usize, column: Block) -> Result<Rc<Vec<i128>>, Setback> {
        let make = async {
            let region = self.within(pass, self.product().elements(pass), column)?;
            let words = self.evaluate(pass, region, Product::sum).await?;
            let bytes = size_of_val(&*words);
            Ok((words, bytes))
        };
        let key = Key::Sums(self.order.name.clone(), pass, column);
        once(self.cx, (key, self.order.rank), Box::pin(make)).await
    }

    async fn kernel(self, pass: usize) -> Result<Rc<Arc<dyn Kernel>>, Setback> {
        let make = async {
            let (loader, model) =
                (self.cx.config.loader.clone(), &self.product().recipe().passes[pass].model);
            let (bytes, model) = (KERNEL_BYTES + MODULE_COPIES * model.module.len(), model.clone());
            let priority = self.order.priority_of_compile();
            Ok((compute_patiently(self.cx, priority, move || loader(&model)).await?, bytes))
        };
        once(self.cx, (Key::Kernel(self.order.name.recipe, pass), self.order.rank), make).await
    }

    /// A tile waits for memory only once it has the results of earlier passes, which need memory too.
    async fn evaluate<T: Send + 'static>(
        self,
        pass: usize,
        region: Region,
        evaluation: Evaluation<T>,
    ) -> Result<T, Setback> {
        let (cx, product) = (self.cx, self.product().clone());
        let reads = product.reads(pass, region);
        let (earlier, given): (Vec<_>, Vec<_>) =
            reads.iter().partition(|(store, _)| matches!(store, Store::Pass(_)));
        let earlier = try_join_all(earlier.into_iter().map(|it| self.parts(it)));
        let (kernel, earlier) = try_join(self.kernel(pass), earlier).await?;

        let (bytes, mut held_bytes) = (product.tile_bytes(pass, region), 0);
        for (store, read) in &given {
            if let Store::Commit(commit) = store {
                held_bytes += self.commit_bytes(*commit, read)?;
            }
        }
        let queue = &cx.computing[usize::from(self.order.rank > 0)];
        let most = || cx.pool.max_bytes(MemoryUse::Loads);
        let _turn = queue.enter(bytes.max(held_bytes) as u64, most).await;
        let mut memory = cx.pool.reservation(MemoryUse::Products);
        memory.resize(bytes as u64);
        cx.make_room();

        let given = try_join_all(given.into_iter().map(|it| self.parts(it))).await?;
        let (kernel, parts) =
            (Arc::clone(&kernel), Parts::from_iter(earlier.into_iter().chain(given)));
        // The kernel's clock is reset, or the next step on this thread would be charged.
        let job =
            move || (evaluation(&product, (pass, region), &*kernel, &parts), PhaseTimes::take()).0;
        let made = compute_patiently(cx, self.order.priority(), job).await?;
        cx.meter.count(|counters| counters.product_tiles += 1);
        Ok(made)
    }

    async fn parts(self, (&store, read): (&Store, &Read)) -> Result<(Store, Vec<Part>), Setback> {
        let parts = match store {
            Store::Commit(commit) => self.commit_parts(commit, read).await?,
            Store::Array(index) => self.array_parts(index, read).await?,
            Store::Pass(pass) => self
                .results(pass, &read.boxes)
                .await?
                .into_iter()
                .map(|it| Part::new(it, 0))
                .collect(),
        };
        Ok((store, parts))
    }
}
