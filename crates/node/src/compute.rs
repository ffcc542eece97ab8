//! Runs the protocol's jobs, and times them.

use std::collections::HashMap;
use std::time::Instant;

use cpu_time::ThreadTime;
use stratus_protocol::{Event, Job, Op, Priority};

use crate::inbox::Inbox;
use crate::pool::{Pool, task};

/// A step gets about a tenth of a core that an I/O thread wants too. So a busy node still answers
/// at once, and is not starved by other programs on its machine.
const STEP_NICENESS: i32 = 10;

pub(crate) struct Compute {
    /// Threads of their own, so that an urgent job never waits for a step to end.
    urgent: Pool<(Priority, Op)>,
    steps: Pool<(Priority, Op)>,
    open: HashMap<Op, Priority>,
    held: Vec<(Priority, Op, Job)>,
    inbox: Inbox,
}

impl Compute {
    pub fn new(threads: usize, inbox: Inbox) -> Self {
        Self {
            // With a second thread, a read need not wait for a batch to be sorted.
            urgent: Pool::new("urgent", threads.max(2), 0),
            steps: Pool::new("step", threads, STEP_NICENESS),
            open: HashMap::new(),
            held: Vec::new(),
            inbox,
        }
    }

    /// Holds a job until [`Self::dispatch`].
    pub fn queue(&mut self, op: Op, priority: Priority, job: Job) {
        self.open.insert(op, priority);
        self.held.push((priority, op, job));
    }

    /// Hands the threads all that is held, so that they choose among all of it.
    pub fn dispatch(&mut self) {
        let timed = |(priority, op, job): (Priority, Op, Job)| {
            let inbox = self.inbox.clone();
            task((priority, op), move || {
                let (cpu, wall) = (ThreadTime::now(), Instant::now());
                let output = job.run();
                let (cpu, wall) = (cpu.elapsed(), wall.elapsed());
                inbox.report(Event::Computed { op, output, cpu, wall });
            })
        };
        let urgent = self.held.extract_if(.., |(priority, ..)| *priority == Priority::Urgent);
        self.urgent.run(urgent.map(timed));
        self.steps.run(self.held.drain(..).map(timed));
    }

    /// Drops the job, if this is one and it has not started.
    pub fn cancel(&mut self, op: Op) {
        let Some(priority) = self.open.remove(&op) else { return };
        let pool = if priority == Priority::Urgent { &self.urgent } else { &self.steps };
        if !pool.cancel(&(priority, op)) {
            self.held.retain(|(_, held, _)| *held != op);
        }
    }

    pub fn finished(&mut self, op: Op) {
        self.open.remove(&op);
    }
}
