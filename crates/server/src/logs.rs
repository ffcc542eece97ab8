//! The node's log: one line an event, on stderr.

use std::io::{IsTerminal, stderr};

use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// How a line is written.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    /// For people.
    Text,
    /// One JSON object a line, for log collectors.
    Json,
}

/// Starts the log, at the levels in `STRATUS_LOG`, such as `info,stratus_rpc=debug`.
pub fn init(format: Format) {
    let asked = std::env::var("STRATUS_LOG").ok().map(|levels| levels.parse::<Targets>());
    let (levels, mistake) = match asked.transpose() {
        Ok(levels) => (levels, None),
        Err(mistake) => (None, Some(mistake)),
    };
    // Hide libraries' logs: they log routine events, such as a voter being down, as errors.
    let levels = levels.unwrap_or_else(|| Targets::new().with_target("stratus", Level::INFO));
    let lines = tracing_subscriber::fmt::layer().with_writer(stderr).log_internal_errors(false);
    let lines = match format {
        Format::Text => lines.with_ansi(stderr().is_terminal()).boxed(),
        Format::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(levels).init();
    if let Some(mistake) = mistake {
        tracing::warn!("STRATUS_LOG is ignored: {mistake}");
    }
}
