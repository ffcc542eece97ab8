//! The replicated log, reduced to its contract. `stratus-consensus` simulates its own insides.
//!
//! An entry commits only while its leader reaches a majority of the voters. A leader that has lost
//! office may go on believing that it leads, and any prefix of what it proposed may still commit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use stratus_protocol::{Event, Ledger, Log, Term};

use crate::World;
use crate::check::Promise;
use crate::check::Settings;
use crate::ids::{HostId, ProcessId};

const ELECTION_TIMEOUT: Duration = Duration::from_millis(1200);

#[derive(Default)]
pub(crate) struct Consensus {
    pub log: Log,
    term: Term,
    /// Whether each voter still has the disk that it votes with.
    voters: BTreeMap<HostId, bool>,
    /// Those who believe that they lead. Only the one of the present term does.
    reigns: BTreeMap<Term, Reign>,
    /// Proposed in the present term, and not yet committed.
    pending: VecDeque<Bytes>,
    /// The voters that the present leader has asked for.
    wanted: BTreeSet<HostId>,
    election_at: Duration,
}

struct Reign {
    leader: ProcessId,
    /// When it will find out that it no longer leads, unless a majority confirms it first.
    ends_at: Duration,
    told_voters: Vec<SocketAddr>,
    told_seats: Vec<SocketAddr>,
}

impl Consensus {
    pub fn seat(&mut self, host: HostId) {
        self.voters.insert(host, true);
    }

    /// Its disk is no longer the one that it voted with.
    pub fn unseat(&mut self, host: HostId) {
        self.voters.entry(host).and_modify(|seated| *seated = false);
    }

    /// Whether a majority would be left if the disks of `hosts` were lost.
    pub fn survives(&self, hosts: &[HostId]) -> bool {
        self.seated().filter(|voter| !hosts.contains(voter)).count() > self.voters.len() / 2
    }

    /// Whether the voters are those that the leader wants, each with its disk.
    pub fn is_whole(&self) -> bool {
        self.voters.keys().eq(&self.wanted) && self.seated().count() == self.voters.len()
    }

    /// Whether it counts towards the size of a majority, with its disk or without.
    pub fn counts(&self, host: HostId) -> bool {
        self.voters.contains_key(&host)
    }

    pub fn seated(&self) -> impl Iterator<Item = HostId> {
        self.voters.iter().filter(|(_, seated)| **seated).map(|(&voter, _)| voter)
    }
}

impl World {
    /// The host whose node leads in the present term.
    pub fn leader(&self) -> Option<HostId> {
        self.consensus.reigns.get(&self.consensus.term).map(|reign| reign.leader.host)
    }

    /// Has some voter that can do so take office, whatever the state of the leader.
    pub fn elect(&mut self) {
        self.elect_among(self.consensus.seated().collect());
    }

    pub(crate) fn propose(&mut self, term: Term, entry: Bytes) {
        if term != self.consensus.term {
            self.marks.insert("a deposed leader proposed");
            return;
        }
        self.consensus.pending.push_back(entry);
        let delay = self.about(self.pace.message * 2 + self.pace.flush / 2);
        self.after(delay, move |world| world.replicate(term));
    }

    /// Five voters may become fewer only once one of them has been drained, removed or replaced.
    pub(crate) fn want_voters(&mut self, leader: ProcessId, term: Term, wanted: &[SocketAddr]) {
        if term != self.consensus.term {
            return;
        }
        self.consensus.wanted = wanted.iter().copied().map(HostId::at).collect();
        let seats = self.consensus.reigns.get(&term).map_or(Vec::new(), |it| it.told_seats.clone());
        let has_five = |ledger: &Ledger| {
            ledger.has_machines(5, |member| member.is_enrolled() && seats.contains(&member.address))
        };
        // The leader may not have heard of the newest entries, but its replica is older still.
        if wanted.len() < 5 && has_five(self.ledger()) {
            let knew = self.process(leader).is_some_and(|it| has_five(&it.node.ledger()));
            Promise::Durable.require(!knew, format_args!("five voters are to become {wanted:?}"));
        }
    }

    pub(crate) fn hand_over(&mut self, from: ProcessId) {
        if self.confirmed_leader() == Some(from) {
            let Consensus { wanted, .. } = &self.consensus;
            let others = self.consensus.seated().filter(|&voter| voter != from.host);
            let ready: Vec<_> = others.filter(|&voter| self.linked(from.host, voter)).collect();
            let staying: Vec<_> = ready.iter().copied().filter(|it| wanted.contains(it)).collect();
            self.elect_among(if staying.is_empty() { ready } else { staying });
        }
    }

    pub(crate) fn suspect_leader(&mut self, host: HostId) {
        if self[host].process.is_none() && self.leader().is_none_or(|leader| leader == host) {
            self.consensus.election_at = self.now;
        }
    }

    pub(crate) fn tend_consensus(&mut self) {
        if let Some(leader) = self.confirmed_leader() {
            self.consensus.election_at = self.now + ELECTION_TIMEOUT;
            self.reconfigure(leader);
        } else if self.now >= self.consensus.election_at {
            self.elect();
        }
        self.end_reigns();
        for voter in self.consensus.seated().collect::<Vec<_>>() {
            let leader = self.leader().filter(|&leader| self.linked(voter, leader));
            let hint = leader.map(HostId::address);
            if let Some(process) = self[voter].process.as_mut().filter(|it| it.leader_hint != hint)
            {
                process.leader_hint = hint;
                let id = process.id;
                self.tell(id, Event::LeaderIs(hint));
            }
        }
    }

