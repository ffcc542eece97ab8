//! Chooses faults, their victims and their moments.
//!
//! Faults overlap freely, with one limit: no more disks are lost or damaged than the cluster has
//! promised to survive, counting from the last time that it had repaired everything. Only a
//! reckless nemesis passes that limit, and no progress is required after it.

mod links;
mod racks;
mod shrink;

use std::collections::BTreeSet;
use std::time::Duration;

use stratus_protocol::Request;
use stratus_store::{Failure, SimulatedDisk, Store};
use strum::{EnumIter, IntoEnumIterator};

use crate::host::Slowness;
use crate::ids::{CLUSTER, HostId, ProcessId};
use crate::{WITNESS_MACHINE, World};

pub(crate) use links::afflict_network;
pub(crate) use racks::{afflict_rack, change_members, choose_rack, depose_leaders_until_down};

pub(crate) const MAX_HOSTS: usize = 24;

/// A kind of fault. Reordering the variants changes what each seed does.
#[derive(Clone, Copy, Debug, EnumIter)]
enum Fault {
    Kill,
    PowerCut,
    Blackout,
    Pause,
    Election,
    Partition,
    OneWay,
    Flapping,
    Neighbours,
    Reset,
    EmptyDisk,
    OldDisk,
    ForeignDisk,
    MovedDisk,
    Destroy,
    Rot,
    FailingReads,
    FailingWrites,
    FullDisk,
    Slow,
    Clock,
    Starve,
    WrongBits,
    Join,
    Drain,
    Remove,
    Flood,
    EmptiedFolder,
    Exodus,
    Shrink,
    ForkRace,
    LateRequests,
    SwapAddresses,
    PartialPartition,
    TakenMemory,
    ReadErrors,
    HungReads,
    Hang,
    HungDisk,
    WrongStep,
    DrainBesideFaults,
    RackOutage,
    Relabel,
    PlannedStop,
}

pub(crate) struct Nemesis {
    /// The kinds of fault in this run. Using a subset makes those kinds overlap more often.
    repertoire: Vec<Fault>,
    /// The machines whose data has been harmed since everything was last repaired.
    damaged: BTreeSet<usize>,
    /// The time until which some disk fails its reads, and so counts as being damaged.
    harmful_until: Duration,
    backups: Vec<(HostId, SimulatedDisk)>,
    /// The one machine that may be starved. Timeouts on two would be blamed on the model.
    starvable: Option<usize>,
    /// Whether to damage two machines even if the cluster does not promise to survive that.
    is_reckless: bool,
}

/// Undoes a fault after a while, unless everything has been healed by then.
pub(crate) fn later(world: &mut World, undo: impl FnOnce(&mut World) + 'static) -> Duration {
    let delay = world.between(20..20_480);
    world.after(delay, |world| {
        if world.clients.active {
            undo(world);
        }
    });
    world.now + delay
}

impl Nemesis {
    pub fn new(world: &mut World) -> Nemesis {
        let odds = world.rng.u32(1..6);
        let mut repertoire: Vec<_> = Fault::iter().filter(|_| world.one_in(odds)).collect();
        repertoire.extend(world.pick(Fault::iter()));
        world.trace(format_args!("{:?} {repertoire:?}", world.pace));
        let (damaged, harmful_until, backups, starvable) = Default::default();
        Nemesis { repertoire, damaged, harmful_until, backups, starvable, is_reckless: false }
    }

    /// A nemesis that damages disks often, and two at once however small the cluster is.
    pub fn reckless(world: &mut World) -> Nemesis {
        use Fault::*;
        let mut nemesis = Nemesis { is_reckless: true, ..Nemesis::new(world) };
        nemesis.repertoire.extend([EmptyDisk, OldDisk, MovedDisk, Destroy, Rot, FailingReads]);
        nemesis
    }

