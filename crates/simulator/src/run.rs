//! One seed's run: a random cluster, clients and faults, then healing and the final checks.

use std::collections::BTreeSet;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use stratus_protocol::ledger::{Member, RelayConfig, is_one_rack};
use stratus_protocol::{Error, Ledger, Name, Request, SimId, StateId};

use crate::check::Promise;
use crate::client::is_for_lack_of_space;
use crate::consensus::seats_in_racks;
use crate::nemesis::{
    Nemesis, afflict, afflict_network, afflict_rack, change_members, choose_rack,
    depose_leaders_until_down, staying_machines,
};
use crate::wrong_bits::TrustedStepWasWrong;
use crate::{WITNESS_MACHINE, World};

/// An idle period that is longer than any time for which a node caches data.
const QUIET: Duration = Duration::from_secs(70);
/// The size to which the operator enlarges the disks. All the clients' work fits.
const AMPLE_BYTES: u64 = 1 << 34;

/// A run in which every promise was kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The rare code paths that the run reached.
    pub marks: BTreeSet<&'static str>,
    /// A hash of the run, which differs between runs that behaved differently.
    pub fingerprint: u64,
}

/// A run in which a promise was broken, or a node panicked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The seed, which replays the run.
    pub seed: u64,
    /// The simulated time.
    pub at: Duration,
    /// What went wrong.
    pub message: String,
}

/// What is done for a cluster once its faults have ended.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Operator {
    /// Enlarges full disks, and removes destroyed machines if too few others are left.
    Strict,
    /// Also ends the waits that are known issues.
    Helpful,
}

/// Runs one seed, printing every event and effect if `tracing`.
pub fn simulate(seed: u64, tracing: bool) -> Result<Report, Violation> {
    simulate_sparing(seed, tracing, Vec::new())
}

/// Runs one seed without its wrong steps in the iterations `spared`.
fn simulate_sparing(seed: u64, tracing: bool, spared: Vec<StateId>) -> Result<Report, Violation> {
    let mut world = World::new(seed);
    world.tracing = tracing;
    world.marks.extend(spared.first().map(|_| "a wrong step was its block's only result"));
    world.oracle.wrong_bits.spared = spared.clone();
    let outcome = catch_unwind(AssertUnwindSafe(|| world.live_through_faults(seed)));
    let report = Report { marks: std::mem::take(&mut world.marks), fingerprint: world.fingerprint };
    let Err(panic) = outcome else { return Ok(report) };
    if let Some(&TrustedStepWasWrong(state)) = panic.downcast_ref() {
        return simulate_sparing(seed, tracing, [spared, vec![state]].concat());
    }
    let message = panic.downcast_ref::<&str>().map(|text| text.to_string());
    let message = message.or(panic.downcast_ref::<String>().cloned()).unwrap_or_default();
    let violation = Violation { seed, at: world.now, message };
    // A node that panicked may do so again if it is dropped.
    std::mem::forget(world);
    Err(violation)
}

impl World {
    fn live_through_faults(&mut self, seed: u64) {
        let (is_rescued, has_labels) = (seed % 8 == 3, seed % 5 == 1);
        let usual = [2, 3, 3, 4, 5, 5, 6, 7][self.rng.usize(..8)] + 2 * usize::from(has_labels);
        let has_reliefs = seed % 13 < 4;
        let usual = if has_reliefs { usual.max(4) } else { usual };
        let machines = if self.one_in(40) { self.rng.usize(9..20) } else { usual };
        let extra: Vec<_> = (0..self.rng.u32(..3)).map(|_| self.rng.usize(..machines)).collect();
        if !self.one_in(4) {
            let group_size = [3, 4, 20][self.rng.usize(..3)];
            self.relays = RelayConfig { group_size, min_members: 0 };
        }
        let has_witness = seed % 10 == 6 || seed % 40 == 17;
        if has_labels {
            self.draw_racks(machines, if has_witness && seed % 30 != 16 { 2 } else { 5 });
        }
        if seed % 3 == 1 {
            let rates = Vec::from_iter((0..machines).map(|_| 10 << self.rng.u32(..12)));
            self.meter_links(&rates);
            self.oracle.wrong_bits.is_twin_due = true;
        }
        self.oracle.wrong_bits.is_flip_due = seed % 4 == 2;
        if has_reliefs {
            self.prepare_for_reliefs();
        }
        self.has_quick_runs = seed % 11 > 5 && !has_reliefs;
        self.found((0..machines).chain(extra).chain(has_witness.then_some(WITNESS_MACHINE)));
        if has_reliefs {
            self.run_at_changing_speeds();
        } else if self.has_quick_runs {
            self.cancel_in_quick_succession();
        }
        self.clients.sets_batches_aside = seed % 7 < 2;
        self.start_clients();
        let (calm, storm) = (self.between(10..5120), self.between(5000..40_000));
        self.pass(calm);
        if self.one_in(6) {
            self.abandon_a_history();
        } else if is_rescued {
            self.rescue_from_an_earlier_ledger();
        }
        if self.one_in(4) {
            self.start_archiving();
        }
        self.race_forks();
        Nemesis::new(self).rage(self, storm);
        self.recover();
        if self.one_in(8) {
            self.replay_wrongly();
        }
        if seed % 6 == 5 {
            self.break_a_processor();
        }
        if staying_machines(self, &[]) == 4 {
            self.lose_more_than_is_survived();
        } else if self.one_in(8) {
            // Nothing expires until a room that was destroyed is given up.
            if self.ledger().is_a_room_out() {
                self.remove_destroyed_machines(usize::MAX, Operator::Helpful);
            }
            self.break_leased_chains();
        }
    }

