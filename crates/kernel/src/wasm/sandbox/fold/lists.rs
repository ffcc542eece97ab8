//! The transitions of an ordered model. Each is kept until the sweep closes its plane.
//!
//! They are ordered by cell, then by origin, then as emitted. They arrive in *segments* that are
//! already in order. So closing a plane sorts only the segments, and then distributes their
//! transitions to the cells with a counting sort.
//!
//! A plane grows by *chunks*, so a step reserves little more than it fills, and copies nothing.
//!
//! An observation often sends one vector to many cells. So a transition keeps only the place of
//! each of its vectors, and a vector that repeats the one before it is not stored again.

use std::ops::Range;

use stratus_grid::{Origin, Region};

use super::error::{FoldError, MAX_TOTALS_BYTES};
use super::footprint::Footprint;
use crate::wasm::abi::Word;
use crate::wasm::prefetch::prefetch;
use crate::wasm::watchdog::Safepoint;
use crate::{Failure, Model};

/// The most that a tile's open lists hold. Smaller tiles would trigger each observation more often.
pub(in crate::wasm) const MAX_LIST_BYTES: usize = 32 << 20;
/// The most that a chunk takes, unless one box needs more. A transition has at least 12 bytes, so
/// the number of a chunk and a position within it each fit 16 bits.
const CHUNK_BYTES: usize = 512 << 10;

/// Transitions from one observation to one plane. Between them, no other transition was emitted to
/// any of their cells, not even by another periodic image of the observation.
struct Segment {
    origin: Origin,
    /// The number of the first transition, among all that the observation emitted.
    number: u64,
    chunk: u16,
    start: u16,
    length: u32,
}

impl Segment {
    /// The sort key: batch, row, and number within the row. It is one integer, so that a comparison
    /// takes no branch.
    fn order(&self) -> u128 {
        let origin =
            self.origin.sequence() * Origin::MAX_ROWS as u64 + u64::from(self.origin.row());
        u128::from(origin) << 64 | u128::from(self.number)
    }
}

#[derive(Default)]
struct Plane {
    segments: Vec<Segment>,
    chunks: Vec<Chunk>,
    /// The chunk that is being filled. The later ones are empty.
    current: usize,
    vectors: Vec<Word>,
    /// The words of the last transition whose vectors were read.
    last: Vec<Word>,
}

/// Room for a fixed number of transitions. A segment lies within one chunk.
struct Chunk {
    /// Each transition's cell, counted along the plane.
    cells: Vec<u32>,
    /// A word for each variable of each transition: a scalar, or a place in the plane's `vectors`.
    values: Vec<Word>,
}

pub(super) struct Lists {
    /// It is told of the memory that the lists need, before they take it.
    safepoint: Safepoint,
    /// The rest of the step's memory.
    pub other_bytes: usize,
    /// The values in a transition, and which of them each variable has.
    lanes: usize,
    variables: Vec<Range<usize>>,
    /// The cells within reach along each axis.
    widths: [usize; 3],
    region: Region,
    ring: Vec<Plane>,
    pub open_bytes: usize,
    /// The memory of all planes' chunks.
    chunk_bytes: usize,
    /// The sorted values of the plane that is being aggregated, and where each cell's transitions
    /// end.
    sorted: Vec<Word>,
    ends: Vec<u32>,
    vectors: Vec<Word>,
    /// The transition whose vectors the next ones share.
    shared: Vec<Word>,
    /// The plane whose last transition has those vectors, and its place in the ring.
    sharing: Option<(usize, usize)>,
}

impl Lists {
    pub fn new(model: &Model, safepoint: Safepoint) -> Lists {
        let widths = model.reach.emit.map(|cells| 2 * cells as usize + 1);
        let schema = model.transition_schema();
        let variables = schema.variables();
        Lists {
            safepoint,
            other_bytes: 0,
            lanes: model.transition.len(),
            variables: variables.iter().map(|it| it.bytes.start / 8..it.bytes.end / 8).collect(),
            widths,
            region: Region { low: [0; 3], high: [0; 3] },
            ring: (0..widths[0]).map(|_| Plane::default()).collect(),
            open_bytes: 0,
            chunk_bytes: 0,
            sorted: Vec::new(),
            ends: Vec::new(),
            vectors: Vec::new(),
            shared: vec![[0; 8]; model.transition.len()],
            sharing: None,
        }
    }

