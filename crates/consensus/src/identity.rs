//! The part of a voter that openraft's own tasks also need.

use std::sync::Mutex;

use crate::file::Contents;
use crate::log::Log;
use crate::peers::Peers;
use crate::quorum::Answer;
use crate::standing::Standing;
use crate::types::{Incarnation, Seat, VoterId};

pub(crate) struct Identity {
    pub incarnation: Incarnation,
    pub seat: Seat,
    pub peers: Peers,
    pub log: Log,
    pub standing: Mutex<Standing>,
    lost_voters: Vec<VoterId>,
}

impl Identity {
    pub fn new(contents: Contents, peers: Peers, proven: bool, lost_voters: Vec<VoterId>) -> Self {
        let (incarnation, seat) = (Incarnation(rand::random()), contents.seat);
        let standing = Mutex::new(Standing::new(proven, seat.since));
        Self { incarnation, seat, peers, log: Log::new(contents), standing, lost_voters }
    }

    /// What to count for a voter that has not answered. Ids are not used again, so a declaration
    /// that is left in place means nothing once its voter has been replaced.
    pub fn answer_if_silent(&self, id: VoterId) -> Option<Answer> {
        self.lost_voters.contains(&id).then_some(Answer::Lost)
    }
}
