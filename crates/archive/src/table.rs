//! Batches as Parquet files, with the rows in the order in which they were sent.
//!
//! A batch is passed around *packed*: one record of the model's observation fields for each row,
//! and a gap for each row that was dropped. A batch's fingerprint is the hash of that form.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::mem::take;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Float64Type, Int32Type, Int64Type};
use arrow_array::{ArrayRef, ArrowPrimitiveType, PrimitiveArray, RecordBatch};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::errors::ParquetError;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use stratus_grid::{Dtype, Origin, RowFormat, Schema};
use stratus_protocol::ledger::{Ack, Definition};
use twox_hash::XxHash3_64;

use crate::cells::copy_strided;
use crate::node::offload;
use crate::store::{EMPTY_CHECKSUM, Store, seal};

/// The size of the rows that are encoded together, as a row group of Parquet.
const GROUP_BYTES: usize = 1 << 20;

pub(crate) fn packed_bytes(schema: &Schema, ack: &Ack) -> usize {
    (ack.rows + ack.dropped) as usize * schema.bytes()
}

/// A packed batch in groups of rows, each of which can be freed once it is encoded.
pub(crate) type Groups = Vec<Vec<u8>>;

/// Puts a parcel's rows back in the order in which they were sent, a slice at a time.
pub(crate) struct Unsorter {
    /// The batches that are wanted, by their positions in the parcel.
    batches: BTreeMap<u64, Groups>,
    record_bytes: usize,
    group_rows: usize,
    /// The beginning of the row in which the last slice ended.
    unfinished: Vec<u8>,
}

impl Unsorter {
    pub fn new(schema: &Schema, acks: &BTreeMap<u64, Ack>) -> Unsorter {
        let record_bytes = schema.bytes();
        let group_rows = (GROUP_BYTES / record_bytes).max(1);
        let gaps = |ack: &Ack| {
            let (bytes, step) = (packed_bytes(schema, ack), group_rows * record_bytes);
            let group = |start| vec![RowFormat::GAP_BYTE; step.min(bytes - start)];
            (0..bytes).step_by(step).map(group).collect()
        };
        let batches = acks.iter().map(|(&position, ack)| (position, gaps(ack))).collect();
        Unsorter { batches, record_bytes, group_rows, unfinished: Vec::new() }
    }

    /// Adds the next slice of the parcel.
    pub fn with(mut self, slice: &[u8]) -> Unsorter {
        let (row_bytes, mut first) =
            (Origin::BYTES + self.record_bytes, take(&mut self.unfinished));
        let (head, rest) = slice.split_at((row_bytes - first.len()).min(slice.len()));
        first.extend(head);
        for row in std::iter::once(&first[..]).chain(rest.chunks(row_bytes)) {
            if row.len() < row_bytes {
                self.unfinished = row.into();
            } else if let Some(place) = self.place_of(Origin::of(row)) {
                place.copy_from_slice(&row[Origin::BYTES..]);
            }
        }
        self
    }

    fn place_of(&mut self, origin: Origin) -> Option<&mut [u8]> {
        let (groups, row) = (self.batches.get_mut(&origin.sequence())?, origin.row() as usize);
        let start = row % self.group_rows * self.record_bytes;
        groups.get_mut(row / self.group_rows)?.get_mut(start..start + self.record_bytes)
    }

    /// The batches, in the order of their positions.
    pub fn finish(self) -> impl Iterator<Item = Groups> {
        self.batches.into_values()
    }
}

/// The columns of some packed rows. A dropped row is null in every column.
fn columns(schema: &Schema, has_gaps: bool, packed: &[u8]) -> RecordBatch {
    let columns = schema.offsets().map(|(field, offset)| {
        let (records, place) = (packed.chunks_exact(schema.bytes()), (offset, has_gaps));
        let column = match field.dtype {
            Dtype::F4 => column::<Float32Type, _>(records, place, f32::from_le_bytes),
            Dtype::F8 => column::<Float64Type, _>(records, place, f64::from_le_bytes),
            Dtype::I4 => column::<Int32Type, _>(records, place, i32::from_le_bytes),
            Dtype::I8 => column::<Int64Type, _>(records, place, i64::from_le_bytes),
        };
        (&field.name, column, has_gaps)
    });
    RecordBatch::try_from_iter_with_nullable(columns).expect("the columns match")
}

