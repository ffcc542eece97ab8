//! Forks that wait for their first commit to be copied.
//!
//! Those copies reserve disk. So its owner is charged the bytes that the fork will hold, until
//! it is made or refused, or until the lease on its commit ends.
//!
//! Every attempt of one call forks the commit that was newest at the first. Another call chooses anew.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::users::usage::Holding;
use crate::{Call, CallerId, Fork, Format, Iteration, Ledger, Resource, SimId, Simulation};

/// A commit of the parent.
type Start = (SimId, Iteration);

/// The forks that wait, by their first commit and their name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PendingForks(BTreeMap<(Start, String), PendingFork>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PendingFork {
    owner: String,
    has_priority: bool,
    holdings: [(Resource, u64); 2],
    #[serde(with = "crate::since_format_10")]
    names_commit: bool,
    /// The call that waits. Its attempts may differ in [`Call::after`].
    #[serde(with = "crate::since_format_12")]
    call: Option<(CallerId, u64)>,
}

fn identity(call: Option<Call>) -> Option<(CallerId, u64)> {
    call.map(|it| (it.caller, it.sequence))
}

fn names_commit(fork: &Simulation) -> bool {
    fork.origin.is_some_and(|it| it.names_commit)
}

impl PendingForks {
    /// Charges for `child`, which will continue from a commit of `parent`.
    pub fn add(&mut self, parent: SimId, child: Simulation, call: Option<Call>) {
        let (owner, has_priority) = (child.definition.owner.clone(), child.definition.priority > 0);
        let holdings = [Resource::LedgerBytes, Resource::DiskBytes].map(|it| (it, child.holds(it)));
        let (names_commit, call) = (names_commit(&child), identity(call));
        let pending = PendingFork { owner, has_priority, holdings, names_commit, call };
        self.0.insert(((parent, child.base.iteration), child.name), pending);
    }

    pub fn holdings(&self, resource: Resource) -> impl Iterator<Item = Holding<'_>> {
        self.0.values().flat_map(move |PendingFork { owner, has_priority, holdings, .. }| {
            let held = holdings.iter().filter(move |it| it.0 == resource);
            held.map(|&(_, amount)| Holding { owner, has_priority: *has_priority, amount })
        })
    }
}

impl Ledger {
    /// The commit of `parent` for which this call to make the fork `name` waits.
    pub fn awaited_by_fork(
        &self,
        parent: SimId,
        name: &str,
        call: Option<Call>,
    ) -> Option<Iteration> {
        let is_of_call =
            |it: &PendingFork| self.format() < Format::V12 || it.call == identity(call);
        let mut own =
            self.pending_forks.0.iter().filter(|(_, it)| is_of_call(it)).map(|(key, _)| key);
        own.find(|((sim, _), fork)| *sim == parent && fork == name).map(|&((_, k), _)| k)
    }

    /// Replaces [`Fork::NEWEST`] by a commit, which is the same for every attempt of one call.
    pub(crate) fn choose_commit(&self, fork: &mut Fork, call: Option<Call>) {
        if fork.iteration == Fork::NEWEST && self.format() >= Format::V7 {
            let first = |it: &Simulation| match self.format() >= Format::V10 {
                true => it.first_commit,
                false => it.base.iteration,
            };
            let made = self.named(&fork.name).filter(|it| !names_commit(it)).map(first);
            let awaited = self.awaited_by_fork(fork.parent, &fork.name, call).filter(|&k| {
                !self.pending_forks.0[&((fork.parent, k), fork.name.clone())].names_commit
            });
            let newest = || self.simulations.get(&fork.parent)?.committed;
            let chosen = made.or(awaited).or_else(newest);
            fork.iteration = chosen.unwrap_or(0);
        }
    }

    /// Ends the charges for an earlier attempt at `fork`, and for the calls with its name that its
    /// caller has given up. Returns their commits.
    pub(crate) fn take_pending_forks(&mut self, fork: &Fork, call: Option<Call>) -> Vec<Start> {
        let caller = call.filter(|_| self.format() >= Format::V12).map(|it| it.caller);
        let is_over = |((parent, k), name): &(Start, String), it: &mut PendingFork| {
            let is_given_up = it.call.is_some_and(|(old, _)| Some(old) == caller);
            (*parent, name) == (fork.parent, &fork.name) && (*k == fork.iteration || is_given_up)
        };
        self.pending_forks.0.extract_if(.., is_over).map(|((start, _), _)| start).collect()
    }

    /// Stops keeping a commit for forks, unless one still waits for it.
    pub(crate) fn end_unwanted_forking(&mut self, start @ (parent, iteration): Start) {
        let next = self.pending_forks.0.range((start, String::new())..).next();
        if next.is_none_or(|((other, _), _)| *other != start)
            && let Some(parent) = self.simulations.get_mut(&parent)
        {
            parent.forking.remove(&iteration);
        }
    }

    /// Stops keeping a commit for the forks that wait for it.
    pub(crate) fn end_forking(&mut self, parent: SimId, iteration: Iteration) {
        if let Some(parent) = self.simulations.get_mut(&parent) {
            parent.forking.remove(&iteration);
        }
        self.drop_ended_pending_forks();
    }

    /// Ends the charges for the forks whose commits are no longer kept for them.
    pub(crate) fn drop_ended_pending_forks(&mut self) {
        self.pending_forks.0.retain(|((parent, iteration), _), _| {
            self.simulations.get(parent).is_some_and(|it| it.forking.contains(iteration))
        });
    }
}
