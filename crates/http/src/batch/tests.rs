use std::sync::Arc;

use arrow_array::*;
use arrow_ipc::CompressionType;
use arrow_ipc::writer::{FileWriter, IpcWriteOptions, StreamWriter};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use proptest::prelude::*;
use stratus_grid::{Dtype, Field, RowFormat};

use super::*;

/// A grid of 10 by 20 that wraps along x, with one measurement of type `dtype`.
fn target(dtype: Dtype) -> Target {
    let fields = [("z", Dtype::F4), ("y", Dtype::F4), ("x", Dtype::F4), ("t", dtype)];
    Target {
        kinds: 0,
        outside: [0; 3],
        grid: Grid::new([1, 10, 20], [false, false, true]).unwrap(),
        dimensions: 2,
        invalid: InvalidRows::Raise,
        schema: Schema(fields.map(|(name, dtype)| Field::new(name, dtype)).into()),
    }
}

fn floats(values: &[f64]) -> ArrayRef {
    Arc::new(Float64Array::from(values.to_vec()))
}

fn table<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    RecordBatch::try_from_iter(columns).unwrap()
}

fn stream(table: &RecordBatch) -> Bytes {
    let mut writer = StreamWriter::try_new(Vec::new(), &table.schema()).unwrap();
    let half = table.num_rows() / 2;
    writer.write(&table.slice(0, half)).unwrap();
    writer.write(&table.slice(half, table.num_rows() - half)).unwrap();
    writer.into_inner().unwrap().into()
}

fn file(table: &RecordBatch, compression: Option<CompressionType>) -> Bytes {
    let options = IpcWriteOptions::default().try_with_compression(compression).unwrap();
    let mut writer = FileWriter::try_new_with_options(vec![], &table.schema(), options).unwrap();
    writer.write(table).unwrap();
    writer.into_inner().unwrap().into()
}

fn parquet(table: &RecordBatch, compression: Compression) -> Bytes {
    let properties = WriterProperties::builder().set_compression(compression).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), table.schema(), Some(properties)).unwrap();
    writer.write(table).unwrap();
    writer.into_inner().unwrap().into()
}

fn refusal(dtype: Dtype, table: &RecordBatch) -> String {
    decode(&target(dtype), stream(table)).unwrap_err().to_string()
}

#[test]
fn every_format_gives_the_same_rows() {
    let rows = 0..20_000;
    let table = table([
        ("t", floats(&rows.clone().map(|row| f64::from(row) * 0.1).collect::<Vec<_>>())),
        ("site", Arc::new(StringArray::from_iter_values(rows.clone().map(|_| "KTLX")))),
        ("x", Arc::new(UInt8Array::from_iter_values(rows.clone().map(|row| (row % 21) as u8)))),
        ("y", Arc::new(Int64Array::from_iter_values(rows.clone().map(|row| (row % 10).into())))),
    ]);
    let fields = |row: i32| [0.0, (row % 10) as f32, (row % 21) as f32, (row as f64 * 0.1) as f32];
    let expected: Vec<u8> = rows.flat_map(fields).flat_map(f32::to_le_bytes).collect();
    for body in [
        stream(&table),
        file(&table, None),
        file(&table, Some(CompressionType::LZ4_FRAME)),
        file(&table, Some(CompressionType::ZSTD)),
        parquet(&table, Compression::SNAPPY),
        parquet(&table, Compression::GZIP(Default::default())),
        parquet(&table, Compression::ZSTD(Default::default())),
    ] {
        assert!(decode(&target(Dtype::F4), body).unwrap() == expected);
    }
}

#[test]
fn bad_rows_are_counted_by_column_and_reason() {
    let t = Float64Array::from(vec![Some(1.0), None, Some(f64::NAN), Some(1e300), None]);
    let table = table([
        ("y", floats(&[0.0, 9.0, 9.0, 9.5, -0.1])),
        ("x", floats(&[20.0, 0.0, 0.0, 0.0, f64::INFINITY])),
        ("t", Arc::new(t)),
    ]);
    assert_eq!(
        refusal(Dtype::F4, &table),
        "the batch was refused whole: 'y' is off the grid in row 3 and 1 more; \
         'x' is not finite (NaN or infinite) in row 4; 't' is null in row 1 and 1 more; \
         't' is not finite (NaN or infinite) in row 2; \
         't' is too large for the model's type in row 3; mend those rows, or send it with invalid=\"drop\""
    );
}

