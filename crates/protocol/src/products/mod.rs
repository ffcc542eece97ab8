//! Computes products beside the blocks that they read.
//!
//! The blocks of a commit's lowest level divide the grid into *columns*. A pass has a tile in each
//! column, which is a pure function of the recipe and the commits, so it is a value with a name like
//! any other. Whoever needs a part of a tile asks a holder of the column's largest block. That node
//! computes the tile, after asking in the same way for the earlier passes that the tile reads. So only
//! results cross the network, and the cells of a column whose blocks are on several nodes.
//!
//! Nothing is logged or flushed. Nodes keep tiles for a short time, so all who want one product share
//! its work, and a tile that is lost is computed again.

mod answer;
mod cache;
mod fetch;
mod inputs;
mod settings;
mod tiles;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use stratus_kernel::Failure;
use stratus_planner::Plan;
use stratus_product::Product;

pub(crate) use answer::{answer, known_answer};
use cache::Cache;
use inputs::{Loaded, Offer};
pub(crate) use tiles::serve;

use crate::context::Context;
use crate::in_flight::InFlight;
use crate::message::ProductOrder;
use crate::transfer::Transfer;
use crate::{Account, Priority, Turn};

pub(crate) struct Products {
    transfer: Rc<Transfer>,
    /// The recipes of this node's own clients by their hashes, for as long as those wait.
    offers: RefCell<BTreeMap<[u8; 32], Weak<Offer>>>,
    cache: Cache,
    /// The tiles that are being computed for ordinary readers, and for those with a priority.
    computing: [InFlight; 2],
}

/// Why a value of a product was not made.
#[derive(Clone, Debug)]
enum Setback {
    /// This node cannot get something that the value needs. A later attempt may.
    Unavailable,
    Failed(Failure),
}

/// One request's view of a product.
#[derive(Clone, Copy)]
struct Job<'a> {
    cx: &'a Rc<Products>,
    order: &'a ProductOrder,
    loaded: &'a Loaded,
}

impl Products {
    pub fn new(transfer: &Rc<Transfer>) -> Rc<Products> {
        let (offers, cache, computing) = Default::default();
        Rc::new(Products { transfer: transfer.clone(), offers, cache, computing })
    }

    /// How many values it keeps.
    pub fn len(&self) -> usize {
        self.cache.len()
    }
}

impl Deref for Products {
    type Target = Context;

    fn deref(&self) -> &Context {
        &self.transfer
    }
}

impl ProductOrder {
    /// A tile goes before the steps of its own account. Otherwise no product of a simulation would be
    /// made while that runs.
    fn priority(&self) -> Priority {
        let account = Account { user: self.user, sim: Some(self.sim) };
        let class = -i64::from(self.rank);
        Priority::Step { class, replay: false, iteration: 0, turn: Turn::Border, account }
    }

    fn priority_of_compile(&self) -> Priority {
        let account = Account { user: self.user, sim: None };
        Priority::Compile { class: -i64::from(self.rank.max(0)), account }
    }
}

impl Job<'_> {
    fn product(&self) -> &Arc<Product> {
        &self.loaded.product
    }

    /// The plan that divides one of the product's commits, if that is on disk.
    fn plan(&self, commit: usize) -> Result<Arc<Plan>, Setback> {
        let (ledger, (state, _)) = (self.cx.ledger(), self.order.name.commits[commit]);
        ledger.checkpoints.get(&state).map(|it| it.plan().clone()).ok_or(Setback::Unavailable)
    }
}

/// Runs a job again for as long as it is postponed for lack of memory.
async fn compute_patiently<T: Send + 'static>(
    cx: &Products,
    priority: Priority,
    job: impl Fn() -> Result<T, Failure> + Send + Sync + 'static,
) -> Result<T, Setback> {
    let job = Arc::new(job);
    loop {
        let job = job.clone();
        match cx.compute(priority, move || job()).await {
            Err(failure) if failure.is_postponed && failure.crowded_bytes.is_none() => {
                cx.rt.sleep(settings::POSTPONEMENT).await;
            }
            outcome => return outcome.map_err(Setback::Failed),
        }
    }
}
