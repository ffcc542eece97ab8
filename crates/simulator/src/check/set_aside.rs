//! Which batches a simulation may leave out, and from which iteration on.
//!
//! The reference then takes each as if it had been sent with the shorter lifetime.

use std::collections::BTreeMap;

use stratus_protocol::ledger::{Ack, Simulation};
use stratus_protocol::{Iteration, Request, SimId};

use super::{Batches, Oracle, Promise, last_iteration};

/// The first iteration without each batch, by its sequence.
pub(super) type Marks = BTreeMap<u64, Iteration>;

impl Oracle {
    /// Whether a batch of `sim` must take part in `iteration`.
    pub fn takes_part(&self, sim: &Simulation, ack: &Ack, iteration: Iteration) -> bool {
        (ack.first_iteration..=last_iteration(&sim.definition, ack)).contains(&iteration)
            && self.marks[&sim.id].get(&ack.sequence).is_none_or(|&mark| iteration < mark)
    }

    /// The marks of a new simulation. A fork has its parent's later ones only with `later_batches`.
    fn inherited_marks(&self, sim: &Simulation) -> Marks {
        let Some(fork) = self.forks.get(&sim.name) else { return Marks::new() };
        let mut marks = self.marks[&fork.parent].clone();
        marks.retain(|_, mark| fork.later_batches || *mark <= sim.base.iteration);
        marks
    }

    /// Checks that an open call asks for each new mark. Returns whether there is one.
    pub(super) fn check_marks(&mut self, sim: &Simulation, batches: &Batches) -> bool {
        let known = self.marks.get(&sim.id).cloned();
        // One entry can set a batch aside, and then fork.
        let fork = self.forks.get(&sim.name).filter(|it| known.is_none() && it.later_batches);
        let asked_of: SimId = fork.map_or(sim.id, |it| it.parent);
        let (mut marks, mut has_new) = (known.unwrap_or_else(|| self.inherited_marks(sim)), false);
        for (id, ack) in batches {
            let Some(&mark) = sim.succession.set_aside.0.get(&ack.sequence) else { continue };
            if marks.insert(ack.sequence, mark) != Some(mark) {
                let asks = |it: &Request| matches!(it, Request::SetAside { sim, ids } if *sim == asked_of && ids.contains(id));
                let how = format_args!("{id} of {} was set aside from {mark} on", sim.name);
                self.calls.require(asks, how);
                Promise::Acknowledged
                    .require(fork.is_some() || sim.committed == Some(mark - 1), how);
                has_new = true;
            }
        }
        self.marks.insert(sim.id, marks);
        has_new
    }
}
