//! The benchmark's clients. Each runs on one of the machines, and shares its core and its link.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use stratus_grid::Region;
use stratus_protocol::{Error, Lane, Reader, Request, Response, SimId};

use crate::cluster::Cluster;
use crate::costs::Flow;
use crate::network::Transfer;
use crate::storm::CELL_BYTES;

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
        let (machine, mut retry) = (self.any_node(|_| true), request.clone());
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

    /// Leases the newest commit, reads `region`, and releases the lease.
    pub fn read(&mut self, sim: SimId, home: usize, region: Region, latencies: Latencies) {
        let (due, reader) = (self.now, Reader(self.rng.u64(..)));
        let pin = Request::Pin { sim, iteration: None, reader: Some(reader), user: None };
        self.persist(pin, move |cluster, response| {
            let Response::Iteration(iteration) = response else { panic!("{response:?}") };
            let read = Request::Read { sim, iteration, region, field: None, if_stored: true };
            cluster.persist(read, move |cluster, _| {
                let (from, bytes) =
                    (cluster.any_node(|_| true), (region.volume() * CELL_BYTES) as f64);
                let (lane, flow) = (Lane::Halo, Flow::Read);
                let body = Transfer { from, to: home, lane, flow, bytes, call: None };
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
    pub fn any_node(&mut self, is_wanted: impl Fn(usize) -> bool) -> usize {
        let nodes = self.machines.len();
        let first = self.rng.usize(..nodes);
        let works = |&machine: &usize| {
            let id = self.processes[machine].as_ref().and_then(|process| process.node);
            is_wanted(machine) && id.is_some_and(|id| self.ledger().member(id).works())
        };
        (first..first + nodes).map(|machine| machine % nodes).find(works).unwrap_or(first)
    }
}
