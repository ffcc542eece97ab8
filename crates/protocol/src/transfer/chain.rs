//! Chain replication, for the batches of a client on this node's machine.
//!
//! That machine's link is the busiest of a cycle's ingest. So a parcel crosses it once, and each
//! holder is asked to pass it to the next, which it does while it flushes its own copy. At the first
//! hop that fails or is late, the ordinary [upload](super::upload) makes the copies that are lacking.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::iter::{from_fn, once};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, StreamExt};

use super::row_coding::{decode_rows, is_over_link};
use super::settings::{
    AVERAGED_HOPS, FIRST_HOP_BYTES, HEDGE_DELAY, HOP_CHOICES, HOP_MEMORY, MAX_HOP_DELAYS,
    SLOW_HOP_RATIO,
};
use super::upload::{Upload, UploadResult, candidates, complete, next_to_ask, store_coded_on};
use super::{Transfer, serve};
use crate::in_flight::InFlight;
use crate::ledger::NodeIncarnation;
use crate::message::{DataRequest, PeerResponse, RowCoding};
use crate::peers::call;
use crate::runtime::{OnDrop, Signal, cancel_on, with_background};
use crate::{Error, Index, MemoryUse, Name, NodeId, ParcelId, Time, storage};

#[derive(Default)]
pub(super) struct Chains {
    /// If all parcels shared the link, they would end together and leave it idle.
    first_hops: InFlight,
    /// The parcels that this node passes on.
    passes: InFlight,
    /// Of the hops over this node's link, and of the later ones.
    paces: [Pace; 2],
    peers: RefCell<BTreeMap<NodeId, Hops>>,
    /// The parcels that this node is decoding or flushing, as they crossed the link.
    bodies: RefCell<BTreeMap<ParcelId, (RowCoding, Bytes)>>,
    body_arrived: Signal,
}

/// This node's chains through one peer.
#[derive(Clone, Copy, Default)]
struct Hops {
    open: u32,
    /// After a slow hop, other peers are preferred until then.
    avoided_until: Time,
}

/// The usual time of a kind of hop. It is a moving average, and relative to each parcel's hedge delay,
/// which allows for the parcel's size.
#[derive(Default)]
struct Pace(Cell<Option<f64>>);

impl Pace {
    /// The time allowed for a hop. It grows if all hops are slow, since more copies then only harm.
    fn patience(&self, hedge_delay: Duration) -> Duration {
        self.slow_after(hedge_delay).map_or(hedge_delay, |slow| HEDGE_DELAY + slow)
    }

    fn slow_after(&self, hedge_delay: Duration) -> Option<Duration> {
        Some(hedge_delay.mul_f64((self.0.get()? * SLOW_HOP_RATIO).min(MAX_HOP_DELAYS)))
    }

    /// Records a hop, and returns whether it was slow.
    fn learn(&self, took: Duration, hedge_delay: Duration) -> bool {
        let is_slow = took >= self.slow_after(hedge_delay).unwrap_or(hedge_delay);
        let new = took.div_duration_f64(hedge_delay);
        self.0.update(|old| Some(old.map_or(new, |old| old + (new - old) / AVERAGED_HOPS)));
        is_slow
    }
}

impl Chains {
    /// Whether `node` has been slow, and how busy it is.
    fn cost(&self, node: NodeId) -> (Time, u32) {
        let hops = self.peers.borrow().get(&node).copied().unwrap_or_default();
        (hops.avoided_until, hops.open)
    }

    fn forget_old_hops(&self, now: Time) {
        self.peers.borrow_mut().retain(|_, it| it.open > 0 || now < it.avoided_until);
    }

    /// Counts a chain through `node`, until the guard is dropped.
    fn open(&self, node: NodeId) -> impl Drop {
        self.peers.borrow_mut().entry(node).or_default().open += 1;
        OnDrop(move || self.peers.borrow_mut().entry(node).or_default().open -= 1)
    }

