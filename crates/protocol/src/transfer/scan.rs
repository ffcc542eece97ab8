//! Serves the rows of parcels that are too large or too many to keep in memory.
//!
//! A pass reads one piece of a parcel at a time. Every runner asks a holder for the same parcels at
//! about the same time, so the requests that wait share a pass, as far as their rows fit in one
//! response (journal 9400).

use std::cell::RefCell;
use std::iter::once;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use futures_lite::future::or;
use futures_util::lock::Mutex;

use super::Transfer;
use crate::SimId;
use crate::ledger::{Definition, ParcelRef};
use crate::message::Area;
use crate::runtime::Signal;
use crate::storage::{self, Selection};

/// The rows of each of some areas.
type Bodies = Vec<Vec<u8>>;

/// The requests that wait for a pass. Those with equal keys can share one.
pub(super) struct Scans<Key = (SimId, Vec<ParcelRef>)> {
    /// Held during a pass.
    turn: Mutex<()>,
    /// Oldest first.
    waiting: RefCell<Vec<Weak<Request<Key>>>>,
}

struct Request<Key> {
    key: Key,
    areas: Vec<Area>,
    /// Its answer, if another request's pass has found it.
    bodies: RefCell<Bodies>,
    answered: Signal,
}

impl<Key: PartialEq> Scans<Key> {
    pub fn new() -> Self {
        Scans { turn: Mutex::default(), waiting: RefCell::default() }
    }

    /// The rows of the first `areas`, from another request's pass or else from `pass`. A pass answers
    /// the first of the areas that it is given, and at least one.
    async fn serve(
        &self,
        key: Key,
        areas: Vec<Area>,
        pass: impl AsyncFnOnce(&Key, &[Area]) -> Option<Bodies>,
    ) -> Option<Bodies> {
        let (bodies, answered) = Default::default();
        let own = Rc::new(Request { key, areas, bodies, answered });
        self.waiting.borrow_mut().push(Rc::downgrade(&own));
        let lead = async {
            let _turn = self.turn.lock().await;
            let others = self.partners(&own);
            let areas = Vec::from_iter(once(&own).chain(&others).flat_map(|it| &it.areas).copied());
            let mut bodies = pass(&own.key, &areas).await?.into_iter();
            let own_bodies = bodies.by_ref().take(own.areas.len()).collect();
            for other in others {
                other.bodies.replace(bodies.by_ref().take(other.areas.len()).collect());
                other.answered.notify();
            }
            Some(own_bodies)
        };
        let answer = || Some(own.bodies.take()).filter(|it| !it.is_empty()).map(Some);
        or(own.answered.until(answer), lead).await
    }

    /// The requests that can share the pass of `own`, which no longer waits.
    fn partners(&self, own: &Rc<Request<Key>>) -> Vec<Rc<Request<Key>>> {
        let mut waiting = self.waiting.borrow_mut();
        let is_open = |it: Rc<Request<Key>>| !Rc::ptr_eq(&it, own) && it.bodies.borrow().is_empty();
        waiting.retain(|it| it.upgrade().is_some_and(is_open));
        waiting.iter().filter_map(Weak::upgrade).filter(|it| it.key == own.key).collect()
    }
}

/// The rows of the first `areas`: as many as fit in `max_bytes`, and at least one.
pub(super) async fn scan_rows(
    cx: &Rc<Transfer>,
    (sim, definition): (SimId, &Definition),
    parcel_refs: Vec<ParcelRef>,
    areas: Vec<Area>,
    max_bytes: u64,
) -> Option<Bodies> {
    let pass = async |(_, parcel_refs): &(SimId, Vec<ParcelRef>), areas: &[Area]| {
        pass(cx, definition, parcel_refs, areas, max_bytes).await
    };
    cx.scans.serve((sim, parcel_refs), areas, pass).await
}

async fn pass(
    cx: &Rc<Transfer>,
    definition: &Definition,
    parcel_refs: &[ParcelRef],
    areas: &[Area],
    max_bytes: u64,
) -> Option<Bodies> {
    let selection = Arc::new(Selection::new(&definition.grid, definition.model.reach.emit, areas));
    let mut bodies = vec![Vec::new(); areas.len()];
    for parcel_ref in parcel_refs {
        let count = storage::piece_count(&cx.store, parcel_ref.parcel, definition)?;
        for index in 0..count {
            let rows =
                storage::piece(&cx.store, parcel_ref.parcel, definition, (index, count)).await?;
            let (selection, sequences) = (selection.clone(), parcel_ref.sequences.clone());
            let used = rows.clone();
            let add = move || {
                selection.add_within(max_bytes, (&rows, &sequences), &mut bodies);
                bodies
            };
            bodies = cx.compute_urgent(add).await;
            cx.store.keep_if_intact(parcel_ref.parcel, &used)?;
        }
    }
    Some(bodies)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_executor::block_on;
    use futures_lite::future::{poll_once, yield_now};
    use futures_util::future::join_all;
    use stratus_grid::Block;

    use super::*;
    use crate::message::ShardIndex;

    /// Asks for the areas with these numbers. The rows of an area are the key and its number, and a
    /// pass has room for `room` areas.
    async fn ask(
        (scans, passes): &(Scans<u8>, Cell<u32>),
        key: u8,
        numbers: &[u8],
        room: usize,
    ) -> Option<Bodies> {
        let area = |&it: &u8| Area { block: Block::at(8, it.into()), share: ShardIndex::ALL };
        let pass = async |&key: &u8, areas: &[Area]| {
            passes.update(|count| count + 1);
            yield_now().await;
            let rows = areas.iter().take(room).map(|it| vec![key, it.block.index() as u8]);
            (room > 0).then(|| rows.collect())
        };
        scans.serve(key, numbers.iter().map(area).collect(), pass).await
    }

    #[test]
    fn requests_for_the_same_parcels_share_passes_and_each_gets_its_own_rows() {
        let scene = (Scans::new(), Cell::new(0));
        let asked = Vec::from_iter((0..100).map(|it: u8| (it % 2, [it, it + 100])));
        let answers = block_on(join_all(asked.iter().map(|(key, its)| ask(&scene, *key, its, 15))));
        for ((key, numbers), bodies) in asked.iter().zip(answers) {
            let (all, bodies) = (numbers.map(|it| vec![*key, it]), bodies.unwrap());
            assert!(!bodies.is_empty() && all.starts_with(&bodies), "{numbers:?} got {bodies:?}");
        }
        assert!(scene.1.get() <= 16, "{} passes", scene.1.get());
    }

    #[test]
    fn a_pass_that_fails_or_is_cancelled_leaves_the_other_requests_their_turns() {
        let scene = (Scans::new(), Cell::new(0));
        let [mut first, mut cancelled, mut failing, mut last] =
            [(&[1], 1), (&[2], 9), (&[3], 0), (&[4], 9)]
                .map(|(numbers, room)| Box::pin(ask(&scene, 0, numbers, room)));
        for request in [&mut first, &mut cancelled, &mut failing, &mut last] {
            assert!(block_on(poll_once(request)).is_none());
        }
        assert_eq!(block_on(first), Some(vec![vec![0, 1]]));
        assert!(block_on(poll_once(&mut cancelled)).is_none());
        drop(cancelled);
        assert_eq!(block_on(failing), None);
        assert_eq!(block_on(last), Some(vec![vec![0, 4]]));
    }
}
