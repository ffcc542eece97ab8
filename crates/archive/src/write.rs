//! Writes the parts of a stretch, and then its manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use stratus_grid::Digest;
use stratus_protocol::ledger::{
    Ack, ArchiveStep, ArchivedWork, Definition, Doubt, Fields, Lineage, Origin, READING_BYTES,
    Recorder, SetAside, Stop, Stretch,
};
use stratus_protocol::{ArchiveRequest, Index, Iteration, Ledger, Request, Response, SimId};

use crate::cells::Zarr;
use crate::copy::{Copier, Source};
use crate::folder::Folder;
use crate::format::{
    Batch, Commit, DEFINITION_FILE, Manifest, ProbeFile, State, batch_file, now_s, state_file,
};
use crate::node::offload;
use crate::parts::Layout;
use crate::{Archiver, Result};

/// How many files of a stretch are looked for at once.
const FILES_AT_ONCE: usize = 32;

/// All that writing a stretch needs from the ledger, copied at one moment.
struct Snapshot {
    sim: SimId,
    name: String,
    definition: Arc<Definition>,
    stretch: Stretch,
    /// Each commit whose cells are to be written, with its digest and statistics.
    states: Vec<(Iteration, Digest, Vec<f64>)>,
    /// The commits that the cluster can recompute.
    retained: RangeInclusive<Iteration>,
    layout: Layout,
    /// The assigned fields, by sequence.
    assignments: BTreeMap<u64, Fields>,
    tags: BTreeMap<String, Iteration>,
    set_aside: SetAside,
    origin: Option<Origin>,
    stop: Option<Stop>,
    work: ArchivedWork,
    doubt: Option<Doubt>,
    recorders: Vec<Recorder>,
}

/// A stretch that this node is working on.
pub(crate) struct Writer<'a> {
    archiver: &'a Archiver,
    folder: Folder,
    of: Snapshot,
    /// The stretch's batches and their ids, by sequence.
    batches: BTreeMap<u64, (String, Ack)>,
}

impl Snapshot {
    fn of(ledger: &Ledger, id: SimId, begun_at: Index) -> Option<(String, Lineage, Snapshot)> {
        let sim = ledger.simulations.get(&id)?;
        let watermark = sim.watermark.as_ref()?;
        let stretch = watermark.pending.clone().filter(|it| it.begun_at == begun_at)?;
        let state = |k| (k, sim.history[&k].summary.digest, sim.statistics_at(k));
        let assignments =
            sim.acknowledged_assignments().filter(|(it, _)| stretch.sequences.contains(&it.1));
        let snapshot = Snapshot {
            sim: id,
            name: sim.name.clone(),
            definition: sim.definition.clone(),
            states: sim.states_of(&stretch).map(state).collect(),
            retained: sim.oldest()..=ledger.newest_kept(sim)?,
            layout: Layout::of(sim, &stretch),
            assignments: assignments.map(|(key, it)| (key.1, it.fields.clone())).collect(),
            tags: sim.all_tags(),
            set_aside: sim.succession.set_aside.below(stretch.sequences.end),
            origin: sim.origin,
            stop: sim.last_stop(),
            work: ledger.archived_work(sim),
            doubt: sim.verification.doubt.clone(),
            recorders: sim.recorders[..stretch.probes.end].to_vec(),
            stretch,
        };
        Some((ledger.archive.writable()?.location.clone(), watermark.lineage.clone(), snapshot))
    }
}

impl<'a> Writer<'a> {
    /// `None` if the stretch that began at that entry is no longer pending.
    pub async fn new(archiver: &'a Archiver, sim: SimId, begun_at: Index) -> Result<Option<Self>> {
        let found = archiver.node.look(move |ledger| Ok(Snapshot::of(ledger, sim, begun_at)));
        let Some((location, lineage, of)) = found.await? else { return Ok(None) };
        let store = archiver.open(&location).await?;
        archiver.hold(&store).await?;
        let sequences = of.stretch.sequences.clone();
        let request = |from, limit| Request::Batches { sim, from, limit };
        let page_of = |it| if let Response::Batches(page) = it { Some(page) } else { None };
        let listed = archiver.node.list(sequences.clone(), request, page_of).await?;
        let own = listed.into_iter().filter(|(_, ack)| sequences.contains(&ack.sequence));
        let batches = own.map(|batch| (batch.1.sequence, batch)).collect();
        Ok(Some(Writer { archiver, folder: Folder { store, lineage }, of, batches }))
    }