#[test]
fn a_position_that_f4_would_move_is_refused() {
    let far = f64::from(1 << 24);
    let grid = Grid::new([1, 1, 1 << 25], [false; 3]).unwrap();
    let target = Target { grid, dimensions: 1, ..target(Dtype::F4) };
    let at =
        |x| decode(&target, stream(&table([("x", floats(&[x])), ("t", floats(&[far + 1.0]))])));
    assert!(at(far + 2.0).is_ok() && at(1e6 + 0.3).is_ok());
    assert!(at(far + 1.0).unwrap_err().to_string().contains("declare it f8"));
}

#[test]
fn missing_doubled_and_mistyped_columns_are_named() {
    let one = || floats(&[1.0]);
    let with = |t: ArrayRef| table([("y", one()), ("x", one()), ("t", t)]);
    let doubled = table([("y", one()), ("x", one()), ("x", one()), ("t", one())]);
    assert!(refusal(Dtype::F4, &table([("x", one()), ("t", one())])).contains("'y' is missing"));
    assert!(refusal(Dtype::F4, &doubled).contains("two columns named 'x'"));
    assert!(refusal(Dtype::F4, &with(Arc::new(StringArray::from(vec!["1"])))).contains("Utf8"));
    assert!(refusal(Dtype::I4, &with(one())).contains("needs integers"));
    assert!(refusal(Dtype::I4, &with(Arc::new(Int64Array::from(vec![1 << 31])))).contains("large"));
}

#[test]
fn a_table_cut_short_is_refused_and_not_taken_in_part() {
    let column = || floats(&[1.0; 100]);
    let table = table([("y", column()), ("x", column()), ("t", column())]);
    for body in [stream(&table), file(&table, None), parquet(&table, Compression::SNAPPY)] {
        let cut = body.slice(..body.len() - 100);
        assert!(matches!(decode(&target(Dtype::F4), cut), Err(Refusal::Malformed(_))));
    }
}

#[test]
fn a_small_file_of_too_many_rows_is_refused() {
    let zeros: ArrayRef = Arc::new(UInt8Array::from(vec![0; Origin::MAX_ROWS + 1]));
    let table = table([("y", zeros.clone()), ("x", zeros.clone()), ("t", zeros)]);
    let body = file(&table, Some(CompressionType::ZSTD));
    assert!(body.len() < 100_000);
    assert!(matches!(decode(&target(Dtype::F4), body), Err(Refusal::TooLarge(_))));
}

proptest! {
    #[test]
    fn a_position_passes_exactly_when_the_grid_can_place_it(y in -4..44, x in -4..84) {
        let (target, y, x) = (target(Dtype::F4), f64::from(y) / 4.0, f64::from(x) / 4.0);
        let table = table([("y", floats(&[y])), ("x", floats(&[x])), ("t", floats(&[0.0]))]);
        let row = [0.0, y as f32, x as f32, 0.0].map(f32::to_le_bytes).concat();
        let placed = RowFormat::new(target.grid, &target.schema).nearest(&row).is_some();
        prop_assert_eq!(decode(&target, stream(&table)).is_ok(), placed);
    }
}

#[test]
fn a_stream_that_lacks_its_end_marker_is_refused() {
    let whole =
        stream(&table([("y", floats(&[1.0])), ("x", floats(&[1.0])), ("t", floats(&[1.0]))]));
    let refusal = decode(&target(Dtype::F4), whole.slice(..whole.len() - 8)).unwrap_err();
    assert!(refusal.to_string().contains("cut short"), "{refusal}");
}

