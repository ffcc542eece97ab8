//! Tracks what each disk would still hold if the power failed now.
//!
//! A copy of each disk's flushed bytes is read at every start and after every fault. In between,
//! the writes that its store confirms are added.
//!
//! The cluster cannot be blamed for relying on a destroyed disk before it learns of the loss. So
//! damage leaves a *ghost*: a copy of the disk's records, which counts only while the ledger still
//! relies on the process that was running at the time.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use bytes::Bytes;
use stratus_grid::{Cells, Origin};
use stratus_protocol::ledger::{Checkpoint, Definition, Member, Simulation};
use stratus_protocol::{BlockId, DiskId, Iteration, Name, StateId};
use stratus_store::{Record, SimulatedDisk, Store};

use super::Promise;
use crate::World;
use crate::ids::{CLUSTER, HostId, ProcessId};
use crate::model::FIELD_BYTES;

/// Payloads, by name and by the number of earlier iterations that they were coded against.
type Records = BTreeMap<(Name, u8), Bytes>;

#[derive(Clone, Default)]
pub(crate) struct Disks {
    surveys: BTreeMap<HostId, Survey>,
    ghosts: Vec<Ghost>,
    /// A cache of payloads already verified, so that each check need not decode them again.
    verified: RefCell<HashMap<(BlockId, u8), Bytes>>,
    /// Hosts with flipped bits that no scrub or restart has had a chance to find yet.
    rotting: BTreeSet<HostId>,
    /// The lowest number of copies that the ledger has wanted since this field was reset.
    pub min_wanted: usize,
}

#[derive(Clone, Default)]
struct Survey {
    is_fresh: bool,
    disk: Option<DiskId>,
    records: Records,
    /// Released records, which may still be on the disk but must not be relied on.
    released: BTreeSet<(Name, u8)>,
}

#[derive(Clone)]
struct Ghost {
    process: ProcessId,
    disk: Option<DiskId>,
    records: Records,
}

pub(super) fn parse(name: &[u8]) -> Option<(Name, u8)> {
    postcard::from_bytes(name).ok()
}

impl Disks {
    pub fn reopened(&mut self, host: HostId) {
        self.surveys.remove(&host);
        self.scrubbed(host);
    }

    pub fn scrubbed(&mut self, host: HostId) {
        if self.rotting.remove(&host) {
            self.surveys.entry(host).and_modify(|survey| survey.is_fresh = false);
        }
    }

    pub fn released(&mut self, id: ProcessId, name: &[u8]) {
        let (Some(name), survey) = (parse(name), self.surveys.entry(id.host).or_default()) else {
            return;
        };
        survey.records.remove(&name);
        survey.released.insert(name);
    }

    /// Records confirmed writes. Writes to a damaged disk may depend on the damaged data, or be
    /// lost.
    pub fn written(&mut self, id: ProcessId, records: &[Record]) {
        for (name, record) in records.iter().filter_map(|it| Some((parse(&it.name)?, it))) {
            let survey = self.surveys.entry(id.host).or_default();
            survey.released.remove(&name);
            // A clone would keep the node's reservation for the payload.
            let payload = Bytes::copy_from_slice(&record.payload);
            survey.records.insert(name, payload.clone());
            for ghost in self.ghosts.iter_mut().filter(|ghost| ghost.process == id) {
                ghost.records.insert(name, payload.clone());
            }
        }
    }

    /// Reads what `disk` has flushed, unless nothing but confirmed writes has happened to it since.
    fn survey(&mut self, host: HostId, disk: &SimulatedDisk) -> &Survey {
        let survey = self.surveys.entry(host).or_default();
        if !std::mem::replace(&mut survey.is_fresh, true) {
            (survey.disk, survey.records) = Default::default();
            let Ok((store, entries)) = Store::open(disk.copy(0), CLUSTER, u64::MAX) else {
                return survey;
            };
            survey.disk = Some(DiskId(store.disk_id()));
            for entry in entries {
                if let Some(name) = parse(&entry.name).filter(|it| !survey.released.contains(it)) {
                    survey.records.insert(name, store.read(&entry.name).expect("it was listed"));
                }
            }
        }
        survey
    }