    /// Loses two disks of four machines, which is more than is promised. The cluster may stop, but
    /// the checkers still allow no wrong bit and no false acknowledgment.
    fn lose_more_than_is_survived(&mut self) {
        self.start_clients();
        let (calm, storm) = (self.between(640..5120), self.between(5000..20_000));
        self.pass(calm);
        Nemesis::reckless(self).rage(self, storm);
        self.heal();
        self.pass(Duration::from_secs(20));
    }

    /// Heals every fault. Then requires that no data is lost, that work continues even with one
    /// broken node, and that nothing is left after everything is deleted.
    pub fn recover(&mut self) {
        self.recover_with(Operator::Helpful);
    }

    /// Like [`World::recover`], but nobody gives seeds, declares a loss, or removes the former node
    /// of a host that still runs. Each of those stands in for a known issue, on which this fails.
    pub fn recover_unaided(&mut self) {
        self.recover_with(Operator::Strict);
    }

    fn recover_with(&mut self, operator: Operator) {
        self.trace(format_args!("healing"));
        (self.clients.active, self.clients.has_operator) = (false, true);
        self.every(Duration::from_secs(1), World::notice_paused_runs);
        self.heal();
        self.consensus.are_losses_declared = operator == Operator::Helpful;
        while staying_machines(self, &[]) < 2 {
            self.add_host(self.hosts.len() + 20);
        }
        self.until("every node is ready or has left", |world| {
            if operator == Operator::Helpful {
                world.hosts().into_iter().for_each(|host| world.reintroduce(host));
            }
            world.hosts().into_iter().all(|host| world.is_ready(host))
        });
        self.until("the last requests have ended", |world| world.clients.are_idle());
        self.restart_faulty_nodes();
        // Two machines cannot make a third copy, which batches and drains wait for.
        self.remove_destroyed_machines(3, operator);
        self.until("every drain has ended", |world| {
            world.hosts().into_iter().all(|host| world.is_ready(host) && !world.is_draining(host))
        });
        self.clear_hardware_failures();
        self.exercise_all();
        self.miscompute_as_a_twin();
        self.restart_faulty_nodes();
        self.await_repair();
        self.check_disk_accounts();
        self.run_with_flipped_bits();
        self.remove_destroyed_machines(5, operator);
        self.until("lost voters are replaced", |world| world.are_voters_in_place());
        self.consensus.are_losses_declared = false;
        self.hear_from_every_node();
        if staying_machines(self, &[]) >= 3 {
            self.perhaps_begin_work();
            let mut hosts = self.hosts();
            hosts.retain(|&it| !self.is_alone_outside_a_rack(it));
            let victims = [self.pick(hosts.clone()), self.leader().filter(|it| hosts.contains(it))];
            let victim = self.pick(victims).flatten().unwrap_or(hosts[0]);
            self.clients.shunned = vec![victim];
            afflict(self, victim);
            self.exercise_all();
            self.clients.shunned.clear();
            self.heal();
            self.hear_from_every_node();
            if self.rng.bool() {
                self.work_through_a_partial_partition();
            }
        }
        self.work_without_a_rack(operator);
        loop {
            self.simulations().into_iter().for_each(|sim| drop(self.call(Request::Delete { sim })));
            self.pass(QUIET);
            // A create request can take effect long after its client has given up.
            if self.simulations().is_empty() {
                return self.check_nothing_is_left();
            }
        }
    }

