//! Compares the bytes that each disk holds with what the ledger reserves for them.

use std::collections::BTreeMap;
use std::time::Duration;

use stratus_protocol::{DiskId, Name};

use super::Promise;
use crate::World;
use crate::ids::HostId;

/// How long the nodes of a healthy cluster may take to release and rewrite records.
const PATIENCE_S: u32 = 120;

impl World {
    /// Requires that a healthy cluster soon stores nothing for which it has not reserved space, but
    /// for the chains and leases that give way when space is short.
    pub fn check_disk_accounts(&mut self) {
        for _ in 0..PATIENCE_S {
            if self.unreserved_bytes().is_none() {
                return;
            }
            self.pass(Duration::from_secs(1));
        }
        if let Some(how) = self.unreserved_bytes() {
            Promise::Bounds.broken(format_args!("{how}"));
        }
    }

    fn unreserved_bytes(&mut self) -> Option<String> {
        let mut lasting = BTreeMap::new();
        for host in self.hosts() {
            if let Err(how) = self.account_for(host, &mut lasting) {
                return Some(how);
            }
        }
        let stored = lasting.values().sum::<u64>() * self.ledger().copies_wanted() as u64;
        let reserved = self.ledger().durable_bytes();
        (stored > reserved).then(|| format!("{stored} B must last, and {reserved} B are reserved"))
    }

    /// Fails unless each record on the disk is a needed copy, or a link in the chain of a commit
    /// that will be superseded. Adds the sizes of the durable ones to `lasting`.
    fn account_for(
        &mut self,
        host: HostId,
        lasting: &mut BTreeMap<Name, u64>,
    ) -> Result<(), String> {
        let (records, ledger) = (self.stored_records(host), self.ledger());
        let disk = self[host].process.as_ref().map(|it| DiskId(it.store.disk_id()));
        let mut base = None;
        for (&(name, past_len), &bytes) in records.iter().rev() {
            let (is_durable, is_accounted) = match name {
                Name::Block(id) if ledger.keeps(name) && ledger.is_durable(id.state()) => {
                    (true, past_len == 0)
                }
                Name::Block(_) => (false, ledger.keeps(name) || base == Some(name)),
                _ => (
                    true,
                    ledger.keeps(name) && !disk.is_some_and(|it| ledger.is_surplus_on(it, name)),
                ),
            };
            if !is_accounted {
                return Err(format!("{host} holds {name:?}, coded against {past_len}, unreserved"));
            }
            if is_durable {
                lasting.entry(name).and_modify(|most| *most = bytes.max(*most)).or_insert(bytes);
            }
            base = match name {
                Name::Block(id) if past_len > 0 => id.earlier(1).map(Name::Block),
                _ => None,
            };
        }
        Ok(())
    }
}
