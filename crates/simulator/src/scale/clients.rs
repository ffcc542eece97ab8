//! The benchmark's clients. Each runs on one of the machines, and shares its core and its link.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use stratus_grid::Region;
use stratus_protocol::{Error, Lane, Reader, Request, Response, SimId};

use super::cluster::{Cluster, full_size};
use super::costs::Flow;
use super::network::Transfer;
use super::storm::{CELL_BYTES, Storm};

const MIN_CLIENTS: usize = 4;
const MAX_BATCHES_PER_CLIENT: usize = 75;
const BATCHES_IN_FLIGHT: usize = 4;

/// The batches that one client has yet to send, with their ids.
type Backlog = Rc<RefCell<Vec<(String, Bytes)>>>;

/// Each read's latency, once it has ended.
pub(super) type Latencies = Rc<RefCell<Vec<Duration>>>;

impl Cluster {
    /// Sends a request to one node after another, until it succeeds. Like the real client, it renews
    /// a read's lease only if the first try fails.
    pub fn persist(
        &mut self,
        request: Request,
        then: impl FnOnce(&mut Cluster, Response) + 'static,
    ) {
        let (machine, mut retry) = (self.any_node(), request.clone());
        if let Request::Read { if_stored, .. } = &mut retry {
            *if_stored = false;
        }
        let reply = move |cluster: &mut Cluster, result| match result {
            Ok(response) => then(cluster, response),
            Err(Error::Invalid(why)) => panic!("a request was refused: {why}"),
            Err(_) => cluster.persist(retry, then),
        };
        self.request(machine, request, Box::new(reply));
    }

    /// Sends a cycle's observations, and returns when the last is acknowledged.
    pub fn ingest(&mut self, sim: SimId, storm: &Storm, cycle: usize) {
        let clients = storm.batches.div_ceil(MAX_BATCHES_PER_CLIENT).max(MIN_CLIENTS);
        let left = Rc::new(Cell::new(storm.batches));
        for client in 0..clients {
            let batch = |index| (format!("{cycle}-{index}"), storm.batch(&mut self.rng));
            let backlog = (client..storm.batches).step_by(clients).map(batch).collect();
            let (backlog, home) = (Rc::new(RefCell::new(backlog)), self.home(client, clients));
            (0..BATCHES_IN_FLIGHT)
                .for_each(|_| self.send(sim, home, backlog.clone(), left.clone()));
        }
        self.until("the batches are in", |_| left.get() == 0);
    }

    fn send(&mut self, sim: SimId, from: usize, backlog: Backlog, left: Rc<Cell<usize>>) {
        let Some((id, rows)) = backlog.borrow_mut().pop() else { return };
        let (to, lane, bytes) = (self.any_node(), Lane::Bulk, full_size(rows.len()));
        self.machines[from].serve(self.now, lane, bytes * self.costs.client_ns, &self.costs);
        let request = Request::Observe { sim, id: id.clone(), rows: rows.clone() };
        let reply = move |cluster: &mut Cluster, result: Result<_, _>| {
            match result {
                Ok(_) => left.update(|count| count - 1),
                Err(_) => backlog.borrow_mut().push((id, rows)),
            }
            cluster.send(sim, from, backlog, left);
        };
        self.transfer(Transfer { from, to, lane, flow: Flow::Input, bytes }, move |cluster| {
            cluster.request(to, request, Box::new(reply));
        });
    }

    /// Leases the newest commit, reads `region`, and releases the lease.
    pub fn read(&mut self, sim: SimId, home: usize, region: Region, latencies: Latencies) {
        let (due, reader) = (self.now, Reader(self.rng.u64(..)));
        let pin = Request::Pin { sim, iteration: None, reader: Some(reader), user: None };
        self.persist(pin, move |cluster, response| {
            let Response::Iteration(iteration) = response else { panic!("{response:?}") };
            let read = Request::Read { sim, iteration, region, field: None, if_stored: true };
            cluster.persist(read, move |cluster, _| {
                let (from, bytes) = (cluster.any_node(), (region.volume() * CELL_BYTES) as f64);
                let body = Transfer { from, to: home, lane: Lane::Halo, flow: Flow::Read, bytes };
                cluster.transfer(body, move |cluster| {
                    latencies.borrow_mut().push(cluster.now - due);
                    cluster.persist(Request::Release { sim, readers: [reader].into() }, |_, _| ());
                });
            });
        });
    }

    /// The machine of one of `count` clients. They are spread evenly.
    pub fn home(&self, client: usize, count: usize) -> usize {
        self.machines.len() - 1 - client * self.machines.len() / count
    }

    /// Clients avoid the nodes that the cluster has found absent or slow.
    fn any_node(&mut self) -> usize {
        let nodes = self.machines.len();
        let first = self.rng.usize(..nodes);
        let works = |&machine: &usize| {
            let id = self.processes[machine].as_ref().and_then(|process| process.node);
            id.is_some_and(|id| self.ledger().member(id).works())
        };
        (first..first + nodes).map(|machine| machine % nodes).find(works).unwrap_or(first)
    }
}
