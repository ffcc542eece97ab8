//! Faults that take a whole rack, or change what the racks are.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{MAX_HOSTS, flap, later, on_machine_of, staying_machines};
use crate::World;
use crate::ids::HostId;

/// The hosts of a rack whose loss is promised to stop no work: one of three labels or more on all
/// machines, one of two that has under half of the votes, or else a third of the machines, consecutive
/// by name. Three machines must be left, for three copies.
pub(crate) fn choose_rack(world: &mut World) -> Option<Vec<HostId>> {
    let machines = BTreeSet::from_iter(world.holders().into_iter().map(|it| world[it].machine));
    let labels = BTreeSet::from_iter(machines.iter().map(|&it| world.racks.label(it)));
    let hosts = if labels.len() >= 2 && !labels.contains(&None) {
        let machine = world.pick(machines)?;
        let rack = world.in_rack(world.racks.rack_of(machine));
        let has_third_place = labels.len() > 2 || world.holders() != world.hosts();
        Some(rack).filter(|it| has_third_place || world.consensus.survives(it))?
    } else {
        (machines.len() >= 6).then_some(())?;
        let machines = Vec::from_iter(machines);
        let third = world.pick(machines.windows(machines.len() / 3))?;
        world.hosts().into_iter().filter(|&it| third.contains(&world[it].machine)).collect()
    };
    (staying_machines(world, &hosts) >= 3).then_some(hosts)
}

/// Requires that the nodes of `rack` are declared down, although no leader lasts as long as that takes.
pub(crate) fn depose_leaders_until_down(world: &mut World, rack: &[HostId]) {
    let addresses = Vec::from_iter(rack.iter().map(|&host| world[host].address));
    world.until("the rack is down although leaders change", |world| {
        world.pass(Duration::from_secs(7));
        world.elect();
        world.ledger().members.iter().all(|it| !it.is_alive() || !addresses.contains(&it.address))
    });
}

/// Destroys `rack`, or else cuts its power or its links.
pub(crate) fn afflict_rack(world: &mut World, rack: &[HostId]) {
    let kind = world.rng.u32(..4);
    world.trace(format_args!("fault: rack fault {kind} at {rack:?}"));
    match kind {
        0 => rack.iter().for_each(|&host| world.cut_power(host)),
        1 => {
            let others = Vec::from_iter(world.hosts().into_iter().filter(|it| !rack.contains(it)));
            world.cut(rack, &others);
            world.cut(&others, rack);
        }
        _ => {
            let is_labelled = world.ledger().do_labels_count();
            world.marks.insert(match is_labelled {
                true => "a labelled rack was destroyed",
                false => "an unlabelled rack was destroyed",
            });
            rack.iter().for_each(|&host| world.destroy(host));
        }
    }
}

/// Cuts the power or the links of the rack of `host` for a while. Without racks it takes a third.
pub(super) fn cut_off_rack(world: &mut World, host: HostId) {
    let (first, third) = (world[host].machine, staying_machines(world, &[]) / 3);
    let is_inside = |&it: &HostId| match world.racks.position(first) {
        Some(_) => world.racks.rack_of(world[it].machine) == world.racks.rack_of(first),
        None => (first..first + third.max(1)).contains(&world[it].machine),
    };
    let (rack, others): (Vec<_>, Vec<_>) = world.hosts().into_iter().partition(is_inside);
    if world.rng.bool() {
        return flap(world, vec![(rack.clone(), others.clone()), (others, rack)], 1);
    }
    rack.iter().for_each(|&it| world.cut_power(it));
    later(world, |world| rack.into_iter().for_each(|it| world.start(it)));
}

/// Gives the machine of `host` its label or takes that away, and restarts the nodes that this changes.
pub(super) fn relabel(world: &mut World, host: HostId) {
    let Some(position) = world.racks.position(world[host].machine) else { return };
    if !world.racks.unlabelled.remove(&position) {
        world.racks.unlabelled.insert(position);
    }
    world.marks.insert("a label changed");
    for host in world.at_position(position) {
        world.kill(host);
        later(world, move |world| world.start(host));
    }
}

/// Adds a machine to a sound cluster, or drains one. Returns whether it has.
pub(crate) fn change_members(world: &mut World) -> bool {
    let any = world.pick(world.hosts()).expect("some host is left");
    let going = on_machine_of(world, any);
    if world.rng.bool() && staying_machines(world, &going) >= 4 {
        going.iter().for_each(|&host| world.drain(host));
        world.until("the machine has left", |world| going.iter().all(|&it| world[it].retired));
    } else if world.hosts.len() < MAX_HOSTS {
        let new = world.add_host(world.hosts.len());
        world.until("the machine has joined", |world| world.is_ready(new));
    } else {
        return false;
    }
    true
}
