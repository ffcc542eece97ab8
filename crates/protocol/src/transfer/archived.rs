//! Passes reads of the archive to this node's archiver, since the protocol does no I/O.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use futures_channel::oneshot;

use super::Transfer;
use super::settings::READ_TIMEOUT;
use crate::runtime::Signal;

/// The reads of pages that only the archive has, by their paths in it.
#[derive(Default)]
pub(crate) struct ArchivedPages {
    wanted: RefCell<VecDeque<String>>,
    readers: RefCell<BTreeMap<String, Vec<oneshot::Sender<Bytes>>>>,
    asked: Signal,
}

impl ArchivedPages {
    /// Waits until a page is wanted, and returns its path.
    pub async fn next_wanted(&self) -> String {
        self.asked.until(|| self.wanted.borrow_mut().pop_front()).await
    }

    /// Ends the reads of `path`. With no `page`, they fail.
    pub fn supply(&self, path: &str, page: Option<Bytes>) {
        let readers = self.readers.borrow_mut().remove(path).unwrap_or_default();
        if let Some(page) = page {
            readers.into_iter().for_each(|reader| drop(reader.send(page.clone())));
        }
    }
}

/// Reads a page from the archive. `None` if that fails, or takes too long.
pub(crate) async fn read_archived(cx: &Transfer, path: String) -> Option<Bytes> {
    let (pages, (reader, page)) = (&cx.archived, oneshot::channel());
    pages.readers.borrow_mut().entry(path.clone()).or_default().push(reader);
    if !pages.wanted.borrow().contains(&path) {
        pages.wanted.borrow_mut().push_back(path);
    }
    pages.asked.notify();
    cx.rt.timeout(READ_TIMEOUT, page).await?.ok()
}
