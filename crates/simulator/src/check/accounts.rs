//! Compares the bytes that each disk holds with what the ledger reserves for them.

use std::collections::BTreeMap;
use std::time::Duration;

use stratus_protocol::{DiskId, Name};

use super::Promise;
use crate::World;
use crate::ids::HostId;

/// How long the nodes of a healthy cluster may take to release and rewrite records.
const PATIENCE_S: u32 = 120;
/// The most copies of a record for which space is reserved.
const MAX_COPIES: usize = 3;

/// The size of each record on each machine that has it.
type Sizes = BTreeMap<Name, BTreeMap<usize, u64>>;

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
        let copies = self.ledger().copies_wanted();
        if let Some((name, on)) = lasting.iter().find(|(_, on)| on.len() > MAX_COPIES) {
            return Some(format!("{name:?} is on {} machines", on.len()));
        }
        // While only two copies are wanted, a third is spare and nothing is reserved for it.
        let stored: u64 = lasting.values().flat_map(|on| on.values().take(copies)).sum();
        let reserved = self.ledger().durable_bytes();
        (stored > reserved).then(|| format!("{stored} B must last, and {reserved} B are reserved"))
    }

    /// Fails unless each record on the disk is a needed copy, or a link in the chain of a commit
    /// that will be superseded. Adds the sizes of the durable ones to `lasting`.
    fn account_for(&mut self, host: HostId, lasting: &mut Sizes) -> Result<(), String> {
        let (records, ledger) = (self.stored_records(host), self.ledger());
        let disk = self[host].process.as_ref().map(|it| DiskId(it.store.disk_id()));
        let mut base = None;
        for (&(name, past_len), &bytes) in records.iter().rev() {
            let is_durable = ledger.keeps(name)
                && !matches!(name, Name::Block(id) if !ledger.is_durable(id.state()));
            let is_needed =
                ledger.keeps(name) && !disk.is_some_and(|it| ledger.is_surplus_on(it, name));
            if !(is_needed || base == Some(name)) || is_durable && past_len > 0 {
                return Err(format!("{host} holds {name:?}, coded against {past_len}, unreserved"));
            }
            if is_durable && base != Some(name) {
                lasting.entry(name).or_default().insert(self[host].machine, bytes);
            }
            base = match name {
                Name::Block(id) if past_len > 0 => id.earlier(1).map(Name::Block),
                _ => None,
            };
        }
        Ok(())
    }
}
