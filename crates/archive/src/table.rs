//! Batches as Parquet files, with the rows in the order in which they were sent.
//!
//! A batch is passed around *packed*: one record of the model's observation fields for each row,
//! and a gap for each row that was dropped. A batch's fingerprint is the hash of that form.

use std::collections::BTreeMap;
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

pub(crate) fn packed_bytes(schema: &Schema, ack: &Ack) -> usize {
    (ack.rows + ack.dropped) as usize * schema.bytes()
}

pub(crate) fn has_fingerprint(packed: &[u8], ack: &Ack) -> bool {
    XxHash3_64::oneshot(packed) == ack.fingerprint
}

/// Packs the batches that have these positions in a parcel.
pub(crate) fn unsort(schema: &Schema, parcel: &[u8], acks: &BTreeMap<u64, Ack>) -> Vec<Vec<u8>> {
    let count = acks.keys().next_back().map_or(0, |last| last + 1);
    let bytes = |position| acks.get(&position).map_or(0, |ack| packed_bytes(schema, ack));
    let mut batches = Vec::from_iter((0..count).map(|it| vec![RowFormat::GAP_BYTE; bytes(it)]));
    let size = schema.bytes();
    for row in parcel.chunks_exact(Origin::BYTES + size) {
        let origin = Origin::of(row);
        let (batch, start) =
            (batches.get_mut(origin.sequence() as usize), origin.row() as usize * size);
        if let Some(place) = batch.and_then(|batch| batch.get_mut(start..start + size)) {
            place.copy_from_slice(&row[Origin::BYTES..]);
        }
    }
    acks.keys().map(|&position| std::mem::take(&mut batches[position as usize])).collect()
}

/// The file of a packed batch. A dropped row is null in every column.
pub(crate) fn encode(schema: &Schema, id: &str, ack: &Ack, packed: &[u8]) -> Vec<u8> {
    let (size, has_gaps) = (schema.bytes(), ack.dropped > 0);
    let columns = schema.offsets().map(|(field, offset)| {
        let (records, place) = (packed.chunks_exact(size), (offset, has_gaps));
        let column = match field.dtype {
            Dtype::F4 => column::<Float32Type, _>(records, place, f32::from_le_bytes),
            Dtype::F8 => column::<Float64Type, _>(records, place, f64::from_le_bytes),
            Dtype::I4 => column::<Int32Type, _>(records, place, i32::from_le_bytes),
            Dtype::I8 => column::<Int64Type, _>(records, place, i64::from_le_bytes),
        };
        (&field.name, column, has_gaps)
    });
    let table = RecordBatch::try_from_iter_with_nullable(columns).expect("the columns match");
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
        let file = Vec::with_capacity(packed.len() + packed.len() / 64 + 4096);
        let mut writer = ArrowWriter::try_new(file, table.schema(), Some(properties.build()))?;
        writer.write(&table)?;
        writer.into_inner()
    };
    seal(write().expect("numbers can be written to memory"))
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
        let packed = packed.filter(|packed| has_fingerprint(packed, &ack));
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
