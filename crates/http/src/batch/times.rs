//! Converts columns of dates, times and durations to seconds. Dates count from 1970-01-01 UTC.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Date32Type, Float64Type, Int64Type};
use arrow_array::{ArrayRef, Int64Array};
use arrow_schema::{DataType, TimeUnit};
use stratus_grid::Dtype;

const DAY_S: i64 = 86_400;

/// Whether a column of this type has points in time, which need a field of 64 bits.
pub(super) fn is_date(column: &DataType) -> bool {
    matches!(column, DataType::Timestamp(..) | DataType::Date32 | DataType::Date64)
}

/// `column` in seconds if it has dates or durations, and otherwise as it is. For an integer field,
/// seconds are rounded down.
pub(super) fn in_seconds(column: &ArrayRef, field: Dtype) -> ArrayRef {
    let per_second = match column.data_type() {
        DataType::Timestamp(unit, _) | DataType::Duration(unit) => match unit {
            TimeUnit::Second => 1,
            TimeUnit::Millisecond => 1000,
            TimeUnit::Microsecond => 1_000_000,
            TimeUnit::Nanosecond => 1_000_000_000,
        },
        DataType::Date64 => 1000,
        DataType::Date32 => {
            let days = column.as_primitive::<Date32Type>();
            return Arc::new(days.unary::<_, Int64Type>(|days| i64::from(days) * DAY_S));
        }
        _ => return column.clone(),
    };
    let data = column.to_data().into_builder().data_type(DataType::Int64).build();
    let ticks = Int64Array::from(data.expect("all these types are stored as 64-bit integers"));
    let whole = |ticks: i64| ticks.div_euclid(per_second);
    let fraction = |ticks: i64| ticks.rem_euclid(per_second) as f64 / per_second as f64;
    match field {
        Dtype::I4 | Dtype::I8 => Arc::new(ticks.unary::<_, Int64Type>(whole)),
        _ => Arc::new(ticks.unary::<_, Float64Type>(|it| whole(it) as f64 + fraction(it))),
    }
}