    fn bytes_of(&self, segments: usize, transitions: usize) -> usize {
        segments * size_of::<Segment>() + transitions * (4 + 8 * self.variables.len())
    }

    /// Includes what sorting the fullest plane will take, so that the memory is reserved in time.
    pub fn bytes(&self) -> usize {
        let of_plane =
            |it: &Plane| self.bytes_of(it.segments.capacity(), 0) + 8 * it.vectors.capacity();
        let sorted =
            8 * (self.sorted.capacity() + self.vectors.capacity()) + 4 * self.ends.capacity();
        sorted + self.chunk_bytes + self.ring.iter().map(of_plane).sum::<usize>()
    }

    fn reserve(&self, more_bytes: usize) -> Result<(), Failure> {
        (self.safepoint)(false, self.other_bytes + self.bytes() + more_bytes)
    }

    /// Doubles a plane's room for segments. The new size also covers the moment at which they are in
    /// memory twice.
    #[cold]
    fn grow_segments(&mut self, slot: usize) -> Result<(), Failure> {
        let more = self.ring[slot].segments.len().max(4);
        self.reserve(self.bytes_of(more, 0))?;
        self.ring[slot].segments.reserve_exact(more);
        Ok(())
    }

    /// The same for its vectors, with room for at least `words` more.
    #[cold]
    fn grow_vectors(&mut self, slot: usize, words: usize) -> Result<(), Failure> {
        let more = self.ring[slot].vectors.len().max(words);
        self.reserve(8 * more)?;
        self.ring[slot].vectors.reserve_exact(more);
        Ok(())
    }

    /// Moves a plane on to a chunk with room for `length` transitions. New chunks double in size.
    #[cold]
    fn next_chunk(&mut self, slot: usize, length: usize) -> Result<(), Failure> {
        let Plane { chunks, current, .. } = &self.ring[slot];
        let next = (*current..chunks.len()).find(|&at| chunks[at].has_room(length));
        let (count, last) = (chunks.len(), chunks.last().map_or(0, |it| it.cells.capacity()));
        if next.is_none() {
            let capacity = (2 * last).min(CHUNK_BYTES / self.bytes_of(0, 1)).max(length);
            self.reserve(self.bytes_of(0, capacity))?;
            self.chunk_bytes += self.bytes_of(0, capacity);
            let values = Vec::with_capacity(capacity * self.variables.len());
            self.ring[slot].chunks.push(Chunk { cells: Vec::with_capacity(capacity), values });
        }
        self.ring[slot].current = next.unwrap_or(count);
        Ok(())
    }

    /// Makes room for this many sorted values. The earlier ones are freed, and not copied.
    fn grow_sorted(&mut self, values: usize) -> Result<(), Failure> {
        if self.sorted.len() < values {
            self.sorted = Vec::new();
            self.reserve(8 * values)?;
            self.sorted = vec![[0; 8]; values];
        }
        Ok(())
    }

    /// Starts a sweep. The one before may have left planes open, or room where this one needs none.
    pub fn begin(&mut self, region: Region) {
        (self.region, self.open_bytes) = (region, 0);
        self.ring.iter_mut().for_each(Plane::clear);
        if self.chunk_bytes > 2 * MAX_LIST_BYTES {
            self.ring.fill_with(Plane::default);
            self.chunk_bytes = 0;
        }
    }

