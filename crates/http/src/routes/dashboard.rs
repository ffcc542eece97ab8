//! The dashboard's files, built into the binary. They hold no data, so they need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

use crate::Shared;

/// The page can load from, and send its token to, nothing but the node that served it.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'";

macro_rules! asset {
    ($name:literal, $kind:literal) => {
        (concat!("/dashboard/", $name), $kind, include_str!(concat!("../../dashboard/", $name)))
    };
}

/// Each one's path, type and content.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html", include_str!("../../dashboard/index.html")),
    asset!("blocks.js", "text/javascript"),
    asset!("canvas.js", "text/javascript"),
    asset!("composite.js", "text/javascript"),
    asset!("composites.json", "application/json"),
    asset!("cycle.js", "text/javascript"),
    asset!("delays.js", "text/javascript"),
    asset!("logo.svg", "image/svg+xml"),
    asset!("main.js", "text/javascript"),
    asset!("maps.js", "text/javascript"),
    asset!("node.js", "text/javascript"),
    asset!("nodes.js", "text/javascript"),
    asset!("page.js", "text/javascript"),
    asset!("slice.js", "text/javascript"),
    asset!("snapshot.js", "text/javascript"),
    asset!("statistics.js", "text/javascript"),
    asset!("style.css", "text/css"),
];

pub(super) fn routes() -> Router<Shared> {
    FILES.iter().fold(Router::new(), |routes, &(path, kind, content)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        routes.route(path, get((headers, content)))
    })
}
