//! The simulation that a request is about. Finding it checks that the caller may touch it.

use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use axum::extract::FromRequestParts;
use axum::http::Method;
use axum::http::request::Parts;
use serde::Deserialize;
use stratus_protocol::ledger::{Definition, Simulation};
use stratus_protocol::{Ledger, SimId};

use crate::caller::Caller;
use crate::error::{Error, Kind, Result};
use crate::extract::Path;
use crate::metadata::Metadata;
use crate::{Server, Shared};

/// The immutable properties of a simulation.
#[derive(Clone, Debug)]
pub(crate) struct PathSimulation {
    pub id: SimId,
    /// The id that clients are given, which a restore keeps.
    pub public_id: SimId,
    pub identity: String,
    /// Whether it is a temporary copy of an expired commit.
    is_copy: bool,
    /// Whether storage format 9 has left some of its commits with other simulations.
    pub has_predecessors: bool,
    pub name: String,
    pub definition: Arc<Definition>,
}

/// The simulation in the path, which the caller may read.
pub(crate) struct Readable(pub PathSimulation);
/// The simulation in the path, which the caller may change.
pub(crate) struct Owned(pub PathSimulation);

impl PathSimulation {
    pub fn of(sim: &Simulation) -> PathSimulation {
        PathSimulation {
            id: sim.id,
            public_id: sim.public_id(),
            identity: sim.identity(),
            is_copy: sim.copy_of.is_some(),
            has_predecessors: !sim.succession.predecessors.is_empty(),
            name: sim.name.clone(),
            definition: sim.definition.clone(),
        }
    }

    pub fn is_readable_by(&self, caller: &Caller) -> bool {
        caller.may_read(&self.definition.owner, &self.definition.readers)
    }

    /// The simulation as this node has it now, if the caller may still read it. A request that has
    /// waited calls this, or it could give a removed reader what was made after the removal.
    pub async fn read_again(&self, server: &Server, caller: &Caller) -> Result<PathSimulation> {
        let id = self.id;
        let found = server.cluster.look(move |it| Ok(PathSimulation::of(it.simulation(id)?)));
        let sim = found.await.map_err(|error| error.recast(Kind::NotFound, Kind::Expired))?;
        if sim.is_readable_by(caller) { Ok(sim) } else { Err(sim.refusal("read")) }
    }

    pub fn metadata(&self) -> Metadata {
        serde_json::from_str(&self.definition.attributes).expect("it was read before it was logged")
    }

