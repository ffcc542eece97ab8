//! Reads a window of the newest commit in one request. A lease is taken only if the read needs one.

use std::hash::{BuildHasher, RandomState};

use axum::http::HeaderValue;
use bytes::Bytes;
use stratus_grid::{Digest, Region, Span};
use stratus_protocol::{Iteration, Reader, Request, Response, SimId};

use super::HttpResult;
use super::commits::{self, Wanted, ask_patiently, binary, piece_bytes};
use crate::Shared;
use crate::caller::Caller;
use crate::error::{Error, Kind, Result};
use crate::pacing::yield_to_forecast;
use crate::path_simulation::PathSimulation;
use crate::room::reserve_window;

/// The holders of a larger window could not all be asked before the next commit.
const MAX_UNLEASED_BYTES: usize = 8 << 20;

type Window = (Iteration, Digest, Bytes);

pub(super) async fn cells(
    server: &Shared,
    caller: &Caller,
    sim: &PathSimulation,
    (region, field, bytes): (Region, Option<Span>, usize),
) -> HttpResult {
    let mut window = None;
    if bytes <= MAX_UNLEASED_BYTES && piece_bytes(server, bytes).is_none() {
        window = unleased(server, caller, sim, (region, field, bytes)).await?;
    }
    let (iteration, digest, cells) = loop {
        match window {
            Some(window) => break window,
            None => window = leased(server, caller, sim, (region, field, bytes)).await?,
        }
    };
    // The caller was checked against a ledger that may be older than this commit.
    sim.read_again(server, caller).await?;
    let mut response = binary(cells);
    let digest = HeaderValue::try_from(digest.to_string()).expect("a digest is hexadecimal");
    response.headers_mut().insert("stratus-iteration", iteration.into());
    response.headers_mut().insert("stratus-digest", digest);
    commits::with_doubt(server, sim.id, iteration, response).await
}

async fn unleased(
    server: &Shared,
    caller: &Caller,
    sim: &PathSimulation,
    (region, field, bytes): (Region, Option<Span>, usize),
) -> Result<Option<Window>> {
    server.answers.check(caller, bytes)?;
    yield_to_forecast(server, caller, sim.definition.priority, bytes).await?;
    let share = reserve_window(server, caller, bytes).await?;
    let request = Request::ReadNewest { sim: sim.id, region, field };
    Ok(match server.cluster.ask_for(caller, request).await {
        Ok(Response::Window { iteration, digest, cells }) => {
            Some((iteration, digest, share.attach(cells)))
        }
        // A read with a lease waits for the memory.
        Err(error) if error.kind != Kind::Busy => return Err(error),
        _ => None,
    })
}

/// `None` if the commit has expired and lost its lease, because other work needed its disk.
async fn leased(
    server: &Shared,
    caller: &Caller,
    sim: &PathSimulation,
    (region, field, bytes): (Region, Option<Span>, usize),
) -> Result<Option<Window>> {
    let reader = Reader(RandomState::new().hash_one(0));
    let _release = Release { server: server.clone(), caller: caller.clone(), sim: sim.id, reader };
    let iteration = commits::lease(server, caller, sim.id, None, Some(reader)).await?;
    let caller = &Caller { reader: Some(reader), ..caller.clone() };
    let read = |if_stored| {
        commits::read(server, caller, sim, Wanted { iteration, region, field, bytes, if_stored })
    };
    let found = async {
        let digest = commits::digest(server, caller, sim.id, iteration).await?;
        // A read without `if_stored` would log a renewal of the lease.
        let (cells, share) = match read(true).await {
            Err(error) if error.kind == Kind::Conflict => read(false).await?,
            found => found?,
        };
        Ok::<_, Error>((iteration, digest, share.attach(cells)))
    };
    match found.await {
        Err(error) if error.kind == Kind::Expired => Ok(None),
        found => found.map(Some),
    }
}

/// Releases a lease in the background when it is dropped, even if the client has hung up.
struct Release {
    server: Shared,
    caller: Caller,
    sim: SimId,
    reader: Reader,
}

impl Drop for Release {
    fn drop(&mut self) {
        let (server, caller) = (self.server.clone(), self.caller.clone());
        let request = Request::Release { sim: self.sim, readers: [self.reader].into() };
        tokio::spawn(async move { ask_patiently(&server, &caller, &request).await.ok() });
    }
}
