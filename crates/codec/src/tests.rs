//! Every processor writes and reads the same records, whatever its floating-point modes.

use stratus_grid::{Cells, Dtype, Field, Region, Schema};

use crate::environment::control;
use crate::lanes::LEVEL;
use crate::pack::tests::levels;
use crate::{Coding, decode, encode_as};

/// Six iterations, newest first, with values of many sizes. Some are subnormal, missing or infinite.
/// If they are smooth, those are so few that float32 fields are sieved.
fn iterations(schema: &Schema, count: u32, is_smooth: bool) -> Vec<Cells> {
    let value = |k: i32, n: u32| {
        let smooth = f64::from(n % 97) - 40.0 + 0.93f64.powi(k) * f64::from(n % 7);
        match n % 1013 {
            _ if is_smooth && n % 1013 > 8 => smooth,
            5 => f64::NAN,
            6 if k % 2 == 0 => f64::INFINITY,
            200..300 => smooth * 1e-42,
            300..400 => smooth * 1e-310,
            500..600 => (smooth * 1e5).sin() * 1e9,
            _ => smooth,
        }
    };
    let cells = |k| {
        let fields = schema.0.iter().cycle().zip(0..count * schema.0.len() as u32);
        let bytes = fields.flat_map(|(field, n)| match field.dtype {
            Dtype::F4 => (value(k, n) as f32).to_le_bytes().to_vec(),
            Dtype::F8 => value(k, n).to_le_bytes().to_vec(),
            Dtype::I4 => (value(k, n) as i32).to_le_bytes().to_vec(),
            Dtype::I8 => (value(k, n) as i64).to_le_bytes().to_vec(),
        });
        Cells::new(Region { low: [0; 3], high: [1, 1, count] }, Vec::from_iter(bytes))
    };
    (0..6).rev().map(cells).collect()
}

/// Requires the same bytes and cells in each of the settings that `each` runs its argument in.
fn assert_same(each: impl Fn(&dyn Fn())) {
    use Dtype::{F4, F8, I4, I8};
    let all = [&[F4][..], &[F4; 3], &[F4; 4], &[F4; 32], &[F8; 2], &[F8, I4, F4, I8, I4]];
    for (dtypes, is_smooth) in all.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let schema = Schema(dtypes.iter().map(|&dtype| Field::new("", dtype)).collect());
        let all = iterations(&schema, 4500, is_smooth);
        let codings = [(false, false), (true, false), (true, true)];
        for coding in codings.map(|(is_quick, is_shallow)| Coding { is_quick, is_shallow }) {
            for (cells, past) in (1..all.len()).map(|depth| (&all[0], &all[1..=depth])) {
                let expected = encode_as(coding, cells, &schema, past);
                assert!(past.len() < 3 || expected.len() < cells.bytes().len());
                each(&|| {
                    assert!(encode_as(coding, cells, &schema, past) == expected, "{coding:?}");
                    assert_eq!(
                        decode(&expected, cells.region(), &schema, past).as_ref(),
                        Ok(cells)
                    );
                });
            }
        }
    }
}

#[test]
fn every_instruction_set_writes_and_reads_the_same_records() {
    assert_same(|check| {
        for level in levels() {
            let own = LEVEL.replace(level);
            check();
            LEVEL.set(own);
        }
    });
}

#[test]
fn a_thread_that_truncates_and_flushes_subnormals_writes_and_reads_the_same_records() {
    assert_same(|check| {
        let own = control::get();
        control::set(own | control::MODES);
        let wrong = control::get() & control::MODES;
        check();
        assert_eq!(control::get() & control::MODES, wrong, "the codec restores the modes");
        control::set(own);
    });
}