    /// Whether all that may vote do so. If a lost machine must keep its vote, the others must
    /// outlast any one more failure that leaves two racks.
    fn are_voters_in_place(&self) -> bool {
        let may_fail = |it| self.consensus.survives(&[it]) || self.is_alone_outside_a_rack(it);
        self.has_all_its_voters()
            || self.racks_need_a_lost_voter()
                && self.consensus.is_as_wanted()
                && self
                    .voters_beyond_the_seats()
                    .is_some_and(|third_of_a_rack| third_of_a_rack <= 1)
                && self.hosts().into_iter().all(may_fail)
    }

    /// Whether all other machines that run may be in one rack, since the rest are lost. Nothing can
    /// be confirmed without `host` then.
    fn is_alone_outside_a_rack(&self, host: crate::HostId) -> bool {
        let staying = self.ledger().members.iter().filter(|it| it.is_staying());
        if !self.is_witness(host) && is_one_rack(staying) {
            return false;
        }
        let machine = format!("m{}", self[host].machine);
        let others =
            self.ledger().members.iter().filter(|it| it.is_staying() && it.machine != machine);
        let others = Vec::from_iter(others);
        let racks = Ledger::racks_among(&others);
        racks.iter().any(|rack| others.iter().all(|it| rack.contains(&it.machine)))
    }

    /// Whether a lost machine must keep its vote: the racks that are left have no seat for the fourth
    /// vote, or one of them would have most votes.
    fn racks_need_a_lost_voter(&self) -> bool {
        let (ledger, seats) = (self.ledger(), seats_in_racks(self.ledger(), Member::may_vote));
        let votes = |it: &&Member| it.may_vote() && ledger.voters.contains(&it.address);
        let voters = Vec::from_iter(ledger.members.iter().filter(votes).map(|it| it.id));
        seats < ledger.min_voters(|_| true)
            || seats < seats_in_racks(ledger, |_| true) && ledger.is_lopsided(&voters)
    }

    /// Requires batches, commits and reads while a fault of the network lasts.
    fn work_through_a_partial_partition(&mut self) {
        self.await_repair();
        self.until("the voters are in place", |world| world.are_voters_in_place());
        self.perhaps_begin_work();
        self.clients.shunned = afflict_network(self);
        let commits = self.ledger().commits;
        self.exercise_all();
        let has_committed = self.ledger().commits > commits;
        self.marks.extend(has_committed.then_some("work went on during a partial partition"));
        self.clients.shunned.clear();
        self.heal();
        self.hear_from_every_node();
    }

    /// Requires batches, commits, reads and repair while a whole rack is away or destroyed.
    fn work_without_a_rack(&mut self, operator: Operator) {
        if choose_rack(self).is_none() {
            return;
        }
        // A machine that is destroyed and still enrolled counts when racks are judged by name.
        self.remove_destroyed_machines(usize::MAX, operator);
        self.await_repair();
        let has_changed = self.rng.bool() && change_members(self);
        let Some(rack) = choose_rack(self) else { return };
        // After a change, the rack goes as soon as the status says that it can.
        self.until("the rack can be lost", |world| {
            world.pass(Duration::from_millis(20));
            has_changed && world.rack_risk().is_none()
                || world.has_all_its_voters()
                    && world.consensus.survives(&rack)
                    && world.is_repaired()
                    && world.values_in_one_rack().iter().all(|it| matches!(it, Name::Block(_)))
        });
        self.perhaps_begin_work();
        afflict_rack(self, &rack);
        if self.one_in(3) {
            depose_leaders_until_down(self, &rack);
        }
        self.clients.shunned = rack;
        self.exercise_all();
        self.await_repair();
        self.perhaps_begin_work();
        self.clients.shunned.clear();
        self.heal();
        self.hear_from_every_node();
    }

