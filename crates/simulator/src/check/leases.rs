//! Leases against other work: a lease ends early only for room, and keeps no room from a run.

use std::collections::{BTreeMap, BTreeSet};

use stratus_protocol::ledger::{Cause, Command, Decision, Entry, Member, NodeHealth, Simulation};
use stratus_protocol::{Iteration, Ledger, Name, SimId};

use super::Promise;
use crate::World;

/// The leases before an entry, and the disk that the inputs then took.
pub(crate) struct Leased {
    commits: BTreeMap<SimId, Vec<Iteration>>,
    parcel_bytes: u64,
}

impl Leased {
    pub fn of(ledger: &Ledger) -> Leased {
        let commits = |sim: &Simulation| (sim.id, sim.leases.keys().copied().collect());
        let commits = ledger.simulations.values().map(commits).collect();
        Leased { commits, parcel_bytes: parcel_bytes(ledger) }
    }
}

fn parcel_bytes(ledger: &Ledger) -> u64 {
    ledger.parcels.keys().map(|&id| ledger.copy_bytes(Name::Parcel(id))).sum()
}

/// One copy of the durable commits that neither a retention, a tag nor a fork keeps.
fn leased_anchor_bytes(sim: &Simulation) -> u64 {
    let named = BTreeSet::from_iter(sim.pinned().chain(sim.forking.iter().copied()));
    let anchors = sim.durable_commits().filter(|k| *k < sim.oldest() && !named.contains(k));
    anchors.count() as u64 * sim.commit_bytes()
}

/// Whether an entry has lapsed a lease, or its readers may have released it.
fn is_given_up(entry: &Entry, id: SimId, k: Iteration) -> bool {
    entry
        .decisions
        .iter()
        .any(|it| matches!(*it, Decision::EndLease(of, at) if (of, at) == (id, k)))
        || entry.commands.iter().any(|it| matches!(it.command, Command::Release(of, _) if of == id))
}

fn asks_for_disk(command: &Command) -> bool {
    use Command::*;
    matches!(command, MakeRoom(_) | AddParcel(_) | AddPiece(..) | Tag { .. } | Fork(..))
        || matches!(command, Create { .. } | DeclarePiece { .. } | SetRetention { .. })
        || matches!(command, MoveTag { .. } | RunAfter { .. })
        || matches!(command, Run { .. } | RunWithStop { .. } | AddProbe(..) | Archive(_))
}

impl World {
    pub(crate) fn check_leases(&mut self, before: &Leased, entry: &Entry) {
        let ledger = self.ledger();
        let is_ended = |sim: &Simulation, k| !sim.leases.contains_key(&k);
        let ended = Vec::from_iter(ledger.simulations.values().flat_map(|sim| {
            let commits = before.commits.get(&sim.id).into_iter().flatten();
            let early =
                commits.filter(move |&&k| is_ended(sim, k) && !is_given_up(entry, sim.id, k));
            early.map(move |&k| (sim, k))
        }));
        let (kept, room) = (ledger.leased_copy_bytes(), ledger.unreserved_copy_bytes());
        let anchors: u64 = ledger.simulations.values().map(leased_anchor_bytes).sum();
        Promise::Bounds.require(anchors <= kept, format_args!("leased anchors are not counted"));
        let is_running =
            ledger.runs.values().any(|it| it.replay_to.is_none() && !it.open.is_empty());
        let is_crowded = is_running && kept > 0 && i128::from(kept) > room;
        Promise::Progress.require(!is_crowded, format_args!("leases keep the room of a run"));
        if ended.is_empty() {
            return;
        }
        for &(sim, k) in &ended {
            let has_expired = k < sim.oldest() && sim.pinned().all(|it| it != k);
            let how = format_args!("the lease on the kept commit {k} of {} has ended", sim.name);
            Promise::Durable.require(has_expired, how);
        }
        let commands = || entry.commands.iter().map(|it| &it.command);
        let has_work = commands().any(asks_for_disk)
            || ledger.runs.values().any(|run| run.done < ledger.goal(run))
            || ledger.members.iter().any(|it| it.health == NodeHealth::Degraded(Cause::Disk))
            || ledger.members.iter().any(|it| it.draining)
                && ledger.has_machines(2, Member::is_staying);
        Promise::Durable.require(has_work, format_args!("a lease has ended in an idle cluster"));
        // Each ended lease kept at most one anchor, and the inputs that are gone now.
        let inputs = parcel_bytes(ledger);
        let has_new_inputs =
            commands().any(|it| matches!(it, Command::AddParcel(_) | Command::AddPiece(..)));
        let freed = ended.iter().map(|(sim, _)| sim.commit_bytes()).sum::<u64>()
            + before.parcel_bytes.saturating_sub(if has_new_inputs { 0 } else { inputs });
        let uploads =
            commands().map(|it| if let Command::MakeRoom(bytes) = it { *bytes } else { 0 });
        let lacked_room = i128::from(kept + freed + uploads.sum::<u64>()) > room;
        Promise::Durable.require(lacked_room, format_args!("a lease has ended beside free disk"));
        let ended = Vec::from_iter(ended.into_iter().map(|(sim, k)| (sim.id, k)));
        self.oracle.displaced_leases.extend(ended);
        self.marks.insert("a lease gave way");
    }
}
