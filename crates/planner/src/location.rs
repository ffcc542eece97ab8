//! Where a machine stands, as far as that is known.

use serde::{Deserialize, Serialize};

/// A machine's rack, and its place among the machines in the order of their names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The number of the rack's label, if the cluster's labels count.
    pub rack: Option<u32>,
    /// The place of the machine's name, on the scale of [`Location::RACK_WIDTH`].
    pub place: u32,
}

/// A labelled rack, or a run of unlabelled machines that is as long as a rack may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Zone {
    /// The machines with this label.
    Rack(u32),
    /// The unlabelled machines in this part of the order of names.
    Names(u32),
}

impl Location {
    /// Machines whose places differ by less than this may share a rack, unless labels say otherwise.
    pub const RACK_WIDTH: u32 = 1 << 16;

    /// Whether labels say that both machines are in one rack.
    pub fn shares_rack(self, other: Location) -> bool {
        self.rack.is_some() && self.rack == other.rack
    }

    /// Whether the machines are in different racks: by their labels, or else by their names.
    pub fn is_apart(self, other: Location) -> bool {
        match self.rack.zip(other.rack) {
            Some((one, other)) => one != other,
            None => self.place.abs_diff(other.place) >= Self::RACK_WIDTH,
        }
    }

    /// The machine's zone. Taking machines from each zone in turn spreads them over the racks.
    pub fn zone(self) -> Zone {
        self.rack.map_or(Zone::Names(self.place / Self::RACK_WIDTH), Zone::Rack)
    }
}
