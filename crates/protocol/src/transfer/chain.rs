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
use super::settings::{FIRST_HOP_BYTES, HOP_CHOICES, HOP_MEMORY, HOP_PATIENCE};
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
    peers: RefCell<BTreeMap<NodeId, Hops>>,
    /// The parcels that this node is decoding or flushing, as they crossed the link.
    bodies: RefCell<BTreeMap<ParcelId, (RowCoding, Bytes)>>,
    body_arrived: Signal,
}

/// This node's hops from or to one peer.
#[derive(Clone, Copy, Default)]
struct Hops {
    open: u32,
    /// A moving average.
    took: Duration,
    ended_at: Time,
}

impl Chains {
    /// How long one more hop would take at `node`. An unknown node is tried first.
    fn cost(&self, node: NodeId) -> (Duration, u32) {
        let hops = self.peers.borrow().get(&node).copied().unwrap_or_default();
        (hops.took * (hops.open + 1), hops.open)
    }

    /// The time allowed for a hop. It grows if all hops are slow, since more copies then only harm.
    fn patience(&self, least: Duration, now: Time) -> Duration {
        let mut peers = self.peers.borrow_mut();
        peers.retain(|_, it| it.open > 0 || now < it.ended_at + HOP_MEMORY);
        let mut times = Vec::from_iter(peers.values().map(|it| it.took));
        times.sort_unstable();
        let median = times.get(times.len() / 2).copied().unwrap_or_default();
        least + median.min(least) * HOP_PATIENCE
    }

    /// Counts a chain through `node`, until the guard is dropped.
    fn open(&self, node: NodeId) -> impl Drop {
        self.peers.borrow_mut().entry(node).or_default().open += 1;
        OnDrop(move || self.peers.borrow_mut().entry(node).or_default().open -= 1)
    }

    /// Times the wait for `node`'s copy, until the guard is dropped.
    fn time<'a>(&'a self, cx: &'a Transfer, node: NodeId) -> impl Drop + 'a {
        let began = cx.rt.now();
        OnDrop(move || {
            let (mut peers, now) = (self.peers.borrow_mut(), cx.rt.now());
            let hops = peers.entry(node).or_default();
            tracing::debug!(target: "ingest", to = node.0, ms = (now - began).as_millis(), "hop");
            let before = if hops.took.is_zero() { now - began } else { hops.took };
            (hops.took, hops.ended_at) = ((before + now - began) / 2, now);
        })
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
            let mut holders = Vec::from_iter(own);
            let route = Vec::from_iter(from_fn(|| next_holder(cx, &mut holders, &mut others)));
            let _open = Vec::from_iter(route.iter().map(|&node| cx.chains.open(node)));
            let sources = once(None).chain(route.iter().copied().map(Some));
            let hops = sources.zip(&route).map(|(from, &to)| hop(cx, &upload, from, to));
            let mut hops = FuturesOrdered::from_iter(hops);
            for &to in &route {
                let patience = cx.chains.patience(upload.hedge_delay(), cx.rt.now());
                let _timed = cx.chains.time(cx, to);
                let outcome = cx.rt.timeout(patience, hops.next()).await.flatten();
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
        Some(coded) => store_coded_on(cx, to, parcel, coded).await,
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