    /// The records that count for `member`: those on its disk, and those of its ghosts.
    fn of(&self, member: &Member) -> Vec<&Records> {
        let joined = ProcessId::from_url(&member.url);
        let survey = self.surveys.get(&joined.host).filter(|it| it.disk == Some(member.disk));
        let stands = |ghost: &&Ghost| ghost.disk == Some(member.disk) && joined <= ghost.process;
        let ghosts = self.ghosts.iter().filter(stands).map(|ghost| &ghost.records);
        survey.map(|survey| &survey.records).into_iter().chain(ghosts).collect()
    }
}

impl World {
    /// Saves a ghost of the disk of `host`. Call it just before the disk is damaged or replaced.
    pub(crate) fn leave_ghost(&mut self, host: HostId) {
        let process = ProcessId { host, start: self[host].starts };
        let survey = self.oracle.disks.survey(host, &self.hosts[host.0].disk);
        let ghost = Ghost { process, disk: survey.disk, records: survey.records.clone() };
        self.oracle.disks.surveys.entry(host).and_modify(|survey| survey.is_fresh = false);
        self.oracle.disks.ghosts.push(ghost);
        self.oracle.disks.rotting.insert(host);
    }

    fn survey_all(&mut self) {
        for (number, host) in self.hosts.iter().enumerate() {
            self.oracle.disks.survey(HostId(number), &host.disk);
        }
    }

    /// The fewest machines that can produce any one cell of a commit.
    pub(super) fn machines_holding_state(
        &mut self,
        sim: &Simulation,
        iteration: Iteration,
    ) -> usize {
        self.survey_all();
        let members = self.oracle.members.iter().chain(&self.oracle.joined);
        let members = members.filter(|member| member.is_alive());
        // A disk that moves to another machine in this entry may count on either machine.
        let before = self.fewest_holding(members.clone(), sim, iteration);
        match self.oracle.joined.is_empty() {
            true => before,
            false => before.max(self.fewest_holding(members.rev(), sim, iteration)),
        }
    }

