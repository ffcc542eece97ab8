//! A model of the replicated log's contract. `stratus-consensus` has its own simulation.
//!
//! An entry commits only while its leader reaches a majority of the voters. A replaced leader may
//! still believe that it leads, and any prefix of its proposals may still commit. A voter that
//! stays silent becomes a learner, which is still configured but counts in no majority. Three
//! of five voters that may be in one rack are a trio, which is no majority by itself. The voter
//! that was silent beside it counts only as a fourth.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use stratus_protocol::ledger::{Decision, Entry, Member, NodeHealth};
use stratus_protocol::{
    ConfiguredVoter, Event, Ledger, Log, NodeId, OwnVoter, Term, VoterId, WantedVoter,
};

use crate::World;
use crate::check::Leased;
use crate::check::Promise;
use crate::check::Settings;
use crate::ids::{HostId, ProcessId};

const ELECTION_TIMEOUT: Duration = Duration::from_millis(1200);
const DEMOTION_TIMEOUT: Duration = Duration::from_secs(8);
const DEMOTION_TO_A_PAIR_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) const MAX_VOTERS: usize = 7;

#[derive(Clone, Default)]
pub(crate) struct Consensus {
    pub log: Log,
    term: Term,
    voters: BTreeMap<HostId, Voter>,
    /// The nodes that believe they lead, by term. Only the leader of the present term does.
    leaderships: BTreeMap<Term, Leadership>,
    /// The entries proposed in the present term, and not yet committed.
    pending: VecDeque<Bytes>,
    /// The voters that the present leader has asked for.
    wanted: Vec<WantedVoter>,
    min_voters: usize,
    racks: BTreeSet<BTreeSet<String>>,
    /// The voters that share two votes, if any do.
    trio: Vec<HostId>,
    /// The voter outside the trio that was silent last.
    reserve: Option<HostId>,
    election_at: Duration,
    /// The last time at which there was no leader, or faults may have kept a node from it.
    pub leaderless_at: Duration,
    /// Whether the operator has declared the voters lost that have no disks. That helps only if
    /// neither they nor the others are a majority.
    pub are_losses_declared: bool,
    /// How many machines may lose their disks at once, by `docs/guarantees.md`.
    pub max_lost_disks: usize,
}

#[derive(Clone)]
struct Voter {
    /// Whether the voter still has the disk that it votes with.
    has_disk: bool,
    /// The address at which a leader last found the voter.
    address: SocketAddr,
    /// Since when the leaders have missed it.
    silent_since: Option<Duration>,
    is_demoted: bool,
}

#[derive(Clone)]
struct Leadership {
    leader: ProcessId,
    /// When the leader will step down, unless a majority confirms it first.
    ends_at: Duration,
    told_voters: Vec<SocketAddr>,
    told_configured: Vec<ConfiguredVoter>,
    told_votes: usize,
}

impl Consensus {
    pub fn add_voter(&mut self, host: HostId, address: SocketAddr) {
        let voter = Voter { has_disk: true, address, silent_since: None, is_demoted: false };
        self.voters.insert(host, voter);
    }

    /// Restores `backup` in a new term, which invalidates events scheduled for earlier terms.
    pub fn restore(&mut self, backup: Consensus) {
        *self = Consensus { term: Term(self.term.0 + 1), ..backup };
    }

    /// Begins a cluster with `log`, whose only voter is `founder`.
    pub fn refound(&mut self, log: Log, founder: HostId, address: SocketAddr) {
        *self = Consensus { log, ..Consensus::default() };
        self.add_voter(founder, address);
    }

    /// Records that `host` no longer has the disk that it voted with.
    pub fn lose_disk(&mut self, host: HostId) {
        self.voters.entry(host).and_modify(|voter| voter.has_disk = false);
    }

    /// Whether a majority would be left if the disks of `hosts` were lost.
    pub fn survives(&self, hosts: &[HostId]) -> bool {
        self.is_majority(|host, it| it.has_disk && !hosts.contains(&host))
    }

