//! Calls between nodes and from clients. Their bytes take links, and cores at both ends.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use stratus_protocol::inspect::Contents;
use stratus_protocol::{Error, Event, Lane, LinkError, Op, Request, Response, Ticket};

use crate::cluster::{Cluster, ProcessId, full_size};
use crate::costs::Flow;

/// How long a link goes unheard before it is given up.
const SILENCE: Duration = Duration::from_secs(3);
/// A client then tries another node.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
const CLIENT_RETRY: Duration = Duration::from_millis(100);
/// The traffic that the buffers of a link hold, which can be neither overtaken nor withdrawn.
const BUFFERED: Duration = Duration::from_millis(250);
/// The longest message that overtakes others.
const SHORT_BYTES: f64 = (64 << 10) as f64;

type Reply = Box<dyn FnOnce(&mut Cluster, Result<Response, Error>)>;

#[derive(Default)]
pub(super) struct Network {
    calls: BTreeMap<Ticket, Call>,
    tickets: HashMap<(ProcessId, Op), Ticket>,
    /// With the machine that each was sent to.
    requests: BTreeMap<Ticket, (usize, Reply)>,
    /// The machines that say nothing, from one time until another.
    silences: BTreeMap<usize, [Duration; 2]>,
    last_ticket: u64,
}

struct Call {
    from: ProcessId,
    op: Op,
    to: usize,
    lane: Lane,
    head: Bytes,
    asked_at: Duration,
    /// The process that has the question, until it answers.
    callee: Option<ProcessId>,
}

/// Bytes on their way between two machines.
#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub from: usize,
    pub to: usize,
    pub lane: Lane,
    pub flow: Flow,
    pub bytes: f64,
    /// The call that they are part of, if they pass between nodes.
    pub call: Option<Ticket>,
}

#[derive(Clone, Copy)]
enum End {
    Sender,
    Receiver,
}

impl Cluster {
    /// Sending, the two links and receiving overlap, so the slowest of the four sets the time.
    pub fn transfer(&mut self, transfer: Transfer, arrive: impl FnOnce(&mut Cluster) + 'static) {
        let Transfer { from, to, lane, flow, bytes, .. } = transfer;
        let work_ns = self.costs.transfer_ns(flow, bytes);
        let receive = move |cluster: &mut Cluster, last_byte_at: Duration| {
            let (now, receiver) = (cluster.now, &mut cluster.machines[to]);
            let received_at = receiver.incoming.reserve(now, lane, receiver.link_time(bytes));
            let received_at = received_at.max(receiver.serve(now, lane, work_ns, &cluster.costs));
            cluster.at(received_at.max(last_byte_at), arrive);
        };
        let send = move |cluster: &mut Cluster| {
            let (now, costs, sender) = (cluster.now, &cluster.costs, &mut cluster.machines[from]);
            *cluster.flows.entry(flow).or_default() += bytes;
            let time = sender.link_time(bytes);
            let sent_at = sender.outgoing.reserve(now, lane, time);
            let sent_at = sent_at.max(sender.serve(now, lane, work_ns, costs));
            let last_byte_at = sent_at + Duration::from_secs_f64(costs.latency_s);
            cluster.at(last_byte_at - time, move |cluster| {
                cluster.admit(transfer, End::Receiver, move |it| receive(it, last_byte_at));
            });
        };
        self.admit(transfer, End::Sender, send);
    }

    /// Holds a long message back until the link at one end has room for it. As on a real link, short
    /// messages overtake it meanwhile, and it is withdrawn if its call ends.
    fn admit(&mut self, transfer: Transfer, end: End, go: impl FnOnce(&mut Cluster) + 'static) {
        let queue = match end {
            End::Sender => &self.machines[transfer.from].outgoing,
            End::Receiver => &self.machines[transfer.to].incoming,
        };
        let room_at = queue.free_at(transfer.lane).saturating_sub(BUFFERED);
        if transfer.bytes <= SHORT_BYTES || room_at <= self.now {
            return go(self);
        }
        self.at(room_at, move |cluster| {
            if transfer.call.is_none_or(|it| cluster.network.calls.contains_key(&it)) {
                cluster.admit(transfer, end, go);
            }
        });
    }

    /// The flow and the full size of a message.
    fn weigh(&self, lane: Lane, parts: &[Bytes], cells: impl Fn() -> Contents) -> (Flow, f64) {
        let (head, body) = (parts[0].len() as f64, parts[1..].iter().map(Bytes::len).sum());
        if lane == Lane::Control {
            return (Flow::Control, head + body as f64);
        }
        let (flow, bytes) = self.costs.cell_bytes(&self.grid, &cells()).unwrap_or(match lane {
            _ if body == 0 => (Flow::Control, 0.0),
            Lane::Bulk => (Flow::Copy, full_size(body)),
            _ => (Flow::Observation, full_size(body)),
        });
        (flow, head + bytes)
    }

    pub fn ask(&mut self, from: ProcessId, op: Op, to: usize, lane: Lane, parts: &[Bytes]) {
        let (ticket, head, asked_at) = (self.new_ticket(), parts[0].clone(), self.now);
        let (flow, bytes) = self.weigh(lane, parts, || Contents::of_question(&head));
        self.network
            .calls
            .insert(ticket, Call { from, op, to, lane, head, asked_at, callee: None });
        self.network.tickets.insert((from, op), ticket);
        let (message, from) = (join(parts), from.machine);
        let send = move |cluster: &mut Cluster| {
            let question = Transfer { from, to, lane, flow, bytes, call: Some(ticket) };
            cluster.transfer(question, move |cluster| cluster.deliver(ticket, message));
        };
        match self.machines[from].connect(self.now, to, &self.costs) {
            ready_at if ready_at > self.now => self.at(ready_at, send),
            _ => send(self),
        }
    }