    fn avoid(&self, node: NodeId, now: Time) {
        self.peers.borrow_mut().entry(node).or_default().avoided_until = now + HOP_MEMORY;
    }
}

/// Flushes a parcel of rows as [`upload`](super::upload) does. `spared` are the last to be chosen.
pub(crate) async fn upload_rows(
    cx: &Rc<Transfer>,
    (parcel, row_bytes): (ParcelId, usize),
    payload: Bytes,
    (mut nodes, spared): (Vec<NodeId>, &[NodeId]),
    has_local_sender: bool,
) -> Result<Vec<NodeIncarnation>, Error> {
    let upload = Upload::of_rows(parcel, row_bytes, payload);
    // The rows have reached this node anyway.
    nodes.sort_by_key(|&node| spared.contains(&node) && Some(node) != cx.id());
    let mut others = candidates(cx, nodes.clone());
    let own = others.first().copied().filter(|&node| Some(node) == cx.id());
    others.retain(|&node| {
        is_over_link(cx, node)
            && cx.ledger().member(node).is_schedulable()
            && !cx.peers.suspects.has(node, cx.rt.now())
            && !spared.contains(&node)
    });
    let mut stored = Vec::<NodeIncarnation>::new();
    if has_local_sender
        && let Some(&first) = others.first()
        && upload.coded_for(cx, first).await.is_some()
    {
        let chain = async {
            let bytes = upload.payload.len() as u64;
            let mut turn = Some(cx.chains.first_hops.enter(bytes, || FIRST_HOP_BYTES).await);
            cx.chains.forget_old_hops(cx.rt.now());
            let mut holders = Vec::from_iter(own);
            let route = Vec::from_iter(from_fn(|| next_holder(cx, &mut holders, &mut others)));
            let _open = Vec::from_iter(route.iter().map(|&node| cx.chains.open(node)));
            let sources = once(None).chain(route.iter().copied().map(Some));
            let hops = sources.zip(&route).map(|(from, &to)| hop(cx, &upload, from, to));
            let mut hops = FuturesOrdered::from_iter(hops);
            for &to in &route {
                let (pace, began) = (&cx.chains.paces[stored.len().min(1)], cx.rt.now());
                let patience = pace.patience(upload.hedge_delay());
                let outcome = cx.rt.timeout(patience, hops.next()).await.flatten();
                let took = cx.rt.now() - began;
                tracing::debug!(target: "ingest", to = to.0, ms = took.as_millis(), "hop");
                if pace.learn(took, upload.hedge_delay()) {
                    cx.chains.avoid(to, cx.rt.now());
                }
                let Some(UploadResult::Stored(holder)) = outcome else {
                    return nodes.sort_by_key(|&node| node == to);
                };
                stored.push(holder);
                turn.take();
            }
        };
        let kept = Cell::new(None);
        let keep = async {
            if let Some(me) = own
                && let UploadResult::Stored(holder) = upload.store_on(cx, me).await
            {
                kept.set(Some(holder));
            }
        };
        with_background(keep, chain).await;
        stored.extend(kept.get());
    }
    complete(cx, &upload, stored, nodes).await
}

/// Moves the least busy of the first few `others` to `holders`, unless no copy is lacking.
fn next_holder(
    cx: &Transfer,
    holders: &mut Vec<NodeId>,
    others: &mut Vec<NodeId>,
) -> Option<NodeId> {
    let ledger = cx.ledger();
    (ledger.copies_lacking(holders, ledger.copies_wanted()) > 0).then_some(())?;
    others.retain(|&node| !ledger.shares_machine(node, holders));
    let choices = others.len().min(HOP_CHOICES);
    others[..choices].sort_by_key(|&node| cx.chains.cost(node));
    let next = next_to_ask(&ledger, others, (holders, &[]), false)?;
    others.retain(|&node| node != next);
    holders.push(next);
    Some(next)
}

