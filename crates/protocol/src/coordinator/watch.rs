//! Decides which nodes are late. A wrong verdict costs some repeated work, and never a result.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use stratus_planner::NodeId;

use super::flushes::Flushes;
use super::pace::Pace;
use super::patience::{self, Patience};
use super::quarrels::{Quarrel, Quarrels};
use super::ration::Ration;
use crate::ledger::{Cause, Decision, Member, Presence};
use crate::message::Report;
use crate::{Ledger, Time};

/// Time for every node to find a new leader.
const FIRST_GRACE: Duration = Duration::from_millis(700);
const FIRST_GRACE_PER_MEMBER: Duration = Duration::from_millis(3);
/// A node that has been silent for this long has its copies made again.
const DOWN_AFTER: Duration = Duration::from_secs(10);
const DOWN_AFTER_PER_MEMBER: Duration = Duration::from_millis(10);
/// A silent node keeps its place in the plan for this many graces.
const GRACES_TO_REPLAN: u32 = 3;
/// Whether a link or a disk is well again only shows under work. So a node is tried again after
/// this many graces, and so many times as long whenever it fails soon afterwards.
const GRACES_OF_PROBATION: u32 = 8;
const PROBATION_GROWTH: u32 = 4;
/// A node whose link is choked falls silent whenever it is given work. So one that does so this
/// soon after its last silence serves a probation too.
const SILENT_AGAIN: Duration = Duration::from_secs(10);
/// A node that has been up for this long can be blamed for a link that has failed for longer.
const SETTLED: Duration = Duration::from_secs(4);
const LONGEST_PROBATION: Duration = Duration::from_secs(120);

pub(super) struct Watch {
    /// The leader's own address, and since when it has led.
    own: SocketAddr,
    since: Time,
    last_look: Time,
    nodes: BTreeMap<NodeId, Watched>,
    patience: Patience,
    /// The usual time of an iteration, when one was last under way.
    iteration: Duration,
    pace: Pace,
    flushes: Flushes,
    ration: Ration,
    quarrels: Quarrels,
}

pub(super) struct Watched {
    /// Its last report, and when that came.
    pub report: Option<(Report, Time)>,
    /// When the next report is due.
    due: Time,
    /// Whether its connections have closed since its last report.
    vanished: bool,
    /// Its presence at the last look, and since when it has had it.
    presence: (Presence, Time),
    /// When its last silence ended.
    heard_again: Option<Time>,
    /// Why and until when it is kept from work, and for how long it was last.
    benched: Option<(Cause, Time)>,
    probation: Duration,
}

impl Watch {
    pub fn new(own: SocketAddr, now: Time) -> Watch {
        let (nodes, patience, pace, flushes, ration, quarrels) = Default::default();
        Watch {
            own,
            since: now,
            last_look: now,
            nodes,
            patience,
            iteration: Duration::from_secs(1),
            pace,
            flushes,
            ration,
            quarrels,
        }
    }

    pub fn heard(&mut self, report: Report, now: Time) {
        self.flushes.heard(&report, now);
        let watched = self.nodes.entry(report.from.0).or_insert_with(|| Watched::new(now));
        if watched.report.as_ref().is_some_and(|(old, _)| old.from == report.from) {
            self.patience.heard(report.from.0, now.saturating_sub(watched.due), now);
        }
        watched.due = now + report.next_in;
        watched.vanished = false;
        watched.report = Some((report, now));
    }

    pub fn vanished(&mut self, node: NodeId, now: Time) {
        self.nodes.entry(node).or_insert_with(|| Watched::new(now)).vanished = true;
    }

    pub fn reports(&self) -> impl Iterator<Item = &(Report, Time)> {
        self.nodes.values().filter_map(|watched| watched.report.as_ref())
    }

    /// The usual time of an iteration.
    pub fn iteration(&self) -> Duration {
        self.iteration
    }

    pub fn speed(&self, node: NodeId) -> f64 {
        self.pace.speed(node)
    }

    pub fn load(&self, node: NodeId) -> f64 {
        self.pace.load(node)
    }

    /// For how long a member has had its present presence.
    pub fn unchanged_for(&self, member: &Member, now: Time) -> Duration {
        let watched = self.nodes.get(&member.id).filter(|w| w.presence.0 == member.presence);
        watched.map_or(Duration::ZERO, |watched| now - watched.presence.1)
    }

    pub fn may_be_back_soon(&self, member: &Member, now: Time) -> bool {
        member.presence == Presence::Late(Cause::Silent)
            && !member.draining
            && self.nodes.get(&member.id).is_some_and(|watched| !watched.vanished)
            && self.unchanged_for(member, now) < self.grace() * GRACES_TO_REPLAN
    }

