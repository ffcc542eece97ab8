//! The records that count, grouped by chain.
//!
//! A chain is a whole record and the differences that follow it. It grows and shrinks only at its
//! end, so a record is never here without its chain. A parcel or a page is a chain of one.

use std::collections::BTreeMap;

use super::Entry;
use crate::{BlockId, Ledger, Name};

/// Each chain's records, by the name of the first.
#[derive(Default)]
pub(super) struct Chains(BTreeMap<Name, Vec<Entry>>);

#[derive(Clone, Copy)]
pub(in crate::storage) struct Chain<'a> {
    pub first: Name,
    pub entries: &'a [Entry],
}

impl Chains {
    pub fn get(&self, name: Name) -> Option<&Entry> {
        self.starting_at(name).first()
    }

    pub fn get_mut(&mut self, name: Name) -> Option<&mut Entry> {
        let (&first, entries) = self.0.range_mut(..=name).next_back()?;
        entries.get_mut(distance(first, name)?)
    }

    /// A record and those that were coded against it, oldest first.
    pub fn starting_at(&self, name: Name) -> &[Entry] {
        let chain = self.0.range(..=name).next_back();
        chain.and_then(|(&first, entries)| entries.get(distance(first, name)?..)).unwrap_or(&[])
    }

    /// Adds a record that is not here. If it is a difference, its predecessor must be.
    pub fn push(&mut self, name: Name, entry: Entry) {
        assert!(self.get(name).is_none(), "{name:?} is stored twice");
        if entry.label.past_len == 0 {
            return drop(self.0.insert(name, vec![entry]));
        }
        let (&first, entries) = self.0.range_mut(..name).next_back().expect("it has a base");
        assert_eq!(distance(first, name), Some(entries.len()), "{name:?} follows no record");
        entries.push(entry);
    }

    /// Removes a record, which must be the last of its chain.
    pub fn pop(&mut self, name: Name) -> Option<Entry> {
        let (&first, entries) = self.0.range_mut(..=name).next_back()?;
        let later = entries.len().checked_sub(distance(first, name)? + 1)?;
        assert_eq!(later, 0, "other records were coded against {name:?}");
        if first == name { self.0.remove(&name)?.pop() } else { entries.pop() }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Chain<'_>> + ExactSizeIterator {
        self.0.iter().map(|(&first, entries)| Chain { first, entries })
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Name, &mut [Entry])> {
        self.0.iter_mut().map(|(&first, entries)| (first, &mut entries[..]))
    }
}

impl<'a> Chain<'a> {
    /// The records, oldest first.
    pub fn records(self) -> impl DoubleEndedIterator<Item = (Name, &'a Entry)> + ExactSizeIterator {
        self.entries.iter().enumerate().map(move |(at, entry)| (later(self.first, at), entry))
    }

    /// The name of the last record.
    pub fn end(self) -> Name {
        later(self.first, self.entries.len() - 1)
    }

    /// The records of the iterations that have a checkpoint, which are few.
    pub fn at_checkpoints(self, ledger: &Ledger) -> impl Iterator<Item = (BlockId, &'a Entry)> {
        let ends = match (self.first, self.end()) {
            (Name::Block(first), Name::Block(end)) => Some((first, end)),
            _ => None,
        };
        ends.into_iter().flat_map(move |(first, end)| {
            ledger.checkpoints.range(first.state()..=end.state()).map(move |(state, _)| {
                let entry = &self.entries[(state.iteration - first.iteration) as usize];
                (state.block(first.block), entry)
            })
        })
    }
}

/// How many iterations `name` is after `first`, if both name the same block or the same value.
fn distance(first: Name, name: Name) -> Option<usize> {
    match (first, name) {
        (Name::Block(first), Name::Block(id)) if (first.sim, first.block) == (id.sim, id.block) => {
            usize::try_from(id.iteration.checked_sub(first.iteration)?).ok()
        }
        _ => (first == name).then_some(0),
    }
}

/// The record that is `count` after `name` in its chain.
pub(super) fn later(name: Name, count: usize) -> Name {
    let Name::Block(id) = name else { return name };
    Name::Block(BlockId { iteration: id.iteration + count as u64, ..id })
}

pub(in crate::storage) fn predecessor(name: Name) -> Option<Name> {
    match name {
        Name::Block(id) => id.earlier(1).map(Name::Block),
        Name::Parcel(_) | Name::Page(..) => None,
    }
}

pub(super) fn successor(name: Name) -> Option<Name> {
    matches!(name, Name::Block(_)).then(|| later(name, 1))
}
