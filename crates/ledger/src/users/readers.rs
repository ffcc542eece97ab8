//! Changes who may read a simulation.

use std::sync::Arc;

use crate::{Definition, Error, Ledger, Resource, SimId};

impl Ledger {
    pub(crate) fn set_readers(&mut self, id: SimId, readers: Vec<String>) -> Result<(), Error> {
        let old = &*self.simulation(id)?.definition;
        let new = Definition { readers, ..old.clone() };
        let more = new.ledger_bytes().saturating_sub(old.ledger_bytes());
        self.check_quota(&new, [(Resource::LedgerBytes, more)])?;
        let sim = self.simulation_mut(id)?;
        sim.definition = Arc::new(new);
        sim.note_change();
        let readers = sim.definition.readers.clone();
        self.change_predecessors(id, |it| {
            Arc::make_mut(&mut it.definition).readers = readers.clone()
        });
        self.delete_unreadable_copies(id);
        Ok(())
    }
}
