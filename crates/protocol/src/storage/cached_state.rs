//! A block's cells in the cache, which a step may take from its own thread and overwrite.
//!
//! The cells are also on the disk, as a chain of records. So nothing is lost if that step is then
//! cancelled: the next record is coded against one state fewer, and a reader decodes the chain.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use stratus_grid::Cells;

pub(super) struct CachedState {
    cells: Mutex<Option<Cells>>,
    bytes: usize,
    is_offered: AtomicBool,
    /// Whether their record has shown that few states predict the block well. Decoded cells are
    /// assumed to be smooth.
    pub is_smooth: bool,
}

impl CachedState {
    pub fn new(cells: Cells, is_smooth: bool) -> CachedState {
        let bytes = cells.bytes().len();
        CachedState {
            cells: Mutex::new(Some(cells)),
            bytes,
            is_offered: AtomicBool::new(false),
            is_smooth,
        }
    }

    /// Their size, which still counts while a step overwrites them.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `None` once a step has taken them.
    pub fn cells(&self) -> Option<Cells> {
        self.lock().clone()
    }

    /// Says whether their only remaining use is to code records against.
    pub fn offer(&self, is_offered: bool) {
        self.is_offered.store(is_offered, Relaxed);
    }

    /// Takes the cells, for the last record that is coded against them.
    pub fn take_if_offered(&self) -> Option<Cells> {
        self.lock().take_if(|_| self.is_offered.load(Relaxed))
    }

    fn lock(&self) -> MutexGuard<'_, Option<Cells>> {
        self.cells.lock().expect("a panic stops the node")
    }
}
