//! The node's log: one line an event, on stderr.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write, stderr};
use std::sync::OnceLock;
use std::time::Duration;

use tracing::{Level, Metadata};
use tracing_subscriber::field::RecordFields;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::{DefaultFields, Writer};
use tracing_subscriber::fmt::{FormatFields, MakeWriter};
use tracing_subscriber::prelude::*;

use crate::log_queue::{LineWriter, LogQueue};

/// How long a process that is ending waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static QUEUE: OnceLock<LogQueue> = OnceLock::new();

/// How a line is written.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    /// For people.
    Text,
    /// One JSON object a line, for log collectors.
    Json,
}

/// Sends each line to the queue, and says whether it may be dropped.
struct Writers(&'static LogQueue);

impl MakeWriter<'_> for Writers {
    type Writer = LineWriter<'static>;

    fn make_writer(&self) -> Self::Writer {
        LineWriter { queue: self.0, is_essential: false }
    }

    fn make_writer_for(&self, line: &Metadata<'_>) -> Self::Writer {
        LineWriter { queue: self.0, is_essential: line.target() == stratus_http::CHANGES_TARGET }
    }
}

/// Escapes the line breaks and other control characters in an event, which may hold a user's text.
struct OneLine;

impl<'a> FormatFields<'a> for OneLine {
    fn format_fields<R: RecordFields>(&self, mut line: Writer<'a>, fields: R) -> std::fmt::Result {
        let mut text = String::new();
        DefaultFields::new().format_fields(Writer::new(&mut text), fields)?;
        let is_special = |it: char| it.is_control() || matches!(it, '\u{2028}' | '\u{2029}');
        text.chars().try_for_each(|letter| match is_special(letter) {
            true => write!(line, "{}", letter.escape_default()),
            false => line.write_char(letter),
        })
    }
}

/// Starts the log, at the levels in `STRATUS_LOG`, such as `info,stratus_rpc=debug`.
pub fn init(format: Format) -> io::Result<()> {
    let queue = start_writer()?;
    let asked = std::env::var("STRATUS_LOG").ok().map(|levels| levels.parse::<Targets>());
    let (levels, mistake) = match asked.transpose() {
        Ok(levels) => (levels, None),
        Err(mistake) => (None, Some(mistake)),
    };
    // Hide libraries' logs: they log routine events, such as a voter being down, as errors.
    let levels = levels.unwrap_or_else(|| Targets::new().with_target("stratus", Level::INFO));
    let lines =
        tracing_subscriber::fmt::layer().with_writer(Writers(queue)).log_internal_errors(false);
    let lines = match format {
        Format::Text => lines.fmt_fields(OneLine).with_ansi(stderr().is_terminal()).boxed(),
        Format::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(levels).init();
    if let Some(mistake) = mistake {
        tracing::warn!("STRATUS_LOG is ignored: {mistake}");
    }
    Ok(())
}

/// Waits briefly until all that was logged has been written.
pub fn flush() {
    QUEUE.get().into_iter().for_each(|queue| queue.await_written(FLUSH_TIMEOUT));
}

/// How many bytes wait to be written.
pub fn backlog_bytes() -> usize {
    QUEUE.get().map_or(0, LogQueue::backlog_bytes)
}

/// Writes why the process ends. A node does so even if that line cannot be written.
pub fn write_last(line: &str) {
    match QUEUE.get() {
        Some(queue) => LineWriter { queue, is_essential: true }.write_all(line.as_bytes()).ok(),
        None => stderr().write_all(line.as_bytes()).ok(),
    };
    flush();
}

fn start_writer() -> io::Result<&'static LogQueue> {
    let report = |lines| tracing::warn!(lines, "log lines were dropped, as stderr was blocked");
    let write = move || QUEUE.wait().drain_into(stderr(), report);
    std::thread::Builder::new().name("stderr".into()).spawn(write)?;
    // The default hook writes to stderr itself, so a blocked stderr would turn a crash into a hang.
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let is_captured = trace.status() == BacktraceStatus::Captured;
        let trace = if is_captured { trace.to_string() } else { String::new() };
        write_last(&format!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or("<unnamed>")));
    }));
    Ok(QUEUE.get_or_init(LogQueue::default))
}