    fn is_majority(&self, counts: impl Fn(HostId, &Voter) -> bool) -> bool {
        let is_full_vote = |host, it: &Voter| Some(host) != self.reserve && counts(host, it);
        2 * self.count_votes(is_full_vote) > self.all_votes()
            && self.count_votes(|host, it| !self.trio.contains(&host) && counts(host, it)) > 0
    }

    fn count_votes(&self, counts: impl Fn(HostId, &Voter) -> bool) -> usize {
        self.voters.iter().filter(|&(&host, it)| !it.is_demoted && counts(host, it)).count()
    }

    fn all_votes(&self) -> usize {
        self.count_votes(|_, _| true)
    }

    /// Whether the voters are those that the leader wants, each with its disk or else demoted.
    pub fn is_whole(&self) -> bool {
        self.is_as_wanted() && !self.has_lost_voter()
    }

    pub fn is_as_wanted(&self) -> bool {
        self.wanted.iter().map(|it| it.address).eq(self.configured())
    }

    pub fn has_lost_voter(&self) -> bool {
        self.voters.values().any(|voter| !voter.has_disk && !voter.is_demoted)
    }

    fn configured(&self) -> Vec<SocketAddr> {
        let mut configured = Vec::from_iter(self.voters.values().map(|voter| voter.address));
        configured.sort_unstable();
        configured
    }

    /// Updates `max_lost_disks`. A limit applies once the cluster's status has shown all its
    /// voters. Only a drain or a removal lowers the limit.
    fn review_limit(&mut self, enrolled_before: &[NodeId]) {
        let ledger = self.log.ledger();
        let limit = |machines: usize| [0, 0, 1, 1, 1, 2, 2, 2][machines];
        if enrolled_before.iter().any(|&node| ledger.member(node).health == NodeHealth::Gone) {
            self.max_lost_disks = 0;
        }
        let shown =
            count_machines(ledger, |it| it.may_vote() && ledger.voters.contains(&it.address));
        let enrolled = count_machines(ledger, |it| !it.draining);
        self.max_lost_disks = self.max_lost_disks.max(limit(shown)).min(limit(enrolled));
    }

    /// Whether `host` is a configured voter, with or without its disk.
    pub fn counts(&self, host: HostId) -> bool {
        self.voters.contains_key(&host)
    }

    /// Whether a configured voter has the disk of `host`, or has lost it and is still at `address`.
    pub fn has_voter_on(&self, host: HostId, address: SocketAddr) -> bool {
        self.voters.get(&host).is_some_and(|it| it.has_disk || it.address == address)
    }

    pub fn voters_with_disks(&self) -> impl Iterator<Item = HostId> {
        self.voters.iter().filter(|(_, voter)| voter.has_disk).map(|(&host, _)| host)
    }
}

fn voter_id(host: HostId) -> VoterId {
    VoterId(host.0 as u128)
}

/// The number of machines with a member that `counts`, capped at the seats for voters.
fn count_machines(ledger: &Ledger, counts: impl Fn(&Member) -> bool) -> usize {
    let machines = ledger.members.iter().filter(|it| counts(it)).map(|it| &it.machine);
    machines.collect::<BTreeSet<_>>().len().min(seats_in_racks(ledger, &counts))
}

/// How many of the members that `count` may vote. Only labels lower that, or thirds of three machines
/// or more, and `scenarios/racks.rs` checks by how much.
pub(crate) fn seats_in_racks(ledger: &Ledger, counts: impl Fn(&Member) -> bool) -> usize {
    let is_limited =
        ledger.do_labels_count() || ledger.has_enrolled(9) && !thirds_seat_all(ledger, &counts);
    if is_limited { ledger.voters_for(counts) } else { MAX_VOTERS }
}

