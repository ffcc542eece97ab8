//! The pool: how much of each resource ordinary users may hold together.
//!
//! Default limits add up to more than the pool. So its end is divided into a *floor* for each user who
//! may write, and one for a newcomer. No user with a default limit can take another's floor.

use std::collections::BTreeMap;

use crate::users::charges::sum;
use crate::{Error, Format, Ledger, Resource, Role, Simulation, user_of};

/// All floors together are at most the pool divided by this.
const FLOORS_DIVISOR: u64 = 8;
/// That part is divided among at least this many, so that a few users leave less of it unused.
const MIN_FLOORS: u64 = 4;

impl Ledger {
    /// An error if `more` would pass the pool. This is for work that was admitted before.
    pub(crate) fn check_pool(&self, resource: Resource, more: u64) -> Result<(), Error> {
        self.check_pool_for(None, resource, more)
    }

    /// An error if `more` would pass the pool, or if `user` would take another's floor.
    pub(super) fn check_pool_for(
        &self,
        user: Option<&str>,
        resource: Resource,
        more: u64,
    ) -> Result<(), Error> {
        let (is_disk, is_current) = (resource == Resource::DiskBytes, self.format() >= Format::V10);
        let (mut exempt, mut held) = (0, more);
        for holding in self.holdings(resource) {
            let is_exempt = holding.has_priority || self.is_admin(holding.owner);
            let total = if is_exempt { &mut exempt } else { &mut held };
            *total = total.saturating_add(holding.amount);
        }
        let share_beside = |exempt, usable: u64| usable.saturating_sub(exempt) / 4 * 3;
        let mut leased = 0;
        if is_disk && is_current {
            // The charges are an upper bound, which usually saves a visit to every simulation.
            let least = share_beside(exempt, self.usable_bytes());
            let spans = sum([exempt, self.simulations.footprint().span_bytes]);
            if sum([held, spans, least / FLOORS_DIVISOR]) <= least {
                return Ok(());
            }
            exempt = self.exempt_disk_bytes();
            held = held.saturating_sub(self.unloaded_bytes());
            leased = self.leased_pool_bytes(user);
        }
        let (wanted, share_of) = (sum([held, leased]), |usable| share_beside(exempt, usable));
        let whole = match resource {
            Resource::DiskBytes => share_of(self.usable_bytes()),
            Resource::LedgerBytes => (self.max_ledger_bytes() / 4 * 3).min(96 << 20),
            _ => 8192,
        };
        let is_near = is_current && (whole - whole / FLOORS_DIVISOR..=whole).contains(&wanted);
        let user = user.filter(|it| is_near && self.chosen_limit(it, resource).is_none());
        let pool = whole - user.map_or(0, |it| self.floors_beside(it, resource, more, whole));
        if wanted <= pool {
            return Ok(());
        }
        let full = Error::POOL_IS_FULL;
        let others = if pool < whole { "users who hold little, " } else { "" };
        let message = format!(
            "this would bring all users' `{}` to {wanted}, {full} of {pool}; the \
             rest is reserved for {others}administrators and the forecast; {}",
            resource.name(),
            resource.advice()
        );
        let with_all_machines = share_of(self.enrolled_bytes()).saturating_sub(whole - pool);
        if is_disk && wanted <= with_all_machines {
            let advice = "or wait for the machines that are down";
            return Err(Error::Unavailable(format!("{message}, {advice}")));
        }
        if leased > 0 && held <= with_all_machines {
            let advice = "or wait for the readers of expired commits";
            return Err(Error::Unavailable(format!("{message}, {advice}")));
        }
        Err(match is_disk {
            true => self
                .refusal_for_lack_of((wanted - with_all_machines).saturating_mul(4) / 3, message),
            false => Error::TooLarge(message),
        })
    }

    /// How much of the other users' floors is unused, unless `more` is within the floor of `user`.
    fn floors_beside(&self, user: &str, resource: Resource, more: u64, pool: u64) -> u64 {
        let tokens = self.tokens.iter().filter(|(_, token)| token.role == Role::Write);
        let writers = tokens.map(|(name, _)| user_of(name)).filter(|it| !self.is_admin(it));
        let mut held = BTreeMap::from_iter(writers.map(|it| (it, 0)).chain([(user, more)]));
        let counts = |it: &&Simulation| {
            it.definition.priority <= 0
                && (resource != Resource::DiskBytes || !self.is_outside_pool(it))
        };
        for sim in self.simulations.values().filter(counts) {
            held.entry(&sim.definition.owner)
                .and_modify(|it| *it = sum([*it, sim.holds(resource)]));
        }
        let floor = pool / FLOORS_DIVISOR / MIN_FLOORS.max(held.len() as u64 + 1);
        match held[user] > floor {
            true => floor + sum(held.values().map(|&it| floor.saturating_sub(it))),
            false => 0,
        }
    }

    /// The disk that exempt simulations hold or soon will. Their charges reach to the end of their
    /// runs, which no limit bounds.
    fn exempt_disk_bytes(&self) -> u64 {
        let sims = self.simulations.values().filter(|it| self.is_exempt(&it.definition));
        let forks = self.pending_forks.holdings(Resource::DiskBytes);
        let forks = forks.filter(|it| it.has_priority || self.is_admin(it.owner));
        sum(sims.map(Simulation::near_disk_bytes).chain(forks.map(|it| it.amount)))
    }
}
