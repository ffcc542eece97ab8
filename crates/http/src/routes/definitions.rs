//! Making simulations: from nothing, or from another's commit.

use axum::Extension;
use axum::extract::State;
use serde::Deserialize;
use stratus_grid::Grid;
use stratus_kernel::Model;
use stratus_protocol::ledger::{Definition, Fork};
use stratus_protocol::{Iteration, Request, Response};

use super::retention::Retention;
use super::{Answer, commits, simulations};
use crate::Shared;
use crate::access::Caller;
use crate::aside::aside;
use crate::error::{Error, Kind, Result};
use crate::extract::{Given, Path, check_name};
use crate::metadata::Metadata;
use crate::subject::{Notes, Readable, Subject, on_three_axes};

/// Every node keeps every definition in memory.
const MOST_NOTES_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Creation {
    shape: Vec<u32>,
    model: Model,
    periodic: Option<Vec<bool>>,
    #[serde(default)]
    retention: Retention,
    priority: Option<i32>,
    owner: Option<String>,
    readers: Option<Vec<String>>,
    metadata: Option<Metadata>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Forking {
    name: String,
    iteration: Option<Iteration>,
    #[serde(default)]
    without: Vec<String>,
    #[serde(default)]
    later_batches: bool,
    model: Option<Model>,
}

pub(super) async fn create(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Given(creation): Given<Creation>,
) -> Answer {
    let existing = claim(&server, &caller, &name).await?;
    let is_admin = caller.is_admin();
    let definition = aside(move || creation.define(&caller)).await?;
    match existing {
        // First, so that the owner of a simulation that an administrator favoured may resume it.
        Some((sim, _)) if *sim.definition == definition => simulations::show(&server, sim.id).await,
        _ if definition.priority > 0 && !is_admin => {
            Err(Kind::Forbidden.says("only an administrator may ask for a priority above 0"))
        }
        _ => make(&server, Request::Create { name, definition }).await,
    }
}

pub(super) async fn fork(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Readable(parent): Readable,
    Given(Forking { name, iteration, without, later_batches, model }): Given<Forking>,
) -> Answer {
    let existing = claim(&server, &caller, &name).await?;
    let definition = inherit(&parent, &caller, model);
    let iteration = match existing {
        // A repeat must mean the same commit, though the parent may have a newer one by now.
        Some((_, base)) => iteration.unwrap_or(base),
        None => commits::lease(&server, parent.id, iteration, None).await?,
    };
    let fork = Fork { parent: parent.id, iteration, name, without, later_batches, definition };
    make(&server, Request::Fork(fork)).await
}

/// Checks that the caller may use `name`. Finds the simulation that has it, and its first commit.
async fn claim(server: &Shared, caller: &Caller, name: &str) -> Result<Option<(Subject, u64)>> {
    check_name(name)?;
    server.cluster.sync(caller.arrived).await?;
    let name = name.to_owned();
    let existing = server.cluster.look(move |ledger| {
        Ok(ledger.named(&name).map(|sim| (Subject::of(sim), sim.base.iteration)))
    });
    match existing.await? {
        Some((sim, _)) if !caller.may_change(&sim.definition.owner) => Err(sim.refusal("resume")),
        existing => Ok(existing),
    }
}

async fn make(server: &Shared, request: Request) -> Answer {
    let Response::Simulation(id) = server.cluster.ask(request).await? else {
        unreachable!("creating and forking give a simulation")
    };
    simulations::show(server, id).await
}

fn inherit(parent: &Subject, caller: &Caller, model: Option<Model>) -> Definition {
    let mut definition = Definition::clone(&parent.definition);
    definition.model = model.unwrap_or(definition.model);
    if !caller.may_change(&definition.owner) {
        let notes = Notes { readers: Vec::new(), ..parent.notes };
        definition.owner = caller.user().into();
        definition.attributes = notes.to_attributes(&parent.metadata());
    }
    if !caller.is_admin() {
        definition.priority = definition.priority.min(0);
    }
    definition
}

impl Creation {
    fn define(self, caller: &Caller) -> Result<Definition> {
        let grid = self.grid()?;
        let owner = self.owner.unwrap_or_else(|| caller.user().into());
        let readers = self.readers.unwrap_or_default();
        readers.iter().filter(|user| *user != "*").try_for_each(|user| check_user(user))?;
        check_user(&owner)?;
        if !caller.may_change(&owner) {
            return Err(Kind::Forbidden.says("only an administrator may name another owner"));
        }
        let metadata = self.metadata.unwrap_or_default().complete(&self.shape, &self.model.state);
        let notes = Notes { dimensions: self.shape.len(), readers };
        let attributes = notes.to_attributes(&metadata.map_err(invalid)?);
        if attributes.len() > MOST_NOTES_BYTES {
            let message = "the metadata is over 1 MiB; describe coordinates by a projection";
            return Err(Kind::TooLarge.says(message));
        }
        let retention = self.retention.iterations();
        let priority = self.priority.unwrap_or(0);
        Ok(Definition { grid, model: self.model, retention, priority, owner, attributes })
    }

    fn grid(&self) -> Result<Grid> {
        let dimensions = self.shape.len();
        let periodic = self.periodic.clone().unwrap_or_else(|| vec![false; dimensions]);
        match on_three_axes(&self.shape, 1).zip(on_three_axes(&periodic, false)) {
            Some((shape, wraps)) if dimensions > 0 && periodic.len() == dimensions => {
                Grid::new(shape, wraps).map_err(invalid)
            }
            _ => Err(invalid("'shape' needs 1 to 3 entries, and 'periodic' as many")),
        }
    }
}

fn check_user(user: &str) -> Result<()> {
    check_name(user)?;
    match user.split_once(':') {
        Some((first, _)) => Err(invalid(format!("{user:?} is a token; its user is {first:?}"))),
        None => Ok(()),
    }
}

fn invalid(why: impl ToString) -> Error {
    Kind::Invalid.says(why.to_string())
}
