//! The changes that this node has seen since it started, for the status and the dashboard.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use serde::Serialize;
use stratus_node::Handle;
use stratus_protocol::NodeId;
use stratus_protocol::ledger::ArchiveMode;
use tokio::time::sleep;

use super::nodes::{Listing, listings};

const MAX_EVENTS: usize = 50;
const POLL_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize)]
pub(super) struct Event {
    /// When it was seen, counted from 1970.
    time_s: f64,
    text: String,
}

#[derive(Default)]
pub(crate) struct Events(Mutex<VecDeque<Event>>);

impl Events {
    /// The newest first.
    pub(super) fn recent(&self) -> VecDeque<Event> {
        self.0.lock().expect("a panic stops the node").clone()
    }

    /// Records the changes of this node's ledger, until it is dropped.
    pub async fn watch(&self, node: &Handle) -> Infallible {
        let (mut members, mut version, mut troubles) = (None, None, Vec::new());
        loop {
            let look = node.inspect(move |view| {
                let (archive, now) = (&view.ledger.archive, Some(view.ledger.members_changed_at));
                let is_replaced =
                    archive.config.as_ref().is_some_and(|it| it.mode == ArchiveMode::Replaced);
                let troubles = [
                    (!view.has_leader)
                        .then_some(("This node reaches no leader", "There is a leader")),
                    archive
                        .error
                        .as_ref()
                        .map(|_| ("Archiving fails", "Archiving no longer fails")),
                    is_replaced
                        .then_some(("Another cluster has the archive", "The archive was changed")),
                ];
                let listed = (view.has_leader && now != version).then(|| (now, listings(view)));
                (listed, Vec::from_iter(troubles.into_iter().flatten()))
            });
            if let Ok((listed, now)) = look.await
                && (node.ready() || members.is_some())
            {
                now.iter()
                    .filter(|it| !troubles.contains(*it))
                    .for_each(|it| self.add(it.0.into()));
                troubles.iter().filter(|it| !now.contains(it)).for_each(|it| self.add(it.1.into()));
                troubles = now;
                if let Some((now, listed)) = listed {
                    let listed = BTreeMap::from_iter(listed.into_iter().map(|it| (it.id, it)));
                    members.iter().for_each(|before| self.add_changes(before, &listed));
                    (version, members) = (now, Some(listed));
                }
            }
            sleep(POLL_PERIOD).await;
        }
    }

    fn add_changes(&self, before: &BTreeMap<NodeId, Listing>, after: &BTreeMap<NodeId, Listing>) {
        let add = |it: &Listing, what: &str| {
            self.add(format!("Node {} on {} {what}", it.id.0, it.machine))
        };
        before.values().filter(|it| !after.contains_key(&it.id)).for_each(|it| add(it, "has left"));
        for new in after.values() {
            match before.get(&new.id) {
                None => add(new, "has joined"),
                Some(old) if (old.status, old.cause) != (new.status, new.cause) => {
                    let cause = new.cause.map(|cause| format!(": {cause}")).unwrap_or_default();
                    add(new, &format!("is {}{cause}", new.status));
                }
                Some(old) if old.times_late != new.times_late => add(new, "was briefly late"),
                Some(_) => {}
            }
        }
    }

    fn add(&self, text: String) {
        let time_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let mut events = self.0.lock().expect("a panic stops the node");
        events.push_front(Event { time_s, text });
        events.truncate(MAX_EVENTS);
    }
}
