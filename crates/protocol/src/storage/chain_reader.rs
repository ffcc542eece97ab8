//! Reads a block's chain in passes that fit the node's memory.
//!
//! Decoding a whole chain at once is fastest, but its records and the iterations that it gives can
//! be twenty times the block. One load may always go, so a small node must make that load small.

use std::collections::VecDeque;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::future::join_all;
use stratus_codec::MAX_PAST;

use super::LocalStore;
use super::reading::read;
use crate::{BlockId, Iteration, Name};

/// The consecutive records of one block that are still to be read.
pub(crate) struct ChainReader<'a> {
    cx: &'a Rc<LocalStore>,
    links: VecDeque<Link>,
    raw_bytes: u64,
    /// How many decoded iterations the next pass begins with.
    known: usize,
}

struct Link {
    id: BlockId,
    serial: u64,
    bytes: u64,
}

impl<'a> ChainReader<'a> {
    /// `None` unless this node has every record from iteration `oldest` to `newest`.
    pub fn new(
        cx: &'a Rc<LocalStore>,
        (oldest, newest): (Iteration, BlockId),
        raw_bytes: usize,
    ) -> Option<ChainReader<'a>> {
        let catalog = cx.catalog.borrow();
        let link = |iteration| {
            let id = BlockId { iteration, ..newest };
            let entry = catalog.entry(Name::Block(id))?;
            Some(Link { id, serial: entry.serial, bytes: entry.bytes })
        };
        let links = (oldest..=newest.iteration).map(link).collect::<Option<_>>()?;
        Some(ChainReader { cx, links, raw_bytes: raw_bytes as u64, known: 1 })
    }

    /// The memory for the passes over a chain that would take `whole_bytes` in a single pass. The
    /// smallest pass has one record, its cells and the iterations that it was coded against.
    pub fn memory_bytes(cx: &LocalStore, raw_bytes: usize, whole_bytes: u64) -> u64 {
        whole_bytes.min(cx.pool.max_pass_bytes().max((raw_bytes * (MAX_PAST + 2)) as u64))
    }

    pub fn has_more(&self) -> bool {
        !self.links.is_empty()
    }

    /// The next payloads, oldest first. `None` if one has been lost or replaced meanwhile.
    pub async fn next_pass(&mut self) -> Option<Vec<(Iteration, Bytes)>> {
        let (cx, mut bytes) = (self.cx, self.raw_bytes * self.known as u64);
        let fits = |&(position, link): &(usize, &Link)| {
            bytes += link.bytes + if position < MAX_PAST { self.raw_bytes } else { 0 };
            position == 0 || bytes <= cx.pool.max_pass_bytes()
        };
        let count = self.links.iter().enumerate().take_while(fits).count();
        self.known = MAX_PAST.min(self.known + count);
        let payload = async |Link { id, serial, .. }| {
            let (entry, payload) = read(cx, Name::Block(id)).await?;
            (entry.serial == serial).then_some((id.iteration, payload))
        };
        join_all(self.links.drain(..count).map(payload)).await.into_iter().collect()
    }
}
