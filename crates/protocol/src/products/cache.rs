//! Makes each value of a product once, and keeps the most recently used.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use stratus_grid::Block;

use super::settings::{ENTRY_BYTES, LIFETIME, REVIEW_PERIOD};
use super::{Products, Setback};
use crate::message::ProductName;
use crate::runtime::{OnDrop, Signal};
use crate::{MemoryUse, Reservation, Time};

/// The name of a value. Each variant has values of one type.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Key {
    /// That the modules of the recipe with this hash can be compiled within the limits.
    Checked([u8; 32]),
    /// The kernel of one of its passes.
    Kernel([u8; 32], usize),
    Loaded(ProductName),
    /// The tile of a pass in a column.
    Results(ProductName, usize, Block),
    /// What a column adds to a total.
    Sums(ProductName, usize, Block),
    Answer(ProductName),
}

#[derive(Default)]
pub(super) struct Cache {
    entries: RefCell<BTreeMap<Key, Entry>>,
    /// The same keys by the number of their last use.
    by_use: RefCell<BTreeMap<u64, Key>>,
    uses: Cell<u64>,
    bytes: Cell<u64>,
    /// The values that are being made, each for a reader of some priority.
    making: RefCell<BTreeMap<(Key, i32), Signal>>,
    is_reviewed: Cell<bool>,
}

struct Entry {
    value: Rc<dyn Any>,
    memory: Reservation,
    last_use: (u64, Time),
}

impl Cache {
    pub fn len(&self) -> usize {
        self.entries.borrow().len()
    }

    pub fn get<T: 'static>(&self, key: &Key, now: Time) -> Option<Rc<T>> {
        let (mut entries, mut by_use) = (self.entries.borrow_mut(), self.by_use.borrow_mut());
        let (entry, number) = (entries.get_mut(key)?, self.uses.replace(self.uses.get() + 1));
        let (last, _) = std::mem::replace(&mut entry.last_use, (number, now));
        by_use.remove(&last);
        by_use.insert(number, key.clone());
        Some(entry.value.clone().downcast().expect("a key has values of one type"))
    }

    fn put(&self, key: Key, value: Rc<dyn Any>, memory: Reservation, now: Time) {
        self.remove(&key);
        let number = self.uses.replace(self.uses.get() + 1);
        self.bytes.update(|sum| sum + memory.bytes());
        self.by_use.borrow_mut().insert(number, key.clone());
        self.entries.borrow_mut().insert(key, Entry { value, memory, last_use: (number, now) });
    }

    fn remove(&self, key: &Key) {
        if let Some(entry) = self.entries.borrow_mut().remove(key) {
            self.by_use.borrow_mut().remove(&entry.last_use.0);
            self.bytes.update(|sum| sum - entry.memory.bytes());
        }
    }

    /// Drops the values that are old, or that the node has no room for.
    fn shrink(&self, cx: &Products) {
        let oldest = || self.by_use.borrow().values().next().cloned();
        while let Some(key) = oldest() {
            let is_full = self.bytes.get() > cx.pool.max_bytes(MemoryUse::Products);
            let is_old = cx.rt.now() > self.entries.borrow()[&key].last_use.1 + LIFETIME;
            if !(is_full || is_old || cx.pool.is_overcommitted()) {
                return;
            }
            self.remove(&key);
        }
    }
}

/// A value from the cache, or else from `make`, which also gives its size. Of the readers with one
/// priority, only one at a time makes a value. If that one gives up, the next takes over.
pub(super) async fn once<T: 'static>(
    cx: &Rc<Products>,
    (key, rank): (Key, i32),
    make: impl Future<Output = Result<(T, usize), Setback>>,
) -> Result<Rc<T>, Setback> {
    let (cache, claim) = (&cx.cache, (key, rank));
    loop {
        if let Some(value) = cache.get(&claim.0, cx.rt.now()) {
            return Ok(value);
        }
        let Some(made) = cache.making.borrow().get(&claim).map(Signal::next) else { break };
        made.await;
    }
    cache.making.borrow_mut().insert(claim.clone(), Signal::default());
    let _next = OnDrop(|| cache.making.borrow_mut().remove(&claim).iter().for_each(Signal::notify));
    let (value, bytes) = make.await?;
    let (value, mut memory) = (Rc::new(value), cx.pool.reservation(MemoryUse::Products));
    memory.resize((bytes + ENTRY_BYTES) as u64);
    if memory.bytes() <= cx.pool.max_bytes(MemoryUse::Products) {
        cache.put(claim.0.clone(), value.clone(), memory, cx.rt.now());
        cache.shrink(cx);
        cx.make_room();
    }
    if !cache.is_reviewed.replace(true) {
        cx.rt.detach(review(cx.clone()));
    }
    Ok(value)
}

async fn review(cx: Rc<Products>) {
    while cx.cache.len() > 0 {
        cx.rt.sleep(REVIEW_PERIOD).await;
        cx.cache.shrink(&cx);
    }
    cx.cache.is_reviewed.set(false);
}
