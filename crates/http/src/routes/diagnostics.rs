//! The diagnostics of a batch or of any table, as an Arrow table in the same row order.

use std::sync::Arc;

use arrow_array::types::{Float32Type, Float64Type, Int32Type, Int64Type};
use arrow_array::{ArrayRef, ArrowPrimitiveType, PrimitiveArray, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::ArrowError;
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::Deserialize;
use stratus_grid::{Dtype, Schema};
use stratus_protocol::ledger::{Diagnosed, Side};
use stratus_protocol::{Iteration, Request, Response};

use super::{HttpResult, commits, inputs};
use crate::Shared;
use crate::batch::InvalidRows;
use crate::caller::Caller;
use crate::extract::{Path, Query};
use crate::offload::offload;
use crate::path_simulation::{PathSimulation, Readable};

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
    let mut upload = inputs::receive_batch(&server, &caller, &found, body).await?;
    inputs::await_turn(&server, &caller, &found, &upload.parts).await?;
    let (rows, _) =
        inputs::decode(&server, &caller, &found, InvalidRows::Drop, &mut upload).await?;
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
    let (sim, definition) = (found.id, found.definition.clone());
    let bytes = of.rows(&definition) * definition.model.diagnosis_bytes();
    let share = commits::admit_read(&server, &caller, &found, on.commit(iteration), bytes).await?;
    let request = Request::Diagnose { sim, of, iteration, on };
    let records = commits::ask_for_cells(&server, &caller, &request).await?;
    // The task has the permit, because it goes on if the client hangs up.
    let body = offload(move || {
        let table = encode(&definition.model.diagnostics, &records).expect("the columns match");
        Ok(share.attach(table.into()))
    })
    .await?;
    Ok(([(CONTENT_TYPE, "application/vnd.apache.arrow.stream")], body).into_response())
}

/// Each record has the values of `schema`, and then a byte for each that says whether it is given.
fn encode(schema: &Schema, records: &[u8]) -> Result<Vec<u8>, ArrowError> {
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
    let table = RecordBatch::try_from_iter_with_nullable(columns)?;
    let mut writer = StreamWriter::try_new(Vec::new(), &table.schema())?;
    writer.write(&table)?;
    writer.into_inner()
}

fn column<'a, T: ArrowPrimitiveType, const N: usize>(
    values: impl Iterator<Item = Option<&'a [u8]>>,
    parse: fn([u8; N]) -> T::Native,
) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::from_iter(values.map(|it| it?.first_chunk().copied().map(parse))))
}
