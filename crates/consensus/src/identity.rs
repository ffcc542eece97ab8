//! The part of a voter that openraft's own tasks also need.

use std::sync::Mutex;

use crate::file::Contents;
use crate::log::Log;
use crate::peers::Peers;
use crate::standing::Standing;
use crate::types::{Incarnation, Seat};

pub(crate) struct Identity {
    pub incarnation: Incarnation,
    pub seat: Seat,
    pub peers: Peers,
    pub log: Log,
    pub standing: Mutex<Standing>,
}

impl Identity {
    pub fn new(incarnation: Incarnation, contents: Contents, peers: Peers, proven: bool) -> Self {
        let seat = contents.seat;
        let standing = Mutex::new(Standing::new(proven, seat.since));
        Self { incarnation, seat, peers, log: Log::new(contents), standing }
    }
}
