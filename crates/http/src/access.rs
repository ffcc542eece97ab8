//! Who is asking, and whether their role allows it.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use aws_lc_rs::digest::{SHA256, digest};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, header};
use axum::middleware::Next;
use axum::response::Response;
use stratus_protocol::ledger::{ADMIN, EVERYONE, Ledger, Limits, Resource, Role, user_of};

use crate::budget::Share;
use crate::connections::Connection;
use crate::error::{Kind, Result};
use crate::subject::Subject;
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
    /// Its user's limits at one node. Administrators, and users who may ask for a priority above
    /// 0, are exempt and have none.
    pub limits: Option<Limits>,
}

impl Caller {
    fn new(ledger: &Ledger, name: &str, role: Role, arrived: Instant) -> Caller {
        let limit = |resource| ledger.limit(user_of(name), resource);
        let is_exempt = role == Role::Admin || limit(Resource::Priority) > 0;
        let limits = (!is_exempt).then(|| Resource::AT_EACH_NODE.map(|it| (it, limit(it))).into());
        Caller { name: name.into(), role, arrived, limits }
    }

    pub fn user(&self) -> &str {
        user_of(&self.name)
    }

    /// The owner of a simulation with a priority above 0 is exempt while sending its inputs.
    pub fn sending_to(self, sim: &Subject) -> Caller {
        Caller { limits: self.limits.filter(|_| sim.definition.priority <= 0), ..self }
    }

    pub fn is_admin(&self) -> bool {
        self.role == Role::Admin
    }

    pub fn may_change(&self, owner: &str) -> bool {
        self.is_admin() || self.user() == owner
    }

    pub fn may_read(&self, owner: &str, readers: &[String]) -> bool {
        self.may_change(owner) || readers.iter().any(|user| user == EVERYONE || user == self.user())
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
    let hash = hash(bearer(request.headers())?);
    let (caller, _share) = identify(&server, hash, freshness).await?;
    if let Some(connection) = request.extensions().get::<Connection>() {
        connection.set_token((hash != server.admin_hash).then_some(hash));
    }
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

/// The request is counted before it waits for the ledger, since it holds a connection meanwhile.
async fn identify(server: &Server, hash: Hash, freshness: Freshness) -> Result<(Caller, Share)> {
    let (cluster, arrived) = (&server.cluster, Instant::now());
    cluster.check_ready()?;
    if hash == server.admin_hash {
        let caller = Caller { name: ADMIN.into(), role: Role::Admin, arrived, limits: None };
        return server.requests.reserve(&caller, 1).await.map(|share| (caller, share));
    }
    let holder = || {
        cluster.look(move |ledger| {
            let found = ledger.tokens.iter().find(|(_, t)| t.hash == hash && !t.revoked);
            let message = "the token is unknown or revoked; ask an administrator for a new one";
            let (name, token) = found.ok_or_else(|| Kind::Unauthenticated.says(message))?;
            Ok(Caller::new(ledger, name, token.role, arrived))
        })
    };
    let caller = match holder().await {
        Ok(caller) => caller,
        Err(_) => {
            tokio::time::sleep(STRANGERS_WAIT).await;
            cluster.sync(arrived).await?;
            holder().await?
        }
    };
    let share = server.requests.reserve(&caller, 1).await?;
    let fresh_at = match freshness {
        Freshness::Any => return Ok((caller, share)),
        Freshness::Recent => arrived.checked_sub(REVOCATION_LAG).unwrap_or(arrived),
        Freshness::Now => arrived,
    };
    cluster.sync(fresh_at).await?;
    Ok((holder().await?, share))
}

/// The hashes of the tokens that this node knows to be valid.
pub(crate) async fn valid_tokens(server: &Server) -> Result<HashSet<Hash>> {
    let valid = |ledger: &Ledger| {
        Ok(ledger.tokens.values().filter(|token| !token.revoked).map(|token| token.hash).collect())
    };
    server.cluster.look(valid).await
}
