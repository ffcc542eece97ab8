//! The proof that a node gives a client before the client sends its token.
//!
//! Anybody can listen on the port of a stopped node. Only the cluster knows a token's hash, so a
//! node proves itself by signing the client's challenge with that hash. Whoever has the port could
//! pass the challenge on to a running node, or to the same node once it has restarted. So the node
//! also signs both ends of the connection on which it was asked.
//!
//! A challenge is a request for `/v1/whoami` that the token has signed, in place of one that carries
//! the token. So it needs a token, and is answered for as long as that route is.

use std::net::{Ipv6Addr, SocketAddr};

use aws_lc_rs::hmac;
use axum::extract::{FromRequestParts, Request, State};
use axum::http::{HeaderName, HeaderValue, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::Deserialize;
use serde_json::json;

use super::HttpResult;
use crate::access::{find_hash, unknown_token};
use crate::connections::Connection;
use crate::error::{Kind, Result};
use crate::extract::Query;
use crate::{Identity, Server, Shared};

/// Lets a client tell a refusal by its own cluster from a refusal by another.
const CLUSTER_HEADER: HeaderName = HeaderName::from_static("stratus-cluster");

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Challenge {
    /// The first eight bytes of the token's hash, as a big-endian number.
    key: u64,
    nonce: String,
    /// The address that the client is connected to.
    dialled: SocketAddr,
    /// The signature of `challenge-NONCE-DIALLED`, which has no space and so is no proof.
    signature: String,
}

/// Answers a request that has a query and no token as a challenge, and passes any other on.
pub(super) async fn answer_challenges(
    State(server): State<Shared>,
    Extension(connection): Extension<Connection>,
    request: Request,
    next: Next,
) -> Response {
    if request.uri().query().is_none() || request.headers().contains_key(header::AUTHORIZATION) {
        return next.run(request).await;
    }
    let arrival = server.refusals.arrive(&request);
    let (mut parts, _) = request.into_parts();
    let answer = match Query::from_request_parts(&mut parts, &server).await {
        Ok(Query(challenge)) => answer(&server, &connection, challenge).await,
        Err(_) => Err(Kind::Unauthenticated.with_message("send a token, or a whole challenge")),
    };
    let cluster = [(CLUSTER_HEADER, HeaderValue::from(server.identity.cluster))];
    let response = (cluster, answer).into_response();
    // A client whose token is wrong gets no further than this.
    match response.status().is_client_error() {
        true => arrival.refuse(response.status()),
        false => drop(arrival.admit()),
    }
    response
}

async fn answer(
    server: &Server,
    connection: &Connection,
    Challenge { key, nonce, dialled, signature }: Challenge,
) -> HttpResult {
    // With spaces in it, a nonce could pose as the facts that follow it.
    if nonce.is_empty() || !nonce.bytes().all(|letter| letter.is_ascii_graphic()) {
        return Err(Kind::Invalid.with_message("a nonce is one word of ASCII"));
    }
    let signer = hmac::Key::new(hmac::HMAC_SHA256, &find_hash(server, key).await?);
    let signature = BASE64_URL_SAFE_NO_PAD.decode(signature).unwrap_or_default();
    hmac::verify(&signer, format!("challenge-{nonce}-{dialled}").as_bytes(), &signature)
        .map_err(|_| unknown_token())?;
    let Identity { address, folder, .. } = &server.identity;
    if dialled != *address && is_a_members_plain_address(server, dialled).await? {
        let message = format!("{dialled} is another node's address, and not this node's");
        return Err(Kind::Forbidden.with_message(message));
    }
    let (client, account) = (connection.client, connection.account());
    let account = account.map_or("-".into(), |id| id.to_string());
    let sign = |text: &str| BASE64_URL_SAFE_NO_PAD.encode(hmac::sign(&signer, text.as_bytes()));
    // Whoever overhears a challenge can repeat it, so the folder is only given as a signature.
    let folder = sign(&format!("folder-{folder}"));
    let signed = format!("{nonce} {dialled} {address} {folder} {client} {account}");
    let proof = sign(&signed);
    Ok(Json(json!({"signed": signed, "proof": proof})).into_response())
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
