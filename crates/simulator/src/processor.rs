//! A process's simulated threads. A job takes time in proportion to its kernels' work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stratus_protocol::{Event, Job, Op, Priority};

use crate::World;
use crate::ids::ProcessId;
use crate::kernel::Gauge;

/// How often a long job's speed is recomputed.
const MAX_STRETCH: Duration = Duration::from_secs(60);

/// Makes the event that ends a job, given its wall time.
type Finish = Box<dyn FnOnce(Duration) -> Event>;

pub(crate) struct Processor {
    pub threads: usize,
    pub gauge: Arc<Gauge>,
    pub queue: BTreeMap<(Priority, Op), Job>,
    /// The jobs that have a thread.
    running: BTreeMap<Op, Priority>,
}

impl Processor {
    pub fn new(threads: usize) -> Processor {
        Processor {
            threads,
            gauge: Arc::default(),
            queue: BTreeMap::new(),
            running: BTreeMap::new(),
        }
    }

    /// How many steps have a thread or wait for one.
    pub fn steps(&self) -> usize {
        let all = self.running.values().chain(self.queue.keys().map(|(priority, _)| priority));
        all.filter(|priority| is_step(priority)).count()
    }

    /// The class of the most urgent step that has a thread or waits for one.
    fn first_class(&self) -> Option<i64> {
        let all = self.running.values().chain(self.queue.keys().map(|(priority, _)| priority));
        let class =
            |it: &Priority| if let Priority::Step { class, .. } = *it { Some(class) } else { None };
        all.filter_map(class).min()
    }

    /// Takes the next job that can start. Jobs other than steps get one extra thread.
    fn take_next(&mut self) -> Option<(Op, Job)> {
        let next = self.queue.first_entry()?;
        let threads = self.threads + usize::from(!is_step(&next.key().0));
        (self.running.len() < threads).then(|| {
            self.running.insert(next.key().1, next.key().0);
            (next.key().1, next.remove())
        })
    }
}

fn is_step(priority: &Priority) -> bool {
    matches!(priority, Priority::Step { .. })
}

impl World {
    /// The highest priority of any step that a node is taking, or is about to take.
    pub fn highest_step_priority(&self) -> Option<i64> {
        let processes = self.hosts().into_iter().filter_map(|host| self[host].process.as_ref());
        processes.filter_map(|it| it.processor.first_class()).min().map(|class| -class)
    }

    pub(crate) fn queue_job(&mut self, id: ProcessId, op: Op, priority: Priority, job: Job) {
        self.process(id).and_then(|process| process.processor.queue.insert((priority, op), job));
    }

    /// A step or a compile stops at once. An urgent job that has started runs to its end.
    pub(crate) fn cancel_job(&mut self, id: ProcessId, op: Op) {
        if let Some(process) = self.process(id) {
            process.processor.queue.retain(|&(_, queued), _| queued != op);
            process.processor.running.retain(|&it, kind| it != op || kind.is_urgent());
        }
    }

    pub(crate) fn run_jobs(&mut self, id: ProcessId) {
        while let Some(process) = self.process(id).filter(|process| !process.paused) {
            let Some((op, job)) = process.processor.take_next() else { return };
            let output = job.run();
            let cells = process.processor.gauge.take_cells();
            let cpu = Duration::from_micros(30) + self.pace.cell * cells;
            let left = cpu + self.about(cpu / 8);
            let done = move |wall| Event::Computed { op, output, cpu, wall };
            self.work(id, op, left, Duration::ZERO, Box::new(done));
        }
    }

    /// Spends a job's time at the processor's present speed. Long jobs run in stretches, so that
    /// they speed up when a slow processor recovers.
    fn work(&mut self, id: ProcessId, op: Op, left: Duration, spent: Duration, done: Finish) {
        let slowness = self[id.host].slowness.processor;
        let wall = (left * slowness).min(MAX_STRETCH);
        self.after(wall, move |world| {
            let Some(process) = world.process(id) else { return };
            if !process.processor.running.contains_key(&op) {
                return;
            }
            if wall < left * slowness {
                return world.work(id, op, left - wall / slowness, spent + wall, done);
            }
            process.processor.running.remove(&op);
            world.tell(id, done(spent + wall));
            world.run_jobs(id);
        });
    }
}
