//! A machine's one core, its link and its disk.
//!
//! The core serves traffic first, then urgent jobs, then steps, as a node's niceness arranges.

use std::collections::HashMap;
use std::time::Duration;

use stratus_protocol::Lane;

use crate::Costs;
use crate::speeds::Speeds;

/// A connection is closed after this long unused.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A resource that serves each lane in order, and the earlier lanes first.
#[derive(Default)]
pub(super) struct Queue {
    free_at: [Duration; 3],
}

impl Queue {
    /// Takes the resource for `time`, and says when that ends. What a later lane has already
    /// reserved is not delayed, but what it reserves next is.
    pub fn reserve(&mut self, now: Duration, lane: Lane, time: Duration) -> Duration {
        self.free_at[lane as usize..].iter_mut().for_each(|at| *at = now.max(*at) + time);
        self.free_at(lane)
    }

    pub fn free_at(&self, lane: Lane) -> Duration {
        self.free_at[lane as usize]
    }
}

/// The kinds of job that can run at once, in order of priority.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Thread {
    Urgent,
    Step,
}

pub(super) struct Machine {
    /// Its place in the recorded trace, or `None` for a median machine.
    pub recorded: Option<usize>,
    pub link_bytes_per_s: f64,
    pub disk_bytes_per_s: f64,
    pub paused_until: Duration,
    pub outgoing: Queue,
    pub incoming: Queue,
    /// The processor time that the median machine would have needed for all that this one has done.
    pub work_s: f64,
    /// The processor time that it has spent.
    pub busy_s: f64,
    /// For each machine that it has asked: when the connection was ready, and when it was last used.
    connections: HashMap<usize, [Duration; 2]>,
    connecting: Queue,
    disk: Queue,
    core: Queue,
    /// When each thread's job will end, unless more of the core is taken from it.
    job_ends: [Duration; 2],
}

impl Machine {
    pub fn new(recorded: Option<usize>, costs: &Costs) -> Machine {
        Machine {
            recorded,
            link_bytes_per_s: costs.link_bytes_per_s,
            disk_bytes_per_s: costs.disk_bytes_per_s,
            paused_until: Duration::ZERO,
            outgoing: Queue::default(),
            incoming: Queue::default(),
            work_s: 0.0,
            busy_s: 0.0,
            connections: HashMap::new(),
            connecting: Queue::default(),
            disk: Queue::default(),
            core: Queue::default(),
            job_ends: Default::default(),
        }
    }

    pub fn speeds(&self, now: Duration) -> Speeds {
        self.recorded.map_or(Speeds::MEDIAN, |machine| Speeds::of(machine, now))
    }

    pub fn link_time(&self, bytes: f64) -> Duration {
        Duration::from_secs_f64(bytes / self.link_bytes_per_s)
    }

    /// When a question can be sent to `peer`.
    pub fn connect(&mut self, now: Duration, peer: usize, costs: &Costs) -> Duration {
        let ready_at = match self.connections.get(&peer) {
            Some(&[ready_at, used_at]) if now < used_at + IDLE_TIMEOUT => ready_at,
            _ => self.connecting.reserve(now, Lane::Bulk, Duration::from_secs_f64(costs.connect_s)),
        };
        self.connections.insert(peer, [ready_at, now]);
        ready_at
    }

    /// Spends processor time on traffic or on the disk, and says when that is done.
    pub fn serve(&mut self, now: Duration, lane: Lane, work_ns: f64, costs: &Costs) -> Duration {
        let time = self.spend(now, work_ns / 1e9, costs.traffic_memory_share);
        self.interrupt(now, lane, time)
    }

    /// Moves bytes to or from the disk, and says when that is done.
    pub fn use_disk(&mut self, now: Duration, lane: Lane, bytes: f64, costs: &Costs) -> Duration {
        let time = Duration::from_secs_f64(bytes / self.disk_bytes_per_s / self.speeds(now).disk);
        self.disk.reserve(now, lane, time).max(self.serve(now, lane, bytes * costs.disk_ns, costs))
    }

    /// Stops the node's process for `time`.
    pub fn pause(&mut self, now: Duration, time: Duration) {
        let more = (now + time).saturating_sub(self.paused_until.max(now));
        self.paused_until = self.paused_until.max(now + time);
        self.interrupt(now, Lane::Control, more);
    }

    /// Starts a job on a free thread, and gives its processor time.
    pub fn start(&mut self, now: Duration, thread: Thread, work_s: f64, costs: &Costs) -> Duration {
        let cpu = self.spend(now, work_s, costs.job_memory_share);
        let mut begins = now.max(self.core.free_at[Lane::Bulk as usize]);
        match (thread, &mut self.job_ends) {
            (Thread::Urgent, [_, step]) if *step > now => *step += cpu,
            (Thread::Urgent, _) => {}
            (Thread::Step, [urgent, _]) => begins = begins.max(*urgent),
        }
        self.job_ends[thread as usize] = begins + cpu;
        cpu
    }

    pub fn job_end(&self, thread: Thread) -> Duration {
        self.job_ends[thread as usize]
    }

    fn spend(&mut self, now: Duration, work_s: f64, memory_share: f64) -> Duration {
        let busy_s = work_s / self.speeds(now).core(memory_share);
        (self.work_s, self.busy_s) = (self.work_s + work_s, self.busy_s + busy_s);
        Duration::from_secs_f64(busy_s)
    }

    fn interrupt(&mut self, now: Duration, lane: Lane, time: Duration) -> Duration {
        self.job_ends.iter_mut().filter(|end| **end > now).for_each(|end| *end += time);
        self.core.reserve(now, lane, time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn traffic_urgent_jobs_and_pauses_all_delay_a_step() {
        let (costs, now) = (Costs::MEASURED, Duration::ZERO);
        let mut machine = Machine::new(None, &costs);
        machine.start(now, Thread::Step, 1.0, &costs);
        machine.start(now, Thread::Urgent, 2.0, &costs);
        assert_eq!(machine.serve(now, Lane::Bulk, 4e9, &costs), 4 * SECOND);
        machine.pause(now, 8 * SECOND);
        assert_eq!(machine.job_end(Thread::Urgent), 14 * SECOND);
        assert_eq!(machine.job_end(Thread::Step), 15 * SECOND);
    }

    #[test]
    fn an_earlier_lane_passes_a_later_one_but_adds_no_capacity() {
        let mut queue = Queue::default();
        let mut reserve = |lane| queue.reserve(Duration::ZERO, lane, SECOND).as_secs();
        assert_eq!([Lane::Bulk, Lane::Halo, Lane::Bulk].map(&mut reserve), [1, 1, 3]);
    }
}
