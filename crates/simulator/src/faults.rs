//! The faults that can be injected into a host.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stratus_protocol::{Event, Name};
use stratus_store::{Disk, Failure, PAGE_BYTES, SimulatedDisk};

use crate::World;
use crate::host::Slowness;
use crate::ids::{HostId, ProcessId};

/// The offset of the record's name in a fragment's header.
const NAME_OFFSET: usize = 63;

impl World {
    /// Cuts the power: no connection is closed, and unflushed writes are lost or torn.
    pub fn cut_power(&mut self, host: HostId) {
        self[host].powered = false;
        self.kill(host);
        self[host].disk.lose_power();
    }

    /// Stops or continues the process on `host`.
    pub fn set_paused(&mut self, host: HostId, paused: bool) {
        if let Some(process) = &mut self[host].process {
            (process.paused, process.is_hung) = (paused, false);
            let id = process.id;
            self.wake(id, Duration::ZERO);
        }
    }

    /// Stops the main thread of the process on `host`, until [`World::set_paused`] continues it.
    /// Other threads keep its connections alive, so calls to it neither return nor fail.
    pub fn hang(&mut self, host: HostId) {
        if let Some(process) = &mut self[host].process {
            (process.paused, process.is_hung) = (true, true);
        }
    }

    /// A copy of what the disk of `host` has flushed.
    pub fn back_up(&mut self, host: HostId) -> SimulatedDisk {
        let seed = self.rng.u64(..);
        self[host].disk.copy(seed)
    }

    /// Kills the process on `host`, and swaps its disk for `disk`, or for an empty one.
    pub fn replace_disk(&mut self, host: HostId, disk: Option<SimulatedDisk>) {
        self.kill(host);
        self.leave_ghost(host);
        let last = ProcessId { host, start: self[host].starts };
        self.oracle.drains.lost_disks.push((self.now, last));
        self[host].disk = disk.unwrap_or_else(|| SimulatedDisk::new(self.rng.u64(..)));
        self.consensus.lose_disk(host);
    }

    /// Deletes the files of the process on `host`, which continues with its open handles.
    pub fn empty_folder(&mut self, host: HostId) {
        let Some(process) = &mut self[host].process else { return };
        process.is_unlinked = true;
        let id = process.id;
        self.leave_ghost(host);
        let empty = SimulatedDisk::new(self.rng.u64(..));
        std::mem::replace(&mut self[host].disk, empty).unlink();
        self.consensus.lose_disk(host);
        let delay = self.between(10..1280);
        self.after(delay, move |world| world.check_folder(id));
    }

    /// Destroys `host` and its disk permanently.
    pub fn destroy(&mut self, host: HostId) {
        self.cut_power(host);
        self.replace_disk(host, None);
        self[host].retired = true;
    }

    /// Takes the disk out of `host`, and starts a node on it at a new address on `machine`.
    pub fn move_disk(&mut self, host: HostId, machine: usize) {
        self.cut_power(host);
        let disk = self.back_up(host);
        self.destroy(host);
        let new = self.install(machine);
        (self[new].disk, self[new].leaving) = (disk, self[host].leaving);
        self[new].epoch = self[host].epoch;
        self.start(new);
    }

    /// Kills the processes on two hosts, each of which will start at the other's address.
    pub fn swap_addresses(&mut self, first: HostId, second: HostId) {
        self.kill(first);
        self.kill(second);
        (self[first].address, self[second].address) = (self[second].address, self[first].address);
    }

    /// Exchanges the machine labels of two hosts that are stopped.
    pub fn swap_machines(&mut self, first: HostId, second: HostId) {
        (self[first].machine, self[second].machine) = (self[second].machine, self[first].machine);
    }

    /// Flips `count` bits on the disk of `host`, most of them where records begin.
    pub fn flip_bits(&mut self, host: HostId, count: usize) {
        self.leave_ghost(host);
        for _ in 0..count {
            let (page, bit) = (self.rng.u64(..1 << 20), self.rng.u64(..PAGE_BYTES as u64 * 8));
            let bit = if self.one_in(5) { bit } else { bit % 800 };
            self[host].disk.flip_bit(page * PAGE_BYTES as u64 * 8 + bit);
        }
    }

    /// Flips one bit in every copy of the record `name` on the disk of `host`.
    pub fn flip_bit_of(&mut self, host: HostId, name: Name) {
        self.leave_ghost(host);
        for page in self.pages_of(host, name) {
            self[host].disk.flip_bit((page * PAGE_BYTES as u64 + NAME_OFFSET as u64) * 8);
        }
    }

    /// The pages on the disk of `host` at which a fragment of the record `name` begins.
    pub fn pages_of(&self, host: HostId, name: Name) -> Vec<u64> {
        let name = postcard::to_stdvec(&name).expect("a name can be encoded");
        let (disk, mut bytes) = (self[host].disk.copy(0), [0; PAGE_BYTES]);
        let begins = |&page: &u64| {
            disk.read(page, &mut bytes).is_ok() && bytes[NAME_OFFSET..].starts_with(&name)
        };
        (0..disk.pages().unwrap_or(0)).filter(begins).collect()
    }

