//! Lowers the reads and writes of packed rows to whole vectors, and permutations of their words.
//!
//! A *word* has 32 bits. The code computes one vector of items at a time, and touches no byte outside
//! those items.

use std::ops::Range;

use stratus_grid::Dtype;

use super::super::rows::Access;
use super::instruction::{Home, Step, Value, opcode::*};
use super::lower::Lowering;

/// A vector, and the number of one of its words.
type Word = (Value, usize);

impl Lowering<'_> {
    /// One field of each item, with 64 bits in a lane.
    pub(super) fn read(&mut self, access: Access) -> Value {
        let (lanes, size) = (self.lanes, access.dtype.bytes());
        let packed = if access.item_bytes == size {
            self.at(Home::Row(access))
        } else {
            let mut words = Vec::new();
            for (item, word) in (0..lanes * size / 4).map(|n| (n / (size / 4), n % (size / 4))) {
                words.push(self.find(access, lanes / 2, item, access.offset / 4 + word));
            }
            self.gather(&words)
        };
        let wide = self.widen(packed, access.dtype);
        // A field that is only copied need not be converted.
        if access.dtype == Dtype::F4 && access.item_bytes > size {
            self.unwidened.insert(wide, packed);
        }
        self.read_from.insert(wide, access);
        wide
    }

    /// Gives each packed value 64 bits.
    pub(super) fn widen(&mut self, packed: Value, dtype: Dtype) -> Value {
        match dtype {
            Dtype::F4 => self.unary(WIDEN, packed),
            Dtype::I4 => self.unary(ZERO_EXTEND, packed),
            Dtype::F8 | Dtype::I8 => packed,
        }
    }

    /// Finds a word of an item in a vector that has the same word of `count` consecutive items. The
    /// rest of that vector has their neighbouring words, so other fields share the work.
    fn find(&mut self, row: Access, count: usize, item: usize, word: usize) -> Word {
        let (item_words, vector_words) = (row.item_bytes / 4, 2 * self.lanes);
        let (width, first_item) = (vector_words / count, item / count * count);
        let first_word = word / width * width;
        if count == 1 || item_words <= width {
            let last = self.lanes * item_words - vector_words;
            let start = last.min(first_item * item_words + first_word);
            let memory = self.at(Home::Row(Access { offset: 4 * start, dtype: Dtype::I8, ..row }));
            return (self.unary(LOAD, memory), item * item_words + word - start);
        }
        let key = [row.row, count, first_item, first_word];
        if !self.found.contains_key(&key) {
            let mut words = Vec::new();
            for n in 0..vector_words {
                let word = (first_word + n % width).min(item_words - 1);
                words.push(self.find(row, count / 2, first_item + n / width, word));
            }
            let vector = self.gather(&words);
            self.found.insert(key, vector);
        }
        (self.found[&key], (item - first_item) * width + word - first_word)
    }

    /// Writes every field of a row's items. The fields must be in order.
    pub(super) fn write_items(&mut self, fields: &[(Value, Access)]) {
        let (lanes, row) = (self.lanes, fields[0].1);
        // For each word of an item: the first item's, and the distance to the next item's.
        let (mut sources, mut unpaired) = (Vec::<(Word, usize)>::new(), None);
        for &(value, access) in fields {
            assert!(access.offset == 4 * sources.len());
            if access.dtype != Dtype::F4 {
                sources.extend((0..access.dtype.bytes() / 4).map(|word| ((value, word), 2)));
                continue;
            }
            // A float32 fills half a vector, so two are joined.
            let narrow =
                self.unwidened.get(&value).copied().unwrap_or_else(|| self.unary(NARROW, value));
            let Some(other) = unpaired.take() else {
                unpaired = Some(sources.len());
                sources.push(((narrow, 0), 1));
                continue;
            };
            let halves = [sources[other].0.0, narrow];
            let words = Vec::from_iter((0..2 * lanes).map(|n| (halves[n / lanes], n % lanes)));
            let both = self.gather(&words);
            sources[other].0.0 = both;
            sources.push(((both, lanes), 1));
        }
        assert!(row.item_bytes == 4 * sources.len());
        let (all, dtype) =
            (lanes * sources.len(), if sources.len() == 1 { Dtype::I4 } else { Dtype::I8 });
        for vector in overlapping(all, all.min(2 * lanes)) {
            let word = |n: usize| {
                let ((value, first), step) = sources[n % sources.len()];
                (value, first + n / sources.len() * step)
            };
            let home = Home::Row(Access { offset: 4 * vector.start, dtype, ..row });
            let value = self.gather(&Vec::from_iter(vector.map(word)));
            self.steps.push(Step::Store(value, home));
        }
    }

    /// A vector that begins with these words.
    pub(super) fn gather(&mut self, words: &[Word]) -> Value {
        let mut sources = Vec::from_iter(words.iter().map(|&(value, _)| value));
        sources.sort_unstable();
        sources.dedup();
        let numbers = Vec::from_iter(words.iter().map(|&(_, word)| word as u32));
        let mut gathered = None;
        // AVX-512 permutes two vectors at once.
        for sources in sources.chunks(self.lanes / 4) {
            let is_from = |n: usize, sources: &[Value]| u32::from(sources.contains(&words[n].0));
            let is_in_place = |n: usize| is_from(n, sources) == 0 || words[n].1 == n;
            let ones = match *sources {
                [zeros, ones] => {
                    let mask = self.pattern(words.len(), |n| numbers[n] + 16 * is_from(n, &[ones]));
                    self.blend(PERMUTE_TWO, mask, ones, zeros)
                }
                _ if (0..words.len()).all(is_in_place) => sources[0],
                _ => {
                    let numbers = self.pattern(words.len(), |n| numbers[n]);
                    self.binary(PERMUTE, numbers, sources[0])
                }
            };
            gathered = Some(gathered.map_or(ones, |zeros| {
                let mask = self.pattern(words.len(), |n| is_from(n, sources).wrapping_neg());
                self.blend(BLEND, mask, ones, zeros)
            }));
        }
        gathered.expect("there are some words")
    }

    /// A constant vector that begins with `count` given words.
    fn pattern(&mut self, count: usize, word: impl Fn(usize) -> u32) -> Value {
        let word = |n: usize| if n < count { u64::from(word(n)) } else { 0 };
        self.line(std::array::from_fn(|lane| word(2 * lane) | word(2 * lane + 1) << 32))
    }
}

/// Ranges of one `length` that cover `0..count`. The last may overlap the one before it.
fn overlapping(count: usize, length: usize) -> impl Iterator<Item = Range<usize>> {
    (0..count).step_by(length).map(move |it| it.min(count - length)).map(move |it| it..it + length)
}