    /// The fewest machines that hold any cell. A disk counts only for the first member that has it.
    fn fewest_holding<'a>(
        &self,
        members: impl Iterator<Item = &'a Member>,
        sim: &Simulation,
        iteration: Iteration,
    ) -> usize {
        let (state, grid) = (sim.state(iteration), sim.definition.grid);
        let mut machines = vec![0u64; grid.whole().volume()];
        let mut places = HashMap::new();
        for member in members {
            let records = self.oracle.disks.of(member);
            let host = ProcessId::from_url(&member.url).host;
            let machine = *places.entry(member.disk).or_insert(self[host].machine);
            for &(name, _) in records.iter().flat_map(|records| records.keys()) {
                let Name::Block(id) = name else { continue };
                if id.state() == state && self.can_produce(&records, id, &sim.definition) {
                    let region = grid.region(id.block);
                    for start in region.rows().map(|first| grid.whole().index_of(first)) {
                        let run = &mut machines[start..][..region.extent()[2] as usize];
                        run.iter_mut().for_each(|machines| *machines |= 1 << machine);
                    }
                }
            }
        }
        machines.iter().map(|machines| machines.count_ones() as usize).min().unwrap_or(0)
    }

    /// How many machines have a parcel with all of `rows` in it.
    pub(super) fn machines_holding_rows(&mut self, rows: &[u8]) -> usize {
        let wanted: BTreeSet<_> = rows.chunks(FIELD_BYTES).collect();
        self.machines_holding_parcel(|payload| {
            let stored =
                payload.chunks_exact(Origin::BYTES + FIELD_BYTES).map(|row| &row[Origin::BYTES..]);
            payload.len() >= rows.len() && wanted.is_subset(&stored.collect())
        })
    }

    /// How many machines have a parcel whose payload `matches`.
    pub(super) fn machines_holding_parcel(&mut self, matches: impl Fn(&Bytes) -> bool) -> usize {
        self.survey_all();
        let has_all = |((name, _), payload): (&(Name, u8), &Bytes)| {
            matches!(name, Name::Parcel(_)) && matches(payload)
        };
        let holds =
            |member: &&Member| self.oracle.disks.of(member).into_iter().flatten().any(has_all);
        // A node that joins in this entry can bring the copy that completes a draft.
        let members = self.oracle.joined.iter().chain(&self.oracle.members);
        let holders = members.filter(|member| member.is_alive()).filter(holds);
        let machines: BTreeMap<_, _> = holders.map(|it| (it.disk, &it.machine)).collect();
        machines.into_values().collect::<BTreeSet<_>>().len()
    }

    /// Whether `records` alone decode to the reference's cells for `id`.
    fn can_produce(&self, records: &[&Records], id: BlockId, definition: &Definition) -> bool {
        let mut codings = Vec::new();
        // Follow the chain back while some later record is coded against the next link.
        let (mut link, mut owed) = (Some(id), 1);
        while owed > 0 {
            let Some(id) = link else { return false };
            codings.clear();
            let names = (Name::Block(id), 0)..=(Name::Block(id), u8::MAX);
            codings.extend(records.iter().flat_map(|records| records.range(names.clone())));
            // A wrong record that was released can stay on the disk beside its replacement.
            codings.sort();
            let mut right =
                codings.iter().filter(|(key, it)| self.is_right(id, key.1, it, definition));
            let Some(&(&(_, history), _)) = right.next() else { return false };
            (link, owed) = (id.earlier(1), history.max(owed - 1));
        }
        true
    }

    /// Whether `payload` decodes to the reference's cells, given the reference's earlier ones.
    fn is_right(&self, id: BlockId, history: u8, payload: &Bytes, definition: &Definition) -> bool {
        let mut verified = self.oracle.disks.verified.borrow_mut();
        if verified.get(&(id, history)) == Some(payload)
            || self.oracle.wrong_bits.exposed.is_spoilt(id.state())
        {
            return true;
        }
        let region = definition.grid.region(id.block);
        let expected = |back: u8| {
            let whole = self.oracle.states.get(&id.earlier(back.into())?.state())?;
            Some(Cells::assemble(region, whole.cell_bytes(), std::slice::from_ref(whole)))
        };
        let Some(cells) = (0..=history).map(expected).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let decoded = stratus_codec::decode(payload, region, &definition.model.state, &cells[1..]);
        let is_right = decoded.as_ref() == Ok(&cells[0]);
        verified.extend(is_right.then(|| ((id, history), payload.clone())));
        is_right
    }

    /// For each block of `state` on the disk of `host`, how many iterations it was coded against.
    pub fn past_lens(&mut self, host: HostId, state: StateId) -> Vec<u8> {
        self.survey_all();
        let is_of_state = |name| matches!(name, Name::Block(id) if id.state() == state);
        let records = self.oracle.disks.surveys[&host].records.keys();
        records.filter(|&&(name, _)| is_of_state(name)).map(|&(_, past_len)| past_len).collect()
    }

    /// Requires every holder that the ledger lists to hold what it is listed for.
    pub fn audit_holders(&mut self) {
        self.survey_all();
        if let Some((member, name)) = self.false_holder() {
            let (node, url) = (member.id, &member.url);
            self.trace_chain(member, name);
            Promise::CaughtUp
                .broken(format_args!("{node} on {url} is listed for {name:?} and lacks it"));
        }
    }

    /// Shows the records that `member` has of a block, and whether each decodes rightly.
    fn trace_chain(&self, member: &Member, name: Name) {
        let Name::Block(lacked) = name else { return };
        let Some(definition) = self.ledger().definition_of(lacked.state()) else { return };
        for (&(name, history), payload) in self.oracle.disks.of(member).into_iter().flatten() {
            let Name::Block(id) = name else { continue };
            if (id.sim, id.block) == (lacked.sim, lacked.block) {
                let is_right = self.is_right(id, history, payload, &definition);
                self.trace(format_args!(
                    "it has {id:?} coded against {history}, right: {is_right}"
                ));
            }
        }
    }

    fn false_holder(&self) -> Option<(&Member, Name)> {
        let ledger = self.ledger();
        let parcels = ledger.parcels.iter().flat_map(|(&id, parcel)| {
            parcel.holders.iter().map(move |&node| (ledger.member(node), Name::Parcel(id)))
        });
        let pages = ledger.files.iter().flat_map(|(&id, file)| {
            (0..file.pages).flat_map(move |page| {
                let holders = file.holders_of(page).into_iter();
                holders.map(move |node| (ledger.member(node), Name::Page(id, page)))
            })
        });
        let blocks = ledger.checkpoints.iter().flat_map(|(state, checkpoint)| {
            let names =
                checkpoint.plan().assignments.iter().map(|it| Name::Block(state.block(it.block)));
            let listed = names.zip(checkpoint.all_holders());
            listed.flat_map(|(name, holders)| {
                holders.into_iter().map(move |node| (ledger.member(node), name))
            })
        });
        parcels.chain(pages).chain(blocks).find(|&(member, name)| {
            let records = self.oracle.disks.of(member);
            let Name::Block(id) = name else {
                return !records.iter().any(|records| records.contains_key(&(name, 0)));
            };
            let mut users =
                ledger.simulations.values().filter(|sim| sim.state(id.iteration) == id.state());
            !users.next().is_some_and(|sim| self.can_produce(&records, id, &sim.definition))
        })
    }

    /// Whether all damage has been detected, and irreplaceable data has all its copies again.
    pub fn is_repaired(&mut self) -> bool {
        let (ledger, wanted) = (self.ledger(), self.ledger().copies_wanted());
        let machines = |holders: &[_]| {
            let staying = holders.iter().map(|&node| ledger.member(node)).filter(|it| !it.draining);
            staying.map(|member| member.machine_id).collect::<BTreeSet<_>>().len()
        };
        let is_copied = |sim: &Simulation| {
            let mut pieces =
                ledger.checkpoints.get(&sim.base).into_iter().flat_map(Checkpoint::all_holders);
            match sim.committed {
                None => pieces.all(|holders| holders.is_empty() || machines(&holders) >= wanted),
                Some(_) => sim.durable_commits().all(|k| ledger.has_copies(sim.state(k), wanted)),
            }
        };
        let is_listed = ledger.simulations.values().all(is_copied)
            && ledger.parcels.values().all(|parcel| machines(&parcel.holders) >= wanted)
            && ledger.files.values().all(|file| machines(&file.holders) >= wanted)
            && self.oracle.disks.rotting.iter().all(|&host| self[host].retired)
            && self.hosts.iter().flat_map(|host| &host.process).all(|it| !it.has_unseen_damage);
        if !is_listed {
            return false;
        }
        self.oracle.disks.surveys.values_mut().for_each(|survey| survey.is_fresh = false);
        self.survey_all();
        let ghosts = std::mem::take(&mut self.oracle.disks.ghosts);
        let is_there = |member: &Member| {
            let joined = ProcessId::from_url(&member.url);
            !self[joined.host].retired && self[joined.host].starts == joined.start
        };
        let is_true = self.false_holder().is_none()
            && self.ledger().members.iter().filter(|it| it.is_alive()).all(is_there);
        self.oracle.disks.ghosts = ghosts;
        is_true
    }
}
