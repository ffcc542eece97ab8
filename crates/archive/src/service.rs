//! Chooses this node's tasks, and runs them.
//!
//! A part goes to a node that holds its data, and other tasks are dealt to the working nodes in
//! turn. While a job makes no progress, its tasks pass to the next nodes, so a node that cannot
//! reach the archive only causes a delay.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stratus_node::View;
use stratus_protocol::ledger::{ArchiveStep, RestoreStep};
use stratus_protocol::{Error, NodeId, Request, SimId};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use crate::background::BACKGROUND;
use crate::load::Loader;
use crate::tasks::{Job, JobKey, Task, jobs};
use crate::write::Writer;
use crate::{Archiver, RETRY_PAUSE, Result};

const POLL_PERIOD: Duration = Duration::from_millis(200);
/// How often a cluster with no archive checks whether it has been given one.
const IDLE_POLL_PERIOD: Duration = Duration::from_secs(1);
/// How often a few nodes read the owner's record, even if there is nothing to write.
const OWNER_PERIOD: Duration = Duration::from_secs(30);
const WATCHERS: usize = 3;
/// Further takeovers wait longer, since the nodes may share one slow link.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(20);
/// A restore ends with its next error once it has made no progress for this long.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(300);
/// The most parts that run at once, for the forecast and again for ordinary simulations.
const MAX_RUNNING_PARTS: usize = 2;
const MAX_RUNNING_OTHERS: usize = 8;

/// Tasks of one class compete for the same slots.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class {
    is_part: bool,
    is_forecast: bool,
}

/// A job as this node last saw it.
struct Seen {
    tasks: Vec<Task>,
    tasks_since: Instant,
    lagging_at: Option<u64>,
    lagging_since: Instant,
}

/// The cluster's jobs, and this node's position among the working nodes.
struct Survey {
    jobs: Vec<Job>,
    position: Option<usize>,
    positions: BTreeMap<NodeId, usize>,
}

#[derive(Default)]
struct Service {
    seen: BTreeMap<JobKey, Seen>,
    running: BTreeMap<Task, (Class, AbortHandle)>,
    failed_at: BTreeMap<Task, Instant>,
    outcomes: JoinSet<(Task, Result<()>)>,
    /// The tasks that read pages for lookups, and watch the archive. They end when this is dropped.
    watchers: JoinSet<()>,
}

impl Survey {
    fn of(view: &View<'_>) -> Option<Survey> {
        let jobs = jobs(view.ledger)?;
        let working = view.ledger.members.iter().filter(|member| member.is_schedulable());
        let positions = BTreeMap::from_iter(working.map(|member| member.id).zip(0..));
        let position = view.id.and_then(|id| positions.get(&id).copied());
        Some(Survey { jobs, position, positions })
    }
}

impl Archiver {
    /// Does this node's share of archiving and restoring, until it is dropped.
    pub async fn serve(self: Arc<Self>) -> Infallible {
        let mut service = Service::default();
        loop {
            let survey = self.node.0.inspect(Survey::of).await.ok().flatten();
            let Some(survey) = survey.filter(|_| self.node.0.ready()) else {
                service = Service::default();
                *self.health.lock().expect("a panic stops the node") = Default::default();
                sleep(IDLE_POLL_PERIOD).await;
                continue;
            };
            if service.watchers.is_empty() {
                service.watchers.spawn(self.clone().supply_pages());
                service.watchers.spawn(self.clone().watch());
            }
            service.update(&self, &survey);
            service.start_tasks(&self, &survey);
            tokio::select! {
                Some(Ok((task, outcome))) = service.outcomes.join_next() => {
                    service.record(&self, task, outcome);
                }
                () = sleep(POLL_PERIOD) => {}
            }
        }
    }

    async fn watch(self: Arc<Self>) {
        tokio::join!(self.watch_owner(), self.answer_questions(), self.limit_comparisons());
    }

    async fn watch_owner(&self) -> Infallible {
        loop {
            sleep(OWNER_PERIOD).await;
            if self.is_watcher().await {
                self.check_owner().await;
            }
        }
    }

