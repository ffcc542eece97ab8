//! Where the machines stand, and what their nodes are told of that.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::check::Promise;
use crate::ids::ProcessId;
use crate::{HostId, World};

/// The machine whose nodes are witnesses. It stands in no rack, and has no label.
pub const WITNESS_MACHINE: usize = 1000;

/// The racks of a world. By default each machine stands alone, and has no label.
#[derive(Clone, Debug, Default)]
pub struct Racks {
    /// The rack of each machine. Later machines repeat the pattern.
    of_machines: Vec<usize>,
    /// The positions in `of_machines` whose nodes are given no label.
    pub unlabelled: BTreeSet<usize>,
}

impl Racks {
    /// Labelled racks of these sizes, each with consecutive machines.
    pub fn of(sizes: &[usize]) -> Racks {
        let racks = sizes.iter().enumerate().flat_map(|(rack, &size)| vec![rack; size]);
        Racks::by_machine(racks.collect())
    }

    /// Labelled racks, given for each machine.
    pub fn by_machine(of_machines: Vec<usize>) -> Racks {
        Racks { of_machines, unlabelled: BTreeSet::new() }
    }

    /// The same racks, of which no node is told.
    pub fn without_labels(self) -> Racks {
        Racks { unlabelled: (0..self.of_machines.len()).collect(), ..self }
    }

    /// The rack in which `machine` stands.
    pub fn rack_of(&self, machine: usize) -> usize {
        self.position(machine).map_or(machine, |at| self.of_machines[at])
    }

    /// The position of `machine` in the pattern, if there are racks.
    pub(crate) fn position(&self, machine: usize) -> Option<usize> {
        machine.checked_rem(self.of_machines.len()).filter(|_| machine != WITNESS_MACHINE)
    }

    pub(crate) fn label(&self, machine: usize) -> Option<String> {
        let at = self.position(machine)?;
        (!self.unlabelled.contains(&at)).then(|| format!("r{}", self.of_machines[at]))
    }
}

impl World {
    /// Whether the node on `host` only votes.
    pub fn is_witness(&self, host: HostId) -> bool {
        self[host].machine == WITNESS_MACHINE
    }

    /// The hosts that hold data and serve clients.
    pub fn holders(&self) -> Vec<HostId> {
        self.hosts().into_iter().filter(|&it| !self.is_witness(it)).collect()
    }

    /// The hosts in `rack`.
    pub fn in_rack(&self, rack: usize) -> Vec<HostId> {
        let hosts = self.hosts().into_iter();
        hosts.filter(|&it| self.racks.rack_of(self[it].machine) == rack).collect()
    }

    /// The hosts whose machines have this position in the pattern of racks.
    pub(crate) fn at_position(&self, position: usize) -> Vec<HostId> {
        let hosts = self.hosts().into_iter();
        hosts.filter(|&it| self.racks.position(self[it].machine) == Some(position)).collect()
    }

    /// Does what an operator does for a node that was refused for want of a label.
    pub(crate) fn give_missing_label(&mut self, refused: ProcessId) {
        let position = self.racks.position(self[refused.host].machine);
        let position =
            position.filter(|it| self.racks.unlabelled.remove(it)).unwrap_or_else(|| {
                Promise::Progress.broken(format_args!("{refused} was refused, and lacks no label"))
            });
        self.marks.insert("a node with no label was refused");
        self.restart_position(position);
    }

    /// Does what an operator does when a simulation is refused because some machines have no label.
    pub(crate) fn give_all_labels(&mut self) {
        for position in std::mem::take(&mut self.racks.unlabelled) {
            self.restart_position(position);
        }
    }

    fn restart_position(&mut self, position: usize) {
        for host in self.at_position(position) {
            if self[host].process.is_some() {
                self.kill(host);
                self.after(Duration::from_secs(1), move |world| world.start(host));
            }
        }
    }

    /// Deals `machines` among a few racks at random, so that sizes are uneven and names say nothing.
    pub(crate) fn draw_racks(&mut self, machines: usize, most: usize) {
        let count = self.rng.usize(2..most + 1);
        let mut rack = |machine| if machine < count { machine } else { self.rng.usize(..count) };
        self.racks = Racks::by_machine((0..machines).map(&mut rack).collect());
        if self.one_in(4) {
            self.racks.unlabelled = (0..machines).filter(|_| self.one_in(3)).collect();
        }
        self.trace(format_args!("{:?}", self.racks));
    }
}
