//! Takes in batches: sorts them into a parcel, stores it, has it recorded, and only then says so.
//!
//! Small batches that arrive while a parcel is on its way share the next one.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use futures_channel::oneshot;
use stratus_grid::{Origin, RowFormat};
use twox_hash::XxHash3_64;

use super::upload::upload;
use super::{check_name, log, look};
use crate::context::Cx;
use crate::ledger::{Ack, Command, Manifest, Witness};
use crate::member::propose;
use crate::request::Outcome;
use crate::runtime::{OnDrop, Signal};
use crate::shelf::{Label, SortedRows};
use crate::{Error, Ledger, Name, NodeId, ParcelId, Response, SimId};

/// A parcel takes no more batches once it has this much.
const PARCEL_BYTES: usize = 1 << 20;
const PARCEL_BATCHES: usize = 1024;
/// Parcels of small batches that one simulation may have on their way from this node.
const PARCELS_AT_ONCE: usize = 2;
/// What a request is taken to cost in memory, however small it is.
const LEAST_REQUEST_BYTES: usize = 16 << 10;
const CLOSE_PERIOD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Intake {
    queues: RefCell<BTreeMap<SimId, Queue>>,
    /// The size of the requests that are being served.
    admitted_bytes: Cell<usize>,
    next_serial: Cell<u64>,
    /// The serial numbers of the parcels that may still be recorded.
    uploading: RefCell<BTreeSet<u64>>,
    uploaded: Signal,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Batch>,
    senders: usize,
}

struct Batch {
    id: String,
    rows: Bytes,
    fingerprint: u64,
    sent: oneshot::Sender<Result<(), Error>>,
}

impl Intake {
    /// Counts a request against this node's memory until the guard is dropped.
    pub(super) fn admit(&self, cx: &Cx, bytes: usize) -> Result<impl Drop, Error> {
        let (before, bytes) = (self.admitted_bytes.get(), bytes.max(LEAST_REQUEST_BYTES));
        if before > 0 && (before + bytes) as u64 > cx.config.memory_bytes / 8 {
            return Err(Error::Busy("this node is serving all that it can; try again".into()));
        }
        self.admitted_bytes.set(before + bytes);
        Ok(OnDrop(move || self.admitted_bytes.set(self.admitted_bytes.get() - bytes)))
    }

    /// No parcel with a lower serial number will be recorded from now on.
    fn oldest_open(&self) -> u64 {
        self.uploading.borrow().first().copied().unwrap_or(self.next_serial.get())
    }
}

pub(super) async fn observe(cx: &Cx, sim: SimId, id: String, rows: Bytes) -> Outcome {
    check_name("batch id", &id)?;
    let find = |ledger: &Ledger| {
        let sim = ledger.simulation(sim)?;
        let ack = sim.batches.get(&id).copied();
        if ack.is_none() {
            sim.check_running().and(ledger.check_durability())?;
        }
        Ok((ack, sim.definition.row_format()))
    };
    let (known, format) = look(cx, find).await?;
    let size = format.field_bytes();
    if !rows.len().is_multiple_of(size) || rows.len() / size > Origin::MOST_ROWS {
        let most = Origin::MOST_ROWS;
        return Err(Error::Invalid(format!("a batch is up to {most} whole rows of {size} bytes")));
    }
    let _room = cx.intake.admit(cx, rows.len())?;
    let fingerprint = fingerprint(cx, rows.clone()).await;
    if let Some(ack) = known {
        return acknowledge(&id, ack, fingerprint);
    }
    let (sent, outcome) = oneshot::channel();
    enqueue(cx, sim, format, Batch { id: id.clone(), rows, fingerprint, sent });
    let outcome = outcome.await.expect("every batch that is taken from the queue is answered");
    // An acknowledgment is a fact of the ledger, whichever attempt put it there.
    match cx.ledger().simulation(sim)?.batches.get(&id) {
        Some(&ack) => acknowledge(&id, ack, fingerprint),
        None => Err(outcome.expect_err("a recorded batch is in the ledger")),
    }
}

async fn fingerprint(cx: &Cx, rows: Bytes) -> u64 {
    match rows.len() < PARCEL_BYTES {
        true => XxHash3_64::oneshot(&rows),
        false => cx.urgently(move || XxHash3_64::oneshot(&rows)).await,
    }
}

/// Acknowledging other values under a known id would confirm observations that were dropped.
fn acknowledge(id: &str, ack: Ack, fingerprint: u64) -> Outcome {
    if ack.fingerprint == fingerprint {
        return Ok(Response::Ack(ack));
    }
    Err(Error::Conflict(format!(
        "the batch {id:?} was first sent with other values; give this one an id of its own"
    )))
}

