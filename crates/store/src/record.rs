//! What goes into the store, and what is found there.

use bytes::Bytes;

/// The longest name.
pub const MAX_NAME_BYTES: usize = 255;

/// The longest label.
pub const MAX_LABEL_BYTES: usize = 48 << 10;

/// A value to keep.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The record's key: at most [`MAX_NAME_BYTES`].
    pub name: Vec<u8>,
    /// Metadata that is listed when the store is opened: at most [`MAX_LABEL_BYTES`].
    pub label: Vec<u8>,
    /// The value.
    pub payload: Bytes,
}

/// A record that was found whole and durable when the store was opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The record's name.
    pub name: Vec<u8>,
    /// The record's label.
    pub label: Vec<u8>,
    /// The size of its payload.
    pub bytes: u64,
}
