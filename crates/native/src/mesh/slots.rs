//! Gives each centre of a mesh a slot of its own in a box, so that near centres get near slots.
//!
//! The centres are laid on a plane whose unit is a slot, and the box is then halved again and again.
//! `journal/8700-meshes-in-slots.md` compares this with other maps.

use std::array::from_fn;

use super::vector::{Vector, dot, frame, middle, squared_chord};

/// The room that there is for each centre. With less, a crowded part pushes centres further.
const SLACK: f64 = 1.02;
const MAX_RINGS: usize = 512;
/// How many directions are tried for the box's sides.
const TURNS: u32 = 32;
/// If more of the slots than this would be empty, the plane is evened out.
const MAX_EMPTY: f64 = 0.4;
/// An evened plane has this much room for each centre.
const EVENED_SLACK: f64 = 1.25;
const EVENING_PASSES: usize = 200;
const EVENING_BINS: usize = 96;

type Place = [f64; 2];

pub struct SlotMap {
    pub slots: Vec<[u32; 2]>,
    pub shape: [u32; 2],
    /// The far hemisphere from this direction is folded onto the near one.
    pub up: Vector,
}

/// `areas` has the area for one centre, near each.
pub fn slot_map(points: &[Vector], areas: &[f64]) -> SlotMap {
    let finest = areas.iter().copied().fold(f64::INFINITY, f64::min);
    let weight = |area: f64| (finest / area) * (finest / area);
    let up = middle(points.iter().zip(areas).map(|(&point, &area)| (point, weight(area))));
    let count = points.len() as f64;
    let rings = MAX_RINGS.min(count.sqrt() as usize / 4 + 1);
    let mut plane = boxed(flattened(points, areas, up, rings));
    if count < (1.0 - MAX_EMPTY) * room(&plane) && points.len() > EVENING_BINS * EVENING_BINS {
        plane = evened(boxed(flattened(points, areas, up, 1)));
    }
    let scale = (count / room(&plane)).sqrt().max(1.0);
    let shape = sides(&plane).map(|it| (it * scale) as u32 + 1);
    let places = plane.iter().map(|place| place.map(|it| (it + 0.5) * scale));
    let (mut items, mut slots): (Vec<_>, _) =
        (places.zip(0..).collect(), vec![[0; 2]; plane.len()]);
    bisect(&mut items, [0; 2], shape, &mut slots);
    SlotMap { slots, shape, up }
}

fn sides(plane: &[Place]) -> Place {
    plane.iter().fold([0.0; 2], |most, it| from_fn(|n| (it[n] + 1.0).max(most[n])))
}

fn room(plane: &[Place]) -> f64 {
    sides(plane).iter().product()
}

/// An equal-area projection round `up`, with the far hemisphere folded in. Each ring is then given
/// the room that its finest cells need, and never less than a ring further out.
fn flattened(points: &[Vector], areas: &[f64], up: Vector, rings: usize) -> Vec<Place> {
    let is_far = |point: Vector| dot(point, up) < 0.0;
    let squared = |it: Vector| squared_chord(it, if is_far(it) { up.map(|n| -n) } else { up });
    let width = points.iter().map(|&it| squared(it)).fold(0.0, f64::max).sqrt() / rings as f64;
    let ring_of = |point: Vector| ((squared(point).sqrt() / width) as usize).min(rings - 1);
    let mut sizes = vec![[Vec::new(), Vec::new()]; rings];
    for (&point, &area) in points.iter().zip(areas) {
        sizes[ring_of(point)][usize::from(is_far(point))].push(area);
    }
    let (mut densities, mut of_sides) = (vec![0.0; rings], [0.0_f64; 2]);
    for (density, both) in densities.iter_mut().zip(&mut sizes).rev() {
        for (most, areas) in of_sides.iter_mut().zip(both).filter(|it| !it.1.is_empty()) {
            let tenth = areas.len() / 10;
            *most = most.max(SLACK / *areas.select_nth_unstable_by(tenth, f64::total_cmp).1);
        }
        *density = of_sides[0] + of_sides[1];
    }
    let edge = |ring: usize| (ring as f64 * width) * (ring as f64 * width);
    let mut within = vec![0.0];
    for (ring, density) in densities.iter().enumerate() {
        within.push(within[ring] + density * (edge(ring + 1) - edge(ring)));
    }
    let [across, along, _] = frame(up);
    let place = |&point: &Vector| {
        let (ring, y, x) = (ring_of(point), dot(point, along), dot(point, across));
        let radius = (within[ring] + densities[ring] * (squared(point) - edge(ring))).abs().sqrt();
        [y, x].map(|it| it * radius / (x * x + y * y).sqrt().max(1e-15))
    };
    points.iter().map(place).collect()
}

