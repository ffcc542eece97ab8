//! Whether a new plan is worth the moves that it takes.

use crate::Plan;
use crate::cost::Cost;
use crate::crew::Crew;
use crate::grain::Grain;

/// How much better a new plan must be. Less is within the error of the estimates.
const CLEAR_GAIN: f64 = 1.06;
/// Once there are measurements the observations are in place, and must move with their blocks.
/// Small shares also pay for a connection to each new neighbour.
const CLEAR_GAIN_MID_CYCLE: [f64; 2] = [1.1, 1.2];
/// A node that has less of its share than this is as good as idle.
const IDLE: f64 = 0.5;

/// What a plan asks of each seat, for its speed, with absent nodes passed over.
pub struct Outlook {
    work_ns: Vec<f64>,
    flushed_cells: Vec<f64>,
}

impl Outlook {
    /// `sizes` gives the cost and the number of cells of each of the plan's blocks.
    pub fn of(plan: &Plan, crew: &Crew, sizes: impl Iterator<Item = (Cost, f64)>) -> Outlook {
        let (mut work_ns, mut flushed_cells) = (vec![0.0; crew.len()], vec![0.0; crew.len()]);
        for (assignment, (cost, cells)) in plan.assignments.iter().zip(sizes) {
            let runner =
                crew.seats(&assignment.nodes).take(usize::from(assignment.shards.is_empty()));
            for seat in runner.chain(crew.seats(&assignment.shards)) {
                work_ns[seat] += cost.shard_ns(assignment.shards.len().max(1)) / crew.speed(seat);
            }
            for seat in crew.seats(&assignment.nodes).take(2) {
                flushed_cells[seat] += cells / crew.speed(seat);
            }
        }
        Outlook { work_ns, flushed_cells }
    }

    /// Whether to give up `old` for this. Each plan is judged by one number of its own, so that no
    /// plans can replace each other for ever.
    pub fn clearly_beats(&self, old: &Outlook, grain: Grain, is_measured: bool) -> bool {
        let gain = if is_measured { grain.between(CLEAR_GAIN_MID_CYCLE) } else { CLEAR_GAIN };
        self.burden() * gain < old.burden()
    }

    /// Whether it is so near to what cuts of this `grain` give that a correction need not even
    /// be worked out, which is the usual case.
    pub fn is_unbeatable(&self, grain: Grain) -> bool {
        let mean = |loads: &[f64]| loads.iter().sum::<f64>() / loads.len() as f64;
        let perfect = mean(&self.work_ns) * mean(&self.flushed_cells);
        self.burden()
            < perfect * (1.0 + grain.tolerance).powi(2) * grain.between(CLEAR_GAIN_MID_CYCLE)
    }

    /// Among many nodes, one more hardly lightens the busiest; yet it should be given work.
    fn burden(&self) -> f64 {
        let most = |loads: &[f64]| loads.iter().copied().fold(0.0, f64::max);
        let idle_ns = IDLE * self.work_ns.iter().sum::<f64>() / self.work_ns.len() as f64;
        let idle = self.work_ns.iter().filter(|&&ns| ns < idle_ns).count();
        most(&self.work_ns) * most(&self.flushed_cells) * libm::cbrt(1.0 + idle as f64)
    }
}

/// Whether every node that the plan names is still there, and every block can lose one more.
pub fn is_sound(plan: &Plan, crew: &Crew) -> bool {
    plan.assignments.iter().all(|assignment| {
        let mut named = assignment.nodes.iter().chain(&assignment.shards);
        assignment.nodes.len() >= crew.machines().min(3) && named.all(|&n| crew.seat(n).is_some())
    })
}
