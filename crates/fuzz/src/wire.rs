//! What another node sends, inside TLS.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stratus_protocol::inspect::{describe_entry, describe_event};
use stratus_protocol::{Config, DiskId, Event, Log, Node, Op, Ticket};

/// The link keeps its frames private, so their source is compiled in here as well.
#[path = "../../rpc/src/frame.rs"]
#[allow(dead_code, reason = "only the reader is used")]
mod frame;

/// No message holds more bytes than were sent.
pub(crate) fn frames(input: &[u8]) {
    crate::block_on(async {
        let (mut reader, mut received_bytes) = (frame::Reader::new(input), 0);
        while let Ok(message) = reader.next().await {
            if let frame::Message::Data(_, bytes) = message {
                received_bytes += bytes.len();
            }
        }
        assert!(received_bytes <= input.len());
    });
}

/// Decodes the bytes as a request, a response, a log entry and a snapshot, and sends them to a
/// node.
pub(crate) fn messages(input: &[u8]) {
    let message = Bytes::copy_from_slice(input);
    let request = Event::PeerRequested { ticket: Ticket(0), message: message.clone() };
    describe_event(&request);
    describe_event(&Event::PeerResponded { op: Op(0), result: Ok(message) });
    describe_entry(input);
    let _ = Log::restore(input);
    let config = Config {
        lsm: Default::default(),
        relays: Default::default(),
        min_prefetch_bytes: Config::MIN_PREFETCH_BYTES,
        twins: Default::default(),
        treats_runs_as_large: false,
        trial_bytes: Config::TRIAL_BYTES,
        address: ([127, 0, 0, 1], 1).into(),
        url: String::new(),
        machine: String::new(),
        rack: None,
        is_witness: false,
        disk: DiskId(1),
        process: 1,
        seeds: Vec::new(),
        threads: 1,
        memory_bytes: 1 << 30,
        disk_bytes: 1 << 30,
        has_bad_pages: false,
        epoch: None,
        progress: None,
        last_crash: None,
        checker: |model| stratus_kernel::check(model).map(|()| Default::default()),
        self_test: Arc::new(|| true),
        loader: Arc::new(stratus_kernel::load),
    };
    let mut node = Node::new(config, Vec::new());
    node.handle(request);
    node.advance(Duration::ZERO);
    node.advance(Duration::from_secs(60));
}
