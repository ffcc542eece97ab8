//! What a quota charges for a simulation: its share of the ledger, and its disk with all copies.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::data::disk_space::{MAX_COPIES, PAGE_BYTES, RUN_STATES};
use crate::{ANCHOR_INTERVAL, Definition, Format, Iteration, ParcelRef, Resource, Simulation};

/// A failure's message quotes the model's source, so it is cut to this size, which quotas reserve.
pub(crate) const FAILURE_BYTES: u64 = 4096;
/// A new simulation is charged for its first anchor, its head and a replay.
const INITIAL_STATES: u64 = MAX_COPIES + 2 * RUN_STATES;
/// About what the ledger keeps for each parcel of a simulation.
const LEDGER_BYTES_PER_PARCEL: u64 = 128;
/// About what the ledger keeps for each batch of a parcel, and beside each id that is not sealed.
const LEDGER_BYTES_PER_BATCH: u64 = 16;
const LEDGER_BYTES_PER_ID: u64 = 96;
/// The most that the batch tables take beside each id, once it is sealed.
const DISK_BYTES_PER_ID: u64 = 80;
/// A run's records are reserved for this many commits ahead, and again when half of those are made.
/// That half must be more than the iterations that a run can have open.
pub(super) const RESERVED_COMMITS: u64 = 32;
/// Batches reserve the records of the commits until they expire, under at most this retention.
const MAX_RESERVED_RETENTION: u64 = 200;
/// The most that the commit table takes for each commit, and for each word of its statistics.
const DISK_BYTES_PER_COMMIT: u64 = 50;
const DISK_BYTES_PER_WORD: u64 = 19;
/// What a page of the commit table takes beside each record.
const DISK_BYTES_PER_ROW: u64 = 12;
/// About what the ledger keeps for each retained commit, and for each word of its statistics.
const LEDGER_BYTES_PER_COMMIT: u64 = 128;
const LEDGER_BYTES_PER_WORD: u64 = 16;
/// About what the ledger keeps for the plan and the holders of a small anchor or tagged commit.
/// The disk quota bounds the large ones.
const LEDGER_BYTES_PER_CHECKPOINT: u64 = 4096;

/// The ledger and disk bytes that one simulation is charged for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    ledger_bytes: u64,
    disk_bytes: u64,
    /// The part of `ledger_bytes` that is not for commits.
    #[serde(with = "crate::since_format_9")]
    input_bytes: u64,
    /// The disk of the inputs that only leases keep, which is not charged.
    #[serde(with = "crate::since_format_10")]
    pub leased_bytes: u64,
}

impl Definition {
    /// What the definition takes in the ledger.
    pub(crate) fn ledger_bytes(&self) -> u64 {
        // Each part is measured in the first format that has it, so an upgrade changes no size.
        let oldest_part = Format::V6.scope(|| encoded_bytes(self));
        let diagnostics = self.model.diagnostics.0.iter().map(encoded_bytes);
        let stages = self.model.stages.iter().map(encoded_bytes);
        // A request's definition still has its module, which will not be in the ledger.
        sum(diagnostics.chain(stages).chain([oldest_part - self.model.module.len() as u64]))
    }

    /// What a simulation with this definition holds before it has run.
    pub(crate) fn initial_usage(&self) -> [(Resource, u64); 3] {
        let inline_bytes = self.model.module.len() as u64;
        let module_bytes = self.stored_module.map_or(inline_bytes, |it| it.bytes) * MAX_COPIES;
        let state_bytes = self.state_bytes().saturating_mul(INITIAL_STATES);
        [
            (Resource::Simulations, 1),
            (Resource::LedgerBytes, sum([self.ledger_bytes(), FAILURE_BYTES])),
            (Resource::DiskBytes, state_bytes.saturating_add(module_bytes)),
        ]
    }
}

impl Usage {
    fn of(ledger_bytes: u64, disk_bytes: u64) -> Usage {
        Usage { ledger_bytes, disk_bytes, ..Usage::default() }
    }

    fn amounts(self) -> [(Resource, u64); 2] {
        [(Resource::LedgerBytes, self.ledger_bytes), (Resource::DiskBytes, self.disk_bytes)]
    }

    fn add(&mut self, [(_, ledger_bytes), (_, disk_bytes)]: [(Resource, u64); 2]) {
        self.ledger_bytes = self.ledger_bytes.saturating_add(ledger_bytes);
        self.disk_bytes = self.disk_bytes.saturating_add(disk_bytes);
    }
}