    /// Returns a chunk of plane `z`, after making room in the last segment for `length` transitions
    /// from `number` on. A box may not join the previous segment, because clipping leaves gaps in its
    /// numbers.
    #[inline(always)]
    fn extend(
        &mut self,
        z: u32,
        (origin, number): (Origin, u64),
        length: usize,
        may_join: bool,
    ) -> Result<&mut Chunk, FoldError> {
        self.sharing = None;
        let slot = z as usize % self.ring.len();
        let Plane { segments, chunks, current, .. } = &self.ring[slot];
        let has_room = chunks.get(*current).is_some_and(|it| it.has_room(length));
        let last = segments.last().filter(|it| may_join && has_room && it.origin == origin);
        let follows = last.is_some_and(|it| it.number + u64::from(it.length) == number);
        let lacks_segment = !follows && segments.len() == segments.capacity();
        self.open_bytes += self.bytes_of(usize::from(!follows), length);
        if self.open_bytes > MAX_TOTALS_BYTES {
            return Err(FoldError::OutOfMemory);
        }
        let refused = |failure: Failure| FoldError::Refused(failure.into());
        if lacks_segment {
            self.grow_segments(slot).map_err(refused)?;
        }
        if !has_room {
            self.next_chunk(slot, length).map_err(refused)?;
        }
        let (Plane { segments, chunks, current, .. }, length) =
            (&mut self.ring[slot], length as u32);
        match segments.last_mut() {
            Some(last) if follows => last.length += length,
            _ => {
                let [chunk, start] = [*current, chunks[*current].cells.len()].map(u16::try_from);
                let (Ok(chunk), Ok(start)) = (chunk, start) else {
                    return Err(FoldError::OutOfMemory);
                };
                segments.push(Segment { origin, number, chunk, start, length });
            }
        }
        Ok(&mut chunks[*current])
    }

    /// Adds one transition to a cell that is counted from the region's first cell.
    #[inline(always)]
    pub fn add(
        &mut self,
        [z, y, x]: [usize; 3],
        order: (Origin, u64),
        values: &[Word],
    ) -> Result<(), FoldError> {
        let index = (y * self.region.extent()[2] as usize + x) as u32;
        let z = self.region.low[0] + z as u32;
        self.extend(z, order, 1, true)?.cells.push(index);
        self.append(z, values)
    }

    /// Gives the vectors of the transitions that `add_scalars` adds.
    pub fn share(&mut self, values: &[Word]) -> Result<(), FoldError> {
        self.shared.copy_from_slice(values);
        self.sharing = None;
        let has_vectors = self.variables.len() < self.lanes;
        if has_vectors { Ok(()) } else { Err(FoldError::Malformed) }
    }

    /// Adds a transition that has the shared vectors. They are read only once for each plane.
    #[inline(always)]
    pub fn add_scalars(
        &mut self,
        cell @ [z, y, x]: [usize; 3],
        order: (Origin, u64),
        scalars: &[Word],
    ) -> Result<(), FoldError> {
        let places = self.variables.iter().filter(|it| it.len() == 1);
        for (lanes, &scalar) in places.zip(scalars) {
            check_finite(&[scalar], lanes.start, self.lanes)?;
            self.shared[lanes.start] = scalar;
        }
        let plane = self.region.low[0] + z as u32;
        let Some((_, slot)) = self.sharing.filter(|it| it.0 == z) else {
            let shared = std::mem::take(&mut self.shared);
            let added = self.add(cell, order, &shared);
            self.shared = shared;
            return added.map(|()| self.sharing = Some((z, plane as usize % self.ring.len())));
        };
        let index = (y * self.region.extent()[2] as usize + x) as u32;
        self.extend(plane, order, 1, true)?.cells.push(index);
        self.sharing = Some((z, slot));
        let Plane { chunks, current, last, .. } = &mut self.ring[slot];
        let word = |(lanes, &place): (&Range<usize>, _)| match lanes.len() {
            1 => self.shared[lanes.start],
            _ => place,
        };
        chunks[*current].values.extend(self.variables.iter().zip(&*last).map(word));
        Ok(())
    }