    /// Injects faults repeatedly for `duration`.
    pub fn rage(&mut self, world: &mut World, duration: Duration) {
        let (end, max_gap_ms) = (world.now + duration, 640 << world.rng.u32(..5));
        while world.now < end {
            let gap = world.between(10..max_gap_ms);
            world.pass(gap);
            // Waiting for a number of events, not a time, puts most faults in busy periods.
            (0..world.rng.u32(..300)).for_each(|_| world.step());
            let wanted = world.ledger().copies_wanted();
            let is_limited = !self.damaged.is_empty() || world.oracle.disks.min_wanted < wanted;
            let is_over = world.now > self.harmful_until && !world.consensus.has_lost_voter();
            if is_limited && is_over && world.is_repaired() {
                self.damaged.clear();
                world.oracle.disks.min_wanted = wanted;
            }
            let any = world.pick(world.hosts()).expect("some host is left");
            if self.backups.len() < 40 {
                self.backups.push((any, world.back_up(any)));
            }
            let victims = [Some(any), Some(world.busy), world.leader()].into_iter().flatten();
            let victims: Vec<_> = victims.filter(|&host| !world[host].retired).collect();
            let (fault, host) = (world.pick(self.repertoire.clone()), world.pick(victims));
            if let Some((fault, host)) = fault.zip(host) {
                world.trace(format_args!("fault: {fault:?} at {host}"));
                self.strike(world, fault, host);
            }
        }
    }

    fn strike(&mut self, world: &mut World, fault: Fault, host: HostId) {
        use Fault::*;
        match fault {
            Kill | PowerCut | Blackout | Pause | Hang | Election => self.stop(world, fault, host),
            Partition | OneWay | Flapping | Neighbours => partition(world, fault, host),
            PartialPartition => links::strike(world, host),
            TakenMemory => {
                world.set_memory_taken(host, true);
                later(world, move |world| world.set_memory_taken(host, false));
            }
            WrongBits => world.recompute_wrongly(host),
            Reset => world.reset_connections(host),
            Exodus => exodus(world, host),
            SwapAddresses => swap_addresses(world, host),
            EmptyDisk | OldDisk | ForeignDisk | MovedDisk | Destroy | Rot | FailingReads
            | EmptiedFolder => {
                self.damage(world, fault, host);
                // Losing two machines at once is the worst case that the cluster must survive.
                if let Some(second) = world.pick(world.hosts()).filter(|_| world.rng.bool()) {
                    self.damage(world, fault, second);
                }
            }
            FailingWrites | FullDisk | HungDisk | Slow | Clock | Starve => {
                self.hinder(world, fault, host)
            }
            Join if world.hosts.len() < MAX_HOSTS => {
                let machine = if world.one_in(3) { world[host].machine } else { world.hosts.len() };
                world.add_host(machine);
            }
            Drain if staying_machines(world, &[host]) >= 2 => drain(world, host),
            Remove => remove(world),
            ForkRace => crate::forks::race_with_replay(world),
            LateRequests => world.duplicate_requests_late(),
            Flood => world.flood(),
            ReadErrors | HungReads => hinder_reads(world, fault, host),
            Shrink => self.shrink(world),
            WrongStep => _ = world.step_wrongly(host),
            DrainBesideFaults => {
                let other = [Kill, PowerCut, Pause, Hang, HungDisk, Slow, Drain, EmptyDisk];
                self.strike_together(world, (Drain, host), &other);
            }
            RackOutage if world.rng.bool() => racks::cut_off_rack(world, host),
            RackOutage => {
                self.strike_together(world, (fault, host), &[Join, Drain, Remove, Relabel])
            }
            PlannedStop if !world[host].leaving => {
                world.restart_as_planned(host);
                // The node waits for nothing if another stops too.
                let other = world.pick(world.hosts()).filter(|&it| !world[it].leaving);
                other
                    .filter(|_| world.one_in(4))
                    .into_iter()
                    .for_each(|it| world.restart_as_planned(it));
            }
            Relabel => racks::relabel(world, host),
            Join | Drain | PlannedStop => {}
        }
    }

