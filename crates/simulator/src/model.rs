//! Models made of hashes: no physics, but any wrong bit, halo cell, observation or order of
//! transitions shows in the result.

use bytes::Bytes;
use fastrand::Rng;
use stratus_grid::{Cell, Dtype, Field, Grid, Margin, Schema};
use stratus_kernel::{Fold, Model, Reach, Statistic, TransitionField};
use stratus_protocol::ledger::Definition;

/// An observation of this value makes the trigger fail.
pub const POISON: u32 = u32::MAX;
/// An observation of this value makes the trigger run out of time, on every machine.
pub const ENDLESS: u32 = u32::MAX - 1;

/// A model with this module, and no observations, rounds away the bit that a faulty processor flips.
/// So a right iteration follows a wrong one.
pub const ROUNDING: [u8; 8] = [1; 8];

/// A model with this module changes each word by one at most, so its records are very small.
pub const SMOOTH: [u8; 8] = [3; 8];

/// The size of an observation: z, y and x as float32, and a 32-bit value.
pub(crate) const FIELD_BYTES: usize = 16;

/// What a hashing model does, which the kernel and the reference each apply in their own way.
#[derive(Clone, Copy)]
pub(crate) struct Rule {
    pub reach: Reach,
    pub ordered: bool,
    salt: u64,
}

/// A lookup of a cell's state bytes. The cell must be within the grid.
pub(crate) type State<'a> = &'a dyn Fn(Cell) -> &'a [u8];

/// A small simulation of an odd shape, and a model for it.
pub fn random_definition(rng: &mut Rng) -> Definition {
    let shape = match rng.u32(..5) {
        0 => [1, 1, rng.u32(1..200)],
        1 => [rng.u32(1..3), rng.u32(1..4), rng.u32(1..60)],
        2 => [1, rng.u32(2..24), rng.u32(2..24)],
        _ => [rng.u32(1..6), rng.u32(3..11), rng.u32(3..11)],
    };
    let grid = Grid::new(shape, [(); 3].map(|()| rng.u32(..3) == 0)).expect("it is small");
    let mut margin = |most: u32| [(); 3].map(|()| rng.u32(..=most).min(rng.u32(..=most + 1)));
    let reach = Reach { emit: margin(2), read: margin(1), neighbours: margin(2) };
    let dtypes = [Dtype::F4, Dtype::F8, Dtype::I4, Dtype::I8];
    let state = (0..rng.u32(1..4)).map(|n| field(&format!("f{n}"), dtypes[rng.usize(..4)]));
    let mut state = Schema(state.collect());
    if let [first, second, ..] = &mut state.0[..]
        && first.dtype == second.dtype
    {
        (first.name, second.name) = ("vector[0]".into(), "vector[1]".into());
    }
    let position = ["z", "y", "x"].map(|name| field(name, Dtype::F4));
    let ordered = rng.u32(..3) == 0;
    let fold = if ordered { Fold::Ordered } else { Fold::Sum(1.0) };
    let model = Model {
        state,
        observation: Schema(position.into_iter().chain([field("value", Dtype::I4)]).collect()),
        transition: vec![TransitionField { name: "hash".into(), fold }],
        reach,
        lifetime: [Some(1), Some(3), Some(10), Some(50), None][rng.usize(..5)],
        ordered,
        statistics: vec![Statistic { name: "hash".into(), quantum: 1.0 }],
        reads_statistics: false,
        takes_outside: false,
        kinds: Vec::new(),
        interface: 3,
        diagnostics: Schema(vec![field("hash", Dtype::I8)]),
        stages: None,
        seed: 0,
        module: rng.u64(..).to_le_bytes().to_vec().into(),
        source: Default::default(),
    };
    let (retention, priority) = ([0, 5, 60][rng.usize(..3)], rng.i32(0..2));
    Definition {
        stored_module: None,
        keep_every: None,
        verifies_all: false,
        grid,
        model,
        retention,
        priority,
        owner: "admin".into(),
        dimensions: 3,
        readers: Vec::new(),
        attributes: String::new(),
    }
}

fn field(name: &str, dtype: Dtype) -> Field {
    Field::new(name, dtype)
}

/// `count` observations: everywhere, in a small cluster, or all at one point.
pub fn random_rows(rng: &mut Rng, grid: &Grid, count: usize) -> Vec<u8> {
    let spread = [1.0, 0.2, 0.0][rng.usize(..3)];
    let centre = [(); 3].map(|()| [0.0, 1.0, rng.f32(), rng.f32()][rng.usize(..4)]);
    let mut rows = Vec::new();
    for _ in 0..count {
        for (axis, centre) in centre.into_iter().enumerate() {
            let end = grid.shape()[axis] - u32::from(!grid.periodic()[axis]);
            let share = centre + spread * (rng.f32() - centre);
            rows.extend((share.clamp(0.0, 1.0) * end as f32).to_le_bytes());
        }
        rows.extend(rng.u32(..ENDLESS).to_le_bytes());
    }
    rows
}

