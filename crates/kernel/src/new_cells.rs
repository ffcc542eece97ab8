//! Where a step puts the cells that it computes.
//!
//! A kernel appends cells in C order, and confirms them once they have passed its checks. A [`Sink`]
//! then takes them while they are in the processor's cache, so the kernel writes to the same few
//! pages throughout the step. With no sink, the cells are kept where the kernel wrote them.

use bytes::Bytes;
use stratus_grid::{Cells, Region};

use crate::PhaseTimes;

/// Is given the new cells that it has not taken yet, in C order, and returns how many of their first
/// bytes it takes. If they are the last of the region, it must take them all.
pub type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> usize;

/// The new cells of one step.
#[derive(Default)]
pub struct NewCells<'a> {
    sink: Option<Sink<'a>>,
    /// The cells that the sink has not taken. The first `confirmed_bytes` are final.
    pending: Vec<u8>,
    confirmed_bytes: usize,
    taken_bytes: usize,
    all_bytes: usize,
    /// The sink is called once this much waits for it, or the last cells do.
    least_bytes: usize,
    /// How much of what is appended next was confirmed before the step began again.
    repeated_bytes: usize,
    /// The addresses of the arrays that the sink reads beside the new cells.
    read_by_sink: Vec<usize>,
}

impl<'a> NewCells<'a> {
    /// Cells that go to `sink`, which takes at least `least_bytes` at a time.
    pub fn for_sink(least_bytes: usize, sink: Sink<'a>) -> NewCells<'a> {
        NewCells { sink: Some(sink), least_bytes, ..NewCells::default() }
    }

    /// The same, for a sink that also reads the arrays at these `addresses`, at the offsets of the cells
    /// that it takes. A step may prefetch them.
    pub fn reading(self, addresses: Vec<usize>) -> NewCells<'a> {
        NewCells { read_by_sink: addresses, ..self }
    }

    /// All the cells of a finished step that had no sink.
    pub fn into_cells(self, region: Region) -> Cells {
        assert_eq!((self.taken_bytes, self.confirmed_bytes), (0, self.pending.len()));
        Cells::new(region, self.pending)
    }

    /// Begins or begins again with the first of `all_bytes`. The cells that were confirmed stay, and
    /// replace those that are computed again. So the result is what the sink saw, even for a
    /// hand-written module that differs from its formulas.
    pub fn begin(&mut self, all_bytes: usize) {
        self.all_bytes = all_bytes;
        self.pending.truncate(self.confirmed_bytes);
        self.repeated_bytes = self.taken_bytes + self.confirmed_bytes;
        if self.sink.is_none() {
            self.pending.reserve_exact(all_bytes - self.pending.len());
        }
    }

    /// The buffer to which the next cells are appended.
    #[inline]
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.pending
    }

    /// The cells that were appended since the last confirmation.
    #[inline]
    pub fn unconfirmed(&mut self) -> &mut [u8] {
        &mut self.pending[self.confirmed_bytes..]
    }

    /// Makes all that was appended final.
    pub fn confirm(&mut self) {
        let repeated = self.repeated_bytes.min(self.unconfirmed().len());
        self.pending.drain(self.confirmed_bytes..self.confirmed_bytes + repeated);
        self.repeated_bytes -= repeated;
        let is_due = self.pending.len() >= self.least_bytes.min(self.all_bytes - self.taken_bytes);
        if let Some(sink) = self.sink.as_mut().filter(|_| is_due) {
            let taken = PhaseTimes::apart(|| sink(&self.pending));
            self.pending.drain(..taken);
            self.taken_bytes += taken;
        }
        self.confirmed_bytes = self.pending.len();
    }

    /// Gives all the cells at once, in place of appending them.
    pub fn put_whole(&mut self, cells: Cells) {
        assert_eq!(self.offset(), 0, "some cells were given already");
        match &mut self.sink {
            Some(sink) => self.taken_bytes = sink(cells.bytes()),
            None => self.pending = Bytes::from(cells).into(),
        }
        self.confirmed_bytes = self.pending.len();
    }

    /// The offset in the region of the next cell, unless cells are being computed again.
    #[inline]
    pub fn offset(&self) -> usize {
        self.taken_bytes + self.pending.len()
    }

    /// What the sink will read with the next cell, in the array with this `number`. If it has no such
    /// array, this is where that cell will be written.
    #[inline]
    pub fn next_address(&self, number: usize) -> *const u8 {
        let read = |&first: &usize| std::ptr::without_provenance(first + self.offset());
        self.read_by_sink.get(number).map_or(self.pending.as_ptr_range().end, read)
    }
}
