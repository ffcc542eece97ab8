//! The values that this node holds: records on its disk, and their decoded forms in memory.

mod catalog;
mod load;
mod memory;
mod parcel;
mod record;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratus_kernel::{Failure, Totals};

use catalog::Catalog;
pub(crate) use catalog::{flushed, restock, rotted, store};
pub(crate) use load::{cells, copy, parcel};
use memory::Memory;
pub(crate) use parcel::SortedRows;
pub(crate) use record::{History, Label};

use crate::context::Cx;
use crate::message::Share;
use crate::runtime::Signal;
use crate::{BlockId, Name};

/// Memory for values that may be asked for again, on a node of ordinary size.
const SPARE_BYTES: usize = 192 << 20;

#[derive(Default)]
pub(crate) struct Shelf {
    pub catalog: RefCell<Catalog>,
    pub memory: RefCell<Memory>,
    /// What open iterations made besides cells: shards' totals, and failures.
    pub attempts: RefCell<BTreeMap<(BlockId, Share), Result<Totals, Failure>>>,
    /// Set when a record that may have been promised is lost. Only joining again clears it.
    pub broken_promise: Cell<bool>,
    /// The size of the write that failed, until one as large has worked.
    pub failed_write: Cell<Option<usize>>,
    /// Notified when either of those two is set.
    pub trouble: Signal,
    loading: RefCell<BTreeSet<Name>>,
    signals: RefCell<BTreeMap<Name, Signal>>,
}

impl Shelf {
    /// Ends when anything next happens to the value `name`.
    pub fn next(&self, name: Name) -> impl Future<Output = ()> + use<> {
        self.signals.borrow_mut().entry(name).or_default().next()
    }

    pub fn notify(&self, name: Name) {
        if let Some(signal) = self.signals.borrow_mut().remove(&name) {
            signal.notify();
        }
    }
}

/// Frees whatever the ledger has released. A ledger that is older than the disk would release
/// too much, so this must not run before the node has joined.
pub(crate) async fn tidy(cx: &Cx) {
    loop {
        let changed = cx.changed.next();
        catalog::release_unwanted(cx);
        let memory = cx.config.memory_bytes as usize;
        let spare_bytes = (memory / 16).max(SPARE_BYTES).min(memory / 4);
        cx.shelf.memory.borrow_mut().evict(&cx.ledger(), cx.rt.now(), spare_bytes);
        let is_open = |id: &BlockId| cx.ledger().is_open(id.sim, id.iteration);
        cx.shelf.attempts.borrow_mut().retain(|(id, _), _| is_open(id));
        cx.shelf.signals.borrow_mut().retain(|_, signal| signal.is_awaited());
        // A pass looks at every record, so a long catalog is passed over less often.
        let records = cx.shelf.catalog.borrow().len() as u32;
        cx.rt.sleep(Duration::from_millis(5) + Duration::from_micros(5) * records).await;
        cx.rt.within(Duration::from_secs(1), changed).await;
    }
}

/// After a write has failed, finds out when the disk works again.
pub(crate) async fn nurse(cx: &Cx) {
    const LEAST_PROBE_BYTES: usize = 4 << 10;
    const NAME: &[u8] = b"\xffprobe";
    loop {
        let failed = cx.shelf.trouble.until(|| cx.shelf.failed_write.get()).await;
        cx.rt.sleep(Duration::from_millis(500)).await;
        let payload = vec![0; failed.max(LEAST_PROBE_BYTES)].into();
        let probe = crate::Record { name: NAME.into(), label: Vec::new(), payload };
        if cx.rt.write(probe).await.is_ok() {
            tracing::info!("the disk works again");
            cx.shelf.failed_write.set(None);
        }
        cx.rt.emit(crate::Effect::Release(NAME.into()));
    }
}
