//! Converts columns of decimals, which databases write, to floats.

use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Float64Type};

/// `column` as the nearest floats if it has decimals with a scale, and otherwise as it is.
pub(super) fn without_scale(column: ArrayRef) -> ArrayRef {
    let decimals = column.as_primitive_opt::<Decimal128Type>();
    let Some(decimals) = decimals.filter(|it| it.scale() != 0) else { return column };
    Arc::new(decimals.unary::<_, Float64Type>(|digits| nearest(digits, decimals.scale())))
}

fn nearest(digits: i128, scale: i8) -> f64 {
    // A quotient of two exact floats is rounded once.
    if digits.unsigned_abs() < 1 << f64::MANTISSA_DIGITS && (0..=18).contains(&scale) {
        return digits as i64 as f64 / 10_i64.pow(scale as u32) as f64;
    }
    format!("{digits}e{}", -i32::from(scale)).parse().expect("this is a number")
}
