//! A voter's main loop: it leads, starts elections, or waits for the election timeout.

use std::io;
use std::sync::atomic::Ordering;

use openraft::async_runtime::WatchReceiver;

use crate::election::STAGGER;
use crate::heartbeats::TICK;
use crate::types::{VoterId, lock};
use crate::voter::Voter;
use crate::{campaign, leader};

/// Returns only if openraft stops, with the reason.
pub(crate) async fn run(voter: &Voter) -> io::Error {
    tokio::select! {
        biased;
        error = tick(voter) => error,
        error = run_role(voter) => error,
    }
}

async fn tick(voter: &Voter) -> io::Error {
    loop {
        if let Err(fatal) = &voter.raft.metrics().borrow_watched().running_state {
            return io::Error::other(fatal.to_string());
        }
        let flush = voter.me.log.writer.flush_under_way();
        lock(&voter.me.election).note_flush(flush);
        let is_leading = voter.leading_term().is_some();
        lock(&voter.me.election).review_heartbeats(is_leading);
        let led = lock(&voter.me.election).is_led();
        voter.event_sender.leader_is(voter.leader().filter(|_| led)).await;
        if voter.snapshot_due.swap(false, Ordering::Relaxed) {
            voter.raft.trigger().snapshot().await.ok();
        }
        tokio::time::sleep(TICK).await;
    }
}

async fn run_role(voter: &Voter) -> io::Error {
    campaign::prepare(voter);
    loop {
        let result = if let Some(term) = voter.leading_term() {
            leader::lead(voter, term).await
        } else if is_due_to_stand(voter) {
            campaign::start_election(voter).await
        } else {
            tokio::time::sleep(TICK).await;
            Ok(())
        };
        if let Err(error) = result {
            return error;
        }
    }
}

fn is_due_to_stand(voter: &Voter) -> bool {
    let (membership, leader) = (voter.me.log.membership(), voter.me.log.vote().leader_id);
    let ahead =
        |id: &VoterId| (*id < voter.me.peers.id || voter.me.stands_last) && *id != leader.voted_for;
    let mut election = lock(&voter.me.election);
    election.stagger = STAGGER * membership.voter_ids().filter(ahead).count() as u32;
    election.is_due_to_stand() && !voter.is_node_hung()
}
