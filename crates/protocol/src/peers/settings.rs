//! The settings of the `peers` module.

use std::time::Duration;

// Used by `fetch.rs`.

/// Items from one source share a request up to about this size, which bounds a message and the cost
/// of a retry.
pub const MAX_FETCH_BYTES: usize = 4 << 20;
/// The responses that one fetch awaits from one source may take that node's memory divided by this.
pub const FETCH_WINDOW_DIVISOR: u64 = 64;
/// The base of the exponential backoff after a source has failed.
pub const MIN_FETCH_RETRY_DELAY: Duration = Duration::from_millis(10);
/// The limit of that backoff, so that a source which recovers is soon used again.
pub const MAX_FETCH_RETRY_DELAY: Duration = Duration::from_millis(400);

// Used by `leader.rs`.

/// A node notes the log's length this often at most, and keeps so many of these notes. They cover
/// the gateway's `MAX_RENEWAL_AGE`.
pub const LOG_TIME_GAP: Duration = Duration::from_secs(1);
pub const MAX_LOG_TIMES: usize = 64;
/// The first pause before a request to the leader is repeated. It grows by half with each attempt.
pub const MIN_LEADER_RETRY_DELAY: Duration = Duration::from_millis(20);
/// The longest pause between attempts to find the leader, so that a new leader is soon found.
pub const MAX_LEADER_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A node says that it has no leader once a response is overdue by this much. It is longer than an
/// election, and shorter than the time for which a request for the status waits for the leader.
pub const MAX_LEADER_SILENCE: Duration = Duration::from_millis(2500);
/// Each member adds this to the time between a node's requests for entries. So the leader handles
/// at most ten thousand such requests a second, however many nodes and entries there are.
pub const FEED_GAP: Duration = Duration::from_micros(100);
/// A request for entries is answered after this long, even if there are none.
pub const FOLLOW_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that holds a request for the leader this long is given up for the next guess. It is longer
/// than [`FOLLOW_TIMEOUT`], and doubles with each attempt, so that a slow response arrives at last.
pub const LEADER_CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// The limit of that doubling.
pub const MAX_LEADER_CALL_TIMEOUT: Duration = Duration::from_secs(120);

// Used by `forward.rs`.

/// A forwarder passes on a message of up to this size, however many others it holds.
pub const SMALL_FORWARD_BYTES: usize = 64 << 10;
/// A response may be larger when it is made again, so its room has its size divided by this to spare.
pub const FORWARD_SLACK_DIVISOR: u64 = 16;

// Used by `links.rs`.

/// The size of a probe and of its response, which is more than a jumbo frame holds.
pub const LINK_PROBE_BYTES: usize = 12 << 10;
/// The pause after a probe has failed.
pub const LINK_PROBE_DELAY: Duration = Duration::from_secs(1);
/// The leader is one in this many of the forwarders that are tried. It is not the first, because it
/// should carry no data.
pub const LEADER_DETOUR_PERIOD: usize = 3;

// Used by `suspects.rs`.

/// Other sources are preferred for this long after a node has failed to respond.
pub const SUSPICION_TIMEOUT: Duration = Duration::from_secs(10);
/// A node is reported as unreachable only after failing for this long, so that one reset connection
/// is not reported.
pub const MIN_UNREACHABLE_TIME: Duration = Duration::from_millis(500);
/// A silent connection had already failed for at least this long when its error was reported.
pub const SILENCE_BEFORE_ERROR: Duration = Duration::from_secs(2);