    /// Whether this is one of the few nodes that watch the archive. One alone may not reach it.
    pub(crate) async fn is_watcher(&self) -> bool {
        let is_among_first = |view: &View<'_>| {
            let working = view.ledger.members.iter().filter(|member| member.is_schedulable());
            working.take(WATCHERS).any(|member| Some(member.id) == view.id)
        };
        self.node.0.inspect(is_among_first).await.unwrap_or(false)
    }

    /// Performs a task. If writing fails, the ledger gets the reason, so that every node knows it.
    async fn attempt(&self, task: Task, waited: Duration) -> Result<()> {
        let Err(error) = self.perform(task, waited).await else { return Ok(()) };
        let is_write =
            matches!(task, Task::WriteCatalog | Task::WritePart(..) | Task::WriteManifest(..));
        if is_write && self.node.look(|ledger| Ok(ledger.archive.error.is_none())).await? {
            self.node
                .log(ArchiveStep::Failed(Error::from(error.clone()).shortened().to_string()))
                .await?;
        }
        Err(error)
    }

    async fn perform(&self, task: Task, waited: Duration) -> Result<()> {
        match task {
            Task::WriteCatalog => self.write_catalog().await,
            Task::Begin(sim, number) => self.node.log(ArchiveStep::Begin { sim, number }).await,
            Task::WritePart(sim, begun_at, _) | Task::WriteManifest(sim, begun_at) => {
                let Some(writer) = Writer::new(self, sim, begun_at).await? else { return Ok(()) };
                match task.part() {
                    Some(part) => writer.write_part(part).await,
                    None => writer.write_manifest().await,
                }
            }
            Task::ReportLoss(sim) => self.node.log_restore(sim, RestoreStep::FailOnLoss).await,
            Task::AwaitIndex(sim, _)
            | Task::LoadPart(sim, _)
            | Task::LogHistory(sim)
            | Task::Run(sim)
            | Task::Verify(sim) => match self.continue_restore(sim, task).await {
                Err(error) if !error.is_transient() || waited > RESTORE_TIMEOUT => {
                    self.node.log_restore(sim, RestoreStep::Fail(error.to_string())).await
                }
                outcome => outcome,
            },
            Task::WriteIndex(sim, _) => self.write_index(sim).await,
            Task::DeleteCopy(sim) => self.node.ask(Request::Delete { sim }).await.map(drop),
        }
    }

    async fn continue_restore(&self, sim: SimId, task: Task) -> Result<()> {
        let Some(loader) = Loader::new(self, sim).await? else { return Ok(()) };
        match task {
            Task::LoadPart(_, part) => loader.load_part(part).await,
            Task::AwaitIndex(..) => self.watch_fetching(sim).await,
            Task::LogHistory(_) => loader.log_history().await,
            Task::Run(_) => loader.run().await,
            _ => loader.verify().await,
        }
    }
}

/// How often a job has passed to the next nodes. The wait doubles four times, and then stays.
fn takeovers(waited: Duration) -> u64 {
    let timeouts = waited.as_secs() / TAKEOVER_TIMEOUT.as_secs() + 1;
    u64::from(timeouts.min(15).ilog2()) + timeouts / 16
}

impl Service {
    /// Notes which jobs have made progress, and stops the tasks that another node has finished.
    fn update(&mut self, archiver: &Archiver, survey: &Survey) {
        let (now, mut before) = (Instant::now(), std::mem::take(&mut self.seen));
        for job @ Job { tasks, lagging_at, .. } in &survey.jobs {
            let old = before.remove(&job.key());
            let tasks_since =
                old.as_ref().filter(|it| it.tasks == *tasks).map_or(now, |it| it.tasks_since);
            let lagging_since =
                old.filter(|it| it.lagging_at == *lagging_at).map_or(now, |it| it.lagging_since);
            let (tasks, lagging_at) = (tasks.clone(), *lagging_at);
            self.seen.insert(job.key(), Seen { tasks, tasks_since, lagging_at, lagging_since });
        }
        let is_wanted = |task: &Task| survey.jobs.iter().any(|job| job.tasks.contains(task));
        self.running.extract_if(.., |task, _| !is_wanted(task)).for_each(|(_, it)| it.1.abort());
        self.failed_at.retain(|_, failed_at| failed_at.elapsed() < RETRY_PAUSE);
        let lagging = self.seen.values().filter(|seen| seen.lagging_at.is_some());
        let mut health = archiver.health.lock().expect("a panic stops the node");
        health.lag = lagging.map(|seen| seen.lagging_since.elapsed()).max().unwrap_or_default();
        health.error.take_if(|_| survey.jobs.is_empty());
    }

    fn start_tasks(&mut self, archiver: &Arc<Archiver>, survey: &Survey) {
        for job in &survey.jobs {
            let Some(waited) = self.seen[&job.key()].tasks_since.elapsed().checked_sub(job.delay)
            else {
                continue;
            };
            let takeovers = takeovers(waited);
            let first = job.sim.map_or(0, |sim| sim.0) + job.lagging_at.unwrap_or(0);
            for &task in &job.tasks {
                let dealt = first as usize + task.part().map_or(0, |part| part as usize + 1);
                let home = task.part().and_then(|it| survey.positions.get(job.homes.get(&it)?));
                let turn = home.unwrap_or(&dealt) + takeovers as usize;
                let class = Class { is_part: task.part().is_some(), is_forecast: job.priority > 0 };
                let slots = if class.is_part { MAX_RUNNING_PARTS } else { MAX_RUNNING_OTHERS };
                if survey.position.is_some_and(|position| turn % survey.positions.len() == position)
                    && !self.running.contains_key(&task)
                    && !self.failed_at.contains_key(&task)
                    && self.running.values().filter(|it| it.0 == class).count() < slots
                {
                    let archiver = archiver.clone();
                    let work = async move { (task, archiver.attempt(task, waited).await) };
                    let running = match task {
                        Task::WritePart(..) | Task::WriteIndex(..) => {
                            self.outcomes.spawn_on(work, BACKGROUND.handle())
                        }
                        _ => self.outcomes.spawn(work),
                    };
                    self.running.insert(task, (class, running));
                }
            }
        }
    }

    fn record(&mut self, archiver: &Archiver, task: Task, outcome: Result<()>) {
        self.running.remove(&task);
        let error = outcome.err().map(|error| error.to_string());
        let mut health = archiver.health.lock().expect("a panic stops the node");
        if let Some(error) = &error {
            self.failed_at.insert(task, Instant::now());
            if health.error.is_none() {
                tracing::warn!(?task, error, "archiving failed, and will be tried again");
            }
        }
        health.error = error;
    }
}