/// Has the holder `from`, or else this node, store the parcel on `to`.
async fn hop(cx: &Rc<Transfer>, upload: &Upload, from: Option<NodeId>, to: NodeId) -> UploadResult {
    let Some((from, (parcel, row_bytes))) = from.zip(upload.rows) else {
        return upload.store_on(cx, to).await;
    };
    let size = RowCoding { row_bytes, bytes: upload.payload.len() };
    match call(&cx.peers, from, DataRequest::Pass { parcel, size, to }, Bytes::new()).await {
        Some((response, _)) => UploadResult::of(cx, response).await,
        None => UploadResult::Unanswered,
    }
}

/// Decodes and flushes a parcel. Meanwhile its body can be passed on.
pub(crate) async fn serve_coded(
    cx: &Rc<Transfer>,
    index: Index,
    parcel: ParcelId,
    coding: RowCoding,
    body: Bytes,
) -> Option<(PeerResponse, Bytes)> {
    (coding.bytes as u64 <= cx.pool.limit_bytes()).then_some(())?;
    cx.chains.bodies.borrow_mut().insert(parcel, (coding, body.clone()));
    let _offered = OnDrop(|| drop(cx.chains.bodies.borrow_mut().remove(&parcel)));
    cx.chains.body_arrived.notify();
    let rows = decode_rows(cx, body, coding).await?;
    serve::store(cx, index, Name::Parcel(parcel), <_>::default(), rows).await
}

/// Stores a parcel on `to` once it has reached this node, and responds as that node has.
pub(crate) async fn serve_pass(
    cx: &Rc<Transfer>,
    parcel: ParcelId,
    RowCoding { row_bytes, bytes }: RowCoding,
    to: NodeId,
) -> Option<(PeerResponse, Bytes)> {
    cx.ledger().members.get(to)?;
    let (name, held_bytes) = (Name::Parcel(parcel), (bytes as u64).min(cx.pool.limit_bytes()) * 2);
    let await_turn =
        || cx.chains.passes.enter(held_bytes, || cx.pool.max_bytes(MemoryUse::Requests));
    let body = cx.chains.body_arrived.until(|| cx.chains.bodies.borrow().get(&parcel).cloned());
    let body = cancel_on(storage::arrival(&cx.store, name), body).await;
    // A request that must wait for memory keeps no body, and reads this node's copy in its turn.
    let (body, turn) = body.zip(await_turn().now_or_never()).unzip();
    let _turn = match turn {
        Some(turn) => turn,
        None => await_turn().await,
    };
    let mut memory = cx.pool.reservation(MemoryUse::Writes);
    memory.resize(held_bytes);
    let outcome = match body {
        Some(coded) => store_coded_on(cx, to, parcel, coded, &Cell::default()).await,
        None => {
            let payload = storage::payload(&cx.store, name).await?;
            (row_bytes > 0 && payload.len().is_multiple_of(row_bytes)).then_some(())?;
            Upload::of_rows(parcel, row_bytes, payload).store_on(cx, to).await
        }
    };
    match outcome {
        UploadResult::Stored(holder) => Some((PeerResponse::Stored(holder), Bytes::new())),
        UploadResult::Unwritten | UploadResult::Unanswered => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_follows_the_usual_hop_and_the_size_of_the_parcel() {
        let (pace, delay) = (Pace::default(), Duration::from_secs(2));
        assert_eq!(pace.patience(delay), delay);
        assert!((0..50).all(|_| !pace.learn(delay / 16, delay)));
        assert_eq!(pace.patience(delay), HEDGE_DELAY + delay / 8);
        assert_eq!(pace.patience(8 * delay), HEDGE_DELAY + delay);
        assert!(pace.learn(delay / 4, delay));
        // Hops that are all given up raise it to its limit.
        (0..50).for_each(|_| _ = pace.learn(pace.patience(delay), delay));
        assert_eq!(pace.patience(delay), HEDGE_DELAY + delay.mul_f64(MAX_HOP_DELAYS));
    }
}
