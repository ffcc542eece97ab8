//! Faults that leave the network half working: closed ports, lost large packets, and cuts between
//! some nodes or groups and not others.

use itertools::Itertools;

use super::{afflict, later, on_machine_of, staying_machines};
use crate::ids::HostId;
use crate::{Loss, World};

/// What is lost, from which hosts to which.
type Cut = (Loss, Vec<HostId>, Vec<HostId>);

/// Breaks links of `host` and perhaps of others, for a while.
pub(super) fn strike(world: &mut World, host: HostId) {
    let mut others = world.hosts();
    world.rng.shuffle(&mut others);
    let cuts = match world.one_in(3) {
        true => between_groups(world, others.split_off(others.len() / 3)),
        false => around(world, &[host]),
    };
    begin(world, &cuts);
    later(world, move |world| {
        cuts.iter().for_each(|(loss, from, to)| world.stop_losing(*loss, from, to));
    });
}

/// Begins a fault that does not end by itself, and that spares a majority of the voters. One of
/// several victims may get a fault of any other kind instead. Returns the hosts that are affected.
/// No more machines are hidden than may be lost, so some copy of every batch can still be fetched.
pub(crate) fn afflict_network(world: &mut World) -> Vec<HostId> {
    let mut hosts = world.hosts();
    world.rng.shuffle(&mut hosts);
    hosts.extend(world.leader().filter(|_| world.rng.bool()));
    let is_between_groups = world.one_in(3);
    let most = if staying_machines(world, &[]) >= 5 { world.rng.usize(1..=2) } else { 1 };
    let (mut victims, mut machines) = (Vec::new(), 0);
    for host in hosts.into_iter().rev() {
        let more = [victims.clone(), on_machine_of(world, host)].concat();
        let is_allowed = world.consensus.survives(&more)
            && !takes_two_racks(world, &more)
            && (is_between_groups || machines < most);
        if is_allowed && !victims.contains(&host) {
            (victims, machines) = (more, machines + 1);
        }
    }
    let mut cut_off = victims.clone();
    if machines >= 2 && world.rng.bool() {
        let other = cut_off.remove(world.rng.usize(..cut_off.len()));
        afflict(world, other);
        world.marks.insert("two lasting faults overlapped");
    }
    let cuts = match is_between_groups {
        true => between_groups(world, cut_off),
        false => around(world, &cut_off),
    };
    begin(world, &cuts);
    victims
}

/// Whether `victims` leave only one of three racks or more. With a witness, its votes may be a majority.
fn takes_two_racks(world: &World, victims: &[HostId]) -> bool {
    let rack_of = |&host: &HostId| world.racks.label(world[host].machine);
    let (all, mut left) = (world.holders(), world.holders());
    left.retain(|it| !victims.contains(it));
    let count = |hosts: &[HostId]| hosts.iter().filter_map(rack_of).unique().count();
    all != world.hosts() && count(&all) > 2 && count(&left) < 2
}

fn begin(world: &mut World, cuts: &[Cut]) {
    for (loss, from, to) in cuts {
        world.trace(format_args!("fault: {loss:?} from {from:?} to {to:?}"));
        world.lose(*loss, from, to);
    }
}

/// Divides `hosts` into two groups that cannot reach each other. Both reach all other hosts.
fn between_groups(world: &mut World, mut hosts: Vec<HostId>) -> Vec<Cut> {
    let (others, loss) = (hosts.split_off(hosts.len() / 2), any_loss(world));
    vec![(loss, hosts.clone(), others.clone()), (loss, others, hosts)]
}

/// Breaks the links of `victims`: all that lead in or out or both, or a random third of them.
fn around(world: &mut World, victims: &[HostId]) -> Vec<Cut> {
    let (all, loss) = (world.hosts(), any_loss(world));
    let (inward, outward) = ((loss, all.clone(), victims.to_vec()), (loss, victims.to_vec(), all));
    match world.rng.u32(..5) {
        0 => vec![inward],
        1 => vec![outward],
        2 => vec![inward, outward],
        _ => {
            let pairs = victims.iter().flat_map(|&a| inward.1.iter().map(move |&b| (a, b)));
            let cut = |(from, to)| world.one_in(3).then(|| (any_loss(world), vec![from], vec![to]));
            pairs.flat_map(|(a, b)| [(a, b), (b, a)]).filter_map(cut).collect()
        }
    }
}

fn any_loss(world: &mut World) -> Loss {
    let large = Loss::Above(300 << world.rng.u32(..4));
    [Loss::Everything, Loss::Calls, large][world.rng.usize(..3)]
}