    /// Logs `step`, unless the folder was unmounted meanwhile, or a restore may have missed the files.
    async fn report(&self, step: ArchiveStep) -> Result<()> {
        self.archiver.hold(&self.folder.store).await?;
        self.archiver.node.log(step).await
    }

    /// An assignment's store states its iteration, which may differ between two branches. A stretch
    /// that storage format 9 began has no id, and its parts may have been written already.
    fn file_of(&self, ack: &Ack) -> String {
        let is_dated = ack.is_assignment && self.of.stretch.id != Default::default();
        let iteration = if is_dated { ack.first_iteration } else { 0 };
        batch_file(&Ack { fingerprint: ack.fingerprint ^ iteration, ..*ack })
    }

    /// The stretch's Zarr stores, each with the attributes that say what it holds.
    fn stores(&self) -> Vec<(Source, Arc<Zarr>, Value)> {
        let Snapshot { name, definition, states, assignments, .. } = &self.of;
        let zarr = |file: String, fields| {
            Zarr::new(&self.folder.store, self.folder.path(&file), definition, fields)
        };
        let states = states.iter().map(|&(k, digest, _)| {
            let about = Source::State(k).about(name, &digest.to_string());
            (Source::State(k), zarr(state_file(k, digest), None), about)
        });
        let assignments = assignments.iter().map(|(sequence, fields)| {
            let (id, ack) = &self.batches[sequence];
            let about = Source::Assignment(*ack).about(name, id);
            (Source::Assignment(*ack), zarr(self.file_of(ack), Some(fields)), about)
        });
        states.chain(assignments).collect()
    }

    pub async fn write_part(&self, part: u32) -> Result<()> {
        let Snapshot { sim, definition, stretch, layout, .. } = &self.of;
        let copier =
            Copier { node: &self.archiver.node, sim: *sim, definition, folder: &self.folder };
        for (source, zarr, _) in self.stores() {
            for &tile in layout.tiles(part) {
                for chunk in zarr.chunks_centred_in(definition.grid.region(tile)) {
                    copier.write_chunk(source, &zarr, chunk).await?;
                }
            }
        }
        for parcel in layout.parcels(part) {
            let own = |it| {
                self.batches.get(&it).filter(|_| layout.sequences(part).contains(&it)).cloned()
            };
            copier.write_batches(parcel, own).await?;
        }
        self.report(ArchiveStep::PartWritten { sim: *sim, begun_at: stretch.begun_at, part }).await
    }

    pub async fn write_manifest(&self) -> Result<()> {
        let Snapshot { sim, definition, stretch, states, retained, .. } = &self.of;
        if self.folder.lineage.stretches == 0 {
            self.write_definition().await?;
        }
        for (source, zarr, about) in self.stores() {
            zarr.write_metadata(self.archiver.describe_zarr, source.commit(), about).await?;
        }
        let state = |(iteration, digest, statistics): &(Iteration, Digest, Vec<f64>)| State {
            iteration: *iteration,
            file: state_file(*iteration, *digest),
            statistic_bits: statistics.iter().map(|it| it.to_bits()).collect(),
            inputs_through: *if retained.contains(iteration) { retained.end() } else { iteration },
        };
        let manifest = Manifest {
            written_s: now_s(),
            stretch: stretch.id,
            iterations: stretch.commits.clone(),
            sequences: stretch.sequences.clone(),
            retention: definition.retention,
            readers: definition.readers.clone(),
            tags: self.of.tags.clone(),
            set_aside: self.of.set_aside.clone(),
            origin: self.of.origin,
            stop: self.of.stop,
            work: self.of.work.clone(),
            doubt: self.of.doubt.clone(),
            probes: self.write_probes().await?,
            commits: self.commits().await?,
            states: states.iter().map(state).collect(),
            batches: self.listed_batches(),
            has_copies: true,
        };
        if !self.has_parts(&manifest).await? {
            tracing::warn!(
                name = self.of.name,
                "the archive has lost files, which are written again"
            );
            return self
                .report(ArchiveStep::PartLost { sim: *sim, begun_at: stretch.begun_at })
                .await;
        }
        self.folder.append(&manifest).await?;
        self.archiver.check_not_gone_back(&self.folder.store).await?;
        self.report(ArchiveStep::Finish { sim: *sim, begun_at: stretch.begun_at }).await
    }

