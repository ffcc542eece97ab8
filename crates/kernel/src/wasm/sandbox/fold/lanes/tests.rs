//! Folding whole vectors gives the same totals as folding one value at a time.

use proptest::prelude::*;

use super::*;
use crate::TransitionField;

fn lanes_for(folds: &[Fold]) -> Lanes {
    let json = include_str!("../../../../../tests/specimens/storm.json");
    let mut model: Model = serde_json::from_str(json).unwrap();
    let field = |&fold| TransitionField { name: String::new(), fold };
    model.transition = folds.iter().map(field).collect();
    let mut lanes = Lanes::new(&model);
    lanes.begin(Region { low: [0; 3], high: [1, 1, 9] }).unwrap();
    lanes
}

fn fold() -> impl Strategy<Value = Fold> {
    let sums = [1.0, 0.25, 1.0 / f64::from(1 << 24), 0.1, 3.0].map(Fold::Sum);
    prop::sample::select([&sums[..], &[Fold::Min, Fold::Max]].concat())
}

/// Halves make ties and zeros of both signs. Large values make sums wrap.
fn value() -> impl Strategy<Value = f64> {
    let unusual = vec![f64::NAN, f64::from_bits(ABSENT), f64::INFINITY];
    let large = vec![-3e15, 2e15, (i64::MAX as f64).next_down(), i64::MIN as f64 + 1024.0];
    prop_oneof![
        100 => -2.0..2.0,
        100 => (-5..6).prop_map(|halves| f64::from(halves) / -2.0),
        4 => prop::sample::select(large),
        1 => prop::sample::select(unusual),
    ]
}

#[test]
fn many_small_values_carry_like_one_large_value() {
    let mut lanes = lanes_for(&[Fold::Sum(1.0)]);
    for _ in 0..10_000 {
        lanes.add_box::<true>([0; 3], [1; 3], None, |_, _, _| [1e15_f64.to_le_bytes(); _]).unwrap();
    }
    assert_eq!(lanes.complete(0), Err(([0; 3], 0)));
}

proptest! {
    #[test]
    fn rows_give_the_same_totals_and_failures_as_single_values(
        folds in prop_oneof![Just(vec![Fold::Sum(1.0)]), prop::collection::vec(fold(), 1..7)],
        rows in prop::collection::vec((0..4_usize, 1..6_usize, [value(), value(), value()]), 1..30),
    ) {
        let (mut by_rows, mut singly) = (lanes_for(&folds), lanes_for(&folds));
        for (x, cells, values) in rows {
            let (count, words) = (cells * folds.len(), values.map(f64::to_le_bytes).repeat(16));
            let vector = |_, _, lane: usize| *words[lane..].first_chunk().unwrap();
            let found = match by_rows.is_plain {
                true => by_rows.add_box::<true>([0, 0, x], [1, 1, count], None, vector),
                false => by_rows.add_box::<false>([0, 0, x], [1, 1, count], None, vector),
            };
            let expected = singly.add_to_ring([0, 0, x], 0, &words[..count]);
            prop_assert_eq!(format!("{found:?}"), format!("{expected:?}"));
            prop_assert_eq!((&by_rows.ring, &by_rows.carries), (&singly.ring, &singly.carries));
        }
    }
}
