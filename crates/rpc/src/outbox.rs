//! What one end of a connection has still to send, and in which order.

use std::collections::VecDeque;

use bytes::Buf;

use crate::Payload;
use crate::frame::{CLASSES, CallId, Header, Kind, MAX_FRAME_BYTES, class};

struct Outgoing {
    call: CallId,
    message_bytes: usize,
    rest: Payload,
}

/// The send queue. It holds at most one item for each open call, so the call limit bounds it.
#[derive(Default)]
pub(crate) struct Outbox {
    ping: bool,
    cancels: Vec<CallId>,
    classes: [VecDeque<Outgoing>; CLASSES],
}

/// How much of a withdrawn message the peer will have seen.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Sent {
    Nothing,
    Part,
    /// The outbox does not hold the message.
    All,
}

impl Outbox {
    pub fn send(&mut self, call: CallId, payload: Payload) {
        let message_bytes = payload.remaining();
        let message = Outgoing { call, message_bytes, rest: payload };
        self.classes[class(message_bytes)].push_back(message);
    }

    pub fn ping(&mut self) {
        self.ping = true;
    }

    pub fn cancel(&mut self, call: CallId) {
        self.cancels.push(call);
    }

    /// Removes a queued message. If a part was sent, [`Self::cancel`] must follow.
    pub fn withdraw(&mut self, call: CallId) -> Sent {
        let found = self
            .classes
            .iter_mut()
            .find_map(|queue| queue.remove(queue.iter().position(|message| message.call == call)?));
        match found {
            None => Sent::All,
            Some(message) if message.rest.remaining() == message.message_bytes => Sent::Nothing,
            Some(_) => Sent::Part,
        }
    }

    /// The frames for one write. Each class gets an equal turn, the shortest first, so that no
    /// length of message can starve another.
    pub fn next_frames(&mut self) -> Payload {
        let mut frames = Payload::default();
        let signal = |kind, call| Header { kind, call, message_bytes: 0, frame_bytes: 0 }.encode();
        if std::mem::take(&mut self.ping) {
            frames.push(signal(Kind::Ping, CallId::default()));
        }
        // A cancellation frees its class at the reader, so it goes before that class's next frame.
        for call in self.cancels.drain(..) {
            frames.push(signal(Kind::Cancel, call));
        }
        for queue in &mut self.classes {
            let turn_end = frames.remaining() + MAX_FRAME_BYTES;
            while frames.remaining() < turn_end
                && let Some(Outgoing { call, message_bytes, rest }) = queue.front_mut()
            {
                let (call, message_bytes) = (*call, *message_bytes);
                let frame_bytes = rest.remaining().min(turn_end - frames.remaining());
                frames.push(Header { kind: Kind::Data, call, message_bytes, frame_bytes }.encode());
                rest.move_to(&mut frames, frame_bytes);
                if !rest.has_remaining() {
                    queue.pop_front();
                }
            }
        }
        frames
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bytes::{BufMut, Bytes};
    use proptest::prelude::*;

    use super::*;
    use crate::frame::{Message, Reader};

    fn drain(outbox: &mut Outbox, wire: &mut Vec<u8>) {
        while let frames = outbox.next_frames()
            && frames.has_remaining()
        {
            wire.put(frames);
        }
    }

    /// The whole messages on a wire, and the error that ended it.
    fn read(wire: &[u8]) -> (Vec<(CallId, Bytes)>, std::io::Error) {
        let mut reader = Reader::new(wire);
        let mut messages = Vec::new();
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            loop {
                match reader.next().await {
                    Ok(Message::Data(call, bytes)) => messages.push((call, bytes)),
                    Ok(_) => {}
                    Err(error) => return (messages, error),
                }
            }
        })
    }

    #[test]
    fn a_short_message_overtakes_a_long_one_that_is_under_way() {
        let (mut outbox, mut wire) = (Outbox::default(), Vec::new());
        outbox.send(CallId(1), vec![1; 8 << 20].into());
        wire.put(outbox.next_frames());
        outbox.send(CallId(2), vec![2; 200_000].into());
        wire.put(outbox.next_frames());
        assert_eq!(read(&wire).0, [(CallId(2), vec![2; 200_000].into())]);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn every_message_that_is_not_withdrawn_arrives_once_and_whole(
            steps in prop::collection::vec((0..22u32, any::<u32>(), 0..4u8, any::<u64>()), 1..24),
        ) {
            let (mut outbox, mut wire) = (Outbox::default(), Vec::new());
            let mut expected = BTreeMap::new();
            for (call, (bits, length, then, victim)) in (0..).zip(steps) {
                let bytes: Bytes = (0..length % (1 << bits)).map(|i| (i % 251) as u8).collect();
                let half = bytes.len() / 2;
                let pieces = [bytes.slice(..half), bytes.slice(half..)];
                outbox.send(CallId(call), Payload::from_iter(pieces));
                expected.insert(CallId(call), bytes);
                let victim = CallId(victim % (call + 1));
                if then > 1 {
                    wire.put(outbox.next_frames());
                } else if then == 1 && outbox.withdraw(victim) != Sent::All {
                    outbox.cancel(victim);
                    expected.remove(&victim);
                }
            }
            drain(&mut outbox, &mut wire);
            let (mut messages, end) = read(&wire);
            messages.sort();
            prop_assert_eq!(end.kind(), std::io::ErrorKind::UnexpectedEof);
            prop_assert!(messages == Vec::from_iter(expected));
        }

        #[test]
        fn a_damaged_wire_ends_in_an_error_and_not_a_panic(
            flips in prop::collection::vec((0..200usize, any::<u8>()), 1..8),
        ) {
            let (mut outbox, mut wire) = (Outbox::default(), Vec::new());
            (0..10).for_each(|call| outbox.send(CallId(call), vec![7; 3].into()));
            drain(&mut outbox, &mut wire);
            flips.into_iter().for_each(|(at, bits)| wire[at] ^= bits);
            read(&wire);
        }
    }
}
