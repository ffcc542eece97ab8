//! An operator makes the cluster smaller just after disks have been lost, and before the cluster
//! has noticed. Separate faults almost never come so close together.

use super::{Fault, Nemesis, drain, on_machine_of, staying_machines};
use crate::World;
use crate::ids::HostId;

impl Nemesis {
    /// Empties the disks of as many holders of one value as may be damaged. Then drains the
    /// value's other holders, and further machines until two or three are left.
    pub(super) fn shrink(&mut self, world: &mut World) {
        let mut holders = holders_of_any_value(world);
        // A voter's loss often delays every drain until the loss has been noticed.
        holders.sort_by_key(|&host| world.consensus.counts(host));
        let spared = holders.pop();
        holders.iter().for_each(|&host| self.damage(world, Fault::EmptyDisk, host));
        let mut others = world.hosts();
        others.retain(|&it| holders.iter().all(|&lost| world[lost].machine != world[it].machine));
        world.rng.shuffle(&mut others);
        let min_machines = world.rng.usize(2..4);
        for host in spared.into_iter().chain(others) {
            let going = on_machine_of(world, host);
            if staying_machines(world, &going) >= min_machines {
                going.into_iter().for_each(|host| drain(world, host));
            }
        }
    }
}

/// The hosts that hold a random file or parcel.
fn holders_of_any_value(world: &mut World) -> Vec<HostId> {
    let ledger = world.ledger();
    let files = ledger.files.values().map(|file| &file.holders);
    let values = files.chain(ledger.parcels.values().map(|parcel| &parcel.holders));
    let hosts = values.map(|holders| {
        let hosts = holders.iter().map(|&node| HostId::of(ledger.member(node)));
        Vec::from_iter(hosts.filter(|&host| !world[host].retired))
    });
    world.pick(Vec::from_iter(hosts)).unwrap_or_default()
}
