//! The proof that a node gives a client before the client sends its token.
//!
//! Anybody can listen on the port of a stopped node. Only the cluster knows a token's hash, so a
//! node proves itself by signing the client's challenge with that hash. Whoever has the port could
//! pass the challenge on to a running node, so the node also signs where it listens.

use std::net::{Ipv6Addr, SocketAddr};
use std::time::Instant;

use aws_lc_rs::hmac;
use axum::Json;
use axum::extract::State;
use axum::http::{HeaderName, HeaderValue};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::Deserialize;
use serde_json::json;

use super::HttpResult;
use crate::access::{STRANGERS_WAIT, unknown_token};
use crate::caller::Hash;
use crate::error::{Kind, Result};
use crate::extract::Query;
use crate::{Identity, Server, Shared};

/// Lets a client tell a refusal by its own cluster from a refusal by another.
const CLUSTER_HEADER: HeaderName = HeaderName::from_static("stratus-cluster");

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Challenge {
    /// The first eight bytes of the token's hash, as a big-endian number.
    key: u64,
    nonce: String,
    /// The address that the client is connected to.
    dialled: SocketAddr,
}

pub(super) async fn prove(
    State(server): State<Shared>,
    Query(challenge): Query<Challenge>,
) -> Response {
    let cluster = [(CLUSTER_HEADER, HeaderValue::from(server.identity.cluster))];
    (cluster, answer(&server, challenge).await).into_response()
}

async fn answer(server: &Server, Challenge { key, nonce, dialled }: Challenge) -> HttpResult {
    server.cluster.check_ready()?;
    let hash = find_hash(server, key).await?;
    let Identity { address, folder, .. } = &server.identity;
    if dialled != *address && is_a_members_plain_address(server, dialled).await? {
        let message = format!("{dialled} is another node's address, and not this node's");
        return Err(Kind::Forbidden.with_message(message));
    }
    let signed = format!("{nonce} {dialled} {address} {folder}");
    let proof = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &hash), signed.as_bytes());
    let proof = BASE64_URL_SAFE_NO_PAD.encode(proof);
    Ok(Json(json!({"signed": signed, "proof": proof})).into_response())
}

async fn find_hash(server: &Server, key: u64) -> Result<Hash> {
    let (arrived, prefix) = (Instant::now(), key.to_be_bytes());
    if server.admin_hash.starts_with(&prefix) {
        return Ok(server.admin_hash);
    }
    let find = || {
        server.cluster.look(move |ledger| {
            let mut hashes = ledger.tokens.values().map(|token| token.hash);
            hashes.find(|hash| hash.starts_with(&prefix)).ok_or_else(unknown_token)
        })
    };
    if let Ok(hash) = find().await {
        return Ok(hash);
    }
    tokio::time::sleep(STRANGERS_WAIT).await;
    server.cluster.sync(arrived).await?;
    find().await
}

/// Whether some member serves plain HTTP at `address`. If so, no tunnel can be listening there.
async fn is_a_members_plain_address(server: &Server, address: SocketAddr) -> Result<bool> {
    let mut urls =
        vec![format!("http://{address}"), format!("http://localhost:{}", address.port())];
    if address.ip() == Ipv6Addr::LOCALHOST {
        // A client that was given `localhost` comes here if nothing listens at 127.0.0.1.
        urls.push(format!("http://127.0.0.1:{}", address.port()));
    }
    server.cluster.look(move |it| Ok(it.members.iter().any(|node| urls.contains(&node.url)))).await
}
