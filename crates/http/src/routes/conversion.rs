//! Fills a piece of a fork that has other fields than its parent, from the parent's commit.

use std::collections::HashMap;

use bytes::Bytes;
use stratus_grid::{Region, Schema};
use stratus_protocol::Iteration;

use super::commits;
use crate::Shared;
use crate::caller::Caller;
use crate::error::{Kind, Result};
use crate::offload::offload;
use crate::path_simulation::PathSimulation;

/// The cells of `region` of `fork`. Its own fields come from `added`, which has a record of them for
/// each cell, or one for all.
pub(super) async fn converted(
    server: &Shared,
    caller: &Caller,
    (parent, iteration): (PathSimulation, Iteration),
    (fork, region): (&PathSimulation, Region),
    added: Bytes,
) -> Result<Bytes> {
    let (old, new) = (parent.definition.clone(), fork.definition.clone());
    if old.grid != new.grid {
        return Err(Kind::Invalid.with_message(format!("{:?} has another grid", parent.name)));
    }
    let cells = commits::whole_cells(server, caller, &parent, iteration, region).await?;
    let mut share = server.uploads.reserve(caller, 0).await?;
    server.uploads.grow(&mut share, region.volume() * new.cell_bytes())?;
    let convert = move || convert((&old.model.state, &cells), &new.model.state, &added);
    Ok(share.attach(offload(convert).await?))
}

/// Consecutive bytes of a new cell, and where they are in an old cell or in an added record.
struct Run {
    is_added: bool,
    offset: usize,
    bytes: usize,
}

fn convert((old, cells): (&Schema, &[u8]), new: &Schema, added: &[u8]) -> Result<Bytes> {
    let kept = old.offsets().map(|(field, offset)| ((&field.name, field.dtype), offset));
    let (kept, mut runs, mut added_bytes) =
        (HashMap::<_, _>::from_iter(kept), Vec::<Run>::new(), 0);
    for field in &new.0 {
        let (found, bytes) = (kept.get(&(&field.name, field.dtype)), field.dtype.bytes());
        let (is_added, offset) = (found.is_none(), found.copied().unwrap_or(added_bytes));
        added_bytes += if is_added { bytes } else { 0 };
        match runs.last_mut() {
            Some(run) if (run.is_added, run.offset + run.bytes) == (is_added, offset) => {
                run.bytes += bytes
            }
            _ => runs.push(Run { is_added, offset, bytes }),
        }
    }
    let count = cells.len() / old.bytes();
    let stride = match added.len() {
        sent if sent == added_bytes => 0,
        sent if sent == count * added_bytes => added_bytes,
        sent => {
            let why = format!(
                "the new fields take {added_bytes} bytes in each of {count} cells, not {sent}"
            );
            return Err(Kind::Invalid.with_message(why));
        }
    };
    let mut made = Vec::with_capacity(count * new.bytes());
    for (number, cell) in cells.chunks_exact(old.bytes()).enumerate() {
        for run in &runs {
            let record = if run.is_added { &added[number * stride..] } else { cell };
            made.extend_from_slice(&record[run.offset..][..run.bytes]);
        }
    }
    Ok(made.into())
}
