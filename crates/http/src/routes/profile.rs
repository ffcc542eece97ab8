//! The route that says where a simulation's steps spend their time.

use axum::Extension;
use axum::extract::State;
use serde_json::{Value, json};
use stratus_kernel::{Function, Work};
use stratus_protocol::{Request, Response, SimulationProfile};

use super::{HttpResult, brief};
use crate::Shared;
use crate::caller::Caller;
use crate::path_simulation::Readable;

pub(super) async fn show(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Readable(sim): Readable,
) -> HttpResult {
    let _share = server.views.reserve(&caller, 1).await?;
    let request = Request::Profile { sim: sim.id };
    let Response::Profile(profile) = server.cluster.ask_for(&caller, request).await? else {
        unreachable!("a profile was asked for")
    };
    sim.read_again(&server, &caller).await?;
    let SimulationProfile { sum, functions, silent_nodes } = *profile;
    let stages = (1..).zip(&sum.stages).map(|(number, work)| (format!("stage {number}"), work));
    let parts =
        stages.chain([("trigger".into(), &sum.trigger), ("aggregate".into(), &sum.aggregate)]);
    let parts = parts.enumerate().map(|(n, (part, work))| describe(&part, work, functions.get(n)));
    brief(json!({
        "parts": parts.collect::<Value>(),
        "step_s": sum.step_s,
        "instructions": sum.instructions,
        "silent_nodes": silent_nodes,
    }))
}

fn describe(part: &str, work: &Work, function: Option<&Function>) -> Value {
    let is_cause = work.detour.as_ref().is_some_and(|it| it.is_in_its_code);
    json!({
        "part": part,
        "function": function.map(|it| &it.name).filter(|it| !it.is_empty()),
        "seconds": work.seconds,
        "items": work.items,
        "fast_items": work.fast_items,
        "reason": work.detour.as_ref().map(|it| &it.reason),
        "lines": function.filter(|_| is_cause).map_or(&[][..], |it| &it.slow_lines),
    })
}
