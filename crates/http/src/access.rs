//! Who is asking, and whether their role allows it.

use std::time::{Duration, Instant};

use aws_lc_rs::digest::{SHA256, digest};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, header};
use axum::middleware::Next;
use axum::response::Response;
use stratus_protocol::ledger::Role;

use crate::error::{Kind, Result};
use crate::{Server, Shared};

/// The longest that a node which is cut off lets a revoked token go on reading cells.
const REVOCATION_LAG: Duration = Duration::from_secs(5);
/// An unknown token may be newer than this node's ledger. Waiting this long before finding out
/// bounds how many entries strangers can add to the log.
const STRANGERS_WAIT: Duration = Duration::from_millis(250);

pub(crate) type Hash = [u8; 32];

/// How fresh a ledger must be to vouch for a token.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Freshness {
    /// Any. Whoever is on call must see the cluster even when it has no leader.
    Any,
    /// Within [`REVOCATION_LAG`], for requests that are too many to log.
    Recent,
    /// As of the request.
    Now,
}

/// The holder of a valid token.
#[derive(Clone, Debug)]
pub(crate) struct Caller {
    pub name: String,
    pub role: Role,
    /// When the request began.
    pub arrived: Instant,
}

impl Caller {
    pub fn user(&self) -> &str {
        self.name.split_once(':').map_or(&self.name, |(user, _)| user)
    }

    pub fn is_admin(&self) -> bool {
        self.role == Role::Admin
    }

    pub fn may_change(&self, owner: &str) -> bool {
        self.is_admin() || self.user() == owner
    }

    pub fn may_read(&self, owner: &str, readers: &[String]) -> bool {
        self.may_change(owner) || readers.iter().any(|user| user == "*" || user == self.user())
    }
}

/// Secrets are only ever compared by hash, so the time of a comparison tells nothing of them.
pub(crate) fn hash(secret: &str) -> Hash {
    digest(&SHA256, secret.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// Lets a request through, with its [`Caller`], if its token has at least `role`.
pub(crate) async fn guard(
    State((server, role, freshness)): State<(Shared, Role, Freshness)>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let caller = identify(&server, hash(bearer(request.headers())?), freshness).await?;
    if caller.role < role {
        let needed = format!("{role:?}").to_lowercase();
        let message = format!("this needs the {needed} role, which {:?} lacks", caller.name);
        return Err(Kind::Forbidden.says(message));
    }
    let (token, method, uri) =
        (caller.name.clone(), request.method().clone(), request.uri().clone());
    request.extensions_mut().insert(caller);
    let response = next.run(request).await;
    let (path, status) = (uri.path(), response.status().as_u16());
    let is_bulk = ["/batches/", "/pieces/", "/iterations/"].iter().any(|part| path.contains(part))
        || method == Method::POST && path.ends_with("/release");
    if method == Method::GET || is_bulk {
        tracing::debug!(token, %method, path, status, "request");
    } else {
        tracing::info!(token, %method, path, status, "request");
    }
    Ok(response)
}

fn bearer(headers: &HeaderMap) -> Result<&str> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, secret)) if scheme.eq_ignore_ascii_case("bearer") => Ok(secret.trim()),
        _ => Err(Kind::Unauthenticated.says("send a token, as 'Authorization: Bearer SECRET'")),
    }
}

async fn identify(server: &Server, hash: Hash, freshness: Freshness) -> Result<Caller> {
    let (cluster, arrived) = (&server.cluster, Instant::now());
    cluster.check_ready()?;
    if hash == server.admin_hash {
        return Ok(Caller { name: "admin".into(), role: Role::Admin, arrived });
    }
    let holder = || {
        cluster.look(move |ledger| {
            let found = ledger.tokens.iter().find(|(_, t)| t.hash == hash && !t.revoked);
            Ok(found.map(|(name, token)| Caller { name: name.clone(), role: token.role, arrived }))
        })
    };
    match (holder().await?, freshness) {
        (Some(caller), Freshness::Any) => return Ok(caller),
        (Some(_), Freshness::Recent) => {
            cluster.sync(arrived.checked_sub(REVOCATION_LAG).unwrap_or(arrived)).await?;
        }
        (Some(_), Freshness::Now) => cluster.sync(arrived).await?,
        (None, _) => {
            tokio::time::sleep(STRANGERS_WAIT).await;
            cluster.sync(arrived).await?;
        }
    }
    let message = "the token is unknown or revoked; ask an administrator for a new one";
    holder().await?.ok_or_else(|| Kind::Unauthenticated.says(message))
}
