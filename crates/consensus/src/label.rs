//! A second, small file that says which voter a disk holds, or that it holds none.
//!
//! Only a restore reads it. A backup always has a label, so the label shows a log that was written
//! after the backup and was left in place.
//!
//! The label is saved before the log that it describes. A label that is missing or damaged says
//! nothing.

use std::io;

use openraft::EntryPayload;

use crate::disk::{Disk, Folder};
use crate::file::{Contents, seal, unseal};
use crate::state_machine::StateMachine;
use crate::types::VoterIdentity;

/// The identity of the disk's log, or `None` if the node has never been a voter.
type Label = Option<VoterIdentity>;

fn read(disk: &dyn Disk) -> Option<Label> {
    unseal(&disk.read_label().ok()??).ok()
}

pub(crate) fn write(disk: &dyn Disk, label: Label) -> io::Result<()> {
    if read(disk) == Some(label) {
        return Ok(());
    }
    disk.write_label(&seal(&label).map_err(io::Error::other)?)
}

impl Folder {
    /// Labels a folder that has no log and no label, so that a backup of it says that it has none.
    pub fn label_if_new(&self) -> io::Result<()> {
        if self.has_log()? || self.has_label() { Ok(()) } else { write(self, None) }
    }

    /// Whether the folder has a label, which no folder of storage format 6 has.
    pub fn has_label(&self) -> bool {
        read(self).is_some()
    }

    /// Whether the folder holds the marker of a retired voter in place of a log.
    pub fn is_retired(&self) -> io::Result<bool> {
        let log = self.read()?.map(Contents::parse);
        Ok(log.is_some_and(|log| log.is_ok_and(|log| log.identity.voter.is_none())))
    }

    /// The oldest state that the log can give of the time when its voter was added, or since.
    pub fn state_when_added<M: StateMachine>(&self) -> io::Result<Option<M>> {
        let Some(Ok(log)) = self.read()?.map(Contents::parse) else { return Ok(None) };
        let mut state = log.snapshot.map_or(Ok(M::default()), |it| M::restore(&it.snapshot))?;
        for entry in log.entries.iter().take_while(|it| Some(it.log_id) <= log.identity.since) {
            if let EntryPayload::Normal(command) = &entry.payload {
                state.apply(entry.log_id.index, &command.0);
            }
        }
        Ok(Some(state))
    }

    /// Whether the log got its identity after the label was written. A backup was then copied over
    /// this folder, and a later log has remained.
    pub fn has_log_from_after_backup(&self) -> io::Result<bool> {
        let (Some(label), Some(Ok(log))) = (read(self), self.read()?.map(Contents::parse)) else {
            return Ok(false);
        };
        Ok(label.is_none_or(|label| label != log.identity && label.since <= log.identity.since))
    }
}
