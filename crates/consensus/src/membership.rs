//! A leader's changes of membership, one log entry at a time.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use openraft::raft::Precondition;
use openraft::{ChangeMembers, EntryPayload};

use crate::check_quorum::QuorumCheck;
use crate::location::Location;
use crate::message::Request;
use crate::peers::FLUSH_TIMEOUT;
use crate::types::{LogId, Membership, StoredMembership, Types, VoterId, VoterIdentity};
use crate::voter::Voter;

/// A membership change, which resolves when it commits or fails. After a failure, the leader plans
/// the next step again.
pub(crate) type Change<'a> = BoxFuture<'a, ()>;

/// The voter ids that a leader has given out.
#[derive(Default)]
pub(crate) struct Recruits {
    count: u64,
    /// The latest ids that have never been members, each with the process that it was sent to. A slow
    /// disk takes its id after the call has timed out, and a new id would begin that work again.
    pub offered: BTreeMap<VoterId, u64>,
}

/// The most ids in [`Recruits::offered`].
const MAX_OFFERED: usize = 1024;

/// Makes one change to a committed membership, which must still be the latest.
pub(crate) struct MembershipChange<'a> {
    pub voter: &'a Voter,
    pub term: u64,
    pub from: StoredMembership,
}

impl<'a> MembershipChange<'a> {
    fn voters(&self) -> BTreeSet<VoterId> {
        self.from.voter_ids().collect()
    }

    fn nodes(&self) -> BTreeMap<VoterId, Location> {
        self.from.membership().nodes().map(|(&id, at)| (id, at.clone())).collect()
    }

    /// Starts a change to `goal`, always through a joint membership. openraft would skip that step
    /// whenever old and new majorities share a voter. But if the shared voter's disk were rolled
    /// back, the old voters could elect a leader without knowing of the change.
    pub fn start_change_to(self, goal: BTreeSet<VoterId>) -> Change<'a> {
        let (sets, nodes) = (vec![self.voters(), goal], self.nodes());
        self.append(sets, nodes).boxed()
    }

    /// Leaves the joint membership. Outgoing voters become learners.
    pub fn finish_change_to(self, goal: BTreeSet<VoterId>) -> Change<'a> {
        let nodes = self.nodes();
        self.append(vec![goal], nodes).boxed()
    }

    pub fn remove_member(self, learner: VoterId) -> Change<'a> {
        let (sets, mut nodes) = (vec![self.voters()], self.nodes());
        nodes.remove(&learner);
        self.append(sets, nodes).boxed()
    }

    pub fn readdress(self, moved: BTreeMap<VoterId, Location>) -> Change<'a> {
        let change = async move {
            let (raft, change) = (&self.voter.raft, ChangeMembers::SetNodes(moved));
            tracing::info!(term = self.term, %change, "recording where the members are");
            raft.change_membership_if(change, true, self.preconditions()).await.ok();
        };
        change.boxed()
    }

    /// Gives each responding node in `vacant` a new voter id, and adds it as a learner.
    pub fn add_learner(
        self,
        vacant: BTreeMap<Location, u64>,
        quorum_check: &QuorumCheck,
        recruits: &mut Recruits,
        since: Option<LogId>,
    ) -> Option<Change<'a>> {
        let (peers, mut nodes) = (&self.voter.me.peers, self.nodes());
        let (mut ids, mut calls) = (BTreeMap::new(), BTreeMap::new());
        for (location, process) in vacant {
            let address = location.address;
            let Some(report) = quorum_check.confirmed(address, self.from.membership()) else {
                continue;
            };
            let held = report.voter_in(peers.cluster);
            if let Some(id) = held.filter(|id| recruits.offered.get(id) == Some(&process)) {
                nodes.insert(id, location);
                let sets = vec![self.voters()];
                return Some(self.append(sets, nodes).boxed());
            }
            if held.is_none_or(|id| !nodes.contains_key(&id)) {
                recruits.count += 1;
                let id = VoterId { term: self.term, serial: recruits.count };
                recruits.offered.insert(id, process);
                if recruits.offered.len() > MAX_OFFERED {
                    recruits.offered.pop_first();
                }
                let identity = VoterIdentity { cluster: peers.cluster, voter: Some(id), since };
                ids.insert(address, (id, location));
                calls.insert(
                    address,
                    Request::VoterIdentity(report.boot_id, identity, Some(process)),
                );
            }
        }
        if calls.is_empty() {
            return None;
        }
        let change = async move {
            let added = peers.gather(calls, FLUSH_TIMEOUT, |_| None).await;
            if !added.is_empty() {
                nodes.extend(added.into_keys().map(|address| ids[&address].clone()));
                let sets = vec![self.voters()];
                self.append(sets, nodes).await;
            }
        };
        Some(change.boxed())
    }

    fn preconditions(&self) -> [Precondition<Types>; 2] {
        [
            Precondition::CommittedLeaderId { committed_leader_id: self.term.into() },
            Precondition::LastMembershipLogId { last_membership_log_id: *self.from.log_id() },
        ]
    }

    async fn append(self, sets: Vec<BTreeSet<VoterId>>, nodes: BTreeMap<VoterId, Location>) {
        let membership = Membership::new(sets, nodes).expect("every voter is a member");
        tracing::info!(term = self.term, %membership, "changing membership");
        let ends_joint = self.from.membership().get_joint_config().len() > 1;
        let (raft, voters) = (&self.voter.raft, membership.voter_ids().count());
        let appended =
            raft.append_membership(membership, EntryPayload::Blank, self.preconditions());
        match appended.await {
            Ok(_) if ends_joint => tracing::info!(voters, "the voters have changed"),
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "membership did not change"),
        }
    }
}
