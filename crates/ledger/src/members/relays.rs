//! Which member relays the log and the reports of each group of members.

use std::cmp::Reverse;

use stratus_planner::NodeId;

use crate::{Ledger, Member};

/// Speeds are compared in steps of this many percent, so that the relay seldom changes.
const SPEED_STEP_PERCENT: u8 = 10;

/// How a cluster uses relays. Nodes with different settings still work together.
#[derive(Clone, Copy, Debug)]
pub struct RelayConfig {
    /// How many members share a relay.
    pub group_size: usize,
    /// A smaller cluster uses no relays.
    pub min_members: usize,
}

impl Default for RelayConfig {
    fn default() -> RelayConfig {
        RelayConfig { group_size: 20, min_members: 100 }
    }
}

impl Ledger {
    /// The relay of `node`, which may be `node` itself: the fastest working member of its group.
    ///
    /// A voter has no relay, so that it notices at once when the leader's process ends. A voter is
    /// not a relay either, because it may be the leader. Where shares are thin no node has one:
    /// iterations are then too short to hide the delay that a relay adds.
    pub fn relay_of(&self, node: NodeId, config: RelayConfig) -> Option<NodeId> {
        let (members, position) = (self.members.as_slice(), self.members.position(node).ok()?);
        let is_voter = |member: &Member| self.voters.contains(&member.address);
        if members.len() < config.min_members
            || self.is_message_bound()
            || is_voter(&members[position])
        {
            return None;
        }
        let group = members.chunks(config.group_size).nth(position / config.group_size)?;
        let candidates = group.iter().filter(|member| member.is_schedulable() && !is_voter(member));
        let fastest = candidates.min_by_key(|it| Reverse(it.speed_percent / SPEED_STEP_PERCENT));
        fastest.map(|member| member.id)
    }
}
