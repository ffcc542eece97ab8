//! Puts on a disk the chains that 0.2.0 could write, and that this release only finds.

use std::collections::BTreeMap;

use stratus_grid::{Cells, Digest};
use stratus_protocol::ledger::{Definition, Summary};
use stratus_protocol::{BlockId, Index, Name, StateId};
use stratus_store::{Entry, Record, Store};

use crate::World;
use crate::ids::{CLUSTER, HostId};

/// A record's label, field by field.
type Label = (Summary, u8, Digest, bool, Index, u64, bool);

/// The blocks on the disk of a stopped node.
struct Blocks<'a> {
    store: Store,
    entries: BTreeMap<BlockId, Entry>,
    definition: &'a Definition,
}

impl World {
    /// Codes the blocks of `state` on the stopped `host` against the iteration before, verified or
    /// not. Returns how many there were.
    pub fn chain_blocks_of(&mut self, host: HostId, state: StateId) -> usize {
        let definition = self.ledger().definition_of(state).expect("the simulation exists");
        self[host].disk.reopen();
        let (store, found) =
            Store::open(self[host].disk.clone(), CLUSTER, u64::MAX).expect("the disk works");
        let block = |entry: Entry| match postcard::from_bytes::<(Name, u8)>(&entry.name) {
            Ok((Name::Block(id), _)) => Some((id, entry)),
            _ => None,
        };
        let entries = found.into_iter().filter_map(block).collect();
        let blocks = Blocks { store, entries, definition: &definition };
        let ids = blocks.entries.keys().filter(|id| id.state() == state);
        let records = Vec::from_iter(ids.filter_map(|&id| blocks.as_difference(id)));
        // A start prefers these to the whole records, and releases those.
        blocks.store.write(&records).expect("the disk works");
        records.len()
    }
}

impl Blocks<'_> {
    fn label(&self, id: BlockId) -> Option<Label> {
        postcard::from_bytes(&self.entries.get(&id)?.label).ok()
    }

    fn cells(&self, id: BlockId) -> Option<Cells> {
        let past = (1..=self.label(id)?.1).map(|back| self.cells(id.earlier(back.into())?));
        let past = past.collect::<Option<Vec<_>>>()?;
        let payload = self.store.read(&self.entries[&id].name).ok()?;
        let region = self.definition.grid.region(id.block);
        stratus_codec::decode(&payload, region, &self.definition.model.state, &past).ok()
    }

    fn as_difference(&self, id: BlockId) -> Option<Record> {
        let (before, schema) = (id.earlier(1)?, &self.definition.model.state);
        let payload = stratus_codec::encode(&self.cells(id)?, schema, &[self.cells(before)?]);
        let mut label = self.label(id)?;
        (label.1, label.2) = (1, self.label(before)?.0.digest);
        let name = postcard::to_stdvec(&(Name::Block(id), label.1)).ok()?;
        Some(Record { name, label: postcard::to_stdvec(&label).ok()?, payload })
    }
}