    /// Appends the values of some transitions to the current chunk of plane `z`.
    #[inline(always)]
    fn append(&mut self, z: u32, values: &[Word]) -> Result<(), FoldError> {
        let (slot, count) = (z as usize % self.ring.len(), self.variables.len());
        if count == self.lanes {
            check_finite(values, 0, self.lanes)?;
            let Plane { chunks, current, .. } = &mut self.ring[slot];
            chunks[*current].values.extend_from_slice(values);
            return Ok(());
        }
        for transition in values.chunks(self.lanes) {
            if self.ring[slot].vectors.spare_capacity_mut().len() < self.lanes {
                self.grow_vectors(slot, self.lanes).map_err(|it| FoldError::Refused(it.into()))?;
            }
            let Plane { chunks, current, vectors, last, .. } = &mut self.ring[slot];
            let kept = &mut chunks[*current].values;
            for (number, lanes) in self.variables.iter().enumerate() {
                let members = &transition[lanes.clone()];
                let before = last.get(number).copied();
                let repeats = |&it: &Word| {
                    members.len() > 1 && vector_at(vectors, it, members.len()) == members
                };
                if let Some(place) = before.filter(repeats) {
                    kept.push(place);
                    continue;
                }
                check_finite(members, lanes.start, self.lanes)?;
                if let [scalar] = members {
                    kept.push(*scalar);
                } else {
                    kept.push((vectors.len() as u64).to_le_bytes());
                    vectors.extend_from_slice(members);
                    self.open_bytes += 8 * members.len();
                }
            }
            kept[kept.len() - count..].clone_into(last);
        }
        Ok(())
    }

    /// Adds the part of a box that lies in the region. Its first cell's transition has `number`.
    #[inline(always)]
    pub fn add_box(
        &mut self,
        Footprint { kept: [planes, rows, cells], first, .. }: &Footprint,
        (origin, number): (Origin, u64),
        values: &[Word],
    ) -> Result<(), FoldError> {
        let (fields, [_, height, width]) = (self.lanes, self.widths);
        let region_width = self.region.extent()[2] as usize;
        for (z, plane) in (self.region.low[0] + first[0] as u32..).zip(planes.clone()) {
            let corner = (plane * height + rows.start) * width + cells.start;
            let chunk =
                self.extend(z, (origin, number + corner as u64), rows.len() * cells.len(), false)?;
            for y in first[1]..first[1] + rows.len() {
                let index = (y * region_width + first[2]) as u32;
                chunk.cells.extend(index..index + cells.len() as u32);
            }
            // Whole rows are consecutive in the box.
            let run = if cells.len() == width { rows.len() } else { 1 };
            for start in (corner..).step_by(width).take(rows.len() / run) {
                self.append(z, &values[start * fields..][..run * cells.len() * fields])?;
            }
        }
        Ok(())
    }

    pub fn complete(&mut self, z: u32) -> Result<(), Failure> {
        let slot = z as usize % self.ring.len();
        let transitions: usize = self.ring[slot].chunks.iter().map(|it| it.cells.len()).sum();
        self.grow_sorted(transitions * self.variables.len())?;
        self.open_bytes -= self.bytes_of(self.ring[slot].segments.len(), transitions);
        let plane = &mut self.ring[slot];
        self.open_bytes -= 8 * plane.vectors.len();
        std::mem::swap(&mut self.vectors, &mut plane.vectors);
        plane.segments.sort_unstable_by_key(Segment::order);

        // Each cell's entry first holds its count, then its start, and after distributing, its end.
        self.ends.clear();
        self.ends.resize(self.region.plane(z).volume(), 0);
        let cells = plane.chunks.iter().flat_map(|it| &it.cells);
        cells.for_each(|&cell| self.ends[cell as usize] += 1);
        let mut start = 0;
        for entry in &mut self.ends {
            start += std::mem::replace(entry, start);
        }
        // A copy of a constant length needs no call.
        match self.variables.len() {
            1 => plane.distribute(1, &mut self.ends, &mut self.sorted),
            2 => plane.distribute(2, &mut self.ends, &mut self.sorted),
            3 => plane.distribute(3, &mut self.ends, &mut self.sorted),
            4 => plane.distribute(4, &mut self.ends, &mut self.sorted),
            fields => plane.distribute(fields, &mut self.ends, &mut self.sorted),
        }
        plane.clear();
        Ok(())
    }

