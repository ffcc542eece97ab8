//! The clients that send a cycle's observations. Like the real client, each sends a late batch to a
//! second node, and avoids the first for a while.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use stratus_protocol::{Lane, Request, SimId};

use crate::cluster::{Cluster, full_size};
use crate::costs::Flow;
use crate::network::Transfer;
use crate::storm::Storm;

const MIN_SENDERS: usize = 4;
const MAX_BATCHES_PER_SENDER: usize = 75;
const BATCHES_IN_FLIGHT: usize = 8;
/// A batch is late after this many times the usual latency.
const HEDGE_IN_LATENCIES: u32 = 3;
const FIRST_LATENCY: Duration = Duration::from_millis(700);
const AVOIDED_FOR: Duration = Duration::from_secs(20);

struct Sender {
    sim: SimId,
    home: usize,
    unsent: Vec<(String, Bytes)>,
    unacknowledged: BTreeSet<String>,
    /// A moving mean.
    latency: Duration,
    avoided_until: BTreeMap<usize, Duration>,
}

type Shared = Rc<RefCell<Sender>>;

impl Cluster {
    /// The machines of the clients that send a storm's batches.
    pub fn senders(&self, storm: &Storm) -> Vec<usize> {
        let count = storm.batches.div_ceil(MAX_BATCHES_PER_SENDER).max(MIN_SENDERS);
        (0..count).map(|sender| self.home(sender, count)).collect()
    }

    /// Sends a cycle's observations, and returns when the last is acknowledged.
    pub fn ingest(&mut self, sim: SimId, storm: &Storm, cycle: usize) {
        let (homes, mut senders) = (self.senders(storm), Vec::new());
        for (first, &home) in homes.iter().enumerate() {
            let batch = |index| (format!("{cycle}-{index}"), storm.batch(&mut self.rng));
            let unsent = Vec::from_iter((first..storm.batches).step_by(homes.len()).map(batch));
            let unacknowledged = unsent.iter().map(|(id, _)| id.clone()).collect();
            let (latency, avoided_until) = (FIRST_LATENCY, BTreeMap::new());
            let sender = Sender { sim, home, unsent, unacknowledged, latency, avoided_until };
            senders.push(Rc::new(RefCell::new(sender)));
            (0..BATCHES_IN_FLIGHT).for_each(|_| self.send_next(&senders[first]));
        }
        let is_done = |sender: &Shared| sender.borrow().unacknowledged.is_empty();
        self.until("the batches are in", |_| senders.iter().all(is_done));
    }

    fn send_next(&mut self, shared: &Shared) {
        let Some((id, rows)) = shared.borrow_mut().unsent.pop() else { return };
        let work_ns = full_size(rows.len()) * self.costs.client_ns;
        self.machines[shared.borrow().home].serve(self.now, Lane::Bulk, work_ns, &self.costs);
        self.send(shared.clone(), id, rows);
    }

    /// Sends a batch to one node, and to another if no acknowledgment has come in time.
    fn send(&mut self, shared: Shared, id: String, rows: Bytes) {
        let (now, sender) = (self.now, shared.borrow());
        let to = self.any_node(|it| sender.avoided_until.get(&it).is_none_or(|&end| end <= now));
        let (from, bytes) = (sender.home, full_size(rows.len()));
        let request = Request::Observe { sim: sender.sim, id: id.clone(), rows: rows.clone() };
        let (late, late_id) = (shared.clone(), id.clone());
        self.at(now + sender.latency * HEDGE_IN_LATENCIES, move |cluster| {
            if late.borrow().unacknowledged.contains(&late_id) {
                late.borrow_mut().avoided_until.insert(to, cluster.now + AVOIDED_FOR);
                cluster.send(late, late_id, rows);
            }
        });
        drop(sender);
        let reply = move |cluster: &mut Cluster, result: Result<_, _>| {
            if result.is_ok() && shared.borrow_mut().unacknowledged.remove(&id) {
                let latency = (shared.borrow().latency * 3 + (cluster.now - now)) / 4;
                shared.borrow_mut().latency = latency;
                cluster.send_next(&shared);
            }
        };
        let body = Transfer { from, to, lane: Lane::Bulk, flow: Flow::Input, bytes, call: None };
        self.transfer(body, move |cluster| cluster.request(to, request, Box::new(reply)));
    }
}