    /// The nodes in `outdone` cannot take steps that others can.
    pub fn judge(
        &mut self,
        ledger: &Ledger,
        outdone: &[NodeId],
        iteration: Option<Duration>,
        now: Time,
    ) -> Vec<Decision> {
        self.iteration = iteration.unwrap_or(self.iteration);
        self.keep_time(ledger, now);
        let reports = self.nodes.values().filter_map(|watched| watched.report.as_ref());
        self.pace.review(ledger, reports, self.iteration, now);
        let alive = || ledger.members.iter().filter(|member| member.is_alive());
        let backlog = self.backlog(ledger, now);
        let mut verdicts: Vec<(&Member, Presence)> =
            alive().map(|member| (member, self.verdict(ledger, member, backlog, now))).collect();
        self.spare_the_less_slow(&mut verdicts, now);
        if let Some(cut_off) = self.most_cut_off(ledger, now) {
            let verdict = verdicts.iter_mut().find(|(member, _)| member.id == cut_off);
            verdict
                .into_iter()
                .for_each(|(_, presence)| *presence = Presence::Late(Cause::Cut).max(*presence));
        }
        let laggard = self.flushes.laggard(ledger, self.iteration);
        laggard.into_iter().for_each(|node| self.pace.write_off(node));
        let holds_up = |node| laggard == Some(node) || outdone.contains(&node);
        for (_, presence) in verdicts.iter_mut().filter(|(member, _)| holds_up(member.id)) {
            *presence = Presence::Late(Cause::Slow).max(*presence);
        }
        keep_enough_machines(ledger, &mut verdicts);
        verdicts.retain(|(member, presence)| member.presence != *presence);
        let decide = |(member, presence): (&Member, Presence)| {
            tracing::info!(node = member.id.0, machine = member.machine, ?presence, "presence");
            Decision::Presence(member.id, presence)
        };
        verdicts.into_iter().map(decide).collect()
    }

    fn spare_the_less_slow(&mut self, verdicts: &mut [(&Member, Presence)], now: Time) {
        let (slow, members) = (Presence::Late(Cause::Slow), verdicts.len());
        let benched = verdicts.iter().filter(|(member, _)| member.presence == slow).count();
        let is_new = |it: &&mut (&Member, _)| it.0.presence == Presence::Up && it.1 == slow;
        let mut new: Vec<_> = verdicts.iter_mut().filter(is_new).collect();
        new.sort_by(|a, b| self.speed(a.0.id).total_cmp(&self.speed(b.0.id)));
        let granted = self.ration.grant(new.len(), benched, members, now);
        new.into_iter().skip(granted).for_each(|(_, presence)| *presence = Presence::Up);
    }

    fn keep_time(&mut self, ledger: &Ledger, now: Time) {
        // Time in which this node was not looking is not held against the others.
        let blind = (now - self.last_look).saturating_sub(super::TICK * 2);
        self.last_look = now;
        let probation = (self.grace() * GRACES_OF_PROBATION).min(LONGEST_PROBATION);
        let first_due = (self.since + FIRST_GRACE_PER_MEMBER * ledger.members.alive() as u32)
            .max(now)
            + FIRST_GRACE;
        let is_room_scarce = ledger.are_most_disks_full();
        for member in ledger.members.iter().filter(|member| member.is_alive()) {
            let watched = self.nodes.entry(member.id).or_insert_with(|| Watched::new(first_due));
            let stale = |(report, _): &mut (Report, Time)| report.from.1 != member.incarnation;
            if watched.report.take_if(stale).is_some() {
                (watched.due, watched.vanished) = (first_due, false);
            }
            watched.due = (watched.due + blind).min(watched.due.max(now));
            let is_new = watched.presence.0 == Presence::Down;
            if watched.note(member.presence, probation, now) {
                self.pace.disturb(ledger, now);
            }
            // Were a new leader to serve a probation of its own making, it would hand over at once.
            watched.benched.take_if(|_| is_new && member.address == self.own);
            // Where room is scarce, benching a disk that has some only fills the others sooner.
            watched.benched.take_if(|(cause, _)| *cause == Cause::Disk && is_room_scarce);
            // A stutter shows without work, so its end needs no waiting for.
            watched
                .benched
                .take_if(|(cause, _)| *cause == Cause::Slow && self.pace.stutters(member.id));
        }
        self.nodes.retain(|&node, _| ledger.member(node).is_alive());
        self.flushes.forget_dead(ledger);
        self.patience.review(now);
    }

    fn grace(&self) -> Duration {
        self.patience.grace(self.iteration)
    }

    fn backlog(&self, ledger: &Ledger, now: Time) -> Duration {
        let working = self.nodes.iter().filter(|(node, _)| ledger.member(**node).works());
        let overdue = working.filter_map(|(_, watched)| now.checked_sub(watched.due));
        patience::backlog(overdue.collect(), self.nodes.len())
    }

