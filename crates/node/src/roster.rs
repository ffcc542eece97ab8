//! A list of the members, which voters keep in their cluster folders.
//!
//! A log from an old disk does not know the machines that joined later, and those may hold newer
//! commits. The cluster folder is not rolled back with that disk, so `stratus declare-lost` and a
//! candidate learn of them here.
//!
//! Other nodes keep a list of the voters alone, which changes far less often. Clients of a cluster
//! folder read both lists, so they find the cluster when the folder's own URLs are out of date.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratus_protocol::ledger::Member;
use stratus_protocol::{Index, NodeId};
use tokio::task::spawn_blocking;

use crate::{Handle, MembersFolder};

const FILE: &str = "list.json";
const VOTERS_FILE: &str = "voters.json";
const POLL_PERIOD: Duration = Duration::from_millis(500);

/// A member, and the entry at which it last joined.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Enrolled {
    machine: String,
    url: String,
    pub(crate) address: SocketAddr,
    since: Index,
}

impl From<&Member> for Enrolled {
    fn from(it: &Member) -> Self {
        Self {
            machine: it.machine.clone(),
            url: it.url.clone(),
            address: it.address,
            since: it.since,
        }
    }
}

/// The folder that has the list.
#[derive(Clone)]
pub struct Roster(pub MembersFolder);

impl Roster {
    /// The members that were last saved.
    pub async fn read(&self) -> io::Result<Vec<Enrolled>> {
        self.read_file(FILE).await
    }

    /// Keeps both lists up to date.
    pub async fn keep(&self, node: &Handle) -> Infallible {
        tokio::join!(self.keep_members(node), self.keep_voters(node)).0
    }

    /// Saves the members whenever they change, while this node votes and has a leader.
    async fn keep_members(&self, node: &Handle) -> Infallible {
        let (mut version, mut saved, mut has_warned) = (None, Vec::new(), false);
        loop {
            tokio::time::sleep(POLL_PERIOD).await;
            if !node.votes() || !node.ready() {
                continue;
            }
            let look = node.inspect(move |view| {
                let now = Some(view.ledger.members_changed_at);
                // A sole voter may run on an old copy.
                (view.has_leader && view.ledger.voters.len() > 1 && now != version).then_some(())?;
                Some((
                    now,
                    view.id?,
                    Vec::from_iter(view.ledger.members.iter().map(Enrolled::from)),
                ))
            });
            let Ok(Some((now, me, members))) = look.await else { continue };
            let outcome =
                if members == saved { Ok(()) } else { self.save(FILE, me, &members).await };
            match outcome {
                Ok(()) => (version, saved) = (now, members),
                Err(_) if std::mem::replace(&mut has_warned, true) => {}
                Err(error) => tracing::warn!(
                    "cannot write in {}, so `stratus declare-lost` may not list every machine: {error}",
                    self.0.path().display()
                ),
            }
        }
    }

    /// Saves the voters whenever they change, while this node has a leader and does not vote.
    async fn keep_voters(&self, node: &Handle) -> Infallible {
        let mut saved = (None, Vec::new());
        loop {
            tokio::time::sleep(POLL_PERIOD).await;
            if node.votes() || !node.ready() {
                continue;
            }
            let last = saved.clone();
            let look = node.inspect(move |view| {
                let now = (Some(view.ledger.members_changed_at), view.ledger.voters.clone());
                (view.has_leader && now != last).then_some(())?;
                let voters = view.ledger.members.iter().filter(|it| now.1.contains(&it.address));
                let voters = Vec::from_iter(voters.map(Enrolled::from));
                Some((now, view.id?, voters))
            });
            let Ok(Some((now, me, voters))) = look.await else { continue };
            // Many nodes may share the folder, and only the first need write.
            let is_saved = self.read_file(VOTERS_FILE).await.is_ok_and(|it| it == voters);
            if is_saved || self.save(VOTERS_FILE, me, &voters).await.is_ok() {
                saved = now;
            }
        }
    }

    async fn read_file(&self, name: &str) -> io::Result<Vec<Enrolled>> {
        let path = self.0.path().join(name);
        match spawn_blocking(|| fs::read(path)).await? {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            bytes => Ok(serde_json::from_slice(&bytes?)?),
        }
    }

    async fn save(&self, name: &'static str, me: NodeId, members: &[Enrolled]) -> io::Result<()> {
        let (folder, text) = (self.0.clone(), serde_json::to_vec(members)?);
        let write = move || {
            let dir = folder.create()?;
            // Several nodes may share the folder.
            let draft = dir.join(format!("{name}-{}.new", me.0));
            let mut file = File::create(&draft)?;
            file.write_all(&text)?;
            file.sync_all()?;
            fs::rename(draft, dir.join(name))?;
            File::open(dir)?.sync_all()
        };
        spawn_blocking(write).await?
    }
}
