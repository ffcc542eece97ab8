//! The tree, halos and digests, on grids with odd sizes and axes thinner than a halo.

use std::array::from_fn;
use std::collections::BTreeSet;

use proptest::prelude::*;
use stratus_grid::{Block, Cell, Cells, Digest, Grid, Region};

fn grids() -> impl Strategy<Value = Grid> {
    ([1..9u32, 1..14u32, 1..20u32], any::<[bool; 3]>())
        .prop_map(|(shape, periodic)| Grid::new(shape, periodic).expect("the shape is small"))
}

fn cells_of(region: Region) -> impl Iterator<Item = Cell> {
    region.rows().flat_map(move |[z, y, _]| (region.low[2]..region.high[2]).map(move |x| [z, y, x]))
}

/// A layout made by splitting the blocks that `choices` pick.
fn layout(grid: &Grid, choices: &[usize]) -> Vec<Block> {
    let mut blocks = vec![Block::ROOT];
    for choice in choices {
        let at = choice % blocks.len();
        if grid.region(blocks[at]).volume() > 1 {
            blocks.splice(at..=at, blocks[at].halves());
            blocks.retain(|&block| !grid.region(block).is_empty());
        }
    }
    blocks
}

fn state(grid: &Grid, cell_bytes: usize) -> Cells {
    let bytes = (0..grid.whole().volume() * cell_bytes).map(|n| (n * n / 7) as u8);
    Cells::new(grid.whole(), bytes.collect::<Vec<u8>>())
}

proptest! {
    #[test]
    fn a_block_is_both_a_box_and_a_key_range(grid in grids(), choices: Vec<usize>) {
        let blocks = layout(&grid, &choices);
        prop_assert!(blocks.is_sorted());
        for cell in cells_of(grid.whole()) {
            let by_box = blocks.iter().filter(|&&block| grid.region(block).contains(cell));
            let by_key = blocks.iter().filter(|block| block.keys().contains(&grid.key(cell)));
            prop_assert_eq!(by_box.clone().count(), 1);
            prop_assert!(by_box.eq(by_key));
        }
    }

    #[test]
    fn tiles_cover_the_grid_within_their_limit(grid in grids(), most in 1..300usize) {
        let volumes: Vec<_> = grid.tiles(most).iter().map(|&t| grid.region(t).volume()).collect();
        prop_assert_eq!(volumes.iter().sum::<usize>(), grid.whole().volume());
        prop_assert!(volumes.iter().all(|volume| (1..=most).contains(volume)));
    }

    #[test]
    fn one_layout_serves_any_other(grid in grids(), old: Vec<usize>, new: Vec<usize>) {
        let (old, whole) = (layout(&grid, &old), state(&grid, 4));
        let cut = |region| Cells::assemble(region, 4, std::slice::from_ref(&whole));
        for region in layout(&grid, &new).into_iter().map(|block| grid.region(block)) {
            let overlaps = grid.overlaps(&old, |&block| block, &region);
            let parts: Vec<_> = overlaps.iter().map(|&(at, _)| cut(grid.region(old[at]))).collect();
            prop_assert_eq!(overlaps.iter().map(|o| o.1.volume()).sum::<usize>(), region.volume());
            prop_assert_eq!(Cells::assemble(region, 4, &parts), cut(region));
        }
    }

    #[test]
    fn a_layout_with_a_block_too_few_or_too_many_is_no_tiling(
        grid in grids(), choices: Vec<usize>, pick: usize,
    ) {
        let blocks = layout(&grid, &choices);
        prop_assert!(grid.is_tiled_by(blocks.clone()));
        let (mut fewer, mut more, at) = (blocks.clone(), blocks.clone(), pick % blocks.len());
        fewer.remove(at);
        more.insert(at, blocks[at]);
        prop_assert!(!grid.is_tiled_by(fewer) && !grid.is_tiled_by(more));
    }

    #[test]
    fn boxes_cover_a_region_only_if_each_of_its_cells_is_in_one(
        grid in grids(), old: Vec<usize>, new: Vec<usize>, kept: u64,
    ) {
        let blocks = layout(&grid, &old).into_iter().chain(layout(&grid, &new)).zip(0..);
        let parts = blocks.filter(|&(_, n)| kept >> (n % 32 * 2) & 3 > 0);
        let parts = Vec::from_iter(parts.map(|(block, _)| grid.region(block)));
        let is_in_one = |cell| parts.iter().any(|part| part.contains(cell));
        let is_covered = cells_of(grid.whole()).into_iter().all(is_in_one);
        prop_assert_eq!(grid.whole().is_covered_by(parts), is_covered);
    }

    #[test]
    fn a_halo_holds_each_place_once(
        grid in grids(), choices: Vec<usize>, pick: usize, margin in [0..12u32, 0..5u32, 0..5u32],
    ) {
        let blocks = layout(&grid, &choices);
        let region = grid.region(blocks[pick % blocks.len()]);
        let length = |axis: usize| {
            let (low, high) = (region.low[axis], region.high[axis] + margin[axis]);
            match grid.periodic()[axis] {
                true => high + margin[axis] - low,
                false => high.min(grid.shape()[axis]) - low.saturating_sub(margin[axis]),
            }
        };
        let images = grid.images(&region, margin);
        let places = images.iter().flat_map(|image| {
            cells_of(image.region).map(|cell| from_fn(|a| i64::from(cell[a]) + image.offset[a]))
        });
        let places: Vec<[i64; 3]> = places.collect();
        prop_assert_eq!(places.len(), (0..3).map(length).product::<u32>() as usize);
        prop_assert_eq!(places.iter().collect::<BTreeSet<_>>().len(), places.len());

        let seen: BTreeSet<_> = images.iter().flat_map(|image| cells_of(image.region)).collect();
        let mut once: Vec<_> =
            grid.surroundings(&region, margin).into_iter().flat_map(cells_of).collect();
        once.sort_unstable();
        prop_assert!(once.iter().eq(&seen));
    }

    #[test]
    fn the_digest_does_not_depend_on_the_layout(
        grid in grids(), choices: Vec<usize>, words in 1..5usize, flip: usize,
    ) {
        let whole = state(&grid, 4 * words);
        let parts = layout(&grid, &choices).into_iter().map(|block| {
            let part = Cells::assemble(grid.region(block), 4 * words, std::slice::from_ref(&whole));
            Digest::of(&grid, &part)
        });
        prop_assert_eq!(parts.sum::<Digest>(), Digest::of(&grid, &whole));

        let mut bytes = whole.bytes().to_vec();
        bytes[flip / 8 % whole.bytes().len()] ^= 1 << (flip % 8);
        let flipped = Cells::new(grid.whole(), bytes);
        prop_assert_ne!(Digest::of(&grid, &flipped), Digest::of(&grid, &whole));
    }
}

#[test]
#[should_panic(expected = "the parts do not cover")]
fn overlapping_parts_do_not_make_up_for_a_gap() {
    let row = |low, high| Region { low: [0, 0, low], high: [1, 1, high] };
    let part = Cells::new(row(0, 2), vec![1; 2]);
    Cells::assemble(row(0, 4), 1, &[part.clone(), part]);
}
