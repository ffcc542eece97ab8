//! Derives the cluster's archiving tasks from the ledger.

use std::collections::BTreeMap;
use std::time::Duration;

use stratus_protocol::ledger::{Restoring, Simulation, Watermark};
use stratus_protocol::{Index, Ledger, NodeId, SimId};

use crate::index::INDEX_STRETCHES;
use crate::parts::homes;

/// A stretch begins this long after a simulation has become idle. A burst of changes shares one.
const IDLE_DELAY: Duration = Duration::from_secs(1);
/// A stretch begins this long after a change while batches are arriving or a run is under way.
const BUSY_DELAY: Duration = Duration::from_secs(10);
/// A temporary copy is deleted when nobody has had a lease on it for this long.
const COPY_TIMEOUT: Duration = Duration::from_secs(600);

/// What one node does for the archive at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Task {
    WriteCatalog,
    /// Begins the stretch with this number.
    Begin(SimId, u64),
    /// Writes a part of the stretch that began at this entry.
    WritePart(SimId, Index, u32),
    WriteManifest(SimId, Index),
    /// Writes an index of more than this many stretches.
    WriteIndex(SimId, u64),
    /// Waits while this many segments of a restore's index have yet to be fetched.
    AwaitIndex(SimId, usize),
    ReportLoss(SimId),
    LoadPart(SimId, u32),
    LogHistory(SimId),
    Run(SimId),
    Verify(SimId),
    DeleteCopy(SimId),
}

/// The tasks that can be done now for one simulation, or for the catalog.
pub(crate) struct Job {
    /// `None` for the catalog.
    pub sim: Option<SimId>,
    pub priority: i32,
    pub tasks: Vec<Task>,
    /// The node that is first to try each of these parts.
    pub homes: BTreeMap<u32, NodeId>,
    /// How long the tasks wait before they are done.
    pub delay: Duration,
    /// While the archive lacks something: a number that changes whenever the archive gains on it.
    pub lagging_at: Option<u64>,
}

/// Identifies a job over time. A simulation's index is a job of its own, so no stretch waits for it.
pub(crate) type JobKey = (Option<SimId>, bool);

impl Job {
    pub fn key(&self) -> JobKey {
        (self.sim, matches!(self.tasks[..], [Task::WriteIndex(..)]))
    }
}

impl Task {
    /// The task's number, if it is one of the parts that move a job's data.
    pub fn part(self) -> Option<u32> {
        match self {
            Task::WritePart(_, _, part) | Task::LoadPart(_, part) => Some(part),
            _ => None,
        }
    }
}

/// All jobs, with the highest priority first. `None` if the cluster has never needed an archive.
pub(crate) fn jobs(ledger: &Ledger) -> Option<Vec<Job>> {
    let archive = &ledger.archive;
    (archive.changed_at > Index::default()).then_some(())?;
    let mut jobs = Vec::from_iter(ledger.simulations.values().filter_map(|sim| job(ledger, sim)));
    if archive.writable().is_some() {
        jobs.extend(ledger.simulations.values().filter_map(index_job));
    }
    if archive.is_catalog_due() {
        let (tasks, lagging_at) = (vec![Task::WriteCatalog], Some(archive.written_at.0));
        jobs.push(Job {
            sim: None,
            priority: i32::MAX,
            tasks,
            homes: BTreeMap::new(),
            delay: Duration::ZERO,
            lagging_at,
        });
    }
    jobs.sort_by_key(|job| std::cmp::Reverse(job.priority));
    Some(jobs)
}

