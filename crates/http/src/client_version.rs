//! The `Stratus-Client` header, with which the Python client states its version.
//!
//! Versions differ in the ids that they make for batches, so two of them could count the same rows
//! twice. Other programs choose their own ids, and need not state a version.
//!
//! The refusal is neither 400 nor 409, for which the cycling service of earlier releases rejects
//! the file that it is sending.

use axum::http::{HeaderMap, header};

use crate::error::{Kind, Result};

const HEADER: &str = "stratus-client";
/// The oldest version that a node serves.
const MIN_VERSION: u32 = 3;
/// The oldest Python client that a node serves. Earlier ones need fields that the status lacks.
const MIN_PYTHON_VERSION: u32 = 5;
/// The oldest version whose ids for tables, which have this prefix, are today's. This refuses an
/// older one even if a proxy has dropped its agent.
const TABLE_IDS: (u32, &str) = (5, "rows-");
/// Version 2 states itself by this agent. Version 1, of Stratus 0.2.0, states nothing.
const AGENT_OF_VERSION_2: &str = "stratus-python";
const HASH_DIGITS: usize = 32;

/// Refuses any request of a client that states an old version.
pub(crate) fn check(headers: &HeaderMap) -> Result<()> {
    let agent = headers.get(header::USER_AGENT).map(|it| it.as_bytes());
    let is_python = agent.is_some_and(|it| it.starts_with(AGENT_OF_VERSION_2.as_bytes()));
    let oldest = if is_python { MIN_PYTHON_VERSION } else { MIN_VERSION };
    match stated(headers)? {
        Some(version) if version < oldest => Err(Kind::OldClient.with_message(
            "this client is too old for the cluster; upgrade the client to the nodes' release",
        )),
        _ => Ok(()),
    }
}

/// Refuses a batch with no version, if its path is one that version 1 makes: the simulation's id,
/// and a hash or `file#row`. Also refuses the id that an older version makes for a table.
pub(crate) fn check_batch(headers: &HeaderMap, simulation: &str, id: &str) -> Result<()> {
    let hash = id.strip_prefix(TABLE_IDS.1).and_then(|rest| rest.split('-').next());
    if hash.is_some_and(is_hash) && stated(headers)?.is_some_and(|it| it < TABLE_IDS.0) {
        return Err(Kind::OldClient.with_message(
            "this client gives tables other ids than the cluster's release, and could count rows \
             twice; upgrade the client, or give the batch an id",
        ));
    }
    let is_part = id.rsplit_once('#').is_some_and(|(_, row)| row.parse::<u64>().is_ok());
    if simulation.starts_with('~') && (is_hash(id) || is_part) && stated(headers)?.is_none() {
        return Err(Kind::OldClient.with_message(format!(
            "the client of Stratus 0.2.0 makes ids such as {id:?}, and could count rows twice; \
             upgrade the client. Any other program can send 'Stratus-Client: {MIN_VERSION}'"
        )));
    }
    Ok(())
}

fn is_hash(text: &str) -> bool {
    text.len() == HASH_DIGITS && text.bytes().all(|it| it.is_ascii_hexdigit())
}

fn stated(headers: &HeaderMap) -> Result<Option<u32>> {
    let Some(value) = headers.get(HEADER) else {
        return Ok(headers
            .get(header::USER_AGENT)
            .filter(|&it| it == AGENT_OF_VERSION_2)
            .map(|_| 2));
    };
    let version = value.to_str().ok().and_then(|text| text.parse().ok());
    let form = || format!("the header is 'Stratus-Client: {MIN_VERSION}'; see docs/http.md");
    version.map(Some).ok_or_else(|| Kind::Invalid.with_message(form()))
}
