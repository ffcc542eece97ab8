//! A process's use of its store: one group of writes at a time, reads beside it, and scrubbing.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use stratus_protocol::{DiskError, Event, Op, RecoveredRecord};
use stratus_store::{Entry, Error, Failure, Record, Scrubbed};

use crate::World;
use crate::check::Promise;
use crate::host::Process;
use crate::ids::ProcessId;
use crate::world::SimEvent;

#[derive(Default)]
pub(crate) struct DiskQueue {
    waiting: VecDeque<Change>,
    /// The group that is being written. It reaches the disk when its simulated write time ends.
    ops: Vec<Op>,
    records: Vec<Record>,
}

enum Change {
    Write(Op, Record),
    Release(Vec<u8>),
}

impl DiskQueue {
    pub fn len(&self) -> usize {
        self.waiting.len() + self.ops.len()
    }

    fn is_writing(&self, name: &[u8]) -> bool {
        self.records.iter().any(|record| record.name == name)
    }
}

impl Change {
    fn name(&self) -> &[u8] {
        let (Change::Write(_, Record { name, .. }) | Change::Release(name)) = self;
        name
    }
}

pub(crate) fn found(entries: Vec<Entry>) -> Vec<RecoveredRecord> {
    entries
        .into_iter()
        .map(|Entry { name, label, bytes }| RecoveredRecord { name, label, bytes })
        .collect()
}

impl World {
    pub(crate) fn queue_write(&mut self, id: ProcessId, op: Op, record: stratus_protocol::Record) {
        let stratus_protocol::Record { name, label, payload } = record;
        if let Some(process) = self.process(id) {
            process
                .disk_queue
                .waiting
                .push_back(Change::Write(op, Record { name, label, payload }));
        }
    }

    /// Releases a record as early as the order of changes to its name allows.
    pub(crate) fn release_record(&mut self, id: ProcessId, name: Vec<u8>) {
        let Some(Process { disk_queue: queue, store, .. }) = self.process(id) else { return };
        if queue.is_writing(&name) || queue.waiting.iter().any(|change| change.name() == name) {
            return queue.waiting.push_back(Change::Release(name));
        }
        store.release(&name);
        self.oracle.disks.released(id, &name);
    }

    pub(crate) fn run_writes(&mut self, id: ProcessId) {
        if self.process(id).is_none_or(|process| !process.disk_queue.ops.is_empty()) {
            return;
        }
        while let Some(Process { disk_queue: queue, store, .. }) = self.process(id) {
            match queue.waiting.front() {
                Some(change) if !queue.is_writing(change.name()) => {}
                _ if queue.ops.is_empty() => return,
                _ => break,
            }
            match queue.waiting.pop_front().expect("it was just seen") {
                Change::Write(op, record) => {
                    queue.ops.push(op);
                    queue.records.push(record);
                }
                Change::Release(name) => {
                    store.release(&name);
                    self.oracle.disks.released(id, &name);
                }
            }
        }
        let delay = self.about(self.pace.flush) * self[id.host].slowness.disk;
        self.after_disk(id, delay, Box::new(move |world| world.finish_write(id)));
    }

    fn after_disk(&mut self, id: ProcessId, delay: Duration, then: SimEvent) {
        self.after(delay, move |world| match world[id.host].disk_hangs {
            true => world.after_disk(id, Duration::from_secs(1), then),
            false => then(world),
        });
    }

    fn after_reading(&mut self, id: ProcessId, delay: Duration, then: SimEvent) {
        let read = move |world: &mut World| match world[id.host].reads_hang {
            true if world[id.host].starts != id.start => {}
            true => world.after_reading(id, Duration::from_secs(1), then),
            false => then(world),
        };
        self.after_disk(id, delay, Box::new(read));
    }

    /// Tells a node of damage, which counts as undetected for as long as that node is paused.
    fn report_damage(&mut self, id: ProcessId, event: Event) {
        self.process(id).into_iter().for_each(|process| process.has_unseen_damage = true);
        self.tell(id, event);
    }

