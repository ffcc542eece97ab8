//! Says which path each function of a sweep took, and why, for a [`Profile`].

use super::formula::{Obstacle, Part};
use crate::{Detour, Input, PhaseTimes, Profile, Work};

/// How a sweep was computed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Route {
    /// Its observations took the fast path. So did its cells, if the aggregate has a formula.
    Formulas,
    /// Its observations ran in the sandbox, because of an obstacle, or it had only shards.
    Sandbox,
    /// They could have taken the fast path, but some have a shorter reach than the model.
    ShorterReach,
    /// They are too few to be worth passing their totals to an aggregate in the sandbox.
    TooSparse,
    /// The fast path began the sweep, and left it to the sandbox.
    Unusual,
}

/// What a kernel knows of its paths before any step.
#[derive(Default)]
pub(super) struct Paths {
    pub trigger: Option<Obstacle>,
    pub aggregate: Option<Obstacle>,
    /// The name of the fast path's instruction set.
    pub instructions: Option<&'static str>,
}

fn detour(Obstacle { part, reason }: &Obstacle) -> Detour {
    match part {
        Part::Declaration => because(&format!("its model {reason}")),
        _ => Detour {
            reason: format!("runs in the sandbox, because it {reason}"),
            is_in_its_code: true,
        },
    }
}

fn because(cause: &str) -> Detour {
    Detour { reason: format!("runs in the sandbox, because {cause}"), is_in_its_code: false }
}

impl Paths {
    /// Runs a sweep that aggregates this many cells, and notes it in the thread's profile.
    pub fn profiled<T>(
        &self,
        input: &Input<'_>,
        cells: usize,
        sweep: impl FnOnce(&mut Route) -> T,
    ) -> T {
        let (before, mut route) = (PhaseTimes::so_far(), Route::Sandbox);
        let value = sweep(&mut route);
        Profile::note(|| {
            let after = PhaseTimes::so_far();
            let work = |time: std::time::Duration, items: usize, detour: Option<Detour>| Work {
                seconds: time.as_secs_f64(),
                items: items as u64,
                fast_items: if detour.is_none() { items as u64 } else { 0 },
                detour: detour.filter(|_| items > 0),
            };
            let trigger =
                work(after.trigger - before.trigger, input.row_count(), self.of_trigger(route));
            let aggregate = work(
                after.aggregate - before.aggregate,
                cells,
                self.aggregate.as_ref().map(detour),
            );
            let instructions =
                self.instructions.filter(|_| trigger.fast_items + aggregate.fast_items > 0);
            let instructions = instructions.into_iter().map(String::from).collect();
            Profile { trigger, aggregate, instructions, ..Profile::default() }
        });
        value
    }

    fn of_trigger(&self, route: Route) -> Option<Detour> {
        Some(match (route, &self.trigger) {
            (Route::Formulas, _) => return None,
            (_, Some(obstacle)) => detour(obstacle),
            (Route::Sandbox, None) => {
                because("its block is so crowded that several nodes share it")
            }
            (Route::ShorterReach, None) => because("a batch has a shorter reach than the model"),
            (Route::TooSparse, None) => because("the aggregate does, and observations are sparse"),
            (Route::Unusual, None) => {
                because("a total nears 2^50 quanta, a value is huge, or a block is very wide")
            }
        })
    }
}
