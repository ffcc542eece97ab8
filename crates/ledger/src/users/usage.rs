//! What each owner's simulations hold together, so that a quota check visits no idle simulation.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Resource, Simulation};

/// An amount of a resource that is held by one or more simulations of one owner.
pub(crate) struct Holding<'a> {
    pub owner: &'a str,
    /// Whether the simulations' priority is above 0.
    pub has_priority: bool,
    pub amount: u64,
}

/// Totals by resource, owner and priority. Totals of zero are omitted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Accounts(BTreeMap<Resource, BTreeMap<(String, bool), u128>>);

impl Accounts {
    pub fn add(&mut self, sim: &Simulation) {
        self.change(sim, |total, amount| total + amount);
    }

    /// Removes a simulation's usage. The simulation must not have changed since it was added.
    pub fn subtract(&mut self, sim: &Simulation) {
        self.change(sim, |total, amount| total - amount);
    }

    pub fn of(&self, resource: Resource) -> impl Iterator<Item = Holding<'_>> {
        self.0.get(&resource).into_iter().flatten().map(|((owner, has_priority), &total)| {
            let amount = total.try_into().unwrap_or(u64::MAX);
            Holding { owner, has_priority: *has_priority, amount }
        })
    }

    fn change(&mut self, sim: &Simulation, change: fn(u128, u128) -> u128) {
        for (resource, amount) in sim.holdings().into_iter().filter(|&(_, amount)| amount > 0) {
            let totals = self.0.entry(resource).or_default();
            let account = (sim.definition.owner.clone(), sim.definition.priority > 0);
            let total = change(totals.remove(&account).unwrap_or(0), amount.into());
            totals.extend((total > 0).then_some((account, total)));
        }
    }
}

impl Simulation {
    pub(crate) fn holding(&self, resource: Resource) -> Holding<'_> {
        let (owner, has_priority) = (&self.definition.owner, self.definition.priority > 0);
        Holding { owner, has_priority, amount: self.holds(resource) }
    }
}