/// Whether seven machines that `count` can vote with no more than three in any third of the names,
/// without taking a seat from those that stay.
fn thirds_seat_all(ledger: &Ledger, counts: impl Fn(&Member) -> bool) -> bool {
    let mut machines = BTreeMap::<_, Option<bool>>::new();
    for member in ledger.members.holders() {
        let stays = machines.entry((member.machine.len(), &member.machine)).or_default();
        *stays = (*stays).max(counts(member).then(|| member.may_vote()));
    }
    let places = |stays| machines.values().positions(move |&it| it == Some(stays));
    let fit = |seats: &[usize]| {
        let mut fours = seats.iter().sorted().tuple_windows();
        fours.all(|(first, _, _, last)| last - first >= machines.len() / 3)
    };
    let fill = |mut seats: Vec<usize>| {
        for place in places(true) {
            if seats.len() < MAX_VOTERS && fit(&[&seats[..], &[place]].concat()) {
                seats.push(place);
            }
        }
        seats.len()
    };
    let mut others = places(false).combinations(MAX_VOTERS - fill(Vec::new()));
    others.any(|seats| fit(&seats) && fill(seats) == MAX_VOTERS)
}

impl World {
    /// The host whose node leads in the present term.
    pub fn leader(&self) -> Option<HostId> {
        self.consensus
            .leaderships
            .get(&self.consensus.term)
            .map(|leadership| leadership.leader.host)
    }

    /// How many voters are configured, including those that do not respond.
    pub fn configured_voters(&self) -> usize {
        self.consensus.voters.len()
    }

    /// The hosts that have a vote, including those that do not respond.
    pub fn voting_hosts(&self) -> Vec<HostId> {
        let voters = self.consensus.voters.iter().filter(|(_, it)| !it.is_demoted);
        voters.map(|(&host, _)| host).collect()
    }

    /// Whether the voters on `hosts` could commit with no other.
    pub fn are_majority(&self, hosts: &[HostId]) -> bool {
        self.consensus.is_majority(|host, _| hosts.contains(&host))
    }

    /// Why the status says that a rack cannot be lost, if it does.
    pub fn rack_risk(&self) -> Option<String> {
        self.ledger().rack_risk(self.consensus.all_votes())
    }

    /// Makes the voter's log on `host` unwritable, while its store works. Its voter stops.
    pub fn block_log(&mut self, host: HostId) {
        self[host].is_log_unwritable = true;
        self.consensus.lose_disk(host);
    }

    /// Lets the voters go on without those that have no disks, as `stratus declare-lost` does.
    pub fn declare_losses(&mut self) {
        self.consensus.are_losses_declared = true;
    }