    /// Strikes with one fault and a few of `others` at random hosts, in any order and within moments.
    fn strike_together(&mut self, world: &mut World, first: (Fault, HostId), others: &[Fault]) {
        let mut faults = vec![first];
        for _ in 0..world.rng.u32(1..4) {
            faults.extend(world.pick(others.iter().copied()).zip(world.pick(world.hosts())));
        }
        world.rng.shuffle(&mut faults);
        for (fault, host) in faults {
            if !world[host].retired {
                world.trace(format_args!("fault: {fault:?} at {host}"));
                self.strike(world, fault, host);
            }
            let gap = world.between(1..640);
            world.pass(gap);
        }
    }

    fn stop(&mut self, world: &mut World, fault: Fault, host: HostId) {
        let victims = match fault {
            Fault::Election => return world.elect(),
            Fault::Pause | Fault::Hang => {
                match fault {
                    Fault::Hang => world.hang(host),
                    _ => world.set_paused(host, true),
                }
                later(world, move |world| world.set_paused(host, false));
                return;
            }
            Fault::Kill => vec![host],
            Fault::PowerCut => on_machine_of(world, host),
            _ => world.hosts(),
        };
        for victim in victims {
            if matches!(fault, Fault::Kill) {
                world.kill(victim)
            } else {
                world.cut_power(victim)
            }
            // In a blackout, some machines come back with older disks.
            let may_regress = self.repertoire.iter().any(|it| matches!(it, Fault::OldDisk));
            if matches!(fault, Fault::Blackout) && may_regress && world.one_in(4) {
                self.damage(world, Fault::OldDisk, victim);
            }
            later(world, move |world| world.start(victim));
        }
    }

    fn damage(&mut self, world: &mut World, fault: Fault, host: HostId) {
        let victims =
            if matches!(fault, Fault::Destroy) { on_machine_of(world, host) } else { vec![host] };
        let mut damaged = self.damaged.clone();
        damaged.insert(world[host].machine);
        // Two losses at once are promised only to five machines or more, with three copies made.
        let before =
            world.hosts().into_iter().filter(|&it| !world[it].leaving).map(|it| world[it].machine);
        let mut machines: BTreeSet<_> = before.chain(self.damaged.clone()).collect();
        machines.remove(&WITNESS_MACHINE);
        let is_large = machines.len() >= 5 && world.oracle.disks.min_wanted >= 3;
        let is_allowed = if self.is_reckless {
            // Without a log nothing would happen, and there would be nothing to check.
            damaged.len() <= 2 && world.consensus.survives(&victims)
        } else {
            damaged.len() <= world.consensus.max_lost_disks.min(if is_large { 2 } else { 1 })
        };
        if !is_allowed || staying_machines(world, &victims) < 1 {
            return;
        }
        self.damaged = damaged;
        world.trace(format_args!("damage: {fault:?} at {victims:?}"));
        let mark = if is_large {
            "two machines were damaged"
        } else {
            "more was damaged than is survived"
        };
        world.marks.extend((self.damaged.len() == 2).then_some(mark));
        let disk = match fault {
            Fault::Destroy => return victims.into_iter().for_each(|victim| world.destroy(victim)),
            Fault::EmptiedFolder if world[host].process.is_some() => {
                return world.empty_folder(host);
            }
            Fault::MovedDisk if world.hosts.len() < MAX_HOSTS => {
                let any = world.rng.usize(..=world.hosts.len());
                // The ledger refuses a folder that changes its role.
                let machine = if world.is_witness(host) { WITNESS_MACHINE } else { any };
                return world.move_disk(host, machine);
            }
            Fault::Rot => {
                let count = 1 << world.rng.u32(..7);
                return world.flip_bits(host, count);
            }
            Fault::FailingReads => {
                world.fail_disk(host, Some(Failure::Reads));
                let ends_at = later(world, move |world| mend_disk(world, host));
                self.harmful_until = self.harmful_until.max(ends_at);
                return;
            }
            Fault::ForeignDisk => {
                let foreign = SimulatedDisk::new(world.rng.u64(..));
                drop(Store::open(foreign.clone(), CLUSTER + 1, u64::MAX));
                world.replace_disk(host, Some(foreign));
                world.start(host);
                assert!(world[host].process.is_none(), "{host} runs on another cluster's disk");
                None
            }
            Fault::OldDisk => {
                let own = self.backups.iter().filter(|(owner, _)| *owner == host);
                world.pick(own).map(|(_, backup)| backup.copy(world.rng.u64(..)))
            }
            _ => None,
        };
        world.replace_disk(host, disk);
        later(world, move |world| world.start(host));
    }

