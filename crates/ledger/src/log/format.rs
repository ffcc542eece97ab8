//! Reads the snapshots and entries that the previous release stored.
//!
//! postcard has no optional fields. So a stored value begins with a tag that gives its format, and
//! a field that format 7 added is marked `#[serde(with = "crate::since_format_7")]`. A value of
//! format 6 has no tag, and its marked fields get their defaults.
//!
//! Voters replay their logs from snapshots of different ages, and must reach the same ledger. So an
//! entry is always applied by the rules of its own format: see [`Ledger::format`].

use std::cell::Cell;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Ledger;

/// A value of format 6 begins with an integer, and postcard never writes an integer like this.
const TAG: [u8; 2] = [0x80, 0x00];

/// The storage format of an entry or a snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    /// What release 0.2.0 wrote.
    #[default]
    V6,
    /// What this release writes.
    V7,
}

thread_local! {
    /// The format that is being encoded or decoded. serde has no way to pass it to a field.
    static IN_USE: Cell<Format> = const { Cell::new(Format::CURRENT) };
}

impl Format {
    pub(crate) const CURRENT: Format = Format::V7;

    /// The format that is being encoded or decoded.
    pub(crate) fn in_use() -> Format {
        IN_USE.get()
    }

    /// Calls `code`, which then encodes and decodes in this format.
    pub fn scope<T>(self, code: impl FnOnce() -> T) -> T {
        struct Restore(Format);
        impl Drop for Restore {
            fn drop(&mut self) {
                IN_USE.set(self.0);
            }
        }
        let _restore = Restore(IN_USE.replace(self));
        code()
    }
}

/// Encodes a value to be stored.
pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(&(TAG, Format::CURRENT, value)).expect("plain data can be encoded").into()
}

/// Decodes a stored value of either format.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<(Format, T)> {
    let (format, body) = match bytes.strip_prefix(&TAG) {
        Some(tagged) => postcard::take_from_bytes(tagged)?,
        None => (Format::V6, bytes),
    };
    Ok((format, format.scope(|| postcard::from_bytes(body))?))
}

/// For `#[serde(with)]` on a field that snapshots and entries of format 6 lack.
pub mod since_format_7 {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Format, IN_USE};

    /// Encodes the field, or nothing in format 6.
    pub fn serialize<T: Serialize, S: Serializer>(field: &T, to: S) -> Result<S::Ok, S::Error> {
        if IN_USE.get() >= Format::V7 { field.serialize(to) } else { to.serialize_unit() }
    }

    /// Decodes the field, or gives its default in format 6.
    pub fn deserialize<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
        from: D,
    ) -> Result<T, D::Error> {
        if IN_USE.get() >= Format::V7 { T::deserialize(from) } else { Ok(T::default()) }
    }
}

impl Ledger {
    /// The format of the entry that is being applied, or else of the last one. A change to what an
    /// entry does, even to the text of an error, must hold only from the format that brings it.
    pub fn format(&self) -> Format {
        self.format
    }

    /// Prepares for the first entry of format 7. A field that format 6 lacks depends until now on
    /// the snapshot that the replay began from, so every such field is reset to its default.
    pub(crate) fn upgrade(&mut self) {
        let copy = Format::V6.scope(|| postcard::from_bytes(&postcard::to_stdvec(self)?));
        *self = Ledger { format: Format::V7, ..copy.expect("a ledger can be encoded") };
        self.sessions.shorten_refusals();
        self.recount_in_full();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Decision, Entry, Index, Log, Term};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Grown {
        first: u64,
        #[serde(with = "since_format_7")]
        added: Option<String>,
        last: u8,
    }

    fn entry(ledger: &Ledger) -> Entry {
        let decisions = vec![Decision::Checksum(ledger.checksum())];
        Entry { mark: (Term(1), 0), basis: ledger.index, decisions, commands: Vec::new() }
    }

    fn in_format_6(value: &impl Serialize) -> Bytes {
        Format::V6.scope(|| postcard::to_stdvec(value)).unwrap().into()
    }

    #[test]
    fn an_added_field_is_stored_and_has_its_default_in_an_older_value() {
        for first in [0, 1, 128, 1 << 14, u64::MAX] {
            let old = postcard::to_stdvec(&(first, 9u8)).unwrap();
            assert_eq!(decode(&old), Ok((Format::V6, Grown { first, added: None, last: 9 })));
            let new = Grown { first, added: Some("new".into()), last: 9 };
            assert_eq!(in_format_6(&new), old);
            assert_eq!(decode(&encode(&new)), Ok((Format::V7, new)));
        }
    }

    #[test]
    fn replays_from_snapshots_of_any_age_and_format_agree() {
        let (mut log, mut entries, mut snapshots) = (Log::default(), Vec::new(), Vec::new());
        for format in [Format::V6, Format::V6, Format::V7, Format::V7] {
            snapshots.push(log.snapshot());
            if log.ledger().format() == Format::V6 {
                snapshots.push(in_format_6(&log));
            }
            let entry = entry(log.ledger());
            entries.push(if format == Format::V6 { in_format_6(&entry) } else { entry.encode() });
            log.apply(entries.last().unwrap().clone()).unwrap();
            assert_eq!(log.ledger().format(), format);
        }
        for snapshot in snapshots {
            let mut replay = Log::restore(&snapshot).unwrap();
            let Index(applied) = replay.ledger().index;
            entries[applied as usize..].iter().for_each(|it| replay.apply(it.clone()).unwrap());
            assert_eq!(replay.snapshot(), log.snapshot());
        }
    }
}
