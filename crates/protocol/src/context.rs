//! The state that a node's tasks share. They run on one thread, and hold no borrow across a wait.
//!
//! Each part keeps its own state here and reaches the others' through it, so this file and the
//! parts refer to each other. The ledger and the runtime stand below them all.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;

use crate::client::{Intake, Leases};
use crate::coordinator::Coordinator;
use crate::fetch::Doubts;
use crate::ledger::{Feed, News, Witness};
use crate::member::{Leadership, Outbox};
use crate::meter::Meter;
use crate::recompute::Allowances;
use crate::runtime::{Runtime, Signal};
use crate::shelf::Shelf;
use crate::worker::{Backups, Kernels, Observations};
use crate::{Config, Ledger, Priority};

pub(crate) type Cx = Rc<Context>;

pub(crate) struct Context {
    pub config: Config,
    pub rt: Runtime,
    ledger: RefCell<Ledger>,
    /// Set from when the ledger fails a checksum until it has been replaced.
    pub has_diverged: Cell<bool>,
    /// Notified when the ledger has moved on, and when this node has joined.
    pub changed: Signal,
    /// Notified when that was more than routine.
    pub shaken: Signal,
    /// Who this node last joined as. Until it has, its ledger may be older than its disk.
    pub me: Cell<Option<Witness>>,
    /// The incarnation in which it last asked to leave.
    pub asked_to_leave: Cell<Option<Witness>>,
    pub leadership: Leadership,
    pub coordinator: RefCell<Option<Rc<Coordinator>>>,
    pub outbox: Outbox,
    pub intake: Intake,
    pub leases: Leases,
    pub allowances: Allowances,
    pub kernels: Kernels,
    pub observations: Observations,
    pub backups: Backups,
    pub doubts: Doubts,
    pub shelf: Shelf,
    pub meter: Meter,
}

impl Context {
    pub fn new(config: Config, rt: Runtime) -> Context {
        Context {
            leadership: Leadership::new(&config),
            config,
            rt,
            ledger: RefCell::default(),
            has_diverged: Cell::default(),
            changed: Signal::default(),
            shaken: Signal::default(),
            me: Cell::default(),
            asked_to_leave: Cell::default(),
            coordinator: RefCell::default(),
            outbox: Outbox::default(),
            intake: Intake::default(),
            leases: Leases::default(),
            allowances: Allowances::default(),
            kernels: Kernels::default(),
            observations: Observations::default(),
            backups: Backups::default(),
            doubts: Doubts::default(),
            shelf: Shelf::default(),
            meter: Meter::default(),
        }
    }

    pub fn ledger(&self) -> Ref<'_, Ledger> {
        self.ledger.borrow()
    }

    pub fn absorb(&self, feed: &Feed, entries: &[u8]) {
        if self.has_diverged.get() {
            return;
        }
        let (news, diverged) = self.ledger.borrow_mut().absorb(feed, entries);
        if diverged.is_some() {
            tracing::error!(
                index = self.ledger().index.0,
                "this node's ledger differs from the leader's, and is being replaced; check this \
                 machine's memory, or the leader's if every node says so"
            );
            self.has_diverged.set(true);
            self.meter.count(|counters| counters.ledger_mismatches += 1);
        }
        self.announce(news);
    }

    pub fn replace_ledger(&self, ledger: Ledger) {
        self.ledger.replace(ledger);
        self.announce(News::Upheaval);
    }

    fn announce(&self, news: News) {
        if news >= News::Routine {
            self.changed.notify();
        }
        if news == News::Upheaval {
            self.shaken.notify();
        }
    }

    /// Waits until `check` finds something in the ledger.
    pub async fn until<T>(&self, mut check: impl FnMut(&Ledger) -> Option<T>) -> T {
        self.changed.until(|| check(&self.ledger())).await
    }

    /// Waits until `check` holds of the ledger.
    pub async fn when(&self, mut check: impl FnMut(&Ledger) -> bool) {
        self.until(|ledger| check(ledger).then_some(())).await;
    }

    /// Waits until this node has joined, and so has caught up.
    pub async fn joined(&self) -> Witness {
        self.changed.until(|| self.me.get()).await
    }

    /// Runs a short job that somebody waits for.
    pub async fn urgently<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.compute(Priority::Urgent, job).await
    }

    /// Runs a job that is not a step.
    pub async fn compute<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let timed = self.rt.compute(priority, job).await;
        self.meter.count(|counters| counters.other_s += timed.cpu.as_secs_f64());
        timed.value
    }
}