/// A table with a column of each type of number.
fn table_of_numbers(rows: usize) -> RecordBatch {
    let values = || (0..rows).map(|row| row % 10);
    macro_rules! column {
        ($array:ty) => {
            Arc::new(<$array>::from_iter_values(values().map(|it| it as _))) as ArrayRef
        };
    }
    table([
        ("y", column!(Float32Array)),
        ("x", column!(Float64Array)),
        ("i1", column!(Int8Array)),
        ("i2", column!(Int16Array)),
        ("i4", column!(Int32Array)),
        ("i8", column!(Int64Array)),
        ("u1", column!(UInt8Array)),
        ("u2", column!(UInt16Array)),
        ("u4", column!(UInt32Array)),
        ("u8", column!(UInt64Array)),
    ])
}

fn as_plain(target: &Target, body: &Bytes) -> Option<Result<Vec<u8>, Refusal>> {
    Some(PlainTable::open(body, usize::MAX)?.pack(target).map(|(rows, _)| rows.into()))
}

#[test]
fn a_plain_table_gives_the_rows_or_the_refusal_of_a_decoder() {
    let (body, mut outcomes) = (stream(&table_of_numbers(9001)), [0; 2]);
    for name in ["i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "t"] {
        for (ny, invalid) in [10, 9]
            .into_iter()
            .flat_map(|ny| [InvalidRows::Raise, InvalidRows::Drop].map(|invalid| (ny, invalid)))
        {
            let grid = Grid::new([1, ny, 20], [false; 3]).unwrap();
            let mut target = Target { grid, invalid, ..target(Dtype::F4) };
            target.schema.0[3] = Field::new(name, Dtype::I8);
            let decoded = decode(&target, body.clone());
            outcomes[usize::from(decoded.is_ok())] += 1;
            assert!(as_plain(&target, &body) == Some(decoded), "{name}");
        }
    }
    assert_eq!(outcomes, [12, 24]);
}

#[test]
fn any_other_table_is_left_to_a_decoder() {
    let with = |t: ArrayRef| table([("y", floats(&[1.0; 2])), ("x", floats(&[1.0; 2])), ("t", t)]);
    let plain = with(floats(&[1.0; 2]));
    let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::ZSTD));
    let mut compressed =
        StreamWriter::try_new_with_options(vec![], &plain.schema(), options.unwrap()).unwrap();
    compressed.write(&plain).unwrap();
    let keys = Int8Array::from(vec![0, 0]);
    let misaligned = Bytes::from([&[0], &stream(&plain)[..]].concat()).slice(1..);
    for body in [
        stream(&with(Arc::new(Float64Array::from(vec![Some(1.0), None])))),
        stream(&with(Arc::new(StringArray::from(vec!["1", "2"])))),
        stream(&with(Arc::new(DictionaryArray::new(keys, floats(&[1.0]))))),
        compressed.into_inner().unwrap().into(),
        [stream(&plain), stream(&plain)].concat().into(),
        misaligned,
        file(&plain, None),
    ] {
        assert!(PlainTable::open(&body, usize::MAX).is_none());
    }
    assert!(PlainTable::open(&stream(&plain), usize::MAX).is_some());
    assert!(PlainTable::open(&stream(&plain), 500).is_none(), "its messages are longer");
}

#[test]
fn no_damage_to_a_plain_table_causes_a_panic_or_rows_that_a_decoder_would_not_give() {
    let (sound, mut target) = (stream(&table_of_numbers(5)), target(Dtype::F4));
    target.schema.0[3] = Field::new("u2", Dtype::I4);
    let mut accepted = 0;
    for place in 0..sound.len() {
        assert!(PlainTable::open(&sound.slice(..place), usize::MAX).is_none());
        for flipped in [1, 2, 4, 8, 16, 32, 64, 128, 255] {
            let mut body = sound.to_vec();
            body[place] ^= flipped;
            let body = Bytes::from(body);
            let Some(Ok(rows)) = as_plain(&target, &body) else { continue };
            // Arrow's reader also fails on damage to the buffers of nulls, which are unused.
            let decoding = std::panic::AssertUnwindSafe(|| decode(&target, body));
            if let Ok(Ok(decoded)) = std::panic::catch_unwind(decoding) {
                assert!(rows == decoded, "byte {place}");
                accepted += 1;
            }
        }
    }
    assert!(accepted > sound.len());
}