/// Gives the last of `rows` this value, such as [`POISON`].
pub fn with_last_value(mut rows: Vec<u8>, value: u32) -> Vec<u8> {
    *rows.last_chunk_mut().expect("there is a row") = value.to_le_bytes();
    rows
}

/// The initial state that goes with a definition. Every value is finite, whatever its type.
pub(crate) fn initial_state(definition: &Definition) -> Bytes {
    let salt = Rule::of(&definition.model).salt;
    let words = (0..definition.state_bytes() / 4).map(|word| mix(salt, word) as u32 & !(1 << 30));
    words.flat_map(u32::to_le_bytes).collect()
}

/// The cell nearest to an observation, and its value.
pub fn parse(grid: &Grid, fields: &[u8]) -> (Cell, u32) {
    let words: &[[u8; 4]] = fields.as_chunks().0;
    let nearest = |axis: usize| (f64::from(f32::from_le_bytes(words[axis])) + 0.5) as u32;
    ([0, 1, 2].map(|axis| nearest(axis) % grid.shape()[axis]), u32::from_le_bytes(words[3]))
}

/// Visits each position within `margin` of `centre` on the grid, with a number for its offset. On a
/// short periodic axis, one cell can be visited several times.
pub(crate) fn around(grid: &Grid, centre: Cell, margin: Margin, mut visit: impl FnMut(Cell, u64)) {
    let line = |axis: usize| {
        let (length, margin) = (grid.shape()[axis] as i32, margin[axis] as i32);
        let places = (-margin..=margin).map(move |offset| centre[axis] as i32 + offset).zip(0..);
        let periodic = grid.periodic()[axis];
        let on_grid = places.filter(move |(place, _)| periodic || (0..length).contains(place));
        on_grid.map(move |(place, number)| (place.rem_euclid(length) as u32, number))
    };
    for (z, k) in line(0) {
        for (y, j) in line(1) {
            line(2).for_each(|(x, i)| visit([z, y, x], k << 16 | j << 8 | i));
        }
    }
}

impl Rule {
    /// The rule for one iteration. If the model reads statistics, every hash depends on them.
    pub fn reading(self, statistic: Option<&f64>) -> Rule {
        Rule { salt: self.salt ^ statistic.map_or(0, |value| value.to_bits() << 1), ..self }
    }

    pub fn of(model: &Model) -> Rule {
        let salt = u64::from_le_bytes(*model.module.first_chunk().expect("the module is a salt"));
        Rule { reach: model.reach, ordered: model.ordered, salt }
    }

    /// Hashes an observation with the state around it. Its origin is included only in ordered
    /// models.
    pub fn trigger(
        &self,
        grid: &Grid,
        state: State,
        (nearest, value): (Cell, u32),
        origin: u64,
    ) -> u64 {
        let mut hash = mix(self.salt ^ if self.ordered { origin } else { 0 }, value.into());
        around(grid, nearest, self.reach.read, |cell, _| hash = hash_cell(hash, state(cell)));
        hash
    }

    /// Adds a transition to a cell's total.
    pub fn fold(&self, total: u64, triggered: u64, offset: u64) -> u64 {
        let transition = mix(triggered, offset);
        if self.ordered { mix(total, transition) } else { total.wrapping_add(transition) }
    }

    /// Appends a cell's new state to `out`. Half of all models change it little, so that it is
    /// stored as differences.
    pub fn aggregate(
        &self,
        grid: &Grid,
        state: State,
        cell: Cell,
        (iteration, total): (u64, u64),
        out: &mut Vec<u8>,
    ) {
        let mut hash = mix(self.salt ^ iteration, total);
        let is_rounded = self.salt.to_le_bytes() == ROUNDING;
        if !is_rounded {
            let neighbours = self.reach.neighbours;
            around(grid, cell, neighbours, |cell, _| hash = hash_cell(hash, state(cell)));
        }
        let kept = if is_rounded { !0x80 } else { u32::MAX };
        let usual = if self.salt & 1 == 0 { u32::MAX } else { 0xfff };
        let mask = if self.salt.to_le_bytes() == SMOOTH { 1 } else { usual };
        for &word in state(cell).as_chunks().0 {
            hash = mix(hash, 1);
            let word = u32::from_le_bytes(word) & kept;
            out.extend(word.wrapping_add(hash as u32 & mask).to_le_bytes());
        }
    }
}

fn hash_cell(hash: u64, cell: &[u8]) -> u64 {
    cell.as_chunks().0.iter().fold(hash, |hash, &word| mix(hash, u32::from_le_bytes(word).into()))
}

/// A hash of two numbers, in which their order matters.
pub(crate) fn mix(a: u64, b: u64) -> u64 {
    let product = u128::from(a ^ 0x9e37_79b9_7f4a_7c15) * u128::from(b ^ 0xbf58_476d_1ce4_e5b9);
    (product >> 64) as u64 ^ product as u64
}