fn job(ledger: &Ledger, sim: &Simulation) -> Option<Job> {
    let (mut delay, mut lagging_at) = (Duration::ZERO, None);
    let tasks = match (&sim.restoring, &sim.watermark) {
        (Some(_), _) if sim.failure.is_none() && has_lost_inputs(ledger, sim) => {
            vec![Task::ReportLoss(sim.id)]
        }
        (Some(_), _) if sim.failure.is_none() && sim.has_archived_segments() => {
            vec![Task::AwaitIndex(sim.id, sim.segments().flat_map(|it| &it.archived_at).count())]
        }
        (Some(restoring), _) if sim.failure.is_none() => restore_tasks(ledger, sim, restoring),
        _ if sim.copy_of.is_some() && sim.leases.is_empty() => {
            delay = COPY_TIMEOUT;
            vec![Task::DeleteCopy(sim.id)]
        }
        (None, Some(watermark)) if sim.has_more_to_archive() && !watermark.awaits_predecessor => {
            lagging_at = Some(watermark.lineage.stretches);
            let config = ledger.archive.writable();
            if let Some(config) = config.filter(|_| watermark.pending.is_none()) {
                delay = begin_delay(sim, watermark, config.state_every);
            }
            config.map(|_| write_tasks(ledger, sim.id, watermark)).unwrap_or_default()
        }
        _ => return None,
    };
    let pending = sim.watermark.as_ref().and_then(|it| it.pending.as_ref());
    let homes = pending.into_iter().flat_map(|it| homes(ledger, sim, it)).collect();
    Some(Job {
        sim: Some(sim.id),
        priority: sim.definition.priority,
        tasks,
        homes,
        delay,
        lagging_at,
    })
}

/// Whether a restore cannot go on, since what it has loaded or computed has no holder left.
fn has_lost_inputs(ledger: &Ledger, sim: &Simulation) -> bool {
    let left = ledger.remains(sim);
    !left.lost_batches.is_empty() || !left.lost_commits.is_empty() || left.is_model_lost
}

fn index_job(sim: &Simulation) -> Option<Job> {
    let Watermark { lineage, indexed, awaits_predecessor, .. } = sim.watermark.as_ref()?;
    let is_due = lineage.stretches >= indexed + INDEX_STRETCHES
        && !awaits_predecessor
        && sim.restoring.is_none()
        && !sim.has_archived_segments();
    is_due.then(|| Job {
        sim: Some(sim.id),
        priority: 0,
        tasks: vec![Task::WriteIndex(sim.id, *indexed)],
        homes: BTreeMap::new(),
        delay: Duration::ZERO,
        lagging_at: None,
    })
}

fn begin_delay(sim: &Simulation, watermark: &Watermark, state_every: u64) -> Duration {
    let is_start = watermark.commits_end <= watermark.lineage.start;
    let has_state = sim.anchors.range(watermark.commits_end..).any(|k| k % state_every == 0);
    let has_result = watermark.has_changed || sim.committed >= Some(watermark.commits_end);
    match () {
        () if is_start || has_state => Duration::ZERO,
        () if has_result && sim.committed >= Some(sim.until) => IDLE_DELAY,
        () => BUSY_DELAY,
    }
}

fn write_tasks(ledger: &Ledger, sim: SimId, watermark: &Watermark) -> Vec<Task> {
    let Some(stretch) = &watermark.pending else {
        return vec![Task::Begin(sim, watermark.lineage.stretches)];
    };
    let parts =
        stretch.parts.remaining.iter().map(|&it| Task::WritePart(sim, stretch.begun_at, it));
    let is_ready =
        stretch.parts.remaining.is_empty() && watermark.listed_at <= ledger.archive.written_at;
    parts.chain(is_ready.then_some(Task::WriteManifest(sim, stretch.begun_at))).collect()
}

fn restore_tasks(ledger: &Ledger, sim: &Simulation, restoring: &Restoring) -> Vec<Task> {
    let (parts, pieces) = (&restoring.parts, ledger.pieces(sim));
    // A loaded piece can lose its copies before the first commit, which would then never come.
    let lacks_piece = |part| pieces[parts.share(part, pieces.len())].iter().any(|it| !it.1);
    let due = (0..parts.count).filter(|&part| parts.remaining.contains(&part) || lacks_piece(part));
    let parts = due.map(|part| Task::LoadPart(sim.id, part));
    let history = (!restoring.restore.stretches.is_empty()).then_some(Task::LogHistory(sim.id));
    match Vec::from_iter(parts.chain(history)) {
        loading if !loading.is_empty() => loading,
        _ if !restoring.is_loaded => vec![Task::Run(sim.id)],
        _ if restoring.is_verified => Vec::new(),
        _ if sim.committed == Some(restoring.restore.last) => vec![Task::Verify(sim.id)],
        _ => Vec::new(),
    }
}