    fn finish_write(&mut self, id: ProcessId) {
        let Some(Process { disk_queue: queue, store, is_unlinked, .. }) = self.process(id) else {
            return;
        };
        let (ops, records) = (std::mem::take(&mut queue.ops), std::mem::take(&mut queue.records));
        let result = store.write(&records).map_err(|error| DiskError(error.to_string()));
        let how = format_args!("{id} confirmed a write to a deleted file");
        Promise::Durable.require(result.is_err() || !*is_unlinked, how);
        match result {
            Ok(()) => self.oracle.disks.written(id, &records),
            Err(_) => _ = self.marks.insert("a write failed"),
        }
        self.trace(format_args!("{id} flushed {} records", records.len()));
        for op in ops {
            self.tell(id, Event::Written { op, result: result.clone() });
        }
        self.run_writes(id);
    }

    /// The driver's periodic check. A node whose files are gone stops, and is started again.
    pub(crate) fn check_folder(&mut self, id: ProcessId) {
        if self.process(id).is_some_and(|process| process.store.check().is_err()) {
            self.marks.insert("a node found its folder emptied");
            self.kill(id.host);
            let delay = self.between(20..20_480);
            // If it has been started since, a later fault may mean it to stay off.
            self.after(delay, move |world| {
                if world[id.host].starts == id.start {
                    world.start(id.host);
                }
            });
        }
    }

    /// Writes a random part of the group that `process` was writing when it ended.
    pub(crate) fn interrupt_write(&mut self, process: &Process) {
        if !process.disk_queue.records.is_empty() {
            self.marks.insert("a process ended during a write");
            let disk = self[process.id.host].disk.clone();
            let failure = disk.failure();
            disk.fail(Some(Failure::StopAfter(self.rng.u32(..4))));
            drop(process.store.write(&process.disk_queue.records));
            disk.fail(failure);
        }
    }

    pub(crate) fn read_record(&mut self, id: ProcessId, op: Op, name: Vec<u8>, range: Range<u64>) {
        let delay = self.about(self.pace.flush / 4) * self[id.host].slowness.disk;
        let read = move |world: &mut World| {
            let Some(result) =
                world.process(id).map(|process| process.store.read_range(&name, range))
            else {
                return;
            };
            if matches!(result, Err(Error::Corrupt)) {
                world.marks.insert("a read found rot");
                world.report_damage(id, Event::Corrupted(name));
            }
            let result = result.map_err(|error| DiskError(error.to_string()));
            world.tell(id, Event::Loaded { op, result });
        };
        self.after_reading(id, delay, Box::new(read));
    }

    /// Verifies the deferred records, after a delay that covers LSM tables of any size.
    pub(crate) fn verify_deferred(&mut self, id: ProcessId) {
        let Some(process) = self.process(id) else { return };
        if process.store.usage().used_bytes == 0 {
            process.node.handle(Event::Verified(Vec::new()));
            return self.wake(id, Duration::ZERO);
        }
        let delay = self.pace.verification.unwrap_or_else(|| self.between(1..4096));
        let verify = move |world: &mut World| {
            let Some(entries) = world.process(id).map(|it| it.store.verify_deferred()) else {
                return;
            };
            let Ok(entries) = entries else {
                world.report_damage(id, Event::Unreadable(Vec::new()));
                return world.after(Duration::from_secs(1), move |world| world.verify_deferred(id));
            };
            world
                .marks
                .extend((!entries.is_empty()).then_some("pages were verified after joining"));
            let delay = world.about(world.pace.flush);
            world.after(delay, move |world| world.tell(id, Event::Verified(found(entries))));
        };
        self.after_reading(id, delay, Box::new(verify));
    }

    pub(crate) fn scrub_later(&mut self, id: ProcessId) {
        let delay = self.between(4000..16_000);
        self.after(delay, move |world| {
            let Some(process) = world.process(id) else { return };
            let Scrubbed { lost, unreadable, found: hidden, .. } = process.store.scrub(u64::MAX);
            if !hidden.is_empty() {
                world.tell(id, Event::Found(found(hidden)));
            }
            for name in lost {
                world.marks.insert("scrubbing found rot");
                world.report_damage(id, Event::Corrupted(name));
            }
            if !unreadable.is_empty() {
                world.marks.insert("scrubbing could not read");
                world.report_damage(id, Event::Unreadable(unreadable));
            }
            world.oracle.disks.scrubbed(id.host);
            world.tell(id, Event::DiskCapacity(world.pace.disk_bytes));
            world.scrub_later(id);
        });
    }
}