    /// A hash of where its cells are: the shape, the periodic axes and its `metadata`'s coordinates.
    pub fn domain(&self, metadata: &Metadata) -> String {
        let grid = self.definition.grid;
        let text = serde_json::to_vec(&(grid.shape(), grid.periodic(), &metadata.coordinates));
        let hash = digest(&SHA256, &text.expect("the coordinates were read from JSON"));
        hash.as_ref()[..8].iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// The metadata of one commit.
    pub fn metadata_at(&self, iteration: u64) -> Metadata {
        self.metadata().at(iteration, &self.definition.model.state)
    }

    /// The entries of `all` for the axes that the user declared.
    pub fn seen<T: Clone>(&self, all: [T; 3]) -> Vec<T> {
        all[3 - self.definition.dimensions..].to_vec()
    }

    pub fn refusal(&self, deed: &str) -> Error {
        let PathSimulation { name, definition, .. } = self;
        let owner = &definition.owner;
        Kind::Forbidden
            .with_message(format!("{name:?} belongs to {owner}, and this token may not {deed} it"))
    }

    /// The commit that a query names as `SIMULATION/ITERATION`, if the caller may read it.
    pub async fn readable_commit(
        server: &Server,
        caller: &Caller,
        named: &str,
    ) -> Result<(PathSimulation, u64)> {
        let parts = named.split_once('/').and_then(|(name, k)| Some((name, k.parse().ok()?)));
        let invalid = || Kind::Invalid.with_message("name a commit as SIMULATION/ITERATION");
        let (name, iteration) = parts.ok_or_else(invalid)?;
        let sim = PathSimulation::find(server, caller, name.into()).await?;
        if sim.is_readable_by(caller) { Ok((sim, iteration)) } else { Err(sim.refusal("read")) }
    }

    async fn find(server: &Server, caller: &Caller, name: String) -> Result<PathSimulation> {
        let cluster = &server.cluster;
        let (id, instance) =
            name.split_once('.').map_or((&*name, None), |it| (it.0, Some(it.1.to_owned())));
        let wanted = id.strip_prefix('~').unwrap_or_default().to_owned();
        let user = caller.clone();
        let permitted =
            move |ledger: &Ledger, sim: &Simulation| match user.may_see_copy(ledger, sim) {
                true => Ok(PathSimulation::of(sim)),
                false => Err(PathSimulation::of(sim).refusal("read")),
            };
        if let Some(id) = wanted.split('-').next().and_then(|id| id.parse().ok()).map(SimId) {
            let found = cluster.find(caller.arrived, move |ledger| {
                ledger.check_not_restoring()?;
                let sim = ledger.with_public_id(id)?;
                if sim.public_id() != id || wanted.contains('-') && wanted != sim.identity() {
                    let message = format!("the simulation {id} is gone, and another has its id");
                    return Err(Kind::NotFound.with_message(message));
                }
                if instance.is_some_and(|it| it != instance_of(ledger, sim.id)) {
                    let message =
                        "the simulation may have gone back since it was opened; open it again";
                    return Err(Kind::NotFound.with_message(message));
                }
                permitted(ledger, sim)
            });
            return found.await.map_err(|error| error.recast(Kind::NotFound, Kind::Expired));
        }
        // Sync first: in a stale ledger, the name may still belong to a deleted simulation.
        cluster.sync(caller.arrived).await?;
        let missing =
            Kind::NotFound.with_message(format!("there is no simulation named '{name:.200}'"));
        let found = cluster.look(move |ledger| {
            ledger.check_not_restoring()?;
            permitted(ledger, ledger.named(&name).ok_or(missing)?)
        });
        found.await
    }
}

/// Names a time in which a simulation has lost nothing. It changes with a restore of any kind, and
/// so with each start of the whole cluster.
pub(crate) fn instance_of(ledger: &Ledger, sim: SimId) -> String {
    format!("{:016x}-{sim}", ledger.author(sim).epoch.0)
}

/// Extends `seen` to three axes, with `value` on the leading axes that the user did not declare.
pub(crate) fn on_three_axes<T: Copy>(seen: &[T], value: T) -> Option<[T; 3]> {
    [[value; 3].get(seen.len()..)?, seen].concat().try_into().ok()
}

async fn in_path(parts: &mut Parts, server: &Shared) -> Result<(PathSimulation, Caller)> {
    #[derive(Deserialize)]
    struct Named {
        sim: String,
    }
    let Path(Named { sim }) = Path::from_request_parts(parts, server).await?;
    let caller = parts.extensions.get::<Caller>().expect("the route is guarded").clone();
    Ok((PathSimulation::find(server, &caller, sim).await?, caller))
}

impl FromRequestParts<Shared> for Readable {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, server: &Shared) -> Result<Self> {
        let (sim, caller) = in_path(parts, server).await?;
        if sim.is_readable_by(&caller) { Ok(Readable(sim)) } else { Err(sim.refusal("read")) }
    }
}

impl FromRequestParts<Shared> for Owned {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, server: &Shared) -> Result<Self> {
        let (sim, caller) = in_path(parts, server).await?;
        if sim.is_copy && parts.method != Method::DELETE {
            let message = "a copy of an expired commit can only be read, forked or deleted";
            return Err(Kind::Conflict.with_message(message));
        }
        let allowed = caller.may_change(&sim.definition.owner);
        if allowed { Ok(Owned(sim)) } else { Err(sim.refusal("change")) }
    }
}
