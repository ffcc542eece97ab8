//! Counts and times HTTP requests.

use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

use crate::Shared;

pub(crate) type Labels<const N: usize> = [(&'static str, String); N];

/// Request metrics. The labels are routes and not paths, so a client cannot create new series.
pub(crate) struct Traffic {
    pub requests: Family<Labels<2>, Counter>,
    pub durations_s: Family<Labels<1>, Histogram>,
}

impl Default for Traffic {
    fn default() -> Traffic {
        let histogram = || Histogram::new(exponential_buckets(0.001, 4.0, 9));
        Traffic {
            requests: Family::default(),
            durations_s: Family::new_with_constructor(histogram),
        }
    }
}

pub(crate) async fn measure(
    State(server): State<Shared>,
    request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get().map_or("none", MatchedPath::as_str).to_owned();
    let started = Instant::now();
    let response = next.run(request).await;
    let Traffic { requests, durations_s } = &server.traffic;
    durations_s.get_or_create(&[("route", route.clone())]).observe(started.elapsed().as_secs_f64());
    requests
        .get_or_create(&[("route", route), ("status", response.status().as_str().into())])
        .inc();
    response
}
