//! The records of a trigger's log, as [`record`](crate::wasm::abi::record) lays them out.

use crate::Model;
use crate::wasm::abi::Word;
use crate::wasm::abi::record::{BOX_PADDING_WORDS, KINDS};

pub(super) struct Record<'a> {
    pub kind: u8,
    pub site: u32,
    pub item: usize,
    /// All but the header.
    pub words: &'a [Word],
    /// The log after this record.
    pub rest: &'a [Word],
}

impl<'a> Record<'a> {
    /// `None` unless the log starts with a whole record of a known kind.
    #[inline(always)]
    pub fn first(log: &'a [Word], sizes: &[usize; KINDS]) -> Option<Record<'a>> {
        let (&header, body) = log.split_first()?;
        let header = u64::from_le_bytes(header);
        let (kind, site, item) = (header as u8, header as u32 >> 8, (header >> 32) as usize);
        let (words, rest) = body.split_at_checked(*sizes.get(usize::from(kind))?)?;
        Some(Record { kind, site, item, words, rest })
    }
}

/// How many words follow the header, for each kind of record.
pub(super) fn record_words(model: &Model) -> [usize; KINDS] {
    let widths = model.reach.emit.map(|reach| 2 * reach as usize + 1);
    let (weights, cells): (usize, usize) = (widths.iter().sum(), widths.iter().product());
    let fields = model.transition.len();
    let scalars =
        model.transition_schema().variables().iter().filter(|it| it.bytes.len() == 8).count();
    let padded_box = 2 * BOX_PADDING_WORDS + cells * fields;
    [1 + fields, fields + weights, model.statistics.len(), padded_box, fields, 1 + scalars]
}

/// Where a single transition goes, from its observation's nearest cell.
#[inline(always)]
pub(super) fn unpack_offset(word: Word) -> [i64; 3] {
    std::array::from_fn(|axis| i16::from_le_bytes([word[2 * axis], word[2 * axis + 1]]).into())
}
