//! Backs up the whole cluster, lets it go on under faults, restores it, and lets the folders that
//! were written in between come back.
//!
//! The checkers are restored with the cluster. So they judge all that follows by the restored
//! history alone, and any block, parcel or file of the abandoned history is a wrong one to them.

use std::net::SocketAddr;
use std::time::Duration;

use stratus_protocol::ledger::EpochId;
use stratus_store::SimulatedDisk;

use crate::World;
use crate::check::{Oracle, Promise};
use crate::consensus::Consensus;
use crate::host::Host;
use crate::ids::{HostId, ProcessId};
use crate::nemesis::Nemesis;

/// The state of a cluster whose nodes have all been stopped.
struct Backup {
    /// One for each host, in order.
    folders: Vec<Folder>,
    consensus: Consensus,
    oracle: Oracle,
}

struct Folder {
    address: SocketAddr,
    disk: SimulatedDisk,
    epoch: Option<EpochId>,
    retired: bool,
    leaving: bool,
}

impl World {
    /// Runs the backup and restore. Call it while clients are active and before any disk is
    /// damaged. Both conditions still hold afterwards.
    pub(crate) fn abandon_a_history(&mut self) {
        let warm_up = self.between(160..10_240);
        self.pass(warm_up);
        let backup = self.back_up_cluster();
        for _ in 0..self.rng.u32(1..4) {
            self.add_host(self.hosts.len());
        }
        let (calm, storm) = (self.between(1280..10_240), self.between(100..12_800));
        self.pass(calm);
        Nemesis::new(self).rage(self, storm);

        let newer = self.restore_cluster(backup);
        self.start_clients();
        for &host in &newer {
            let absence = self.between(80..10_240);
            self.pass(absence);
            self[host].retired = false;
            self.heal();
        }
        self.await_every_node();
    }

    fn back_up_cluster(&mut self) -> Backup {
        self.trace(format_args!("fault: the cluster is backed up"));
        self.stop_every_node();
        let folders =
            (0..self.hosts.len()).map(HostId).map(|host| self.copy_folder(host)).collect();
        let (consensus, oracle) = (self.consensus.clone(), self.oracle.clone());
        self.heal();
        Backup { folders, consensus, oracle }
    }

    fn copy_folder(&mut self, host: HostId) -> Folder {
        let (disk, host) = (self.back_up(host), &self[host]);
        let &Host { address, epoch, retired, leaving, .. } = host;
        Folder { address, disk, epoch, retired, leaving }
    }

    /// Returns the hosts that were added after the backup. They are left stopped and retired.
    fn restore_cluster(&mut self, backup: Backup) -> Vec<HostId> {
        // The requests of the abandoned history name simulations whose ids will be used again.
        self.clients.active = false;
        self.stop_every_node();
        self.until("the last requests have ended", |world| world.clients.are_idle());
        self.pass(Duration::from_secs(30));
        self.stop_every_node();
        self.trace(format_args!("fault: the cluster is restored"));
        self.marks.insert("the cluster was restored");
        self.consensus.restore(backup.consensus);
        self.oracle = backup.oracle;
        self.clients.forget_history();

        // The restored nodes take their former addresses back.
        for added in (backup.folders.len()..self.hosts.len()).map(HostId) {
            self[added].address = added.address();
        }
        let mut newer = self.hosts();
        newer.retain(|host| host.0 >= backup.folders.len());
        // A disk that was moved, and then wrote nothing, would be a second copy of a restored one.
        newer.retain(|&host| {
            self[host].retired = true;
            !self.ledger().epochs.includes(self[host].epoch)
        });
        newer.iter().for_each(|&host| self[host].leaving = false);
        for (number, Folder { address, disk, epoch, retired, leaving }) in (0..).zip(backup.folders)
        {
            let host = &mut self[HostId(number)];
            (host.address, host.disk, host.epoch) = (address, disk, epoch);
            (host.retired, host.leaving) = (retired, leaving);
        }
        self.heal();
        self.rng.shuffle(&mut newer);
        newer
    }

    /// Waits until every node has joined. A node whose folder was refused gets an empty folder.
    pub(crate) fn await_every_node(&mut self) {
        self.until("every node has joined the restored cluster", |world| {
            world.hosts().into_iter().all(|host| world.is_ready(host))
        });
    }

    pub(crate) fn stop_every_node(&mut self) {
        self.hosts().into_iter().for_each(|host| self.kill(host));
    }

    /// A node has stopped because its folder is from another history. Its operator empties it.
    pub(crate) fn refuse_folder(&mut self, id: ProcessId) {
        let is_abandoned = !self.ledger().epochs.includes(self[id.host].epoch);
        Promise::Progress.require(is_abandoned, format_args!("{id} refused a sound folder"));
        self.marks.insert("a folder of an abandoned history was refused");
        self.kill(id.host);
        (self[id.host].disk, self[id.host].epoch) = (SimulatedDisk::new(self.rng.u64(..)), None);
        self.start(id.host);
    }
}
