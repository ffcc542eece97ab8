//! How long a simulation's commits stay readable.

use axum::Extension;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use stratus_protocol::Request;
use stratus_protocol::ledger::FOR_EVER;

use super::{Answer, simulations};
use crate::Shared;
use crate::access::Caller;
use crate::extract::Given;
use crate::subject::Owned;

/// A number of iterations, or `null` for ever.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Retention(Option<u64>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Change {
    /// Serde would read a missing key as `null`.
    #[serde(deserialize_with = "Retention::deserialize")]
    retention: Retention,
}

impl Default for Retention {
    fn default() -> Retention {
        Retention(Some(100))
    }
}

impl Retention {
    pub fn of(iterations: u64) -> Retention {
        Retention(Some(iterations).filter(|&iterations| iterations != FOR_EVER))
    }

    pub fn iterations(self) -> u64 {
        self.0.unwrap_or(FOR_EVER)
    }
}

pub(super) async fn change(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Owned(sim): Owned,
    Given(Change { retention }): Given<Change>,
) -> Answer {
    let retention = retention.iterations();
    server.cluster.ask(Request::SetRetention { sim: sim.id, retention }).await?;
    simulations::show(&server, &caller, sim.id).await
}
