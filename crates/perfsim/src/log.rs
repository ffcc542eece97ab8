//! The replicated log, under a leader that never changes. An entry commits after one flush and one
//! round trip to the voters.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use stratus_protocol::ledger::{Decision, Entry};
use stratus_protocol::{Event, Lane, Ledger, Log, Term, inspect};

use crate::cluster::Cluster;
use crate::costs::Flow;
use stratus_simulator::HostId;

/// The machine that leads.
pub(super) const LEADER: usize = 0;

#[derive(Default)]
pub(super) struct Voters {
    pub wanted: Vec<SocketAddr>,
    /// How many plans the log has had.
    pub plans: usize,
    log: Log,
    /// The seats and the voters that answer, as the leader was last told them.
    told: [Vec<SocketAddr>; 2],
    last_commit_at: Duration,
}

impl Cluster {
    /// The ledger as of the newest entry.
    pub fn ledger(&self) -> &Ledger {
        self.voters.log.ledger()
    }

    pub fn elect(&mut self) {
        self.voters.wanted = vec![HostId(LEADER).address()];
        self.tell_leader(Event::Leading { term: Term(1), snapshot: self.voters.log.snapshot() });
        self.tell_leader(Event::LeaderIs(Some(HostId(LEADER).address())));
    }

    pub fn propose(&mut self, entry: Bytes) {
        let (costs, followers) = (&self.costs, self.voters.wanted.len() - 1);
        let each_ns = costs.transfer_ns(Flow::Control, entry.len() as f64) + costs.message_ns;
        let leader = &mut self.machines[LEADER];
        let sent_at = leader.serve(self.now, Lane::Control, followers as f64 * each_ns, costs);
        let commit_at = sent_at + Duration::from_secs_f64(2.0 * costs.latency_s + costs.flush_s);
        self.voters.last_commit_at = self.voters.last_commit_at.max(commit_at);
        self.at(self.voters.last_commit_at, move |cluster| cluster.commit(entry));
    }

    pub fn report_voters(&mut self) {
        let seats = self.voters.wanted.clone();
        let answers = |&address: &SocketAddr| {
            let machine = HostId::at(address).0;
            self.processes[machine].is_some() && !self.is_silent(machine)
        };
        let voters = Vec::from_iter(seats.iter().copied().filter(answers));
        let told = [seats.clone(), voters.clone()];
        if std::mem::replace(&mut self.voters.told, told) != self.voters.told {
            self.tell_leader(Event::Seats(seats));
            self.tell_leader(Event::Voters(voters));
        }
    }

    fn commit(&mut self, entry: Bytes) {
        let decisions = Entry::decode(&entry).expect("the leader made it").decisions;
        self.voters.plans += decisions.iter().filter(|it| matches!(it, Decision::Plan(..))).count();
        if self.tracing && !decisions.is_empty() {
            eprintln!("{:9.4} log: {}", self.now.as_secs_f64(), inspect::describe_entry(&entry));
        }
        self.voters.log.apply(entry.clone()).expect("the leader's ledger is the voters'");
        self.tell_leader(Event::Applied(entry));
    }

    fn tell_leader(&mut self, event: Event) {
        self.tell(self.id_on(LEADER).expect("the leader is never killed"), event);
    }
}
