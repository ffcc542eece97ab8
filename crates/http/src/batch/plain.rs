//! Reads the commonest large table in the node's own process: an Arrow stream of plain numbers.
//!
//! A decoder process costs two copies through pipes and dozens of context switches for each table
//! (journal 9300). It guards against inflation, recursion and panics, and a plain table allows none of
//! them: every column is a run of numbers inside the body. This file checks that, and gives the Arrow
//! readers nothing. Any other table is left to a decoder process, which also says what is wrong with it.

use std::sync::Arc;

use arrow_array::types::*;
use arrow_array::{ArrayRef, PrimitiveArray, RecordBatch};
use arrow_buffer::Buffer;
use arrow_ipc::{Endianness, Message, MetadataVersion, Precision, root_as_message_with_opts};
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use bytes::{Buf, Bytes};
use flatbuffers::VerifierOptions;

use super::packer::Packer;
use super::{Decoded, Refusal, Target};

/// What each message of a stream begins with.
const MARKER: u32 = u32::MAX;
/// The messages of a plain table take at most its size divided by this. That bounds the work on them,
/// which is not linear. A table of eight columns needs 256 KiB.
pub(super) const MESSAGES_DIVISOR: usize = 256;
/// Parts of a message can refer to the same bytes. Sound ones are read about twice.
const MAX_READS_OF_A_BYTE: usize = 8;

/// An uncompressed Arrow stream of integers and floats with no nulls. It borrows the body.
pub struct PlainTable {
    schema: SchemaRef,
    parts: Vec<RecordBatch>,
}

/// The unread part of a stream.
struct Stream {
    rest: Bytes,
    /// What the remaining messages may take.
    allowed_bytes: usize,
}

impl PlainTable {
    /// `None` unless `body` is such a table, whole and sound, and its messages have at most
    /// `max_message_bytes` in all.
    pub fn open(body: &Bytes, max_message_bytes: usize) -> Option<PlainTable> {
        let mut stream = Stream { rest: body.clone(), allowed_bytes: max_message_bytes };
        let schema = SchemaRef::new(schema(verified(&stream.next_message()?)?)?);
        let mut parts = Vec::new();
        loop {
            let message = stream.next_message()?;
            if message.is_empty() {
                return stream.rest.is_empty().then_some(PlainTable { schema, parts });
            }
            let message = verified(&message)?;
            let columns = stream.take(usize::try_from(message.bodyLength()).ok()?)?;
            parts.push(part(&schema, message, &columns)?);
        }
    }

    /// The size of the table as packed rows.
    pub fn packed_bytes(&self, target: &Target) -> Result<usize, Refusal> {
        Packer::new(target, &self.schema)?;
        let rows = self.parts.iter().map(RecordBatch::num_rows).fold(0, usize::saturating_add);
        target.check_rows(rows).map(|()| rows * target.schema.bytes())
    }

    /// Gives what a decoder process would.
    pub fn pack(&self, target: &Target) -> Result<Decoded, Refusal> {
        let mut rows = Vec::with_capacity(self.packed_bytes(target)?);
        let mut packer = Packer::new(target, &self.schema)?;
        self.parts.iter().try_for_each(|part| packer.push(part, &mut rows, &mut |_| ()))?;
        Ok((rows.into(), packer.finish()?))
    }
}

impl Stream {
    /// The next message, which is empty at the end of the stream.
    fn next_message(&mut self) -> Option<Bytes> {
        (self.rest.try_get_u32_le().ok()? == MARKER).then_some(())?;
        let bytes = self.rest.try_get_u32_le().ok()? as usize;
        self.allowed_bytes = self.allowed_bytes.checked_sub(bytes)?;
        self.take(bytes)
    }

    fn take(&mut self, bytes: usize) -> Option<Bytes> {
        (bytes <= self.rest.len()).then(|| self.rest.split_to(bytes))
    }
}

fn verified(message: &[u8]) -> Option<Message<'_>> {
    let max_apparent_size = MAX_READS_OF_A_BYTE * message.len();
    let options = VerifierOptions { max_apparent_size, ..VerifierOptions::default() };
    let message = root_as_message_with_opts(&options, message).ok()?;
    (message.version() == MetadataVersion::V5).then_some(message)
}

