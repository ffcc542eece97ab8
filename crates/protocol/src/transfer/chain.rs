//! Chain replication, for the batches of a client on this node's machine.
//!
//! That machine's link is the busiest of a cycle's ingest. So a parcel crosses it once, and each
//! holder is asked to pass it to the next. A holder keeps no state for this. At the first hop that
//! fails or is late, the ordinary [upload](super::upload) makes the copies that are lacking.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;

use super::Transfer;
use super::row_coding::is_over_link;
use super::settings::{FIRST_HOP_BYTES, HOP_CHOICES, HOP_MEMORY, HOP_PATIENCE};
use super::upload::{Upload, UploadResult, candidates, complete, next_to_ask};
use crate::in_flight::InFlight;
use crate::ledger::NodeIncarnation;
use crate::message::{DataRequest, PeerResponse, RowCoding};
use crate::peers::call;
use crate::runtime::{OnDrop, with_background};
use crate::{Error, MemoryUse, Name, NodeId, ParcelId, Time, storage};

#[derive(Default)]
pub(super) struct Chains {
    /// If all parcels shared the link, they would end together and leave it idle.
    first_hops: InFlight,
    /// The parcels that this node passes on.
    passes: InFlight,
    peers: RefCell<BTreeMap<NodeId, Hops>>,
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

    /// Counts a hop at `node`, until the guard is dropped.
    fn open<'a>(&'a self, cx: &'a Transfer, node: NodeId) -> impl Drop + 'a {
        let began = cx.rt.now();
        self.peers.borrow_mut().entry(node).or_default().open += 1;
        OnDrop(move || {
            let (mut peers, now) = (self.peers.borrow_mut(), cx.rt.now());
            let hops = peers.get_mut(&node).expect("a peer with an open hop is kept");
            let before = if hops.took.is_zero() { now - began } else { hops.took };
            *hops = Hops { open: hops.open - 1, took: (before + now - began) / 2, ended_at: now };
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
            while let Some(to) = next_holder(cx, own, &stored, &mut others) {
                let from = stored.last().map(|it| it.node);
                let UploadResult::Stored(holder) = hop(cx, &upload, from, to).await else {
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

/// Takes from `others` the least busy of the first few, unless no copy is lacking.
fn next_holder(
    cx: &Transfer,
    own: Option<NodeId>,
    stored: &[NodeIncarnation],
    others: &mut Vec<NodeId>,
) -> Option<NodeId> {
    let ledger = cx.ledger();
    let holders = Vec::from_iter(own.into_iter().chain(stored.iter().map(|it| it.node)));
    (ledger.copies_lacking(&holders, ledger.copies_wanted()) > 0).then_some(())?;
    others.retain(|&node| !ledger.shares_machine(node, &holders));
    let choices = others.len().min(HOP_CHOICES);
    others[..choices].sort_by_key(|&node| cx.chains.cost(node));
    let next = next_to_ask(&ledger, others, (&holders, &[]), false)?;
    others.retain(|&node| node != next);
    Some(next)
}

/// Has the holder `from`, or else this node, store the parcel on `to`.
async fn hop(cx: &Rc<Transfer>, upload: &Upload, from: Option<NodeId>, to: NodeId) -> UploadResult {
    let patience = cx.chains.patience(upload.hedge_delay(), cx.rt.now());
    let _open = (from.map(|from| cx.chains.open(cx, from)), cx.chains.open(cx, to));
    let storing = async {
        let Some((from, (parcel, row_bytes))) = from.zip(upload.rows) else {
            return Some(upload.store_on(cx, to).await);
        };
        let size = RowCoding { row_bytes, bytes: upload.payload.len() };
        let want = DataRequest::Pass { parcel, size, to };
        Some(UploadResult::of(cx, call(&cx.peers, from, want, Bytes::new()).await?.0).await)
    };
    cx.rt.timeout(patience, storing).await.flatten().unwrap_or(UploadResult::Unanswered)
}

/// Stores this node's copy of a parcel on `to`, and responds as that node has.
pub(crate) async fn serve_pass(
    cx: &Rc<Transfer>,
    parcel: ParcelId,
    RowCoding { row_bytes, bytes }: RowCoding,
    to: NodeId,
) -> Option<(PeerResponse, Bytes)> {
    cx.ledger().members.get(to)?;
    let held_bytes = (bytes as u64).min(cx.pool.limit_bytes()) * 2;
    let _turn = cx.chains.passes.enter(held_bytes, || cx.pool.max_bytes(MemoryUse::Requests)).await;
    let mut memory = cx.pool.reservation(MemoryUse::Writes);
    memory.resize(held_bytes);
    let payload = storage::payload(&cx.store, Name::Parcel(parcel)).await?;
    (row_bytes > 0 && payload.len().is_multiple_of(row_bytes)).then_some(())?;
    match Upload::of_rows(parcel, row_bytes, payload).store_on(cx, to).await {
        UploadResult::Stored(holder) => Some((PeerResponse::Stored(holder), Bytes::new())),
        UploadResult::Unwritten | UploadResult::Unanswered => None,
    }
}