fn enqueue(cx: &Cx, sim: SimId, format: RowFormat, batch: Batch) {
    let task_cx = cx.clone();
    if batch.rows.len() >= PARCEL_BYTES {
        return cx.rt.detach(async move { send(&task_cx, sim, format, vec![batch]).await });
    }
    let mut queues = cx.intake.queues.borrow_mut();
    let queue = queues.entry(sim).or_default();
    queue.waiting.retain(|waiting| !waiting.sent.is_canceled());
    queue.waiting.push_back(batch);
    if queue.senders < PARCELS_AT_ONCE {
        queue.senders += 1;
        cx.rt.detach(async move {
            while let Some(batches) = dequeue(&task_cx, sim) {
                send(&task_cx, sim, format, batches).await;
            }
        });
    }
}

/// The next parcel's batches; or `None`, which ends the sender.
fn dequeue(cx: &Cx, sim: SimId) -> Option<Vec<Batch>> {
    let mut queues = cx.intake.queues.borrow_mut();
    let (queue, mut bytes) = (queues.get_mut(&sim)?, 0);
    let fits = |batch: &&Batch| {
        bytes += batch.rows.len();
        bytes < PARCEL_BYTES + batch.rows.len()
    };
    let count = queue.waiting.iter().take(PARCEL_BATCHES).take_while(fits).count();
    if count > 0 {
        return Some(queue.waiting.drain(..count).collect());
    }
    queue.senders -= 1;
    if queue.senders == 0 {
        queues.remove(&sim);
    }
    None
}

async fn send(cx: &Cx, sim: SimId, format: RowFormat, mut batches: Vec<Batch>) {
    let payload = loop {
        let rows: Vec<Bytes> = batches.iter().map(|batch| batch.rows.clone()).collect();
        match cx.urgently(move || SortedRows::pack(format, &rows)).await {
            Ok(payload) => break payload,
            Err((position, row)) => {
                let message =
                    format!("row {row} lies off the grid; nothing of this batch was taken");
                batches.remove(position).sent.send(Err(Error::Invalid(message))).ok();
            }
        }
    };
    let count = |batch: &Batch| {
        (batch.id.clone(), (batch.rows.len() / format.field_bytes()) as u32, batch.fingerprint)
    };
    if !batches.is_empty() {
        let outcome = record(cx, sim, batches.iter().map(count).collect(), payload).await;
        batches.into_iter().for_each(|batch| drop(batch.sent.send(outcome.clone())));
    }
}

async fn record(
    cx: &Cx,
    sim: SimId,
    batches: Vec<(String, u32, u64)>,
    payload: Bytes,
) -> Result<(), Error> {
    let (intake, (me, origin)) = (&cx.intake, cx.joined().await);
    let parcel =
        ParcelId { origin, serial: intake.next_serial.replace(intake.next_serial.get() + 1) };
    intake.uploading.borrow_mut().insert(parcel.serial);
    let _closed = OnDrop(|| {
        intake.uploading.borrow_mut().remove(&parcel.serial);
        intake.uploaded.notify();
    });
    let nodes = homes(&cx.ledger(), me, parcel, payload.len());
    let witnesses = upload(cx, Name::Parcel(parcel), Label::default(), payload, nodes).await?;
    log(cx, Command::Record(Manifest { sim, parcel, batches, witnesses })).await.map(drop)
}

/// The nodes to offer a parcel to. A copy here costs no traffic, so this node comes first unless
/// clients have sent it more than its share.
fn homes(ledger: &Ledger, me: NodeId, parcel: ParcelId, bytes: usize) -> Vec<NodeId> {
    let mut nodes: Vec<_> =
        ledger.ring(Name::Parcel(parcel).scatter()).map(|member| member.id).collect();
    // Counting every parcel is only worth it for a large one.
    if bytes < PARCEL_BYTES {
        return nodes;
    }
    let (all, mine) = ledger.parcels.values().fold((0, 0), |(all, mine), parcel| {
        (all + parcel.holders.len(), mine + usize::from(parcel.holders.contains(&me)))
    });
    if mine <= 1 + all * 3 / 2 / nodes.len() {
        // The other copies follow in the ring, so that every third node has one of each parcel.
        let own_place = nodes.iter().position(|&node| node == me).unwrap_or(0);
        nodes.rotate_left(own_place);
    }
    nodes
}

/// Tells the log which uploads are over, so that their holders may drop those that failed.
pub(crate) async fn close_uploads(cx: &Cx, me: Witness) {
    let (intake, mut closed) = (&cx.intake, 0);
    loop {
        intake.uploaded.until(|| (intake.oldest_open() > closed).then_some(())).await;
        cx.rt.sleep(CLOSE_PERIOD).await;
        closed = intake.oldest_open();
        propose(cx, Command::CloseUploads(me, closed)).await.ok();
    }
}