impl Simulation {
    /// False while entries of format 6 are replayed, whose quotas left some things out.
    pub(crate) fn is_counted_in_full(&self) -> bool {
        self.module_file_bytes.is_some()
    }

    /// What the blocks of one copy of a commit take beyond their cells.
    fn page_bytes(&self) -> u64 {
        if self.is_counted_in_full() { self.blocks * PAGE_BYTES } else { 0 }
    }

    /// What a parcel of `rows` observations in some `batches` takes, with the `ids` of those that
    /// are not sealed. An id is charged for its disk at once, since sealing cannot be refused.
    pub(crate) fn parcel_usage<'a>(
        &self,
        rows: u64,
        batches: usize,
        ids: impl Iterator<Item = &'a str>,
    ) -> [(Resource, u64); 2] {
        let disk_bytes = self.definition.parcel_bytes(rows) * MAX_COPIES;
        let mut usage = Usage::of(LEDGER_BYTES_PER_PARCEL, disk_bytes);
        if self.is_counted_in_full() {
            usage.ledger_bytes += batches as u64 * LEDGER_BYTES_PER_BATCH;
            ids.for_each(|id| usage.add(id_usage(id)));
        }
        usage.amounts()
    }

    /// What this many anchors or tagged commits take.
    pub(crate) fn checkpoint_usage(&self, count: u64) -> [(Resource, u64); 2] {
        let copy_bytes = sum([self.definition.state_bytes(), self.page_bytes()]);
        let disk_bytes = copy_bytes.saturating_mul(MAX_COPIES);
        [(Resource::LedgerBytes, LEDGER_BYTES_PER_CHECKPOINT), (Resource::DiskBytes, disk_bytes)]
            .map(|(resource, each)| (resource, each.saturating_mul(count)))
    }

    /// What this many anchors take, with the commits that follow them.
    pub(super) fn interval_usage(&self, count: u64) -> [(Resource, u64); 2] {
        let mut usage = self.checkpoint_usage(count);
        usage[0].1 += count * ANCHOR_INTERVAL * self.ledger_bytes_per_commit();
        usage
    }

    /// The anchors that only the archive's lag keeps once `newest` is committed. The first is not
    /// counted, because an archive that keeps up also needs it.
    pub(super) fn unarchived_anchors_at(&self, newest: Iteration) -> u64 {
        let due = newest.saturating_sub(self.definition.retention) / ANCHOR_INTERVAL;
        due.saturating_sub(self.last_archived().max(self.oldest()) / ANCHOR_INTERVAL + 1)
    }

    /// How much more the simulation will hold if it runs to `until` with this `retention`. That is
    /// reserved when the run is asked for, so that retained commits never stop a run halfway.
    pub(crate) fn growth(&self, until: Iteration, retention: u64) -> [(Resource, u64); 2] {
        let now = self.retained_usage(self.until, self.definition.retention);
        let then = self.retained_usage(until, retention);
        [0, 1].map(|i| (then[i].0, then[i].1.saturating_sub(now[i].1)))
    }

    fn retained_commits(&self, until: Iteration, retention: u64) -> u64 {
        until.saturating_sub(self.oldest()).min(retention)
    }

    /// The anchors after the first, and the multiples of `keep_every`, once `until` is reached.
    pub(super) fn added_checkpoints(&self, until: Iteration, retention: u64) -> u64 {
        let anchors = self.retained_commits(until, retention) / ANCHOR_INTERVAL;
        sum([anchors, self.multiples_through(until)])
    }

    /// The charge for disk without the far part of a run: the records of coming commits, the anchors
    /// beyond a usual retention from now, and the multiples of `keep_every` after the next.
    pub(super) fn near_disk_bytes(&self) -> u64 {
        let (newest, definition) = (self.newest(), &self.definition);
        let ahead = |commits| newest.saturating_add(commits).min(self.until);
        let retained = self.retained_commits(ahead(MAX_RESERVED_RETENTION), definition.retention);
        let multiples = self.multiples_through(ahead(definition.keep_every.unwrap_or(0)));
        let bytes = |checkpoints| self.checkpoint_usage(checkpoints)[1].1;
        let all = bytes(self.added_checkpoints(self.until, definition.retention));
        let others =
            self.holds(Resource::DiskBytes).saturating_sub(sum([all, self.reserved_bytes()]));
        sum([others, bytes(retained / ANCHOR_INTERVAL + multiples)])
    }

    /// What the ledger keeps for each retained commit.
    fn ledger_bytes_per_commit(&self) -> u64 {
        let words = self.definition.model.statistic_words() as u64;
        LEDGER_BYTES_PER_COMMIT + words * LEDGER_BYTES_PER_WORD
    }

    /// What the retained commits take, with their checkpoints and the readings that are not sealed.
    fn retained_usage(&self, until: Iteration, retention: u64) -> [(Resource, u64); 2] {
        let commits = self.retained_commits(until, retention);
        let record_bytes = commits.saturating_mul(self.ledger_bytes_per_commit());
        let reading_bytes = self.kept_reading_bytes(until - self.base.iteration);
        let mut usage = self.checkpoint_usage(self.added_checkpoints(until, retention));
        usage[0].1 = sum([usage[0].1, record_bytes, reading_bytes]);
        usage
    }

    /// The most disk that the readings of one commit take, once they are sealed.
    pub(crate) fn sealed_reading_bytes(&self) -> u64 {
        match self.reading_bytes() {
            0 => 0,
            bytes => (DISK_BYTES_PER_ROW + bytes as u64) * MAX_COPIES,
        }
    }

    /// The most disk that the records and readings of these commits take, once they are sealed.
    pub(super) fn record_bytes(&self, commits: Range<Iteration>) -> u64 {
        let words = self.definition.model.statistic_words() as u64;
        let record_bytes = (DISK_BYTES_PER_COMMIT + words * DISK_BYTES_PER_WORD) * MAX_COPIES;
        let count = commits.end.saturating_sub(commits.start);
        count.saturating_mul(record_bytes + self.sealed_reading_bytes())
    }

    /// The disk that the records of these commits take, which have been made and are not yet sealed.
    pub(crate) fn made_record_bytes(&self, commits: Range<Iteration>) -> u64 {
        let records = self.history.range(commits);
        sum(records.map(|(_, it)| DISK_BYTES_PER_ROW + encoded_bytes(it))) * MAX_COPIES
    }

    /// The disk that is charged for the records of commits that are yet to be made.
    fn reserved_bytes(&self) -> u64 {
        self.record_bytes(self.newest()..self.reserved_end())
    }

    /// The simulation is charged for the records of the commits before this one.
    pub(super) fn reserved_end(&self) -> Iteration {
        self.reserved_until.max(self.newest())
    }

    /// The commits whose records must yet be reserved for a run to `until`: the next few, and all
    /// that this `retention` keeps. A run may have no end, so the others are reserved as it goes.
    pub(super) fn records_to_reserve(&self, until: Iteration, retention: u64) -> Range<Iteration> {
        let ahead = self.newest().saturating_add(RESERVED_COMMITS);
        let end = ahead.max(self.oldest().saturating_add(retention)).min(until);
        self.reserved_end()..end.max(self.reserved_end())
    }

    /// How far the simulation has been asked to run, or must run before its batches expire.
    pub(super) fn due_until(&self) -> Iteration {
        self.due_under(self.definition.retention)
    }

    /// How far records are reserved at once, if there is room. A longer retention can be shortened.
    pub(super) fn wanted_until(&self) -> Iteration {
        self.due_under(self.definition.retention.min(MAX_RESERVED_RETENTION))
    }

    fn due_under(&self, retention: u64) -> Iteration {
        self.until.max(self.input_expiry(retention).unwrap_or(0))
    }

    /// The commit by which all inputs have expired under this `retention`, if they ever do.
    pub(crate) fn input_expiry(&self, retention: u64) -> Option<Iteration> {
        self.last_with_input()?.checked_add(ANCHOR_INTERVAL)?.checked_add(retention)
    }

    /// What each further block adds to the charge: a page in every state that is charged for.
    pub(super) fn bytes_per_block(&self) -> u64 {
        let anchors =
            self.retained_commits(self.until, self.definition.retention) / ANCHOR_INTERVAL;
        let copies = sum([anchors, self.tags.len() as u64]).saturating_mul(MAX_COPIES);
        sum([INITIAL_STATES, copies]).saturating_mul(PAGE_BYTES)
    }

    /// Gives up the records that are reserved for commits that are no longer due.
    pub(crate) fn release_unwanted_records(&mut self) {
        self.reserved_until = self.reserved_until.min(self.wanted_until());
        self.recount();
    }

    /// About what the simulation takes in the ledger now, if it has this many `checkpoints`.
    pub(crate) fn present_ledger_bytes(&self, checkpoints: u64) -> u64 {
        self.usage.input_bytes
            + checkpoints * LEDGER_BYTES_PER_CHECKPOINT
            + self.history.len() as u64 * self.ledger_bytes_per_commit()
            + self.unsealed_reading_bytes() as u64
    }

    /// Counts again what the simulation holds. Call this after any change but a new parcel.
    pub(crate) fn recount(&mut self) {
        let definition = &self.definition;
        let [_, (_, ledger_bytes), (_, disk_bytes)] = definition.initial_usage();
        let mut usage = Usage::of(sum([ledger_bytes, self.probe_bytes()]), disk_bytes);
        // Readers must not be able to use up the owner's quota.
        let leased = self.leased_parcels();
        let mut count = |parcel, amounts: [(Resource, u64); 2]| match leased.contains_key(&parcel) {
            true => usage.leased_bytes += amounts[1].1,
            false => usage.add(amounts),
        };
        for (parcel, bytes) in self.assigned_parcels() {
            count(parcel, Self::piece_usage(bytes, None));
        }
        let mut counted = std::collections::BTreeSet::new();
        let may_repeat = !self.succession.set_aside.0.is_empty();
        let batches = self.parcel_refs().filter(|it| !may_repeat || counted.insert(it.parcel));
        for ParcelRef { parcel, rows, sequences, .. } in batches {
            count(*parcel, self.parcel_usage(*rows, sequences.len(), std::iter::empty()));
        }
        if let Some(file_bytes) = self.module_file_bytes {
            let module_bytes = definition.stored_module.map_or(0, |it| it.bytes);
            let source_bytes = file_bytes.saturating_sub(module_bytes) * MAX_COPIES;
            let page_bytes = self.page_bytes() * INITIAL_STATES;
            let reading_bytes = self.readings.len() as u64 * self.sealed_reading_bytes();
            let record_bytes = sum([self.unsealed_bytes, reading_bytes, self.reserved_bytes()]);
            usage.add([
                (
                    Resource::LedgerBytes,
                    self.exclusions.bytes() + self.succession.set_aside.bytes(),
                ),
                (Resource::DiskBytes, sum([source_bytes, page_bytes, record_bytes])),
            ]);
            self.recent_batches
                .keys()
                .chain(self.drafts.keys())
                .for_each(|id| usage.add(id_usage(id)));
        }
        usage.input_bytes = usage.ledger_bytes;
        usage.add(self.retained_usage(self.until, definition.retention));
        usage.add(self.checkpoint_usage(self.tags.len() as u64));
        usage.add(self.interval_usage(self.unarchived_anchors));
        self.usage = usage;
    }

    /// Counts a new parcel. A cycle has too many parcels to call `recount` for each.
    pub(crate) fn count_parcel(&mut self, usage: [(Resource, u64); 2]) {
        self.usage.add(usage);
        self.usage.input_bytes += usage[0].1;
    }

    /// The simulation's usage of each counted resource.
    pub(crate) fn holdings(&self) -> [(Resource, u64); 3] {
        Resource::COUNTED.map(|resource| (resource, self.holds(resource)))
    }

    pub(crate) fn holds(&self, resource: Resource) -> u64 {
        match resource {
            Resource::Simulations => u64::from(!self.succession.is_uncounted),
            Resource::LedgerBytes => self.usage.ledger_bytes,
            Resource::DiskBytes => sum([self.usage.disk_bytes, self.lsm.own_bytes() * MAX_COPIES]),
            Resource::Priority | Resource::RequestsPerS => 0,
        }
    }

    /// What a piece of an assignment takes, if one copy has `bytes`. The first piece pays for the `id`.
    pub(crate) fn piece_usage(bytes: u64, id: Option<&String>) -> [(Resource, u64); 2] {
        let mut usage = Usage::of(LEDGER_BYTES_PER_PARCEL, bytes * MAX_COPIES);
        id.into_iter().for_each(|id| usage.add(id_usage(id)));
        usage.amounts()
    }
}

fn encoded_bytes(value: &impl Serialize) -> u64 {
    postcard::experimental::serialized_size(value).expect("plain data can be encoded") as u64
}

/// What the id of a batch takes until it is sealed.
fn id_usage(id: &str) -> [(Resource, u64); 2] {
    let bytes = id.len() as u64;
    [
        (Resource::LedgerBytes, bytes + LEDGER_BYTES_PER_ID),
        (Resource::DiskBytes, (bytes + DISK_BYTES_PER_ID) * MAX_COPIES),
    ]
}

pub(super) fn sum(amounts: impl IntoIterator<Item = u64>) -> u64 {
    amounts.into_iter().fold(0, u64::saturating_add)
}