    /// Elects an eligible voter, even if the present leader is healthy.
    pub fn elect(&mut self) {
        self.elect_among(self.consensus.voters_with_disks().collect());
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

    /// Confirms the leader of `term`, once it reaches a majority that is in no later term.
    pub(crate) fn confirm(&mut self, term: Term, serial: u64) {
        if term != self.consensus.term {
            self.marks.insert("a deposed leader asked for a confirmation");
            return;
        }
        let delay = self.about(self.pace.message * 2);
        self.after(delay, move |world| match world.confirmed_leader() {
            _ if term != world.consensus.term => {}
            Some(leader) => world.tell(leader, Event::Confirmed(serial)),
            None => world.after(Duration::from_millis(100), move |it| it.confirm(term, serial)),
        });
    }

    /// Sets the wanted voters, and checks that there are as many as the enrolled machines require.
    /// A machine that is down need not be added, and one that drains counts while its data is needed.
    pub(crate) fn want_voters(
        &mut self,
        leader: ProcessId,
        term: Term,
        wanted: &[WantedVoter],
        (min_voters, racks): (usize, BTreeSet<BTreeSet<String>>),
    ) {
        if term != self.consensus.term {
            return;
        }
        (self.consensus.wanted, self.consensus.min_voters) = (wanted.to_vec(), min_voters);
        self.consensus.racks = racks;
        let configured = self
            .consensus
            .leaderships
            .get(&term)
            .map_or(Vec::new(), |it| it.told_configured.clone());
        let is_too_few = |ledger: &Ledger| {
            let is_leaving =
                |it: &Member| it.draining && it.is_alive() && ledger.is_dispensable(it.id);
            let enrolled = count_machines(ledger, |it| !is_leaving(it));
            let is_configured = |it: &Member| {
                it.health != NodeHealth::Gone
                    && configured.iter().any(|voter| voter.address == it.address)
            };
            // Another machine's voter may have moved to the address of a machine that has none.
            let has_no_voter = |it: &Member| {
                let has_its_member = |machine: &String| {
                    let mut own = ledger.members.iter().filter(|other| other.machine == *machine);
                    own.any(|other| other.address == it.address || !other.is_alive())
                };
                let has_successor_at = |at: SocketAddr| {
                    let mut own = ledger.members.iter().filter(|other| other.machine == it.machine);
                    own.any(|other| other.address == at && other.is_alive())
                };
                !it.is_alive()
                    && configured.iter().all(|ConfiguredVoter { address: at, machine, .. }| {
                        (machine.as_ref() != Some(&it.machine) || has_successor_at(*at))
                            && (*at != it.address || machine.as_ref().is_some_and(has_its_member))
                    })
            };
            let has_seat = |it: &Member| it.may_vote() || is_configured(it) && !has_no_voter(it);
            let floor = if enrolled >= 5 { 4 } else { 2 };
            // A drain does not wait for a recruit that cannot vote.
            let is_excused = |it: &Member| {
                is_leaving(it)
                    || self[HostId::of(it)].is_log_unwritable
                        && ledger.members.iter().any(is_leaving)
            };
            min_voters < floor
                || wanted.len() < count_machines(ledger, |it| has_seat(it) && !is_excused(it))
                || wanted.len() < floor.min(count_machines(ledger, has_seat))
        };
        // The leader's ledger may be stale, so blame it only for what its ledger shows.
        if is_too_few(self.ledger()) {
            let process = self[leader.host].process.as_ref().filter(|it| it.id == leader);
            let knew = process.is_some_and(|it| is_too_few(&it.node.ledger()));
            Promise::Durable.require(!knew, format_args!("the voters are to be only {wanted:?}"));
        }
    }

    pub(crate) fn hand_over(&mut self, from: ProcessId, preferred: &[SocketAddr]) {
        if self.confirmed_leader() == Some(from) {
            let wanted = &self.consensus.wanted;
            let is_wanted =
                |host: &HostId| wanted.iter().any(|it| it.address == self[*host].address);
            let others = self.consensus.voters_with_disks().filter(|&voter| voter != from.host);
            let mut ready: Vec<_> = others.filter(|&voter| self.linked(from.host, voter)).collect();
            let is_preferred = |host: &HostId| preferred.contains(&self[*host].address);
            if ready.iter().any(is_preferred) {
                ready.retain(is_preferred);
            }
            let staying: Vec<_> = ready.iter().copied().filter(is_wanted).collect();
            self.elect_among(if staying.is_empty() { ready } else { staying });
        }
    }

    pub(crate) fn suspect_leader(&mut self, host: HostId) {
        if self[host].process.is_none() && self.leader().is_none_or(|leader| leader == host) {
            self.consensus.election_at = self.now;
        }
    }

    pub(crate) fn tend_consensus(&mut self) {
        if self.clients.active || self.confirmed_leader().is_none() {
            self.consensus.leaderless_at = self.now;
        }
        self.note_contacts(self.confirmed_leader());
        if let Some(leader) = self.confirmed_leader() {
            self.consensus.election_at = self.now + ELECTION_TIMEOUT;
            self.reconfigure(leader);
        } else if self.now >= self.consensus.election_at {
            self.elect();
        }
        self.end_leaderships();
        self.tell_own_voters();
        for voter in self.consensus.voters_with_disks().collect::<Vec<_>>() {
            let leader = self.leader().filter(|&leader| self.linked(leader, voter));
            let hint = leader.map(|leader| self[leader].address);
            if let Some(process) = self[voter].process.as_mut().filter(|it| it.leader_hint != hint)
            {
                process.leader_hint = hint;
                let id = process.id;
                self.tell(id, Event::LeaderIs(hint));
            }
        }
    }

    /// Tells the nodes that are leaving which voters they have. No others use that.
    fn tell_own_voters(&mut self) {
        for host in (0..self.hosts.len()).map(HostId) {
            let has_voter = self.consensus.voters.get(&host).is_some_and(|it| it.has_disk);
            let own = if has_voter { OwnVoter::Is(voter_id(host)) } else { OwnVoter::None };
            let is_leaving = self[host].leaving;
            if let Some(process) = self[host].process.as_mut().filter(|_| is_leaving)
                && std::mem::replace(&mut process.own_voter, own) != own
            {
                let id = process.id;
                self.tell(id, Event::OwnVoter(own));
            }
        }
    }

    fn has_majority(&self, host: HostId) -> bool {
        let consensus = &self.consensus;
        let is_reached = |voter, it: &Voter| it.has_disk && self.linked(host, voter);
        let has_all_survivors = || {
            consensus.count_votes(|voter, it| it.has_disk && !is_reached(voter, it)) == 0
                && !consensus.is_majority(|_, it| !it.has_disk)
        };
        consensus.voters.get(&host).is_none_or(|it| !it.is_demoted)
            && (consensus.is_majority(is_reached)
                || consensus.are_losses_declared && has_all_survivors())
    }

    fn confirmed_leader(&self) -> Option<ProcessId> {
        let leader = self.consensus.leaderships.get(&self.consensus.term)?.leader;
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
        let enrolled = self.ledger().members.iter().filter(|it| !it.draining).map(|it| it.id);
        let enrolled = Vec::from_iter(enrolled);
        let decoded = Entry::decode(&entry).expect("the log holds only valid entries");
        self.check_surplus(&decoded);
        let has_moves = decoded.decisions.iter().any(|it| matches!(it, Decision::Move(..)));
        self.marks.extend(has_moves.then_some("a block moved in an open iteration"));
        let (granted, leased) = (self.granted_runs(&decoded), Leased::of(self.ledger()));
        let applied = self.consensus.log.apply(entry);
        assert!(applied.is_ok(), "the leader's ledger differs from the voters'");
        self.consensus.review_limit(&enrolled);
        let stopped = self.check_entry();
        self.oracle.calls.check(&settings, &Settings::of(self.ledger()), &stopped);
        self.check_granted_runs(granted);
        self.check_leases(&leased, &decoded);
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
        let earlier =
            self.consensus.leaderships.extract_if(.., |_, leadership| leadership.leader == leader);
        if earlier.count() > 0 {
            self.tell(leader, Event::LostLeadership);
        }
        self.consensus.term.0 += 1;
        self.consensus.wanted.clear();
        self.consensus.election_at = self.now + ELECTION_TIMEOUT;
        let (term, ends_at) = (self.consensus.term, self.now + ELECTION_TIMEOUT);
        let (told_voters, told_configured, told_votes) = Default::default();
        self.consensus
            .leaderships
            .insert(term, Leadership { leader, ends_at, told_voters, told_configured, told_votes });
        self.tell(leader, Event::Leading { term, snapshot: self.consensus.log.snapshot() });
    }

    /// Ends stale leaderships: slowly if partitioned, and at once on contact with the successor.
    fn end_leaderships(&mut self) {
        let confirmed = self.confirmed_leader();
        for (term, mut leadership) in std::mem::take(&mut self.consensus.leaderships) {
            if Some(leadership.leader) == confirmed {
                leadership.ends_at = self.now + self.between(1000..8000);
            } else if self.process(leadership.leader).is_none() {
                continue;
            } else if self.now >= leadership.ends_at
                || confirmed.is_some_and(|new| self.linked(new.host, leadership.leader.host))
            {
                self.tell(leadership.leader, Event::LostLeadership);
                continue;
            }
            self.consensus.leaderships.insert(term, leadership);
        }
    }

    /// Demotes the voters that have been silent for long. Those that answer are added again.
    fn demote_silent_voters(&mut self) {
        let (now, consensus) = (self.now, &self.consensus);
        let floor = if consensus.wanted.is_empty() { usize::MAX } else { consensus.min_voters };
        let rest = consensus.count_votes(|_, it| it.silent_since.is_none());
        let timeout = if rest > 2 { DEMOTION_TIMEOUT } else { DEMOTION_TO_A_PAIR_TIMEOUT };
        let mut spare = consensus.all_votes().saturating_sub(floor);
        for voter in self.consensus.voters.values_mut().filter(|it| !it.is_demoted) {
            if now >= *voter.silent_since.get_or_insert(now) + timeout && spare > 0 {
                (voter.is_demoted, spare) = (true, spare - 1);
            }
        }
        self.fill_a_raised_floor(rest);
        self.balance_votes();
    }

    /// Gives a learner the fourth vote that five machines need, if three voters are `answering`.
    fn fill_a_raised_floor(&mut self, answering: usize) -> Option<()> {
        let (voting, Consensus { voters, wanted, min_voters, .. }) =
            (self.voting_hosts(), &self.consensus);
        ((answering, voting.len(), wanted.len().min(*min_voters)) == (3, 3, 4)).then_some(())?;
        let has_own_machine =
            |new: &&HostId| voting.iter().all(|&it| self[it].machine != self[**new].machine);
        let heir = *voters.keys().find(has_own_machine)?;
        self.consensus.voters.get_mut(&heir)?.is_demoted = false;
        Some(())
    }

    /// Gives learners their votes back, if that leaves no rack with most of the votes.
    fn balance_votes(&mut self) {
        for host in self.balanced(self.voting_hosts()).into_iter().flatten() {
            self.consensus.voters.entry(host).and_modify(|it| it.is_demoted = false);
        }
    }

    fn mark_trio(&mut self) {
        let mut others = self.voting_hosts();
        let trio = self.trio_among(&others);
        others.retain(|it| !trio.is_empty() && !trio.contains(it));
        let consensus = &mut self.consensus;
        let is_silent = |it: &HostId| consensus.voters[it].silent_since.is_some();
        let former = consensus.reserve.filter(|it| others.contains(it));
        consensus.reserve = former.into_iter().chain(others).find(is_silent).or(former);
        self.marks.extend(trio.first().map(|_| "three voters shared two votes"));
        consensus.trio = trio;
    }

    /// The three of five `voting` hosts that may be in one rack, unless other three may be too.
    fn trio_among(&self, voting: &[HostId]) -> Vec<HostId> {
        let inside = |rack: &BTreeSet<String>| {
            let is_inside = |it: &HostId| rack.contains(&format!("m{}", self[*it].machine));
            Vec::from_iter(voting.iter().copied().filter(is_inside))
        };
        let large = self.consensus.racks.iter().map(inside).filter(|it| it.len() > 2);
        let hosts = BTreeSet::from_iter(large.flatten());
        if (hosts.len(), voting.len()) == (3, 5) { Vec::from_iter(hosts) } else { Vec::new() }
    }

    /// `voting` with as many other members as leave no rack over two votes and over half.
    fn balanced(&self, mut voting: Vec<HostId>) -> Option<Vec<HostId>> {
        let most = |hosts: &[HostId]| {
            let names = || hosts.iter().map(|&it| format!("m{}", self[it].machine));
            let racks = self.consensus.racks.iter();
            racks.map(|rack| names().filter(|it| rack.contains(it)).count()).max().unwrap_or(0)
        };
        let limit = most(&voting);
        let suffice = |hosts: &[HostId]| {
            let trio = self.trio_among(hosts);
            let is_missed = |it: &HostId| {
                !trio.contains(it) && self.consensus.voters[it].silent_since.is_some()
            };
            limit <= (hosts.len() / 2).max(2) || !trio.is_empty() && hosts.iter().any(is_missed)
        };
        for &spare in self.consensus.voters.keys() {
            let padded = [&voting[..], &[spare]].concat();
            if !suffice(&voting) && !voting.contains(&spare) && most(&padded) == limit {
                voting = padded;
            }
        }
        suffice(&voting).then_some(voting)
    }

    /// Adds the wanted nodes that respond. Other voters are removed only while enough remain, and
    /// only if a majority of the new set responds.
    fn change_voters(&mut self, leader: ProcessId) {
        let Consensus { wanted, voters, .. } = &self.consensus;
        let answers = |host: HostId| self.linked(leader.host, host);
        let is_on = |host: HostId, machine: &str| format!("m{}", self[host].machine) == machine;
        let answering = |&WantedVoter { address, process, ref machine }: &WantedVoter| {
            let (host, process) = (self.host_at(address), process?);
            let is_named = self[host].process.as_ref().is_some_and(|it| it.number == process);
            let is_voter = voters.get(&host).is_some_and(|it| it.has_disk);
            let can_vote = is_voter || is_named && !self[host].is_log_unwritable;
            (answers(host) && is_on(host, machine) && can_vote).then_some(host)
        };
        let holder = |wanted: &WantedVoter| {
            let mut at_address = voters.iter().filter(|&(&host, it)| {
                it.address == wanted.address && is_on(host, &wanted.machine)
            });
            let unready = at_address.find(|&(&host, it)| !(answers(host) && it.has_disk));
            answering(wanted).or(unready.map(|(&host, _)| host))
        };
        let recruits = Vec::from_iter(wanted.iter().filter_map(answering));
        let filled = Vec::from_iter(wanted.iter().filter_map(holder));
        let is_filled = filled.len() == wanted.len();
        let is_leader_unwanted = is_filled && !filled.contains(&leader.host);
        let replaces = |new: HostId, old: HostId| {
            !self.consensus.counts(new)
                && !filled.contains(&old)
                && self[new].machine == self[old].machine
        };
        let staying = filled.iter().copied().filter(|&new| !replaces(new, leader.host));
        let mut target = BTreeSet::from_iter(staying.chain([leader.host]));
        let mut others = Vec::from_iter(voters.keys().copied());
        let is_replaced = |&old: &HostId| target.iter().any(|&new| replaces(new, old));
        let replaced = Vec::from_iter(others.extract_if(.., |old| is_replaced(old)));
        target.retain(|host| !replaced.contains(host));
        others.sort_by_key(|it| !(voters[it].has_disk && answers(*it)));
        let votes = |target: &BTreeSet<HostId>| {
            let is_demoted = |host| voters.get(host).is_some_and(|it| it.is_demoted);
            target.iter().filter(|host| recruits.contains(host) || !is_demoted(host)).count()
        };
        let floor = self.consensus.min_voters.min(wanted.len()).min(self.consensus.all_votes());
        for host in others {
            let is_needed = votes(&target) < floor && !voters[&host].is_demoted;
            if is_needed || target.len() < wanted.len().min(voters.len()) {
                target.insert(host);
            }
        }
        let is_ready =
            |host: &&HostId| answers(**host) && (recruits.contains(host) || voters[host].has_disk);
        let ready = Vec::from_iter(target.iter().filter(is_ready).copied());
        let has_enough = target.len() >= wanted.len().min(voters.len()) && votes(&target) >= floor;
        if 2 * ready.len() > votes(&target) && has_enough {
            self.check_one_vote_for_each_machine(&target);
            self.consensus.voters.retain(|voter, _| target.contains(voter));
            ready
                .into_iter()
                .for_each(|host| self.consensus.add_voter(host, self.hosts[host.0].address));
            self.balance_votes();
            if is_leader_unwanted {
                self.hand_over(leader, &[]);
            } else if is_filled {
                self.pass_a_vote_to_a_learner(leader.host, &filled);
            }
        }
    }

    /// Gives the vote of a host that is not `wanted` to a demoted one, if the rest are a majority.
    fn pass_a_vote_to_a_learner(&mut self, leader: HostId, wanted: &[HostId]) -> Option<()> {
        let (mut rest, voters) = (self.voting_hosts(), &self.consensus.voters);
        let is_ready = |host: HostId| voters[&host].has_disk && self.linked(leader, host);
        let unwanted = rest.iter().copied().filter(|it| !wanted.contains(it));
        let old = unwanted.min_by_key(|&it| is_ready(it))?;
        rest.retain(|&it| it != old);
        (2 * rest.iter().filter(|&&it| is_ready(it)).count() > rest.len() + 1).then_some(())?;
        let (&heir, _) = voters.iter().find(|&(&new, it)| {
            let has_own_machine = rest.iter().all(|&it| self[it].machine != self[new].machine);
            let after = [&rest[..], &[new]].concat();
            it.is_demoted
                && wanted.contains(&new)
                && !self.linked(leader, new)
                && has_own_machine
                && self.balanced(after.clone()) == Some(after)
        })?;
        self.consensus.voters.remove(&old);
        self.consensus.voters.get_mut(&heir)?.is_demoted = false;
        Some(())
    }

    /// Requires that no new voter of `target` joins a machine on which another one has its disk.
    fn check_one_vote_for_each_machine(&self, target: &BTreeSet<HostId>) {
        for &new in target.iter().filter(|&&it| !self.consensus.counts(it)) {
            let mut kept = self.consensus.voters_with_disks().filter(|it| target.contains(it));
            let other = kept.find(|&old| self[old].machine == self[new].machine);
            Promise::Durable
                .require(other.is_none(), format_args!("{new:?} is to vote beside {other:?}"));
        }
    }

    /// Moves the membership towards the wanted voters, a little after they are asked for.
    fn reconfigure(&mut self, leader: ProcessId) {
        let answering = |world: &World| {
            Vec::from_iter(
                world.consensus.voters_with_disks().filter(|&it| world.linked(leader.host, it)),
            )
        };
        for host in answering(self) {
            self.consensus.add_voter(host, self.hosts[host.0].address);
        }
        self.demote_silent_voters();
        if !self.consensus.wanted.is_empty() && self.one_in(3) {
            self.change_voters(leader);
        }
        if !self.consensus.wanted.is_empty() {
            self.mark_trio();
        }
        if self.confirmed_leader() != Some(leader) {
            return;
        }
        let voters = Vec::from_iter(answering(self).into_iter().map(|host| self[host].address));
        let located = |(&host, it): (&HostId, &Voter)| ConfiguredVoter {
            address: it.address,
            machine: Some(format!("m{}", self[host].machine)),
            id: voter_id(host),
        };
        let configured = Vec::from_iter(self.consensus.voters.iter().map(located));
        let votes = self.consensus.all_votes();
        let leadership =
            self.consensus.leaderships.get_mut(&self.consensus.term).expect("it leads");
        let told_voters = std::mem::replace(&mut leadership.told_voters, voters.clone());
        let told_votes = std::mem::replace(&mut leadership.told_votes, votes);
        let told_configured =
            std::mem::replace(&mut leadership.told_configured, configured.clone());
        if told_configured != configured || told_votes != votes {
            self.tell(leader, Event::ConfiguredVoters(configured, votes));
        }
        if told_voters != voters {
            self.tell(leader, Event::ReadyVoters(voters));
        }
    }
}

impl fmt::Display for Consensus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let leader =
            self.leaderships.get(&self.term).map(|leadership| leadership.leader.to_string());
        let voters =
            Vec::from_iter(self.voters.iter().map(|(id, it)| (id.0, it.has_disk, it.address)));
        write!(f, "led by {leader:?}, voters {voters:?}, wanted {:?}", self.wanted)
    }
}
