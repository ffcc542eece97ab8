//! Detects Arrow streams, Arrow files and Parquet, and reads only the columns that are needed.

use std::fmt::Display;
use std::io::Cursor;
use std::iter::from_fn;

use arrow_array::{RecordBatch, RecordBatchReader};
use arrow_ipc::reader::{FileReader, StreamDecoder, StreamReader};
use arrow_ipc::root_as_message;
use arrow_schema::{DataType, Field, Schema, SchemaRef, TimeUnit};
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::Type;

use super::{Refusal, Target};

/// A table that is decoded in parts, so that an oversized table is refused early.
pub(super) struct Table {
    /// All the table's columns. The parts may have only the columns that the target names.
    pub schema: SchemaRef,
    pub parts: Box<dyn Iterator<Item = Result<RecordBatch, Refusal>>>,
}

pub(super) fn open(target: &Target, body: Bytes) -> Result<Table, Refusal> {
    match body.first_chunk() {
        Some(b"PAR1") => parquet(target, body),
        Some(b"ARRO") => arrow_file(target, body),
        Some([0xff, 0xff, 0xff, 0xff]) => arrow_stream(body),
        _ => Err(Refusal::Malformed(
            "the body is neither Arrow IPC nor Parquet (with curl, use --data-binary @FILE)".into(),
        )),
    }
}

fn parquet(target: &Target, body: Bytes) -> Result<Table, Refusal> {
    let metadata = parquet_metadata(&body).map_err(damaged)?;
    let file = ParquetRecordBatchReaderBuilder::new_with_metadata(body, metadata);
    target.check_rows(file.metadata().file_metadata().num_rows() as usize)?;
    let schema = file.schema().clone();
    let columns = ProjectionMask::roots(file.parquet_schema(), wanted(target, &schema));
    let reader = file.with_projection(columns).with_batch_size(8192).build().map_err(damaged)?;
    Ok(Table::new(schema, reader))
}

/// Without the writer's Arrow schema, a categorical column arrives as its plain values. But only
/// that schema tells durations, and extension types such as pandas' periods, from integers.
fn parquet_metadata(body: &Bytes) -> parquet::errors::Result<ArrowReaderMetadata> {
    let options = ArrowReaderOptions::new();
    let plain = ArrowReaderMetadata::load(body, options.clone().with_skip_arrow_metadata(true))?;
    let has_integers = plain.schema().fields().iter().any(|it| *it.data_type() == DataType::Int64);
    let written = match has_integers {
        true => ArrowReaderMetadata::try_new(plain.metadata().clone(), options.clone())?,
        false => plain.clone(),
    };
    let pairs = plain.schema().fields().iter().zip(written.schema().fields());
    let stored = plain.parquet_schema().root_schema().get_fields();
    let fields = pairs.zip(stored).map(|((plain, written), stored)| {
        let field = Field::clone(plain);
        match value_type(written.data_type()) {
            // Spark's dates hold any year, but nanoseconds of 64 bits only those from 1677 to 2262.
            _ if stored.is_primitive() && stored.get_physical_type() == Type::INT96 => {
                field.with_data_type(DataType::Timestamp(TimeUnit::Microsecond, None))
            }
            duration @ DataType::Duration(_) => field.with_data_type(duration.clone()),
            DataType::Int64 => field.with_metadata(written.metadata().clone()),
            _ => field,
        }
    });
    let schema = Schema::new(Vec::from_iter(fields));
    if schema.fields() == plain.schema().fields() {
        return Ok(plain);
    }
    ArrowReaderMetadata::try_new(plain.metadata().clone(), options.with_schema(schema.into()))
}

fn value_type(column: &DataType) -> &DataType {
    match column {
        DataType::Dictionary(_, values) => values,
        plain => plain,
    }
}

fn arrow_file(target: &Target, body: Bytes) -> Result<Table, Refusal> {
    let read = |columns| FileReader::try_new(Cursor::new(body.clone()), columns).map_err(damaged);
    let schema = read(None)?.schema();
    let reader = read(Some(wanted(target, &schema)))?;
    Ok(Table::new(schema, reader))
}

/// Borrows the columns from `body`, where they are aligned and not compressed.
fn arrow_stream(body: Bytes) -> Result<Table, Refusal> {
    let schema = StreamReader::try_new(&body[..], None).map_err(damaged)?.schema();
    // The stream begins with a marker, a length and the schema. The decoder ignores its byte order.
    let first = root_as_message(body.get(8..).unwrap_or_default()).map_err(damaged)?;
    if first.header_as_schema().is_some_and(|it| !it.endianness().equals_to_target_endianness()) {
        return Err(Refusal::Malformed("the table is big-endian; send it little-endian".into()));
    }
    let (mut decoder, mut rest) = (StreamDecoder::new(), body.into());
    let parts = from_fn(move || match decoder.decode(&mut rest).transpose() {
        // Arrow lets a stream end without the marker, but then so can any part of a stream.
        None => (!decoder.is_finished()).then(|| Err(damaged("it has no end-of-stream marker"))),
        Some(part) => Some(part.map_err(damaged)),
    });
    Ok(Table { schema, parts: Box::new(parts) })
}

impl Table {
    fn new(schema: SchemaRef, reader: impl RecordBatchReader + 'static) -> Table {
        Table { schema, parts: Box::new(reader.map(|part| part.map_err(damaged))) }
    }
}

fn wanted(target: &Target, schema: &Schema) -> Vec<usize> {
    let named = |name: &str| target.schema.0.iter().any(|field| field.name == name);
    (0..schema.fields().len()).filter(|&column| named(schema.field(column).name())).collect()
}

fn damaged(error: impl Display) -> Refusal {
    Refusal::Malformed(format!("the table is damaged or cut short: {:.300}", error.to_string()))
}