    fn hinder(&mut self, world: &mut World, fault: Fault, host: HostId) {
        let _ends_at = match fault {
            Fault::FailingWrites => {
                let failure = world.pick([Failure::Flushes, Failure::Writes]);
                world.fail_disk(host, failure);
                later(world, move |world| mend_disk(world, host))
            }
            Fault::FullDisk => {
                let victims = if world.one_in(4) { world.hosts() } else { vec![host] };
                victims.iter().for_each(|&victim| world.set_disk_full(victim, true));
                later(world, move |world| {
                    victims.into_iter().for_each(|it| world.set_disk_full(it, false))
                })
            }
            Fault::HungDisk => {
                world.set_disk_hung(host, true);
                later(world, move |world| world.set_disk_hung(host, false))
            }
            Fault::Slow => {
                let [processor, disk, link] = [(); 3].map(|()| [1, 10, 100][world.rng.usize(..3)]);
                let link_byte = Duration::from_micros([0, 0, 10, 100][world.rng.usize(..4)]);
                world.set_slowness(host, Slowness { processor, disk, link, link_byte });
                later(world, move |world| world.set_slowness(host, Slowness::NONE))
            }
            Fault::Clock => {
                let (jump, rate) = (
                    world.between(1..4_000_000),
                    [0.01, 0.5, 1.0, 2.0, 20.0][world.rng.usize(..5)],
                );
                world.disturb_clock(host, jump, rate);
                later(world, move |world| world.disturb_clock(host, Duration::ZERO, 1.0))
            }
            _ => {
                let machine = world[host].machine;
                world.set_starved(host, *self.starvable.get_or_insert(machine) == machine);
                later(world, move |world| world.set_starved(host, false))
            }
        };
    }
}

/// Makes reads fail or hang for a while, on one disk or on all. That damages no disk, so no limit
/// applies.
fn hinder_reads(world: &mut World, fault: Fault, host: HostId) {
    let victims = if world.one_in(3) { world.hosts() } else { vec![host] };
    for victim in victims {
        if matches!(fault, Fault::HungReads) {
            world.set_reads_hung(victim, true);
            let delay = world.between(640..81_920);
            world.after(delay, move |world| {
                if world.clients.active {
                    world.set_reads_hung(victim, false);
                }
            });
        } else {
            world[victim].disk.fail(Some(Failure::Reads));
            later(world, move |world| mend_disk(world, victim));
        }
    }
}

/// Cuts the power of several machines, each after the previous one is marked down. They stay off
/// until the faults end or another fault starts them.
fn exodus(world: &mut World, first: HostId) {
    let mut next = Some(first);
    for _ in 0..world.rng.u32(1..4) {
        let Some(host) = next else { return };
        on_machine_of(world, host).into_iter().for_each(|victim| world.cut_power(victim));
        let absence = world.between(12_000..20_000);
        world.pass(absence);
        let running = world.hosts().into_iter().filter(|&it| world[it].process.is_some());
        next = world.pick(running.collect::<Vec<_>>());
    }
}

fn swap_addresses(world: &mut World, host: HostId) {
    let other = world.pick(world.hosts()).unwrap_or(host);
    world.swap_addresses(host, other);
    for victim in [host, other] {
        later(world, move |world| world.start(victim));
    }
}