/// The file of a batch, or `None` if these are not the rows of `ack`.
pub(crate) fn encode(schema: &Schema, id: &str, ack: &Ack, groups: Groups) -> Option<Vec<u8>> {
    let mut fingerprint = XxHash3_64::new();
    groups.iter().for_each(|group| fingerprint.write(group));
    (fingerprint.finish() == ack.fingerprint).then_some(())?;
    let (bytes, has_gaps) = (packed_bytes(schema, ack), ack.dropped > 0);
    let entries = [("stratus_batch", id), ("stratus_checksum", EMPTY_CHECKSUM)];
    let entries = entries.map(|(key, value)| KeyValue::new(key.into(), value.to_owned()));
    // Dictionaries and statistics cost the forecast more time than they save space.
    let properties = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_encoding(Encoding::BYTE_STREAM_SPLIT)
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_key_value_metadata(Some(entries.into()));
    let write = || {
        let file = Vec::with_capacity(bytes + bytes / 64 + 4096);
        let names = columns(schema, has_gaps, &[]).schema();
        let mut writer = ArrowWriter::try_new(file, names, Some(properties.build()))?;
        for group in groups {
            writer.write(&columns(schema, has_gaps, &group))?;
            writer.flush()?;
        }
        writer.into_inner()
    };
    Some(seal(write().expect("numbers can be written to memory")))
}

fn column<'a, T: ArrowPrimitiveType, const N: usize>(
    records: impl Iterator<Item = &'a [u8]>,
    (offset, has_gaps): (usize, bool),
    parse: impl Fn([u8; N]) -> T::Native,
) -> ArrayRef {
    let value = |record: &[u8]| parse(*record[offset..].first_chunk().expect("it has all fields"));
    Arc::new(match has_gaps {
        true => records.map(|it| (!RowFormat::is_gap(it)).then(|| value(it))).collect(),
        false => PrimitiveArray::<T>::from_iter_values(records.map(value)),
    })
}

/// The packed batch in a file, which must be the batch of `ack`.
pub(crate) async fn read(
    store: &Store,
    path: String,
    definition: Arc<Definition>,
    ack: Ack,
) -> crate::Result<Vec<u8>> {
    let (file, store) = (store.get(&path).await?, store.clone());
    offload(move || {
        store.check(&path, &file)?;
        let packed = decode(&definition.model.observation, file).ok();
        let packed = packed.filter(|packed| XxHash3_64::oneshot(packed) == ack.fingerprint);
        packed.ok_or_else(|| store.damaged(&path, "holds another batch"))
    })
    .await
}

/// The packed batch in a file that has passed its checksum.
fn decode(schema: &Schema, file: Bytes) -> Result<Vec<u8>, ParquetError> {
    let (mut packed, size) = (Vec::new(), schema.bytes());
    for table in ParquetRecordBatchReaderBuilder::try_new(file)?.with_batch_size(1 << 16).build()? {
        let (table, start) = (table?, packed.len());
        packed.resize(start + table.num_rows() * size, 0);
        let records = &mut packed[start..];
        for ((field, offset), column) in schema.offsets().zip(table.columns()) {
            let values = match field.dtype {
                Dtype::F4 => values::<Float32Type>(column),
                Dtype::F8 => values::<Float64Type>(column),
                Dtype::I4 => values::<Int32Type>(column),
                Dtype::I8 => values::<Int64Type>(column),
            };
            let values = values.ok_or(ParquetError::General("a column has another type".into()))?;
            let width = field.dtype.bytes();
            copy_strided((values, width), (&mut records[offset..], size), width);
        }
        if let Some(nulls) = table.columns().first().and_then(|column| column.logical_nulls()) {
            let rows = records.chunks_exact_mut(size).zip(&nulls);
            rows.filter(|(_, is_valid)| !is_valid).for_each(|(it, _)| it.fill(RowFormat::GAP_BYTE));
        }
    }
    Ok(packed)
}

fn values<T: ArrowPrimitiveType>(column: &ArrayRef) -> Option<&[u8]> {
    Some(column.as_primitive_opt::<T>()?.values().inner().as_slice())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_find_their_places_wherever_the_slices_end() {
        let row = |batch: u64, row: u32| {
            let origin = Origin::new(batch, row).to_bytes();
            [&origin[..], &[batch as u8, row as u8, 7]].concat()
        };
        let parcel = [row(1, 2), row(0, 0), row(1, 0), row(2, 0)].concat();
        for size in 1..=parcel.len() {
            let gaps = |rows: usize| vec![RowFormat::GAP_BYTE; 3 * rows];
            let batches = BTreeMap::from([(1, vec![gaps(2), gaps(1)]), (2, vec![gaps(1)])]);
            let empty =
                Unsorter { batches, record_bytes: 3, group_rows: 2, unfinished: Vec::new() };
            let found = Vec::from_iter(parcel.chunks(size).fold(empty, Unsorter::with).finish());
            let first = [vec![1, 0, 7], gaps(1)].concat();
            assert_eq!(found, [vec![first, vec![1, 2, 7]], vec![vec![2, 0, 7]]]);
        }
    }
}
