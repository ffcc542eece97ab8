//! Loses the end of the log with every voter's copy of it, and rescues the cluster from an earlier
//! ledger. The disks keep all that the abandoned tail wrote.
//!
//! The checkers go back to that ledger too. So any block, parcel or file of the tail is a wrong one
//! to them, although the rescued cluster computes the same iterations with other batches.

use std::collections::BTreeSet;
use std::time::Duration;

use stratus_protocol::Log;
use stratus_protocol::ledger::NodeHealth;

use crate::World;
use crate::check::{Oracle, Promise};
use crate::consensus::Consensus;
use crate::ids::HostId;

/// The log and the checkers at the moment that a rescue goes back to.
pub struct EarlierLedger(Consensus, Oracle);

impl World {
    /// Marks the moment after which a [rescue](Self::rescue) abandons everything.
    pub fn begin_abandoned_tail(&mut self) -> EarlierLedger {
        // A release is not durable. Without any, the disks have all that the earlier ledger lists.
        self.undoes_releases = true;
        EarlierLedger(self.consensus.clone(), self.oracle.clone())
    }

    /// Stops every node, and goes back to an earlier ledger. Returns the host that it leaves out.
    pub fn rescue(
        &mut self,
        EarlierLedger(mut consensus, oracle): EarlierLedger,
    ) -> Option<HostId> {
        self.clients.active = false;
        self.stop_every_node();
        self.until("the last requests have ended", |world| world.clients.are_idle());
        self.pass(Duration::from_secs(30));
        self.stop_every_node();
        self.undoes_releases = false;

        self.trace(format_args!("fault: the cluster is rescued"));
        let mut ledger = consensus.log.ledger().clone();
        let mut hosts = self.hosts();
        self.rng.shuffle(&mut hosts);
        let founder = hosts[0];
        // One node may miss the rescue, and be added later with its folder.
        let late = hosts.last().copied().filter(|_| hosts.len() > 4 && self.one_in(2));
        let survivors = ledger.members.iter().filter(|member| Some(HostId::of(member)) != late);
        ledger.rescue(&BTreeSet::from_iter(survivors.map(|member| member.disk)));
        let is_ahead = |sim: &_| self.ledger().simulations.get(sim).map(|it| it.committed);
        if ledger.simulations.values().any(|sim| is_ahead(&sim.id) > Some(sim.committed)) {
            self.marks.insert("a rescue abandoned commits");
        }
        let is_gone = |host| ledger.members.iter().all(|it| HostId::of(it) != host);
        let how = format_args!("a rescue kept {late:?} as a member");
        Promise::CaughtUp.require(late.is_none_or(is_gone), how);
        consensus.refound(Log::starting_at(ledger), founder, self[founder].address);
        self.consensus.restore(consensus);
        self.oracle = oracle;
        self.oracle.disks = Default::default();
        self.clients.forget_history();
        late
    }

    /// Runs the loss and the rescue. Call it while clients are active and before any disk is
    /// damaged. Both conditions still hold afterwards.
    pub(crate) fn rescue_from_an_earlier_ledger(&mut self) {
        let warm_up = self.between(160..10_240);
        self.pass(warm_up);
        let earlier = self.begin_abandoned_tail();
        let tail = self.between(10..10_240);
        self.pass(tail);
        let late = self.rescue(earlier);
        late.into_iter().for_each(|host| self[host].retired = true);
        self.heal();
        self.start_clients();
        if let Some(host) = late {
            let absence = self.between(80..10_240);
            self.pass(absence);
            self[host].retired = false;
            self.heal();
        }
        self.await_every_node();
        self.until("the rescued cluster has its voters", |world| {
            let members = world.ledger().members.iter();
            world.has_all_its_voters() && members.clone().all(|it| it.health < NodeHealth::Down)
        });
        self.audit_holders();
    }
}