/// The plane, turned so that the box round it is smallest, with that box's corner at zero.
fn boxed(plane: Vec<Place>) -> Vec<Place> {
    let turned = |turn: u32| {
        let t = f64::from(turn) / f64::from(TURNS);
        let (cos, sin) = ((1.0 - t * t) / (1.0 + t * t), 2.0 * t / (1.0 + t * t));
        plane.iter().map(move |&[y, x]| [y * cos - x * sin, y * sin + x * cos])
    };
    let bounds = |turn| {
        turned(turn).fold([[f64::INFINITY; 2], [f64::NEG_INFINITY; 2]], |[low, high], it| {
            [from_fn(|n| low[n].min(it[n])), from_fn(|n| high[n].max(it[n]))]
        })
    };
    let area = |[low, high]: [Place; 2]| (high[0] - low[0]) * (high[1] - low[1]);
    let boxes = (0..TURNS).map(|turn| (turn, bounds(turn)));
    let (turn, [low, _]) = boxes.min_by(|a, b| area(a.1).total_cmp(&area(b.1))).expect("a turn");
    turned(turn).map(|it| from_fn(|n| it[n] - low[n])).collect()
}

/// Moves places from the crowded parts of their box to the bare ones, along each axis in turn.
fn evened(mut plane: Vec<Place>) -> Vec<Place> {
    const BINS: usize = EVENING_BINS;
    let (sides, count) = (sides(&plane), plane.len() as f64);
    plane.iter_mut().for_each(|place| *place = from_fn(|n| place[n] / sides[n] * BINS as f64));
    for pass in 0..EVENING_PASSES {
        let (along, across) = (pass % 2, 1 - pass % 2);
        // What every bin starts with keeps each pass small.
        let mut counts = vec![[8.0 * count / (BINS * BINS) as f64; BINS]; BINS];
        plane.iter().for_each(|it| counts[it[across] as usize][it[along] as usize] += 1.0);
        // Early passes see only large features, so that they do not shear the plane.
        let left = EVENING_PASSES - pass;
        for _ in 0..4 + 120 * left * left / (EVENING_PASSES * EVENING_PASSES) {
            counts = blurred_and_transposed(&counts);
        }
        let ends: Vec<_> = counts.iter().map(shares).collect();
        for place in &mut plane {
            let line = (place[across] - 0.5).clamp(0.0, BINS as f64 - 1.001);
            let (first, bin) = (line as usize, place[along] as usize);
            let [low, high] = [&ends[first], &ends[first + 1]]
                .map(|it| it[bin] + (place[along] - bin as f64) * (it[bin + 1] - it[bin]));
            place[along] = (low + (line - first as f64) * (high - low)) * BINS as f64;
        }
    }
    let scale = (EVENED_SLACK * count / (sides[0] * sides[1])).sqrt() / BINS as f64;
    plane.iter().map(|place| from_fn(|n| place[n] * sides[n] * scale)).collect()
}

fn blurred_and_transposed(counts: &[[f64; EVENING_BINS]]) -> Vec<[f64; EVENING_BINS]> {
    let beside = |n: usize| [n.saturating_sub(1), n, (n + 1).min(EVENING_BINS - 1)];
    let mean = |row: usize, n: usize| beside(n).map(|it| counts[row][it]).iter().sum::<f64>() / 3.0;
    (0..EVENING_BINS).map(|column| from_fn(|row| mean(row, column))).collect()
}

/// The share of all the counts that lies before each bin. The last is just under 1.
fn shares(counts: &[f64; EVENING_BINS]) -> [f64; EVENING_BINS + 1] {
    let mut ends = [0.0; EVENING_BINS + 1];
    (0..EVENING_BINS).for_each(|bin| ends[bin + 1] = ends[bin] + counts[bin]);
    ends.map(|it| it / (ends[EVENING_BINS] * (1.0 + 1e-9)))
}

/// Shares a box's slots among its items. Each stays on its side of a cut unless that side is full.
fn bisect(items: &mut [(Place, u32)], low: [u32; 2], high: [u32; 2], slots: &mut [[u32; 2]]) {
    let extent: [usize; 2] = from_fn(|n| (high[n] - low[n]) as usize);
    if items.is_empty() || extent == [1, 1] {
        return items.iter().for_each(|&(_, number)| slots[number as usize] = low);
    }
    let axis = usize::from(extent[1] > extent[0]);
    let cut = low[axis].midpoint(high[axis]);
    let [before, after] =
        [cut - low[axis], high[axis] - cut].map(|n| n as usize * extent[1 - axis]);
    let wanted = items.iter().filter(|it| it.0[axis] < f64::from(cut)).count();
    let count = wanted.clamp(items.len().saturating_sub(after), before);
    if count < items.len() {
        items.select_nth_unstable_by(count, |a, b| {
            a.0[axis].total_cmp(&b.0[axis]).then(a.1.cmp(&b.1))
        });
    }
    let ((first, second), mut middle, mut end) = (items.split_at_mut(count), low, high);
    (middle[axis], end[axis]) = (cut, cut);
    bisect(first, low, end, slots);
    bisect(second, middle, high, slots);
}
