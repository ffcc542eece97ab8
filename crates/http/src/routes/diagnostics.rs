//! A batch's diagnostics, as an Arrow table in the batch's row order.

use std::sync::Arc;

use arrow_array::types::{Float32Type, Float64Type, Int32Type, Int64Type};
use arrow_array::{ArrayRef, ArrowPrimitiveType, PrimitiveArray, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::ArrowError;
use axum::Extension;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::Deserialize;
use stratus_grid::{Dtype, Schema};
use stratus_protocol::{Iteration, Request, Response};

use super::{HttpResult, commits, inputs};
use crate::Shared;
use crate::caller::Caller;
use crate::extract::{Path, Query};
use crate::offload::offload;
use crate::path_simulation::Readable;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Selection {
    iteration: Option<Iteration>,
}

pub(super) async fn table(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Readable(found): Readable,
    Path((_, id)): Path<(String, String)>,
    Query(Selection { iteration }): Query<Selection>,
) -> HttpResult {
    inputs::check_batch_id(&id)?;
    server.cluster.sync(caller.arrived).await?;
    let (sim, definition) = (found.id, found.definition.clone());
    let request = Request::FindBatch { sim, id };
    let Response::Ack(batch) = server.cluster.ask_for(&caller, request).await? else {
        unreachable!("a batch was asked for")
    };
    let chosen =
        server.cluster.look(move |it| Ok(it.simulation(sim)?.diagnosed(&batch, iteration)?));
    let (iteration, _) = chosen.await?;
    let bytes = (batch.rows + batch.dropped) as usize * definition.model.diagnosis_bytes();
    let share = commits::admit_read(&server, &caller, &found, iteration - 1, bytes).await?;
    let request = Request::Diagnose { sim, batch, iteration };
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