    /// Whether the parts are still there. The archive may have gone back to a snapshot that has every
    /// earlier manifest.
    async fn has_parts(&self, manifest: &Manifest) -> Result<bool> {
        let tables = manifest.batches.iter().filter(|it| !it.ack.is_assignment);
        let tables = tables.filter_map(|it| Some(self.folder.path(it.file.as_ref()?)));
        let chunks = self.stores().into_iter().flat_map(|(_, zarr, _)| zarr.chunk_files());
        let has = |file: String| async move { self.folder.store.has(&file).await };
        let found = stream::iter(Vec::from_iter(tables.chain(chunks))).map(has);
        found.buffer_unordered(FILES_AT_ONCE).try_all(std::future::ready).await
    }

    async fn write_definition(&self) -> Result<()> {
        let (sim, definition) = (self.of.sim, &self.of.definition);
        let file =
            self.archiver.node.bytes(Request::Archive(ArchiveRequest::ReadModule(sim))).await?;
        let model = definition.model_with(&file).expect("records and messages have checksums");
        let whole = Definition { model, stored_module: None, ..Definition::clone(definition) };
        self.folder.store.put_json(&self.folder.path(DEFINITION_FILE), &whole).await
    }

    /// Writes the new probes, and returns the files of all.
    async fn write_probes(&self) -> Result<Vec<String>> {
        let encode = |it: &Recorder| {
            ProbeFile { probe: (*it.probe).clone(), first_iteration: it.first }.encode()
        };
        let recorders = self.of.recorders.clone();
        let files = offload(move || Ok(Vec::from_iter(recorders.iter().map(encode)))).await?;
        for (file, contents) in &files[self.of.stretch.probes.start..] {
            self.folder.store.put_twice(&self.folder.path(file), contents.clone().into()).await?;
        }
        Ok(files.into_iter().map(|(name, _)| name).collect())
    }

    async fn commits(&self) -> Result<Vec<Commit>> {
        let (node, sim, iterations) = (&self.archiver.node, self.of.sim, &self.of.stretch.commits);
        let mut readings = BTreeMap::<Iteration, Vec<u8>>::new();
        for Recorder { probe, first, readings: place } in &self.of.recorders {
            let request =
                |from, limit| Request::Readings { sim, probe: probe.name.clone(), from, limit };
            let page_of = |it| if let Response::Readings(page) = it { Some(page) } else { None };
            let own = iterations.start.max(*first)..iterations.end;
            for (iteration, values) in node.list(own, request, page_of).await? {
                let all = readings.entry(iteration).or_default();
                // An older probe may begin later.
                all.resize(place.start * READING_BYTES, 0);
                all.extend_from_slice(&values);
            }
        }
        let (records, model) =
            (node.commits(sim, iterations.clone()).await?, &self.of.definition.model);
        assert!(records.iter().map(|it| it.0).eq(iterations.clone()), "every commit has a record");
        let commits = records.into_iter().map(|(iteration, record)| {
            let values = model.statistic_values(&record.summary.statistics).into_iter().map(Some);
            Commit {
                iteration,
                digest: record.summary.digest.to_string(),
                statistics: model.statistics.iter().map(|it| it.name.clone()).zip(values).collect(),
                record,
                readings: BASE64_STANDARD.encode(readings.remove(&iteration).unwrap_or_default()),
            }
        });
        Ok(commits.collect())
    }

    fn listed_batches(&self) -> Vec<Batch> {
        let observed =
            self.of.layout.parcels.iter().flat_map(|parcel| parcel.sequences.iter().flatten());
        let kept = BTreeSet::from_iter(observed.chain(self.of.assignments.keys()));
        let batch = |(sequence, (id, ack)): (&u64, &(String, Ack))| Batch {
            id: id.clone(),
            ack: *ack,
            file: kept.contains(sequence).then(|| self.file_of(ack)),
            fields: self.of.assignments.get(sequence).cloned(),
        };
        self.batches.iter().map(batch).collect()
    }
}
