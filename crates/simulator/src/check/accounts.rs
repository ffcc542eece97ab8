//! Compares the bytes that each disk holds with what the ledger reserves for them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratus_protocol::{DiskId, Ledger, Name};
use stratus_store::{PAGE_BYTES, Store};

use super::Promise;
use super::disks::parse;
use crate::World;

/// How long the nodes of a healthy cluster may take to release and rewrite records.
const PATIENCE_S: u32 = 120;
/// The most copies of a record for which space is reserved.
const MAX_COPIES: usize = 3;

/// The disk that each copy of each value takes, with its machine.
type Copies = BTreeMap<Name, Vec<(u64, usize)>>;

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

    fn unreserved_bytes(&self) -> Option<String> {
        let (ledger, mut copies) = (self.ledger(), Copies::new());
        for host in self.hosts() {
            let Some(process) = &self[host].process else { continue };
            match account_for(ledger, &process.store) {
                Err(how) => return Some(format!("{host} {how}")),
                Ok(values) => values.into_iter().for_each(|(name, bytes)| {
                    copies.entry(name).or_default().push((bytes, self[host].machine));
                }),
            }
        }
        compare_totals(ledger, &copies).err()
    }
}

/// The disk that a store gives to each value that the ledger keeps. Page 0 stands for its file. Fails
/// unless every page in use is in a record, and no value takes more than it is charged.
fn account_for(ledger: &Ledger, store: &Store) -> Result<BTreeMap<Name, u64>, String> {
    let (sizes, used) = (store.sizes(), store.usage().used_bytes);
    let in_records: u64 = sizes.iter().map(|(_, bytes)| bytes).sum();
    if used != in_records {
        return Err(format!("uses {used} B for records of {in_records} B"));
    }
    let records =
        BTreeMap::from_iter(sizes.iter().filter_map(|(it, bytes)| Some((parse(it)?, *bytes))));
    if sizes.len() > records.len() + 1 {
        return Err("holds more unknown records than the one placeholder".into());
    }
    let disk = DiskId(store.disk_id());
    check_all_are_needed(ledger, disk, &records)?;
    let mut values = BTreeMap::new();
    for (&(name, _), bytes) in records.iter().filter(|((name, _), _)| ledger.keeps(*name)) {
        let value = if let Name::Page(file, _) = name { Name::Page(file, 0) } else { name };
        *values.entry(value).or_default() += bytes;
    }
    // The base of a chain stays beside any number of other copies, and gives way with its chain.
    for &(name, _) in records.keys().filter(|(_, past_len)| *past_len > 0) {
        let Name::Block(id) = name else { continue };
        let base = id.earlier(1).map(Name::Block);
        let is_spare = |&base: &Name| {
            ledger.holders(base).len() > MAX_COPIES || ledger.is_surplus_on(disk, base)
        };
        if let Some(base) = base.filter(is_spare) {
            values.remove(&base);
        }
    }
    for (&name, bytes) in &mut values {
        // A value is charged its bytes and one page, which a header can pass by a few bytes.
        let charged = ledger.copy_bytes(name);
        if *bytes > charged.next_multiple_of(PAGE_BYTES as u64) {
            return Err(format!("gives {bytes} B to {name:?}, which is charged {charged} B"));
        }
        *bytes = charged.min(*bytes);
    }
    Ok(values)
}

/// Fails unless each record is a needed copy, or a link in the chain of a commit that will be
/// superseded.
fn check_all_are_needed(
    ledger: &Ledger,
    disk: DiskId,
    records: &BTreeMap<(Name, u8), u64>,
) -> Result<(), String> {
    let mut base = None;
    for &(name, past_len) in records.keys().rev() {
        let is_needed = ledger.keeps(name) && !ledger.is_surplus_on(disk, name);
        if !(is_needed || base == Some(name)) || is_durable(ledger, name) && past_len > 0 {
            return Err(format!("holds {name:?}, coded against {past_len}, unreserved"));
        }
        base = match name {
            Name::Block(id) if past_len > 0 => id.earlier(1).map(Name::Block),
            _ => None,
        };
    }
    Ok(())
}

/// Requires that the durable values fit their part of the reservation, and that the whole of it also
/// has room for the commits that runs go on from.
fn compare_totals(ledger: &Ledger, copies: &Copies) -> Result<(), String> {
    let (mut durable, mut heads) = (0, 0);
    for (&name, on) in copies {
        if is_durable(ledger, name) {
            // No copy is given up, not even a machine's second, unless three machines keep theirs.
            let machines = BTreeSet::from_iter(on.iter().map(|&(_, machine)| machine)).len();
            if on.len() > MAX_COPIES && machines >= MAX_COPIES {
                return Err(format!("{name:?} has {} copies", on.len()));
            }
            // While only two copies are wanted, a third is spare and nothing is reserved for it.
            let mut sizes = Vec::from_iter(on.iter().map(|&(bytes, _)| bytes));
            sizes.sort_unstable();
            durable += sizes.iter().rev().take(ledger.copies_wanted()).sum::<u64>();
        } else if is_of_a_head(ledger, name) {
            heads += on.iter().map(|&(bytes, _)| bytes).sum::<u64>();
        }
    }
    let leased = ledger.leased_copy_bytes() * ledger.copies_wanted() as u64;
    let whole = ledger.reserved_bytes(0) + leased;
    let accounts = [(durable, ledger.durable_bytes()), (durable + heads, whole)];
    match accounts.into_iter().find(|(stored, reserved)| stored > reserved) {
        Some((stored, reserved)) => {
            Err(format!("{stored} B must stay, and {reserved} B are reserved"))
        }
        None => Ok(()),
    }
}

fn is_durable(ledger: &Ledger, name: Name) -> bool {
    ledger.keeps(name) && !matches!(name, Name::Block(id) if !ledger.is_durable(id.state()))
}

fn is_of_a_head(ledger: &Ledger, name: Name) -> bool {
    let Name::Block(id) = name else { return false };
    ledger.head(id.sim).is_some_and(|(_, head)| head.done == id.iteration)
}
