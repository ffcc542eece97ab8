//! Where a model's steps spend their time, and which path each of its functions takes.

use std::cell::RefCell;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

thread_local!(static RECORDING: RefCell<Option<Recording>> = const { RefCell::new(None) });

struct Recording {
    profile: Profile,
    /// The stage that is running, unless the trigger and the aggregate are.
    stage: Option<usize>,
}

/// Sums over some steps.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// The work of each stage, in order.
    pub stages: Vec<Work>,
    /// The work of the trigger.
    pub trigger: Work,
    /// The work of the aggregate.
    pub aggregate: Work,
    /// The time of the whole steps, which also digest and encode their cells.
    pub step_s: f64,
    /// The instruction sets with which the fast path ran.
    pub instructions: BTreeSet<String>,
}

/// The work of one of a model's functions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Work {
    /// The time that it took.
    pub seconds: f64,
    /// The observations or cells that it was run for.
    pub items: u64,
    /// Those of them that took the fast path.
    pub fast_items: u64,
    /// Why some of the others did not.
    pub detour: Option<Detour>,
}

/// Why a function ran in the sandbox.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Detour {
    /// Continues a sentence that starts with the function's name.
    pub reason: String,
    /// Whether the function's own lines are the cause.
    pub is_in_its_code: bool,
}

impl Work {
    fn add(&mut self, more: Work, time_share: f64) {
        self.seconds += more.seconds * time_share;
        self.items += more.items;
        self.fast_items += more.fast_items;
        self.detour = self.detour.take().or(more.detour);
    }
}

impl Profile {
    /// Runs `work`, and returns the profile of the steps that it takes on this thread, in wall time.
    /// It leaves `step_s` to the caller.
    pub fn of<T>(work: impl FnOnce() -> T) -> (T, Profile) {
        let outer = RECORDING.replace(Some(Recording { profile: Profile::default(), stage: None }));
        let value = work();
        (value, RECORDING.replace(outer).map(|it| it.profile).unwrap_or_default())
    }

    /// Adds another profile, with this share of its functions' times.
    pub fn add(&mut self, more: Profile, time_share: f64) {
        self.stages.resize(self.stages.len().max(more.stages.len()), Work::default());
        self.stages.iter_mut().zip(more.stages).for_each(|(it, more)| it.add(more, time_share));
        self.trigger.add(more.trigger, time_share);
        self.aggregate.add(more.aggregate, time_share);
        self.step_s += more.step_s;
        self.instructions.extend(more.instructions);
    }

    /// Runs `work`, whose sweeps belong to the stage with this number.
    pub(crate) fn in_stage<T>(number: usize, work: impl FnOnce() -> T) -> T {
        let set =
            |stage| RECORDING.with_borrow_mut(|it| it.iter_mut().for_each(|it| it.stage = stage));
        set(Some(number));
        let value = work();
        set(None);
        value
    }

    /// Adds one sweep to the profile that is being recorded, if any is. A stage runs as an aggregate.
    #[cfg(feature = "wasm")]
    pub(crate) fn note(sweep: impl FnOnce() -> Profile) {
        RECORDING.with_borrow_mut(|recording| {
            let Some(Recording { profile, stage }) = recording else { return };
            let mut sweep = sweep();
            if let Some(number) = *stage {
                sweep.aggregate.seconds += std::mem::take(&mut sweep.trigger).seconds;
                sweep.stages.resize(number, Work::default());
                sweep.stages.push(std::mem::take(&mut sweep.aggregate));
            }
            profile.add(sweep, 1.0);
        });
    }
}