    /// Half of the time, starts runs and leaves them under way, so that a fault interrupts them.
    fn perhaps_begin_work(&mut self) {
        if self.rng.bool() {
            return;
        }
        for sim in self.simulations() {
            let Ok(until) = self.ledger().simulation(sim).map(|it| it.until) else { continue };
            let until = until + (1 << self.rng.u32(..5));
            drop(self.call(Request::Run { sim, until }));
        }
        (0..self.rng.u32(..1000)).for_each(|_| self.step());
    }

    /// A host that has both a new disk and a new address looks like a second node of its machine,
    /// so only the operator knows that its old node will never return. That node needs no removal
    /// while its machine has a host. The same holds for a node that was down when another disk
    /// moved to its machine, and so is listed under the label that this disk has left.
    fn is_destroyed(&self, member: &Member, operator: Operator) -> bool {
        let host = &self[crate::HostId::of(member)];
        let has_new_disk = host.disk_id().is_some_and(|disk| disk != member.disk);
        let has_its_label = |machine: usize| format!("m{machine}") == member.machine;
        let is_elsewhere = host.address != member.address || !has_its_label(host.machine);
        let stays = |&it: &crate::HostId| has_its_label(self[it].machine) && !self[it].leaving;
        let is_abandoned = has_new_disk && is_elsewhere && !self.hosts().iter().any(stays);
        host.retired || is_abandoned && operator == Operator::Helpful
    }

    /// Removes destroyed machines, as an operator would, if fewer than `needed` machines are left.
    /// Until then the cluster does not accept fewer voters or copies.
    fn remove_destroyed_machines(&mut self, needed: usize, operator: Operator) {
        let destroyed = |world: &World| {
            world
                .ledger()
                .members
                .iter()
                .find(|it| world.is_destroyed(it, operator))
                .map(|it| it.id)
        };
        while let Some(node) = destroyed(self).filter(|_| staying_machines(self, &[]) < needed) {
            self.until("it is missed", |world| {
                destroyed(world) != Some(node) || !world.ledger().member(node).is_reachable()
            });
            drop(self.call(Request::Remove { node }));
        }
    }

    /// Handles a refusal for lack of disk space, which lasts until an operator enlarges the disks.
    pub(crate) fn lacks_space(&mut self) {
        self.marks.insert("new work was refused for lack of space");
        if self.clients.has_operator {
            self.pace.disk_bytes = AMPLE_BYTES;
        }
    }

    /// Detects runs and third copies that wait for disk space, which only the status shows.
    fn notice_paused_runs(&mut self) {
        let ledger = self.ledger();
        let mut due = ledger.simulations.values().filter(|sim| sim.committed < Some(sim.until));
        if due.any(|sim| ledger.check_space_to_run(sim).is_err())
            || !ledger.copies_without_room().is_empty()
        {
            self.lacks_space();
        }
    }

    /// Waits until what cannot be recomputed has all its copies again.
    pub fn await_repair(&mut self) {
        for _ in 0..180 {
            if self.is_repaired() {
                return;
            }
            self.pass(Duration::from_secs(1));
        }
        Promise::Durable
            .broken(format_args!("copies were not rebuilt in {}", self.describe_ledger()));
    }

    /// Whether every machine has one voter, up to seven, as far as its rack allows.
    pub fn has_all_its_voters(&self) -> bool {
        self.consensus.is_whole() && self.voters_beyond_the_seats() == Some(0)
    }

    /// It is `None` if a seat of the machines that stay is empty, or a machine has two voters.
    fn voters_beyond_the_seats(&self) -> Option<usize> {
        let machines: BTreeSet<_> = self.hosts().into_iter().map(|it| self[it].machine).collect();
        let expected = machines.len().min(seats_in_racks(self.ledger(), Member::may_vote));
        let voting: BTreeSet<_> =
            self.consensus.voters_with_disks().map(|it| self[it].machine).collect();
        let has_one_each = self.consensus.voters_with_disks().count() == voting.len();
        voting.len().checked_sub(expected).filter(|_| has_one_each)
    }

    /// Requires a response from every node, since client failover would hide a broken node.
    fn hear_from_every_node(&mut self) {
        for host in self.hosts() {
            self.until(&format!("{host} answers"), |world| {
                world.pass(Duration::from_millis(100));
                let reply = world.call_once(host, Request::Sync, Duration::from_secs(30));
                matches!(reply, Some(Ok(_))) || world[host].retired
            });
        }
    }

