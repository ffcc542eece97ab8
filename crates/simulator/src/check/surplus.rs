//! A holder may give up a copy only at a moment when three other machines keep theirs.

use std::collections::BTreeSet;

use stratus_protocol::ledger::{Command, Entry, Holders, NodeHealth};
use stratus_protocol::{Ledger, Name, NodeId};

use super::Promise;
use crate::World;

pub(super) type GivenUp = BTreeSet<(Name, NodeId)>;

impl World {
    /// Checks the copies that the next entry gives up. Its other decisions and commands can take
    /// holders away too, so it is applied to copies of the ledger, one command at a time.
    pub(crate) fn check_surplus(&mut self, entry: &Entry) {
        let after = |commands| self.ledger_after(entry, commands).0;
        let mut given_up = GivenUp::new();
        for (position, proposal) in entry.commands.iter().enumerate() {
            let Command::DropReplicas(holder, names) = &proposal.command else { continue };
            let (before, after, node) = (after(position), after(position + 1), holder.node);
            let is_given_up = |name: &&Name| {
                before.holders(**name).contains(&node)
                    && after.keeps(**name)
                    && !after.holders(**name).contains(&node)
            };
            for &name in names.iter().filter(is_given_up) {
                let left = keeping_machines(&after, after.holders(name));
                let how = format_args!("{node} gave up {name:?}, which {left} machines keep");
                Promise::Durable.require(left >= 3, how);
                given_up.insert((name, node));
            }
        }
        self.oracle.surplus = given_up;
    }
}

fn keeping_machines(ledger: &Ledger, holders: Holders) -> usize {
    let members = holders.into_iter().map(|node| ledger.member(node));
    let keepers = members.filter(|it| it.health < NodeHealth::Down && !it.draining);
    BTreeSet::from_iter(keepers.map(|member| &member.machine)).len()
}