fn schema(message: Message) -> Option<Schema> {
    let schema = message.header_as_schema()?;
    (schema.endianness() == Endianness::Little && message.bodyLength() == 0).then_some(())?;
    let field = |field: arrow_ipc::Field| {
        let is_flat = field.children().is_none_or(|children| children.is_empty());
        (is_flat && field.dictionary().is_none()).then_some(())?;
        Some(Field::new(field.name()?, number_type(field)?, true))
    };
    Some(Schema::new(schema.fields()?.iter().map(field).collect::<Option<Vec<_>>>()?))
}

fn number_type(field: arrow_ipc::Field) -> Option<DataType> {
    let float = field.type_as_floating_point().map(|it| it.precision());
    let integer = field.type_as_int().map(|it| (it.is_signed(), it.bitWidth()));
    Some(match (float, integer) {
        (Some(Precision::SINGLE), _) => DataType::Float32,
        (Some(Precision::DOUBLE), _) => DataType::Float64,
        (_, Some((true, 8))) => DataType::Int8,
        (_, Some((true, 16))) => DataType::Int16,
        (_, Some((true, 32))) => DataType::Int32,
        (_, Some((true, 64))) => DataType::Int64,
        (_, Some((false, 8))) => DataType::UInt8,
        (_, Some((false, 16))) => DataType::UInt16,
        (_, Some((false, 32))) => DataType::UInt32,
        (_, Some((false, 64))) => DataType::UInt64,
        _ => return None,
    })
}

/// Each column has two buffers in `body`: its nulls, and then its values.
fn part(schema: &SchemaRef, message: Message, body: &Bytes) -> Option<RecordBatch> {
    let batch = message.header_as_record_batch()?;
    let (fields, nodes, buffers) = (schema.fields(), batch.nodes()?, batch.buffers()?);
    let is_plain = batch.compression().is_none()
        && batch.variadicBufferCounts().is_none_or(|counts| counts.is_empty())
        && (nodes.len(), buffers.len()) == (fields.len(), 2 * fields.len())
        && nodes.iter().all(|node| (node.length(), node.null_count()) == (batch.length(), 0));
    let rows = usize::try_from(batch.length()).ok().filter(|_| is_plain)?;
    let values = |(field, buffer): (&Arc<Field>, &arrow_ipc::Buffer)| {
        let start = usize::try_from(buffer.offset()).ok()?;
        let end = start.checked_add(usize::try_from(buffer.length()).ok()?)?;
        column(field.data_type(), rows, (end <= body.len()).then(|| body.slice(start..end))?)
    };
    let columns = fields.iter().zip(buffers.iter().skip(1).step_by(2)).map(values);
    RecordBatch::try_new(schema.clone(), columns.collect::<Option<_>>()?).ok()
}

fn column(number_type: &DataType, rows: usize, values: Bytes) -> Option<ArrayRef> {
    match number_type {
        DataType::Float32 => numbers::<Float32Type>(rows, values),
        DataType::Float64 => numbers::<Float64Type>(rows, values),
        DataType::Int8 => numbers::<Int8Type>(rows, values),
        DataType::Int16 => numbers::<Int16Type>(rows, values),
        DataType::Int32 => numbers::<Int32Type>(rows, values),
        DataType::Int64 => numbers::<Int64Type>(rows, values),
        DataType::UInt8 => numbers::<UInt8Type>(rows, values),
        DataType::UInt16 => numbers::<UInt16Type>(rows, values),
        DataType::UInt32 => numbers::<UInt32Type>(rows, values),
        DataType::UInt64 => numbers::<UInt64Type>(rows, values),
        _ => None,
    }
}

/// The first `rows` numbers of `values`, if it has so many and they are aligned.
fn numbers<T: ArrowPrimitiveType>(rows: usize, values: Bytes) -> Option<ArrayRef> {
    let bytes = rows.checked_mul(size_of::<T::Native>()).filter(|&it| it <= values.len())?;
    let values = values.slice(..bytes);
    values.as_ptr().cast::<T::Native>().is_aligned().then_some(())?;
    Some(Arc::new(PrimitiveArray::<T>::new(Buffer::from(values).into(), None)))
}
