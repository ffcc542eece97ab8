//! A message in pieces, so that a header and a block need not be copied together to be sent.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, Bytes};

/// Bytes to send, in any number of shared pieces. They arrive as one [`Bytes`].
#[derive(Clone, Debug, Default)]
pub struct Payload {
    pieces: VecDeque<Bytes>,
    len: usize,
}

impl Payload {
    /// Appends a piece without copying it.
    pub fn push(&mut self, piece: Bytes) {
        if !piece.is_empty() {
            self.len += piece.len();
            self.pieces.push_back(piece);
        }
    }

    /// Moves the first `count` bytes to the end of `other`, without copying them.
    pub(crate) fn move_to(&mut self, other: &mut Self, mut count: usize) {
        while count > 0 {
            let piece = self.copy_to_bytes(count.min(self.chunk().len()));
            count -= piece.len();
            other.push(piece);
        }
    }
}

impl Buf for Payload {
    fn remaining(&self) -> usize {
        self.len
    }

    fn chunk(&self) -> &[u8] {
        self.pieces.front().map_or(&[], |piece| piece)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        for (slice, piece) in slices.iter_mut().zip(&self.pieces) {
            *slice = IoSlice::new(piece);
        }
        slices.len().min(self.pieces.len())
    }

    fn advance(&mut self, mut count: usize) {
        self.len -= count;
        while count > 0 {
            let step = count.min(self.pieces[0].len());
            self.pieces[0].advance(step);
            if self.pieces[0].is_empty() {
                self.pieces.pop_front();
            }
            count -= step;
        }
    }

    fn copy_to_bytes(&mut self, count: usize) -> Bytes {
        if let Some(first) = self.pieces.front().filter(|first| count <= first.len()) {
            let shared = first.slice(..count);
            self.advance(count);
            return shared;
        }
        let mut joined = vec![0; count];
        self.copy_to_slice(&mut joined);
        joined.into()
    }
}

impl FromIterator<Bytes> for Payload {
    fn from_iter<I: IntoIterator<Item = Bytes>>(pieces: I) -> Self {
        let mut payload = Self::default();
        pieces.into_iter().for_each(|piece| payload.push(piece));
        payload
    }
}

impl From<Bytes> for Payload {
    fn from(bytes: Bytes) -> Self {
        Self::from_iter([bytes])
    }
}

impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}
