//! Reads the snapshots and entries that earlier releases stored.
//!
//! postcard has no optional fields. So a stored value begins with a tag that gives its format, and
//! a field that format 9 added is marked `#[serde(with = "crate::since_format_9")]`. In an older
//! value, a marked field gets its default. A value of format 6 has no tag.
//!
//! Voters replay their logs from snapshots of different ages, and must reach the same ledger. So an
//! entry is always applied by the rules of its own format: see [`Ledger::format`]. The types and
//! rules that only old entries need are frozen in this folder's other files.

mod forecast_room;
pub(crate) mod gauges;
mod leases;
pub(crate) mod model;
mod partial_labels;
pub(crate) mod passes;
pub(crate) mod plan;
mod predecessors;
mod ranged_fingerprints;
pub(crate) mod rivals;
pub(crate) mod script_marks;
mod span_charges;
mod taking_back;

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
    /// What folders of storage format 8 have.
    V7,
    /// What folders of storage format 9 have.
    V9,
    /// What folders of storage format 10 have.
    V10,
    /// What folders of storage format 11 have.
    V11,
    /// What this release writes.
    V12,
}

thread_local! {
    /// The format that is being encoded or decoded. serde has no way to pass it to a field.
    static IN_USE: Cell<Format> = const { Cell::new(Format::CURRENT) };
}

impl Format {
    /// The format of new entries.
    pub const CURRENT: Format = Format::V12;

    /// The format that is being encoded or decoded.
    #[inline]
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

    /// Encodes a value to be stored in this format.
    pub fn encode(self, value: &impl Serialize) -> Bytes {
        let encoded = self.scope(|| postcard::to_stdvec(&(TAG, self, value)));
        encoded.expect("plain data can be encoded").into()
    }
}

/// Decodes a stored value of any format.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<(Format, T)> {
    let (format, body) = match bytes.strip_prefix(&TAG) {
        Some(tagged) => postcard::take_from_bytes(tagged)?,
        None => (Format::V6, bytes),
    };
    Ok((format, format.scope(|| postcard::from_bytes(body))?))
}

/// Defines a module for `#[serde(with)]` on a field that only a range of formats has.
macro_rules! field_in_formats {
    ($(#[$doc:meta])* $name:ident, $formats:expr) => {
        $(#[$doc])*
        pub mod $name {
            use serde::{Deserialize, Deserializer, Serialize, Serializer};

            use super::Format;

            /// Encodes the field, or nothing in a format that lacks it.
            pub fn serialize<T: Serialize, S: Serializer>(it: &T, to: S) -> Result<S::Ok, S::Error> {
                if is_stored() { it.serialize(to) } else { to.serialize_unit() }
            }

            /// Decodes the field, or gives its default in a format that lacks it.
            pub fn deserialize<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
                from: D,
            ) -> Result<T, D::Error> {
                if is_stored() { T::deserialize(from) } else { Ok(T::default()) }
            }

            #[inline]
            fn is_stored() -> bool {
                ($formats).contains(&Format::in_use())
            }
        }
    };
}

field_in_formats! {
    /// Marks a field that format 7 added.
    since_format_7, Format::V7..
}
field_in_formats! {
    /// Marks a field that format 7 added and format 9 removed.
    only_format_7, Format::V7..Format::V9
}
field_in_formats! {
    /// Marks a field that format 9 added.
    since_format_9, Format::V9..
}
field_in_formats! {
    /// Marks a field that format 10 added.
    since_format_10, Format::V10..
}
field_in_formats! {
    /// Marks a field that format 10 added and format 11 removed.
    only_format_10, Format::V10..Format::V11
}
field_in_formats! {
    /// Marks a field that format 11 added.
    since_format_11, Format::V11..
}
field_in_formats! {
    /// Marks a field that format 11 added and format 12 removed.
    only_format_11, Format::V11..Format::V12
}
field_in_formats! {
    /// Marks a field that format 12 added.
    since_format_12, Format::V12..
}

impl Ledger {
    /// The format of the entry that is being applied, or else of the last one. A change to what an
    /// entry does, even to the text of an error, must hold only from the format that brings it.
    pub fn format(&self) -> Format {
        self.format
    }

    /// Encodes the ledger in its own format, which may have fields that later formats lack.
    pub fn encode(&self) -> Bytes {
        self.format.encode(self)
    }

    /// The inverse of [`Ledger::encode`]. Returns `None` if the bytes are not a ledger.
    pub fn decode(bytes: &[u8]) -> Option<Ledger> {
        decode(bytes).ok().map(|(_, ledger)| ledger)
    }

    /// Prepares for an entry of `format`, one format at a time.
    pub(crate) fn upgrade_to(&mut self, format: Format) {
        while self.format < format {
            // A field that the old format lacks depends until now on the snapshot that the replay
            // began from, so every such field is reset to its default.
            *self = Ledger::decode(&self.encode()).expect("a ledger can be decoded");
            self.format = match self.format {
                Format::V6 => {
                    self.sessions.shorten_refusals();
                    Format::V7
                }
                Format::V7 => {
                    for id in Vec::from_iter(self.simulations.keys().copied()) {
                        let sim = self.simulations.get_mut(&id).expect("it was just listed");
                        sim.first_commit = sim.base.iteration;
                        sim.drop_gauges();
                    }
                    Format::V9
                }
                Format::V9 => {
                    self.recover_acknowledged();
                    self.uncount_predecessors();
                    self.sort_abandoned_blocks();
                    self.begin_stretches_again();
                    Format::V10
                }
                Format::V10 => {
                    self.unreserve_spans();
                    Format::V11
                }
                Format::V11 => {
                    self.keep_older_inputs_first();
                    self.note_loaded_commits();
                    self.begin_lone_work();
                    Format::V12
                }
                Format::V12 => unreachable!("no format is later"),
            };
            self.locate_members();
            self.recount_in_full();
        }
    }

    fn note_loaded_commits(&mut self) {
        let loading = self.simulations.values().filter(|sim| sim.committed.is_none());
        for id in Vec::from_iter(loading.map(|sim| sim.id)) {
            let sim = self.simulations.get_mut(&id).expect("it was just listed");
            sim.note_loaded_commit(Format::V12);
        }
    }

    /// The parts that format 9 wrote lack the second copies that their manifest will promise.
    fn begin_stretches_again(&mut self) {
        for id in Vec::from_iter(self.simulations.keys().copied()) {
            let sim = self.simulations.get_mut(&id).expect("it was just listed");
            if let Some(stretch) = sim.watermark.as_mut().and_then(|it| it.pending.as_mut()) {
                stretch.parts.remaining.extend(0..stretch.parts.count);
            }
        }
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
            assert_eq!(decode(&Format::V7.encode(&new)), Ok((Format::V7, new)));
        }
    }

    #[test]
    fn replays_from_snapshots_of_any_age_and_format_agree() {
        let (mut log, mut entries, mut snapshots) = (Log::default(), Vec::new(), Vec::new());
        let formats = [Format::V6, Format::V7, Format::V9, Format::V10, Format::V11, Format::V12];
        for format in formats.into_iter().flat_map(|format| [format; 2]) {
            snapshots.push(log.snapshot());
            if log.ledger().format() == Format::V6 {
                snapshots.push(in_format_6(&log));
            }
            let entry = entry(log.ledger());
            entries.push(if format == Format::V6 {
                in_format_6(&entry)
            } else {
                format.encode(&entry)
            });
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
