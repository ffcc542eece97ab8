//! Lets the running survivor of a pair replace a partner that has lost its log, with no operator.
//!
//! A proven voter of a pair has every commit, and nobody can be elected without it. So it may end
//! its log with a membership that names a successor in the partner's place. It does that in a term
//! that nobody can win, and the two then hold an ordinary election.
//!
//! The survivor never commits alone. The partner's folder may only have been mislaid, and once it
//! is back, an entry on one disk would not survive an old copy of that disk.

use std::collections::BTreeMap;
use std::io;

use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;

use crate::location::Location;
use crate::message::{Report, Request};
use crate::peers::{FLUSH_TIMEOUT, Replies};
use crate::types::{BootId, Entry, LogId, Membership, Vote, VoterId, VoterIdentity, lock};
use crate::voter::Voter;

/// The serial number of a successor's id. A leader's recruits are numbered from 1.
const SUCCESSOR_SERIAL: u64 = 0;

/// The node that has the place of a lost partner.
pub(crate) struct Successor {
    partner: VoterId,
    boot_id: BootId,
    location: Location,
}

/// The successor of this voter's partner, if the replies show that the partner's incarnation has
/// ended. Any later incarnation is unproven, and so cannot use this rule too.
pub(crate) fn successor(
    voter: &Voter,
    membership: &Membership,
    replies: &Replies,
) -> Option<Successor> {
    let (me, last) = (&*voter.me, voter.me.log.last()?);
    let [pair] = &membership.get_joint_config()[..] else { return None };
    let partner = *pair.iter().find(|id| **id != me.peers.id)?;
    let (cluster, recorded) = (me.peers.cluster, membership.get_node(&partner)?);
    let is_on_its_machine = |report: &Report| recorded.machine.as_ref() == Some(&report.machine);
    // An empty folder, or a copy from before the partner had its id.
    let is_emptied = |report: &Report| {
        let is_older = report
            .identity
            .or(report.lost)
            .is_none_or(|held| held.cluster == cluster && report.newest_in(cluster) <= Some(last));
        is_older && !report.has_moved && is_on_its_machine(report)
    };
    // An attempt that failed half way has overwritten the partner's label.
    let was_chosen = |report: &Report| {
        let held = report.identity.or(report.lost).filter(|held| held.cluster == cluster);
        let is_new = |id: VoterId| id.serial == SUCCESSOR_SERIAL && id.term > last.leader_id.term;
        held.and_then(|held| held.voter).is_some_and(is_new)
    };
    let in_its_place = me.peers.locate(partner, recorded.address);
    let reports = || replies.iter().filter_map(|(&at, reply)| Some((at, reply.report()?)));
    let (address, report) = reports().find(|&(at, report)| {
        let shows_loss = report.has_lost(cluster, partner) || was_chosen(report);
        let adds_a_vote = report.machine == me.machine && !is_on_its_machine(report);
        (shows_loss || at == in_its_place && is_emptied(report)) && !adds_a_vote
    })?;
    let answers = reports().any(|(_, report)| report.voter_in(cluster) == Some(partner));
    let is_survivor = pair.len() == 2 && pair.contains(&me.peers.id) && lock(&me.election).proven;
    let (boot_id, location) =
        (report.boot_id, Location::new(address, Some(report.machine.clone())));
    (is_survivor && !answers).then_some(Successor { partner, boot_id, location })
}

/// Gives `successor` an id and the partner's seat, in the term after `vote`, which this voter held
/// while it found the successor. Returns whether that succeeded.
pub(crate) async fn replace_partner(
    voter: &Voter,
    vote: Vote,
    Successor { partner, boot_id, location }: Successor,
) -> io::Result<bool> {
    let (me, term) = (&*voter.me, vote.leader_id.term + 1);
    if !voter.claim_term(term).await? {
        return Ok(false);
    }
    // This voter now refuses the entries of every earlier leader, so its log stays as it is.
    let last = voter.raft.with_raft_state(|state| state.log_ids.last().copied()).await;
    let Some(last) = last.map_err(io::Error::other)? else { return Ok(false) };
    let id = VoterId { term, serial: SUCCESSOR_SERIAL };
    let identity = VoterIdentity { cluster: me.peers.cluster, voter: Some(id), since: Some(last) };
    tracing::warn!(%partner, "the other voter has lost its log, and will be replaced");
    let recruit = Request::VoterIdentity(boot_id, identity, None);
    if me.peers.call(location.address, recruit, FLUSH_TIMEOUT).await.is_err() {
        return Ok(false);
    }
    let own = Location::new(me.peers.address, Some(me.machine.clone()));
    let voters = Membership::from(BTreeMap::from([(me.peers.id, own), (id, location)]));
    let log_id = LogId::new(term.into(), last.index + 1);
    // This is refused if the partner has returned meanwhile, and has begun a later term.
    let append = AppendEntriesRequest {
        vote: Vote::new_committed(term, VoterId::NOBODY),
        prev_log_id: Some(last),
        entries: vec![Entry { log_id, payload: EntryPayload::Membership(voters) }],
        leader_commit: None,
    };
    Ok(voter.raft.append_entries(append).await.map_err(io::Error::other)?.is_ok())
}