    fn has_majority(&self, host: HostId) -> bool {
        let reached = self.consensus.seated().filter(|&voter| self.linked(host, voter));
        reached.count() > self.consensus.voters.len() / 2
    }

    fn confirmed_leader(&self) -> Option<ProcessId> {
        let leader = self.consensus.reigns.get(&self.consensus.term)?.leader;
        (self.awake(leader.host) == Some(leader) && self.has_majority(leader.host))
            .then_some(leader)
    }

    fn replicate(&mut self, term: Term) {
        if term != self.consensus.term {
            return;
        }
        match self.confirmed_leader() {
            Some(leader) => {
                let entry = self.consensus.pending.pop_front().expect("each entry has one turn");
                self.commit(entry.clone());
                self.tell(leader, Event::Applied(entry));
            }
            None => self.after(Duration::from_millis(100), move |world| world.replicate(term)),
        }
    }

    fn commit(&mut self, entry: Bytes) {
        if self.tracing {
            self.trace(format_args!("log: {}", stratus_protocol::inspect::describe_entry(&entry)));
        }
        let settings = Settings::of(self.ledger());
        let applied = self.consensus.log.apply(entry);
        assert!(applied.is_ok(), "the leader's ledger differs from the voters'");
        self.oracle.calls.check(&settings, &Settings::of(self.ledger()));
        self.check_entry();
    }

    fn elect_among(&mut self, mut candidates: Vec<HostId>) {
        candidates.retain(|&candidate| self.has_majority(candidate));
        let Some(leader) = self.pick(candidates).and_then(|host| self.awake(host)) else { return };
        let pending = std::mem::take(&mut self.consensus.pending);
        let surviving = self.rng.usize(..=pending.len());
        if !pending.is_empty() {
            self.marks.insert(if surviving > 0 {
                "a proposal was late"
            } else {
                "a proposal was lost"
            });
        }
        pending.into_iter().take(surviving).for_each(|entry| self.commit(entry));
        let earlier = self.consensus.reigns.extract_if(.., |_, reign| reign.leader == leader);
        if earlier.count() > 0 {
            self.tell(leader, Event::Deposed);
        }
        self.consensus.term.0 += 1;
        self.consensus.wanted.clear();
        self.consensus.election_at = self.now + ELECTION_TIMEOUT;
        let (term, ends_at) = (self.consensus.term, self.now + ELECTION_TIMEOUT);
        let (told_voters, told_seats) = Default::default();
        self.consensus.reigns.insert(term, Reign { leader, ends_at, told_voters, told_seats });
        self.tell(leader, Event::Leading { term, snapshot: self.consensus.log.snapshot() });
    }

    /// A leader that is cut off takes its time to find out. One that hears its successor does not.
    fn end_reigns(&mut self) {
        let confirmed = self.confirmed_leader();
        for (term, mut reign) in std::mem::take(&mut self.consensus.reigns) {
            if Some(reign.leader) == confirmed {
                reign.ends_at = self.now + self.between(1000..8000);
            } else if self.process(reign.leader).is_none() {
                continue;
            } else if self.now >= reign.ends_at
                || confirmed.is_some_and(|new| self.linked(new.host, reign.leader.host))
            {
                self.tell(reign.leader, Event::Deposed);
                continue;
            }
            self.consensus.reigns.insert(term, reign);
        }
    }

    /// The wanted voters come into force a little after the new ones, and a majority of them all,
    /// can be reached.
    fn reconfigure(&mut self, leader: ProcessId) {
        let wanted = self.consensus.wanted.clone();
        let (reached, silent): (Vec<_>, Vec<_>) =
            wanted.iter().partition(|&&voter| self.linked(leader.host, voter));
        let can_change =
            reached.len() > silent.len() && silent.iter().all(|&it| self.consensus.counts(it));
        if can_change && self.one_in(3) {
            reached.into_iter().for_each(|voter| self.consensus.seat(voter));
            if !wanted.contains(&leader.host) {
                return self.hand_over(leader);
            }
            self.consensus.voters.retain(|voter, _| wanted.contains(voter));
        }
        let answering = self.consensus.seated().filter(|&voter| self.linked(leader.host, voter));
        let voters: Vec<_> = answering.map(HostId::address).collect();
        let seats: Vec<_> = self.consensus.voters.keys().copied().map(HostId::address).collect();
        let reign = self.consensus.reigns.get_mut(&self.consensus.term).expect("it leads");
        let told_voters = std::mem::replace(&mut reign.told_voters, voters.clone());
        if std::mem::replace(&mut reign.told_seats, seats.clone()) != seats {
            self.tell(leader, Event::Seats(seats));
        }
        if told_voters != voters {
            self.tell(leader, Event::Voters(voters));
        }
    }
}

impl fmt::Display for Consensus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let leader = self.reigns.get(&self.term).map(|reign| reign.leader.to_string());
        write!(f, "led by {leader:?}, voters {:?}, wanted {:?}", self.voters, self.wanted)
    }
}