    /// Where the transitions of each cell of `patch` end, and the range of all those transitions. A patch
    /// is whole rows or part of one row, so its cells are consecutive in the plane.
    fn span(&self, patch: &Region) -> (&[u32], Range<usize>) {
        let first = self.region.plane(patch.low[0]).index_of(patch.low);
        let before = &self.ends[..first];
        let [start, end] = [before, &self.ends[..first + patch.volume()]]
            .map(|ends| ends.last().map_or(0, |&end| end as usize));
        (&self.ends[first..][..patch.volume()], start..end)
    }

    pub fn patch_bytes(&self, patch: &Region) -> usize {
        8 * self.lanes * self.span(patch).1.len()
    }

    /// Writes the transitions of `patch` at `address`, and where each cell's start at `starts`.
    pub fn deliver(&self, patch: &Region, memory: &mut [u8], starts: usize, address: usize) {
        let (ends, range) = self.span(patch);
        let ends = ends.iter().map(|&end| address + 8 * self.lanes * (end as usize - range.start));
        let table = memory[starts..].as_chunks_mut().0.iter_mut();
        for (word, address) in table.zip([address].into_iter().chain(ends)) {
            *word = (address as u64).to_le_bytes();
        }
        let count = self.variables.len();
        let kept = &self.sorted[range.start * count..range.end * count];
        let out = &mut memory[address..].as_chunks_mut().0[..range.len() * self.lanes];
        if count == self.lanes {
            return out.copy_from_slice(kept);
        }
        for (transition, kept) in out.chunks_mut(self.lanes).zip(kept.chunks(count)) {
            for (lanes, &word) in self.variables.iter().zip(kept) {
                match &mut transition[lanes.clone()] {
                    [scalar] => *scalar = word,
                    vector => vector.copy_from_slice(vector_at(&self.vectors, word, vector.len())),
                }
            }
        }
    }
}

impl Chunk {
    /// A chunk that was made for a large box takes no segment that would start beyond 16 bits.
    #[inline(always)]
    fn has_room(&self, length: usize) -> bool {
        let filled = self.cells.len();
        filled + length <= self.cells.capacity() && filled <= usize::from(u16::MAX)
    }
}

/// `values` start at lane `first` of a transition that has `lanes` of them.
#[inline(always)]
fn check_finite(values: &[Word], first: usize, lanes: usize) -> Result<(), FoldError> {
    let floats = values.iter().map(|&word| f64::from_le_bytes(word));
    if !floats.clone().fold(true, |all, value| all & value.is_finite())
        && let Some((index, value)) = floats.enumerate().find(|(_, it)| !it.is_finite())
    {
        return Err(FoldError::Value((first + index) % lanes, value));
    }
    Ok(())
}

#[inline(always)]
fn vector_at(vectors: &[Word], place: Word, size: usize) -> &[Word] {
    &vectors[u64::from_le_bytes(place) as usize..][..size]
}

impl Plane {
    fn clear(&mut self) {
        self.segments.clear();
        self.vectors.clear();
        self.last.clear();
        self.current = 0;
        for chunk in &mut self.chunks {
            chunk.cells.clear();
            chunk.values.clear();
        }
    }

    /// Copies each transition to the next place of its cell, in the order of the segments.
    #[inline(always)]
    fn distribute(&self, fields: usize, next: &mut [u32], sorted: &mut [Word]) {
        for (number, segment) in self.segments.iter().enumerate() {
            // Sorted by origin, consecutive segments lie far apart in memory.
            if let Some(later) = self.segments.get(number + 4) {
                let (start, length) = (later.start as usize, later.length.min(64) as usize);
                let chunk = &self.chunks[later.chunk as usize];
                prefetch(chunk.cells[start..].as_ptr().cast(), 4 * length);
                prefetch(chunk.values[start * fields..].as_ptr().cast(), 8 * length * fields);
            }
            let chunk = &self.chunks[segment.chunk as usize];
            let (start, length) = (segment.start as usize, segment.length as usize);
            for (index, &cell) in (start..).zip(&chunk.cells[start..][..length]) {
                let place = &mut next[cell as usize];
                let values = &chunk.values[index * fields..][..fields];
                sorted[*place as usize * fields..][..fields].copy_from_slice(values);
                *place += 1;
            }
        }
    }
}
