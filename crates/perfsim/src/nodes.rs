//! Advances nodes on several threads. Nearly all of a run's time is spent in them.
//!
//! A node cannot move between threads, so each stays on one. Results are taken in the order of the
//! machines, so the number of threads changes no figure.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};

use stratus_protocol::{Config, Counters, Effect, Event, Node, NodeId, Time};

/// One advance of the node on a machine.
pub(super) struct Turn {
    pub machine: usize,
    /// Set if a new node takes the machine first.
    pub config: Option<Config>,
    pub events: Vec<Event>,
    pub now: Time,
}

/// What came of a [`Turn`].
pub(super) struct Outcome {
    pub machine: usize,
    pub effects: Vec<Effect>,
    pub wake_at: Option<Time>,
    pub node: Option<NodeId>,
    pub counters: Counters,
}

type Channels = (Sender<Vec<Turn>>, Receiver<Vec<Outcome>>);

/// The threads end when this is dropped.
pub(super) struct Nodes {
    threads: Vec<Channels>,
    /// This thread takes a share too.
    own: BTreeMap<usize, Node>,
}

impl Nodes {
    pub fn new(threads: usize) -> Nodes {
        let spawn = |_| {
            let ((to_thread, turns), (outcomes, from_thread)) = (channel(), channel());
            std::thread::spawn(move || {
                let mut nodes = BTreeMap::new();
                turns.iter().try_for_each(|turns| outcomes.send(advance(&mut nodes, turns))).ok();
            });
            (to_thread, from_thread)
        };
        Nodes { threads: (1..threads).map(spawn).collect(), own: BTreeMap::new() }
    }

    pub fn advance(&mut self, turns: Vec<Turn>) -> Vec<Outcome> {
        let count = self.threads.len() + 1;
        let mut shares = Vec::from_iter((0..count).map(|_| Vec::new()));
        turns.into_iter().for_each(|turn| shares[turn.machine % count].push(turn));
        let (own, mut awaited) = (shares.remove(0), Vec::new());
        for (share, (turns, outcomes)) in shares.into_iter().zip(&self.threads) {
            if !share.is_empty() {
                turns.send(share).expect("a node has panicked");
                awaited.push(outcomes);
            }
        }
        let mut outcomes = advance(&mut self.own, own);
        outcomes.extend(awaited.iter().flat_map(|it| it.recv().expect("a node has panicked")));
        outcomes.sort_by_key(|outcome| outcome.machine);
        outcomes
    }
}

fn advance(nodes: &mut BTreeMap<usize, Node>, turns: Vec<Turn>) -> Vec<Outcome> {
    let take = |Turn { machine, config, events, now }| {
        nodes.extend(config.map(|config| (machine, Node::new(config, Vec::new()))));
        let node = nodes.get_mut(&machine).expect("a first turn has a config");
        events.into_iter().for_each(|event| node.handle(event));
        let (effects, wake_at) = (node.advance(now), node.wake_at());
        Outcome { machine, effects, wake_at, node: node.id(), counters: node.counters() }
    };
    turns.into_iter().map(take).collect()
}