    fn deliver(&mut self, ticket: Ticket, message: Bytes) {
        let Some(to) = self.network.calls.get(&ticket).map(|call| call.to) else { return };
        if let Some(callee) = self.id_on(to) {
            self.network.calls.entry(ticket).and_modify(|call| call.callee = Some(callee));
            self.tell(callee, Event::Asked { ticket, message });
        } else if !self.is_silent(to) {
            self.end_call(ticket, Some(Err(LinkError::Closed)));
        }
    }

    pub fn answer(&mut self, ticket: Ticket, parts: &[Bytes]) {
        let Some(call) = self.network.calls.get_mut(&ticket) else { return };
        call.callee = None;
        let (from, to, lane, head) = (call.to, call.from.machine, call.lane, call.head.clone());
        let (flow, bytes) = self.weigh(lane, parts, || Contents::of_answer(&head, &parts[0]));
        let message = join(parts);
        let omitted_bytes = (bytes as usize).saturating_sub(message.len());
        let result = Some(Ok((message, omitted_bytes)));
        self.transfer(Transfer { from, to, lane, flow, bytes, call: Some(ticket) }, move |it| {
            it.end_call(ticket, result)
        });
    }

    pub fn cancel_call(&mut self, from: ProcessId, op: Op) {
        if let Some(&ticket) = self.network.tickets.get(&(from, op)) {
            self.end_call(ticket, None);
        }
    }

    /// Ends the node on `machine` and empties its disk. Its connections are closed, unless the
    /// machine has gone silent.
    pub fn kill(&mut self, machine: usize) {
        self.processes[machine] = None;
        if self.is_silent(machine) {
            return;
        }
        for ticket in self.calls_where(|call| call.to == machine || call.from.machine == machine) {
            self.end_call(ticket, Some(Err(LinkError::Closed)));
        }
        let requests = self.network.requests.iter().filter(|(_, (to, _))| *to == machine);
        Vec::from_iter(requests.map(|(&ticket, _)| ticket))
            .into_iter()
            .for_each(|it| self.fail(it));
    }

    /// Stops the process on `machine` for `time`.
    pub fn pause(&mut self, machine: usize, time: Duration) {
        self.machines[machine].pause(self.now, time);
        if time > SILENCE {
            self.network.silences.insert(machine, [self.now, self.now + time]);
        }
    }

    /// Takes `machine` away without a word.
    pub fn destroy(&mut self, machine: usize) {
        self.network.silences.insert(machine, [self.now, Duration::MAX]);
        self.kill(machine);
    }

    pub fn is_silent(&self, machine: usize) -> bool {
        self.network.silences.get(&machine).is_some_and(|&[_, until]| self.now < until)
    }

    pub fn end_silent_calls(&mut self) {
        let now = self.now;
        self.network.silences.retain(|_, &mut [_, until]| now < until);
        for (machine, [since, _]) in self.network.silences.clone() {
            let is_over = |call: &Call| {
                [call.to, call.from.machine].contains(&machine)
                    && now > since.max(call.asked_at) + SILENCE
            };
            for ticket in self.calls_where(is_over) {
                self.end_call(ticket, Some(Err(LinkError::Silent)));
            }
        }
    }

    /// Sends a client's request to `machine`, where it arrives at once.
    pub fn request(&mut self, machine: usize, request: Request, reply: Reply) {
        let ticket = self.new_ticket();
        self.network.requests.insert(ticket, (machine, reply));
        let Some(id) = self.id_on(machine) else { return self.fail(ticket) };
        self.tell(id, Event::Requested { ticket, request });
        self.at(self.now + CLIENT_TIMEOUT, move |cluster| cluster.fail(ticket));
    }

    pub fn respond(&mut self, ticket: Ticket, result: Result<Response, Error>) {
        if let Some((_, reply)) = self.network.requests.remove(&ticket) {
            let pause = if result.is_ok() { Duration::ZERO } else { CLIENT_RETRY };
            self.at(self.now + pause, move |cluster| reply(cluster, result));
        }
    }

    fn fail(&mut self, ticket: Ticket) {
        if let Some(id) = self.network.requests.get(&ticket).and_then(|it| self.id_on(it.0)) {
            self.tell(id, Event::Abandoned(ticket));
        }
        self.respond(ticket, Err(Error::Unavailable("the node did not answer".into())));
    }

    fn new_ticket(&mut self) -> Ticket {
        self.network.last_ticket += 1;
        Ticket(self.network.last_ticket)
    }

    fn calls_where(&self, wanted: impl Fn(&Call) -> bool) -> Vec<Ticket> {
        self.network.calls.iter().filter(|(_, call)| wanted(call)).map(|(&it, _)| it).collect()
    }

    fn end_call(&mut self, ticket: Ticket, result: Option<Result<(Bytes, usize), LinkError>>) {
        let Some(Call { from, op, callee, .. }) = self.network.calls.remove(&ticket) else {
            return;
        };
        self.network.tickets.remove(&(from, op));
        callee.into_iter().for_each(|callee| self.tell(callee, Event::Abandoned(ticket)));
        if let Some(result) = result {
            let omitted_bytes = result.as_ref().map_or(0, |it| it.1);
            self.tell(from, Event::Answered { op, result: result.map(|it| it.0), omitted_bytes });
        }
    }
}

fn join(parts: &[Bytes]) -> Bytes {
    if let [whole] = parts { whole.clone() } else { parts.concat().into() }
}
