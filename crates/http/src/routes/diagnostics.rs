//! The diagnostics of a batch or of any table, as an Arrow table in the same row order.

use std::io;
use std::sync::Arc;

use arrow_array::types::{Float32Type, Float64Type, Int32Type, Int64Type};
use arrow_array::{ArrayRef, ArrowPrimitiveType, PrimitiveArray, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures_util::{Stream, stream};
use serde::Deserialize;
use stratus_grid::{Dtype, Origin, Schema};
use stratus_protocol::ledger::{Diagnosed, Side};
use stratus_protocol::{Iteration, Request, Response};

use super::{HttpResult, commits, inputs};
use crate::Shared;
use crate::batch::{InvalidRows, MAX_BATCH_BYTES};
use crate::caller::Caller;
use crate::error::Result;
use crate::extract::{Path, Query};
use crate::offload::offload;
use crate::path_simulation::{PathSimulation, Readable};

/// The records that are encoded at once. No permit covers the copy.
const CHUNK_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Selection {
    iteration: Option<Iteration>,
    #[serde(default)]
    on: Side,
}

pub(super) async fn of_batch(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Readable(found): Readable,
    Path((_, id)): Path<(String, String)>,
    Query(selection): Query<Selection>,
) -> HttpResult {
    inputs::check_batch_id(&id)?;
    server.cluster.sync(caller.arrived).await?;
    let request = Request::FindBatch { sim: found.id, id };
    let Response::Ack(batch) = server.cluster.ask_for(&caller, request).await? else {
        unreachable!("a batch was asked for")
    };
    respond(server, caller, found, Diagnosed::Batch(batch), selection).await
}

/// Rows that a batch could not have get no diagnostics.
pub(super) async fn of_table(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Readable(found): Readable,
    Query(selection): Query<Selection>,
    body: Body,
) -> HttpResult {
    let upload = inputs::receive_input(&server, &caller, &found, body, MAX_BATCH_BYTES).await?;
    inputs::await_turn(&server, &caller, &found, &upload.parts).await?;
    let (rows, ..) = inputs::decode(&server, &caller, &found, InvalidRows::Drop, upload).await?;
    server.cluster.sync(caller.arrived).await?;
    respond(server, caller, found, Diagnosed::Table(rows), selection).await
}

async fn respond(
    server: Shared,
    caller: Caller,
    found: PathSimulation,
    of: Diagnosed,
    Selection { iteration, on }: Selection,
) -> HttpResult {
    let asked = of.clone();
    let chosen = server.cluster.look(move |ledger| {
        let sim = ledger.diagnoser(ledger.newest_of(found.id)?, &asked, iteration);
        Ok((PathSimulation::of(sim), sim.diagnosed(&asked, iteration, on)?.0))
    });
    let (found, iteration) = chosen.await?;
    found.read_again(&server, &caller).await?;
    let id = found.id;
    let pages = Pages { server: server.clone(), caller, found, of, iteration, on, next_row: 0 };
    let body = Body::from_stream(Answer::begin(pages).await?.into_stream());
    let table = ([(CONTENT_TYPE, "application/vnd.apache.arrow.stream")], body).into_response();
    commits::with_doubt(&server, id, on.commit(iteration), table).await
}

/// Computes the diagnoses a page at a time, since they can be many times as large as their rows.
struct Pages {
    server: Shared,
    caller: Caller,
    found: PathSimulation,
    of: Diagnosed,
    iteration: Iteration,
    on: Side,
    next_row: usize,
}

impl Pages {
    fn record_bytes(&self) -> usize {
        self.found.definition.model.diagnosis_bytes() - Origin::BYTES
    }

    fn has_more(&self) -> bool {
        self.next_row < self.of.rows(&self.found.definition)
    }

    /// The next page's records, which hold the permit for their memory.
    async fn next(&mut self) -> Result<Bytes> {
        let Pages { ref server, ref caller, ref found, iteration, on, next_row, .. } = *self;
        let most = (server.headroom.answer_bytes() / self.record_bytes()).max(1);
        let rows = next_row..self.of.rows(&found.definition).min(next_row + most);
        let bytes = rows.len() * self.record_bytes();
        self.next_row = rows.end;
        let request = Request::Diagnose { sim: found.id, of: self.of.clone(), rows, iteration, on };
        commits::compute(server, caller, found, on.commit(iteration), (&request, bytes)).await
    }
}

/// An Arrow stream that is encoded as fast as its client reads it.
struct Answer {
    pages: Pages,
    /// What is left of the present page.
    records: Bytes,
    writer: StreamWriter<Vec<u8>>,
}

impl Answer {
    async fn begin(mut pages: Pages) -> Result<Answer> {
        let records = pages.next().await?;
        let schema = record_batch(&pages.found.definition.model.diagnostics, &[]).schema();
        let writer = StreamWriter::try_new(Vec::new(), &schema).expect("a list takes any bytes");
        Ok(Answer { pages, records, writer })
    }

    /// An error in a later page breaks the connection, so no client takes a part for the whole.
    fn into_stream(self) -> impl Stream<Item = io::Result<Vec<u8>>> {
        stream::try_unfold(Some(self), async |answer: Option<Answer>| match answer {
            Some(it) => it.advance().await.map(Some).map_err(|it| io::Error::other(it.message)),
            None => Ok(None),
        })
    }

    /// The next bytes to send, and the rest of the answer.
    async fn advance(mut self) -> Result<(Vec<u8>, Option<Answer>)> {
        if self.records.is_empty() && self.pages.has_more() {
            self.records = self.pages.next().await?;
        }
        offload(move || Ok(self.encode_some())).await
    }

    fn encode_some(mut self) -> (Vec<u8>, Option<Answer>) {
        let (page, width) = (std::mem::take(&mut self.records), self.pages.record_bytes());
        let (now, later) = page.split_at(page.len().min(CHUNK_BYTES.next_multiple_of(width)));
        if !later.is_empty() {
            self.records = page.slice_ref(later);
        }
        let batch = record_batch(&self.pages.found.definition.model.diagnostics, now);
        self.writer.write(&batch).expect("the batch has the stream's schema");
        let has_more = !later.is_empty() || self.pages.has_more();
        if !has_more {
            self.writer.finish().expect("the stream is open");
        }
        (std::mem::take(self.writer.get_mut()), has_more.then_some(self))
    }
}

/// Each record has the values of `schema`, and then a byte for each that says whether it is given.
fn record_batch(schema: &Schema, records: &[u8]) -> RecordBatch {
    let (value_bytes, count) = (schema.bytes(), schema.0.len());
    let columns = schema.offsets().enumerate().map(|(number, (field, offset))| {
        let records = records.chunks_exact(value_bytes + count);
        let values = records.map(|it| (it[value_bytes + number] != 0).then(|| &it[offset..]));
        let column = match field.dtype {
            Dtype::F4 => column::<Float32Type, _>(values, f32::from_le_bytes),
            Dtype::F8 => column::<Float64Type, _>(values, f64::from_le_bytes),
            Dtype::I4 => column::<Int32Type, _>(values, i32::from_le_bytes),
            Dtype::I8 => column::<Int64Type, _>(values, i64::from_le_bytes),
        };
        (&field.name, column, true)
    });
    RecordBatch::try_from_iter_with_nullable(columns).expect("the columns have one length")
}

fn column<'a, T: ArrowPrimitiveType, const N: usize>(
    values: impl Iterator<Item = Option<&'a [u8]>>,
    parse: fn([u8; N]) -> T::Native,
) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::from_iter(values.map(|it| it?.first_chunk().copied().map(parse))))
}
