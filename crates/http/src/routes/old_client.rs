//! Refuses a batch that the Python client of 0.2.0 could count a second time.
//!
//! That client gives other default ids than the present one: to a table with no id, and to the
//! batches of a large file.

use std::collections::HashMap;
use std::sync::Mutex;

use aws_lc_rs::digest::{Context, SHA256};
use axum::http::{HeaderMap, header};
use bytes::Bytes;
use stratus_protocol::ledger::Rivals;
use stratus_protocol::{Request, SimId};

use super::history::batches;
use crate::Shared;
use crate::caller::Caller;
use crate::error::{Kind, Result};
use crate::offload::offload;

/// How the present client's default ids begin.
const DEFAULT_PREFIX: &str = "rows-";
const HASH_DIGITS: usize = 32;
const MAX_SIMULATIONS: usize = 4096;

/// For each simulation, a number of its first batches that have no default id of the present kind.
#[derive(Default)]
pub(crate) struct Searched(Mutex<HashMap<SimId, u64>>);

impl Searched {
    fn get(&self, sim: SimId) -> u64 {
        self.0.lock().expect("no holder panics").get(&sim).copied().unwrap_or(0)
    }

    fn set(&self, sim: SimId, batches: u64) {
        let mut searched = self.0.lock().expect("no holder panics");
        if searched.len() >= MAX_SIMULATIONS {
            searched.clear();
        }
        searched.insert(sim, batches);
    }
}

/// That client names neither itself nor its body's type, and addresses a simulation by its id.
/// Behind a proxy that adds an agent, it is still known by the encoding that it accepts.
pub(super) fn is_sender(headers: &HeaderMap, simulation: &str) -> bool {
    let is_another = headers.contains_key(header::USER_AGENT)
        && headers.get(header::ACCEPT_ENCODING).is_none_or(|it| it != "identity");
    !is_another && !headers.contains_key(header::CONTENT_TYPE) && simulation.starts_with('~')
}

/// Refuses a new batch with a default id, if the simulation may have its rows under another.
/// Otherwise returns its rivals, which may be on their way.
pub(super) async fn check(
    server: &Shared,
    caller: &Caller,
    sim: SimId,
    id: &str,
    body: &[Bytes],
) -> Result<Option<Rivals>> {
    let part = part_of_file(id);
    if part.is_none() && !is_hash_of(id, body).await? {
        return Ok(None);
    }
    server.cluster.sync(caller.arrived).await?;
    let rivals = match part {
        // The present client sends a batch with a file's name before any other part of that file.
        Some((file, row)) => (!has(server, sim, file).await?
            && !has_row(server, sim, file, row).await?)
            .then(|| Rivals::Id(file.to_owned())),
        None => (count_without_default_id(server, sim).await?)
            .map(|from_sequence| Rivals::Prefix { prefix: DEFAULT_PREFIX.into(), from_sequence }),
    };
    if rivals.is_some() || has(server, sim, id).await? {
        return Ok(rivals);
    }
    Err(Kind::Conflict.with_message(format!(
        "the batch {id:?} has an id that the client of Stratus 0.2.0 made, and the simulation may \
         have its rows under another id. Upgrade the client and send it again. Any other program \
         can avoid this check with a Content-Type header"
    )))
}

/// The file and the first row of an id `file#row`.
fn part_of_file(id: &str) -> Option<(&str, u64)> {
    let (file, row) = id.rsplit_once('#').filter(|(file, _)| !file.is_empty())?;
    Some((file, row.parse().ok()?))
}

async fn is_hash_of(id: &str, body: &[Bytes]) -> Result<bool> {
    let Some(given) = u128::from_str_radix(id, 16).ok().filter(|_| id.len() == HASH_DIGITS) else {
        return Ok(false);
    };
    let body = body.to_vec();
    offload(move || {
        let mut hash = Context::new(&SHA256);
        body.iter().for_each(|part| hash.update(part));
        Ok(hash.finish().as_ref().starts_with(&given.to_be_bytes()))
    })
    .await
}

async fn has(server: &Shared, sim: SimId, id: &str) -> Result<bool> {
    match server.cluster.ask(Request::FindBatch { sim, id: id.to_owned() }).await {
        Err(error) if error.kind == Kind::NotFound => Ok(false),
        found => found.map(|_| true),
    }
}

/// Whether a batch has this row of a Parquet file. That client may divide a file in two ways.
async fn has_row(server: &Shared, sim: SimId, file: &str, row: u64) -> Result<bool> {
    let mut next = (file.ends_with(".parquet") || file.ends_with(".pq")).then_some(0);
    while let Some(from) = next {
        let page = batches(server, sim, from, u64::MAX).await?;
        let mut parts =
            page.items.iter().filter_map(|(id, ack)| Some((part_of_file(id)?, ack.rows)));
        if parts
            .any(|((name, first), rows)| name == file && first <= row && row - first < rows.into())
        {
            return Ok(true);
        }
        next = page.next;
    }
    Ok(false)
}

/// The number of batches, or `None` if one has a default id of the present kind.
async fn count_without_default_id(server: &Shared, sim: SimId) -> Result<Option<u64>> {
    let mut searched = server.searched.get(sim);
    let mut next = Some(searched);
    while let Some(from) = next {
        let page = batches(server, sim, from, u64::MAX).await?;
        if page.items.iter().any(|(id, _)| is_default(id)) {
            return Ok(None);
        }
        if let Some((_, last)) = page.items.last() {
            searched = last.sequence + 1;
            server.searched.set(sim, searched);
        }
        next = page.next;
    }
    Ok(Some(searched))
}

fn is_default(id: &str) -> bool {
    id.strip_prefix(DEFAULT_PREFIX).is_some_and(|hash| hash.len() == HASH_DIGITS)
}
