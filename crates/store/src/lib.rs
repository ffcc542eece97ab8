//! Named, immutable records on one node's disk.
//!
//! # Guarantees
//!
//! - When [`Store::write`] returns `Ok`, its records survive a loss of power until they are
//!   released. A whole group costs one flush.
//! - [`Store::open`] and [`Store::read`] give only bytes that were written under that name.
//! - A flipped bit costs at most the record that it hits.
//! - A failed read costs nothing: the record keeps its pages. A disk that cannot be read, but for
//!   some bad sectors, is not opened.
//! - A failed flush fails its group for good. Its bytes are never flushed again and then trusted.
//! - No write succeeds once the file has been deleted, replaced, truncated or overwritten, even by
//!   an older or newer copy of itself. Nor does one succeed while the disk fails every read.
//!
//! A release is not durable, and a failed write may have reached the disk, so `open` can list
//! records that nobody expects. Of several writings of one name, it lists the newest.
//!
//! # Layout
//!
//! One file of 4 KiB pages: two that hold copies of the superblock, one for the scan map, and then
//! *fragments*, each a header and a part of one record's payload. There is no index or log on the
//! disk; `open` finds the fragments as it verifies them. Released pages are overwritten in place, so
//! in the steady state a flush has no file system metadata to write.
//!
//! A [`StripedDisk`] spreads those pages over a file on each of several disks.
//!
//! The scan map says where records that are not [deferred](Store::open_deferring) may be, so that
//! the time to open a store does not depend on how many are.
//!
//! ```
//! use stratus_store::{FileDisk, Record, Store};
//!
//! let folder = tempfile::tempdir()?;
//! let disk = FileDisk::open(&folder.path().join("records"))?;
//! let (store, found) = Store::open(disk, /* cluster */ 7, /* budget */ 1 << 30)?;
//! assert!(found.is_empty());
//! store.write(&[Record { name: b"a".to_vec(), label: vec![], payload: "cells".into() }])?;
//! assert_eq!(store.read(b"a")?, "cells");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod disk;
mod error;
mod file;
mod fragment;
mod generations;
mod guarded;
mod record;
mod recovery;
mod scan_map;
#[cfg(feature = "simulated")]
mod simulated;
mod space;
mod store;
mod striped;
mod superblock;
mod writer;

pub use disk::{Disk, PAGE_BYTES};
pub use error::Error;
pub use file::FileDisk;
pub use guarded::GuardedFile;
pub use record::{Entry, MAX_LABEL_BYTES, MAX_NAME_BYTES, Record};
#[cfg(feature = "simulated")]
pub use simulated::{Failure, SimulatedDisk};
pub use store::{Scrubbed, Store, Usage};
pub use striped::StripedDisk;
pub use superblock::MAGIC;
