//! Arrow and Parquet.

use std::panic::{AssertUnwindSafe, catch_unwind, set_hook, take_hook};

use bytes::Bytes;
use stratus_grid::{Dtype, Field, Grid, RowFormat, Schema};
use stratus_http::batch::{InvalidRows, PlainTable, Target, decode};

/// Tolerates and reports panics in the Arrow and Parquet readers, because in a node they end only a
/// decoder process. A panic in Stratus's own code still fails the run.
pub fn tolerate_library_panics() {
    let report = take_hook();
    set_hook(Box::new(move |panic| match panic.location() {
        Some(place) if !place.file().starts_with("crates/") => eprintln!("tolerated: {place}"),
        _ => report(panic),
    }));
}

/// Checks that an accepted table decodes to whole rows of finite values on the grid.
pub(crate) fn table(input: &[u8]) {
    let fields = [("z", Dtype::F4), ("y", Dtype::F8), ("x", Dtype::F4), ("t", Dtype::F4)];
    let schema = Schema(fields.map(|(name, dtype)| Field::new(name, dtype)).into());
    let grid = Grid::new([1, 40, 50], [false, false, true]).expect("the shape is small");
    let invalid = [InvalidRows::Raise, InvalidRows::Drop][input.len() / 8 % 2];
    let target = Target { grid, outside: [0; 3], dimensions: 2, schema, kinds: 0, invalid };
    let body = Bytes::copy_from_slice(input);
    // A node reads a plain table in its own process, so not even a library may panic on it.
    let plain = || Some(PlainTable::open(&body, usize::MAX)?.pack(&target).ok()?.0);
    let plain = catch_unwind(AssertUnwindSafe(plain)).expect("a plain table stops no node");
    let decoded = catch_unwind(AssertUnwindSafe(|| decode(&target, body.clone()).ok()));
    let decoded = decoded.ok().flatten().map(Bytes::from);
    assert!(plain.as_ref().zip(decoded.as_ref()).is_none_or(|(plain, decoded)| plain == decoded));
    let Some(rows) = plain.or(decoded) else { return };
    let format = RowFormat::new(grid, &target.schema);
    for row in rows
        .chunks(format.field_bytes())
        .filter(|row| invalid == InvalidRows::Raise || !RowFormat::is_gap(row))
    {
        assert!(format.nearest(row).is_some());
        assert!(
            target.schema.offsets().all(|(field, at)| field.dtype.read(&row[at..]).is_finite())
        );
    }
}