    fn exercise_all(&mut self) {
        for sim in self.simulations() {
            let were_small = self.ledger().members.iter().any(|it| it.disk_bytes < AMPLE_BYTES);
            let mut outcome = self.exercise(sim);
            // No client repeats a request that could never fit, but the operator has now been told.
            if were_small && outcome.as_ref().is_err_and(is_for_lack_of_space) {
                self.until("the disks are larger", |world| {
                    let mut working =
                        world.ledger().members.iter().filter(|it| it.is_schedulable());
                    working.all(|it| it.disk_bytes == world.pace.disk_bytes)
                });
                outcome = self.exercise(sim);
            }
            match outcome {
                Ok(()) | Err(Error::NotFound(_) | Error::Expired(_)) => {}
                Err(error) => Promise::Progress.broken(format_args!("{error:?} after healing")),
            }
        }
    }

    /// Restarts a node with new seeds, if the ledger does not have its address and its seeds lead to
    /// no member. Neither can then find the other.
    fn reintroduce(&mut self, host: crate::HostId) {
        let seeds_of_stranger = |host: crate::HostId| {
            let members = &self.ledger().members;
            let mut known = members.iter().chain(members.expelled());
            let is_known = known.any(|it| it.address == self[host].address);
            (!is_known).then_some(self[host].process.as_ref()?.seeds)
        };
        // A node's seeds are the first hosts by address, so a count describes all it can reach.
        let Some(mut reach) = seeds_of_stranger(host) else { return };
        let mut seeds = self.hosts();
        seeds.sort_by_key(|&seed| self[seed].address);
        for seed in seeds {
            if crate::HostId::at(self[seed].address).0 < reach {
                let Some(further) = seeds_of_stranger(seed) else { return };
                reach = reach.max(further);
            }
        }
        if reach < self.hosts.len() {
            self.kill(host);
            self.start(host);
        }
    }

    fn simulations(&self) -> Vec<SimId> {
        self.ledger().simulations.keys().copied().collect()
    }

    fn is_draining(&self, host: crate::HostId) -> bool {
        let mut members = self.ledger().members.iter().filter(|it| crate::HostId::of(it) == host);
        members.any(|member| member.draining && member.is_alive())
    }

    /// Takes a simulation further, and reads commits of every kind. The checkers judge the errors.
    fn exercise(&mut self, id: SimId) -> Result<(), Error> {
        self.finish_loading(id);
        let sim = self.ledger().simulation(id)?.clone();
        let batch = self.new_batch(&sim, 10);
        let assigned = self.one_in(3).then(|| self.new_assignment(&sim, 2, None));
        let assigning = assigned.map_or(Ok(()), |it| self.assign(id, &it).map(drop));
        if let Err(Error::NotFound(why)) = &assigning {
            Promise::Progress.require(self.ledger().simulation(id).is_err(), format_args!("{why}"));
        }
        match assigning.and_then(|()| self.call(batch)).and_then(|_| self.run(id, sim.until + 3)) {
            Ok(()) | Err(Error::Failed(_)) => {}
            Err(error) => return Err(error),
        }
        let sim = self.ledger().simulation(id)?.clone();
        let newest = sim.committed.unwrap_or(0);
        let any = self.rng.u64(newest.saturating_sub(sim.definition.retention)..=newest);
        for iteration in [newest, any].into_iter().chain(sim.durable_commits()) {
            drop(self.read(id, iteration));
        }
        self.call(Request::Commits { sim: id, from: 0, limit: u64::MAX })?;
        self.call(Request::Batches { sim: id, from: 0, limit: u64::MAX })?;
        for probe in sim.recorders.iter().map(|it| it.probe.name.clone()) {
            self.call(Request::Readings { sim: id, probe, from: 0, limit: u64::MAX })?;
        }
        // The simulation's first batch is the most likely to have been sealed.
        let first = self.oracle.batches(id).iter().min_by_key(|(_, ack)| ack.sequence);
        if let Some(batch) = first.map(|(batch, _)| batch.clone()) {
            match self.oracle.assignments.get(&batch).cloned() {
                Some(assigned) => self.assign(id, &assigned)?,
                None => self.book(
                    id,
                    &batch,
                    self.oracle.rows[&batch].to_vec(),
                    self.oracle.bookings[&batch],
                )?,
            };
        }
        Ok(())
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {} at {:.3} s: {}", self.seed, self.at.as_secs_f64(), self.message)
    }
}
