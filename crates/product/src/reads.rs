//! Where the tiles of a pass lie, and which values each reads.

use std::collections::BTreeMap;
use std::ops::Range;

use stratus_grid::{Region, Span};

use crate::recipe::{MEMBER, region_of};
use crate::{Anchor, Pass, Picks, Product, Walk};

/// Something that has cells: a commit, an array of the recipe, or the result of a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the enum's comment covers its variants")]
pub enum Store {
    Commit(usize),
    Array(usize),
    Pass(usize),
}

/// What a tile reads from one store.
#[derive(Clone, Debug)]
pub struct Read {
    /// These boxes may overlap.
    pub boxes: Vec<Region>,
    /// The bytes of each cell.
    pub bytes: Range<usize>,
}

impl Read {
    /// The bytes of each cell, as a gather takes them.
    pub fn span(&self) -> Span {
        self.bytes.clone().into()
    }
}

impl Product {
    /// What the elements in `tile` of a pass read.
    pub fn reads(&self, number: usize, tile: Region) -> BTreeMap<Store, Read> {
        let (pass, mut reads) = (&self.recipe.passes[number], BTreeMap::<Store, Read>::new());
        for (input, place) in pass.inputs.iter().zip(&self.places[number]) {
            let [zs, ys, xs] = [0, 1, 2].map(|axis| {
                stretches(
                    pass.walk_along(axis),
                    &input.picks[axis],
                    tile.low[axis]..tile.high[axis],
                )
            });
            let members = &input.picks[MEMBER];
            let [first, last] = members
                .extremes(0, members.count() - 1)
                .map(|member| place.offset + member as usize * place.stride);
            let unread = || Read { boxes: Vec::new(), bytes: first..first };
            let read = reads.entry(place.store).or_insert_with(unread);
            read.bytes = read.bytes.start.min(first)..read.bytes.end.max(last + place.bytes);
            for (z, y) in zs.iter().flat_map(|z| ys.iter().map(move |y| (z, y))) {
                for x in &xs {
                    let (low, high) = ([z.start, y.start, x.start], [z.end, y.end, x.end]);
                    Region { low, high }.join_into(&mut read.boxes);
                }
            }
        }
        reads
    }

    /// The size of what the elements in `tile` of a pass give: their results, or their sums.
    pub fn result_bytes(&self, number: usize, tile: Region) -> usize {
        let pass = &self.recipe.passes[number];
        match pass.total {
            Some(_) => pass.sum_words().saturating_mul(size_of::<i128>()),
            None => tile.volume().saturating_mul(pass.cell_bytes()),
        }
    }

    /// The size of that and of all that they read.
    pub fn tile_bytes(&self, number: usize, tile: Region) -> usize {
        let sizes = self.reads(number, tile).into_iter().map(|(store, read)| {
            let cell_bytes = match store {
                Store::Commit(_) => read.bytes.len(),
                Store::Array(index) => self.recipe.arrays[index].cell_bytes(),
                Store::Pass(pass) => self.recipe.passes[pass].cell_bytes(),
            };
            read.boxes.iter().map(Region::volume).sum::<usize>().saturating_mul(cell_bytes)
        });
        sizes.fold(self.result_bytes(number, tile), usize::saturating_add)
    }

    /// The elements of a pass that the outputs depend on, if any.
    pub fn elements(&self, number: usize) -> Option<Region> {
        elements(&self.recipe.passes[number], self.needed[number])
    }

    /// The part of its result that they depend on. A total is computed whole.
    pub fn results(&self, number: usize) -> Option<Region> {
        let (pass, needed) = (&self.recipe.passes[number], self.needed[number]);
        if pass.total.is_some() { needed.map(|_| pass.result_region()) } else { needed }
    }

    /// The cells of the grid's lowest level, over which these elements or results of a pass lie.
    pub fn footprint(&self, number: usize, region: Region) -> Region {
        let [y, x] = self.recipe.passes[number].anchors;
        let cell = |[_, j, i]: [u32; 3]| [0, y.start + j * y.step, x.start + i * x.step];
        let last = cell(region.high.map(|end| end - 1));
        Region { low: cell(region.low), high: last.map(|index| index + 1) }
    }

    /// The part of `region` of a pass that lies over or under the cells of `block`.
    pub fn tile(&self, number: usize, region: Region, block: Region) -> Option<Region> {
        let [y, x] = self.recipe.passes[number].anchors;
        let first = |it: Anchor, cell: u32| cell.saturating_sub(it.start).div_ceil(it.step);
        let corner = |z, [_, j, i]: [u32; 3]| [z, first(y, j), first(x, i)];
        region.intersect(&Region { low: corner(0, block.low), high: corner(u32::MAX, block.high) })
    }

    /// The grid of its commits.
    pub fn grid(&self) -> &stratus_grid::Grid {
        &self.grid
    }

    /// Works backwards from the outputs, so that a product of a window computes only that window.
    pub(crate) fn find_needed(&self) -> Vec<Option<Region>> {
        let passes = &self.recipe.passes;
        let mut needed = vec![None; passes.len()];
        for output in &self.recipe.outputs {
            needed[output.pass] = Some(passes[output.pass].result_region());
        }
        for (number, pass) in passes.iter().enumerate().rev() {
            let Some(elements) = elements(pass, needed[number]) else { continue };
            for (store, read) in self.reads(number, elements) {
                if let Store::Pass(earlier) = store {
                    let boxes = read.boxes.into_iter().chain(needed[earlier]);
                    needed[earlier] = boxes.reduce(|hull, it| hull.hull(&it));
                }
            }
        }
        needed
    }
}

fn elements(pass: &Pass, needed: Option<Region>) -> Option<Region> {
    needed.map(|part| if pass.total.is_some() { region_of(pass.shape) } else { part })
}

/// The stretches of a source's axis that some consecutive elements read.
fn stretches(walk: Walk, picks: &Picks, elements: Range<u32>) -> Vec<Range<u32>> {
    let ends = [walk.position(elements.start, 0), walk.position(elements.end - 1, walk.steps - 1)];
    let ([first, last], end) = (ends.map(|it| walk.within(it, picks.count())), picks.count() - 1);
    let positions = match walk.wraps {
        true if ends[1] - ends[0] >= i64::from(end) => vec![(0, end)],
        true if first > last => vec![(0, last), (first, end)],
        _ => vec![(first, last)],
    };
    let indices = positions.into_iter().map(|(first, last)| picks.extremes(first, last));
    indices.map(|[least, most]| least..most + 1).collect()
}