    /// Makes the disk of `host` fail in one way, or work again.
    pub fn fail_disk(&mut self, host: HostId, failure: Option<Failure>) {
        if failure == Some(Failure::Reads) {
            self.leave_ghost(host);
        }
        self[host].disk.fail(failure);
    }

    /// Sets whether the store of `host` cannot grow, as if other programs filled the file system.
    pub fn set_disk_full(&mut self, host: HostId, full: bool) {
        let bytes = self[host].disk.pages().unwrap_or(0) * PAGE_BYTES as u64;
        self[host].disk.set_capacity(if full { bytes } else { u64::MAX });
    }

    /// Limits the disk of `host` to `bytes`, without telling its node.
    pub fn set_disk_capacity(&mut self, host: HostId, bytes: u64) {
        self[host].disk.set_capacity(bytes);
    }

    /// Sets whether every read and write on `host` hangs.
    pub fn set_disk_hung(&mut self, host: HostId, hung: bool) {
        self[host].disk_hangs = hung;
    }

    /// Sets whether every read on `host` hangs, while its writes go on.
    pub fn set_reads_hung(&mut self, host: HostId, hung: bool) {
        self[host].reads_hang = hung;
    }

    /// Tells the node on `host` that an attempt to verify its deferred records has failed.
    pub fn fail_scan(&mut self, host: HostId) {
        if let Some(id) = self[host].process.as_ref().map(|process| process.id) {
            self.tell(id, Event::Unreadable(Vec::new()));
        }
    }

    /// Tells the node on `host` that other programs leave it this much disk.
    pub fn report_disk_bytes(&mut self, host: HostId, bytes: u64) {
        if let Some(id) = self[host].process.as_ref().map(|process| process.id) {
            self.tell(id, Event::DiskCapacity(bytes));
        }
    }

    /// Slows parts of `host`.
    pub fn set_slowness(&mut self, host: HostId, slowness: Slowness) {
        self[host].slowness = slowness;
    }

    /// Moves the clock of the process on `host` on by `jump`, and sets its rate.
    pub fn disturb_clock(&mut self, host: HostId, jump: Duration, rate: f64) {
        let now = self.now;
        if let Some(process) = &mut self[host].process {
            process.clock.disturb(now, jump, rate);
            let id = process.id;
            self.wake(id, Duration::ZERO);
        }
    }

    /// Makes every kernel call of the process on `host` run out of time, or stops doing so.
    pub fn set_starved(&mut self, host: HostId, starved: bool) {
        if let Some(process) = &self[host].process {
            process.processor.gauge.starved.store(starved, Relaxed);
        }
    }

    /// Sets whether every kernel call of the process on `host` is postponed for lack of memory.
    pub fn set_memory_taken(&mut self, host: HostId, is_taken: bool) {
        if let Some(process) = &self[host].process {
            process.processor.gauge.is_memory_taken.store(is_taken, Relaxed);
        }
    }

    /// Cancels the next `count` steps of the process on `host`, after they have written their cells.
    pub fn cancel_steps_late(&mut self, host: HostId, count: u32) {
        if let Some(process) = &self[host].process {
            process.processor.gauge.late_cancellations.store(count, Relaxed);
        }
    }

    /// Makes the process on `host` compute wrong cones, with an error that is unique to the host.
    pub fn corrupt_cones(&mut self, host: HostId) {
        if let Some(process) = &self[host].process {
            process.processor.gauge.cone_error.store(host.0 as u8 + 1, Relaxed);
        }
    }

    /// Asks the node on `host` to hand over its work and stop, as SIGTERM does.
    pub fn drain(&mut self, host: HostId) {
        self[host].leaving = true;
        let now = self.now;
        if let Some(process) = &mut self[host].process {
            process.contact.told_at.get_or_insert(process.clock.reading(now));
            let id = process.id;
            self.tell(id, Event::Drain);
        }
    }

    /// Asks the node on `host` to stop at a good moment, as SIGINT does. It is then started again.
    pub fn restart_as_planned(&mut self, host: HostId) {
        if let Some(id) = self[host].process.as_ref().map(|process| process.id) {
            self.tell(id, Event::PlannedStop);
        }
    }

    /// Ends every fault that can end, and starts every node that can be started.
    pub fn heal(&mut self) {
        self.network.heal();
        for host in self.hosts() {
            self.fail_disk(host, None);
            self.set_disk_full(host, false);
            self.set_disk_hung(host, false);
            self.set_reads_hung(host, false);
            self.set_slowness(host, Slowness::NONE);
            self.set_paused(host, false);
            self.set_starved(host, false);
            self.set_memory_taken(host, false);
            self.set_wrong_bits(host, &[]);
            self.disturb_clock(host, Duration::ZERO, 1.0);
            self.start(host);
        }
    }
}