/// Gives `host` a fault that does not end by itself.
pub(crate) fn afflict(world: &mut World, host: HostId) {
    let (kind, all) = (world.rng.u32(..14), world.hosts());
    let other = Vec::from_iter(world.pick(all.clone()));
    world.trace(format_args!("fault: lasting fault {kind} at {host}, with {other:?}"));
    match kind {
        0 => world.kill(host),
        1 => world.cut_power(host),
        2 => world.set_paused(host, true),
        3 => world.cut(&[host], &all),
        4 => world.cut(&all, &[host]),
        5 => world.cut(&[host], &other),
        6 => world.fail_disk(host, Some(Failure::Flushes)),
        7 => world.set_disk_full(host, true),
        8 => world.set_starved(host, true),
        10 => world.set_disk_hung(host, true),
        11 => world[host].disk.fail(Some(Failure::Reads)),
        12 => world.set_reads_hung(host, true),
        13 => world.hang(host),
        _ => world
            .set_slowness(host, Slowness { processor: 100, disk: 100, link: 10, ..Slowness::NONE }),
    }
}

/// Ends a disk failure, and restarts the node if the failure kept it from starting.
fn mend_disk(world: &mut World, host: HostId) {
    world.fail_disk(host, None);
    world.start(host);
}

fn partition(world: &mut World, fault: Fault, host: HostId) {
    let mut others = world.hosts();
    others.retain(|&other| other != host);
    world.rng.shuffle(&mut others);
    let mut side = vec![host];
    match fault {
        Fault::Neighbours => others.truncate(1),
        _ => side.extend(others.split_off(others.len() - world.rng.usize(..=others.len() / 2))),
    }
    let mut cuts = vec![(side.clone(), others.clone()), (others, side)];
    if matches!(fault, Fault::OneWay) {
        cuts.remove(world.rng.usize(..2));
    }
    flap(world, cuts, if matches!(fault, Fault::Flapping) { 8 } else { 1 });
}

fn flap(world: &mut World, cuts: Vec<(Vec<HostId>, Vec<HostId>)>, times: u32) {
    cuts.iter().for_each(|(from, to)| world.cut(from, to));
    let delay = world.between(if times > 1 { 40..2560 } else { 40..40_960 });
    world.after(delay, move |world| {
        if world.clients.active {
            cuts.iter().for_each(|(from, to)| world.mend(from, to));
        }
        let pause = world.between(40..2560);
        world.after(pause, move |world| {
            if times > 1 && world.clients.active {
                flap(world, cuts, times - 1);
            }
        });
    });
}

/// Drains `host`, by a signal to its node or by a request to any node. The drain may be cut short.
fn drain(world: &mut World, host: HostId) {
    world[host].leaving = true;
    let members = world.ledger().members.iter();
    let node = members.rev().find(|it| ProcessId::from_url(&it.url).host == host).map(|it| it.id);
    match node.filter(|_| world.rng.bool()) {
        Some(node) => world.persist(Request::Drain { node }, 3, Box::new(|_, _| {})),
        None => world.drain(host),
    }
    // A machine that shuts down kills the process after a grace period.
    if world.one_in(3) {
        let grace = world.between(1..1280);
        world.after(grace, move |world| {
            if world.clients.active && !world[host].retired {
                world.kill(host);
                later(world, move |world| world.start(host));
            }
        });
    }
}

/// Removes an unreachable node from the cluster. The node may come back later.
fn remove(world: &mut World) {
    let silent = world.ledger().members.iter().filter(|it| !it.is_reachable());
    let staying = silent.filter(|it| !world[HostId::of(it)].leaving).map(|it| it.id);
    if let Some(node) = world.pick(staying.collect::<Vec<_>>()) {
        world.persist(Request::Remove { node }, 1, Box::new(|_, _| {}));
    }
}

fn on_machine_of(world: &World, host: HostId) -> Vec<HostId> {
    world.hosts().into_iter().filter(|&it| world[it].machine == world[host].machine).collect()
}

/// How many machines that hold data have a host that is neither leaving nor in `going`.
pub(crate) fn staying_machines(world: &World, going: &[HostId]) -> usize {
    let staying =
        world.holders().into_iter().filter(|it| !going.contains(it) && !world[*it].leaving);
    staying.map(|host| world[host].machine).collect::<BTreeSet<_>>().len()
}