    fn verdict(&self, ledger: &Ledger, member: &Member, backlog: Duration, now: Time) -> Presence {
        let watched = &self.nodes[&member.id];
        let overdue = now.saturating_sub(watched.due);
        if overdue > DOWN_AFTER + DOWN_AFTER_PER_MEMBER * ledger.members.alive() as u32 {
            return Presence::Down;
        }
        let excuse = if member.presence == Presence::Up { backlog } else { Duration::ZERO };
        if watched.vanished || overdue > self.grace() + excuse {
            return Presence::Late(Cause::Silent);
        }
        let Some((report, _)) = &watched.report else { return member.presence };
        match watched.benched {
            _ if !report.disk_works => Presence::Late(Cause::Disk),
            // A disk that works again is on probation like a slow one: it is used if it is needed.
            Some((cause, until)) if now < until => Presence::Late(cause.max(Cause::Slow)),
            // New work would wait behind the writes for which it was benched.
            Some(_) if self.flushes.is_writing(member.id) => Presence::Late(Cause::Slow),
            _ if self.pace.is_slow(member.id) => Presence::Late(Cause::Slow),
            _ => Presence::Up,
        }
    }

    fn most_cut_off(&mut self, ledger: &Ledger, now: Time) -> Option<NodeId> {
        let mut quarrels = Vec::new();
        for (report, at) in self.reports() {
            for &(other, lasted) in &report.unreachable {
                // A node that had stopped or restarted meanwhile was not cut off.
                let was_up = |node: NodeId| {
                    self.nodes.get(&node).is_some_and(|watched| {
                        let heard_since = watched
                            .report
                            .as_ref()
                            .is_some_and(|(_, heard)| *heard + self.grace() >= *at);
                        ledger.member(node).presence == Presence::Up
                            && now >= watched.presence.1 + lasted.min(SETTLED)
                            && heard_since
                    })
                };
                if was_up(other) && was_up(report.from.0) {
                    quarrels.push(Quarrel { between: [report.from.0, other], lasted });
                }
            }
        }
        let times_late = |node| ledger.member(node).times_late;
        self.quarrels.culprit(&quarrels, self.nodes.len(), times_late, now)
    }
}

impl Watched {
    fn new(due: Time) -> Watched {
        Watched {
            report: None,
            due,
            vanished: false,
            presence: (Presence::Down, Time::ZERO),
            heard_again: None,
            benched: None,
            probation: Duration::ZERO,
        }
    }

    /// Takes in its presence by the ledger, and says whether that has changed.
    fn note(&mut self, presence: Presence, first_probation: Duration, now: Time) -> bool {
        let (was, since) = self.presence;
        if presence == was {
            return false;
        }
        // A new leader, too, starts a probation for whoever it finds late.
        let is_serving = self.benched.is_some_and(|(_, until)| now < until);
        let is_silent_again = self.heard_again.is_some_and(|then| now < then + SILENT_AGAIN);
        if was == Presence::Late(Cause::Silent) {
            self.heard_again = Some(now);
        }
        if let Presence::Late(cause) = presence
            && (cause != Cause::Silent || is_silent_again)
            && !is_serving
        {
            let relapsed = now < since + LONGEST_PROBATION / 4;
            let longer = if relapsed { self.probation * PROBATION_GROWTH } else { Duration::ZERO };
            self.probation = longer.clamp(first_probation, LONGEST_PROBATION);
            let cause = if cause == Cause::Silent { Cause::Slow } else { cause };
            self.benched = Some((cause, now + self.probation));
        }
        self.benched.take_if(|_| presence == Presence::Up);
        self.presence = (presence, now);
        was != Presence::Down
    }
}

/// A slow or half-reachable node is better than none, when two copies cannot be made without it.
/// A slow one is also needed for a third: without that no anchor expires, and the disks fill.
fn keep_enough_machines(ledger: &Ledger, verdicts: &mut [(&Member, Presence)]) {
    let copies = if ledger.has_machines(4, Member::is_enrolled) { 3 } else { 2 };
    for (cause, wanted) in [(Cause::Slow, copies), (Cause::Cut, 2)] {
        let up = verdicts
            .iter()
            .filter(|(member, presence)| *presence == Presence::Up && !member.draining);
        let mut seen = BTreeSet::new();
        if up.filter(|(member, _)| seen.insert(member.machine_id)).nth(wanted - 1).is_some() {
            return;
        }
        let excused =
            verdicts.iter_mut().filter(|(_, presence)| *presence == Presence::Late(cause));
        excused.for_each(|(_, presence)| *presence = Presence::Up);
    }
}
