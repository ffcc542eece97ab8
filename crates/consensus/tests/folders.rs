//! Consensus on real files and real time. The faults are in `simulation`.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use bytes::Bytes;
use rustix::fs::{FallocateFlags, fallocate};
use stratus_consensus::{
    Config, Consensus, Event, Folder, Seats, StateMachine, Status, Transport, WantedVoter,
};
use tokio::sync::mpsc;
use tracing_subscriber::EnvFilter;

/// A state machine that keeps its last 12 MB of commands, so a snapshot takes several messages.
#[derive(Default)]
struct Tail(Vec<u8>);

impl StateMachine for Tail {
    fn apply(&mut self, _: u64, command: &[u8]) {
        self.0.extend_from_slice(command);
        self.0.drain(..self.0.len().saturating_sub(12_000_000));
    }

    fn snapshot(&self) -> Bytes {
        self.0.clone().into()
    }

    fn restore(snapshot: &[u8]) -> io::Result<Self> {
        Ok(Self(snapshot.to_vec()))
    }
}

#[derive(Clone, Default)]
struct Network(Arc<RwLock<BTreeMap<SocketAddr, Consensus>>>);

impl Transport for Network {
    async fn call(&self, to: SocketAddr, request: Bytes) -> io::Result<Bytes> {
        let node = self.0.read().expect("unpoisoned").get(&to).cloned();
        Ok(node.ok_or(io::ErrorKind::ConnectionRefused)?.handle(request).await)
    }
}

struct Cluster {
    root: tempfile::TempDir,
    nodes: Network,
    sender: mpsc::UnboundedSender<(u16, Event)>,
    events: mpsc::UnboundedReceiver<(u16, Event)>,
}

fn seats(wanted: Vec<WantedVoter>) -> Seats {
    Seats { wanted, min_voters: 2, ..Seats::default() }
}

fn wanted(addresses: &[SocketAddr]) -> Vec<WantedVoter> {
    let voter = |&address: &SocketAddr| WantedVoter {
        address,
        process: Some(0),
        machine: address.to_string(),
    };
    addresses.iter().map(voter).collect()
}

fn address(node: u16) -> SocketAddr {
    ([127, 0, 0, 1], node).into()
}

impl Cluster {
    fn new() -> Self {
        tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env()).try_init().ok();
        let (sender, events) = mpsc::unbounded_channel();
        let root = tempfile::tempdir().expect("a scratch folder");
        Self { root, nodes: Network::default(), sender, events }
    }

    fn folder(&self, node: u16) -> PathBuf {
        self.root.path().join(node.to_string())
    }

    fn node(&self, node: u16) -> Consensus {
        self.nodes.0.read().expect("unpoisoned")[&address(node)].clone()
    }

    async fn start(&self, node: u16, found: bool) {
        let config = Config { has_founded: found, ..Config::new(address(node)) };
        let folder = Folder::new(self.folder(node));
        if found {
            Consensus::found(&folder, &config, None).expect("a working disk");
        }
        let started = Consensus::start::<Tail>(config, folder, self.nodes.clone());
        let (consensus, mut events) = started.await.expect("a working disk");
        self.nodes.0.write().expect("unpoisoned").insert(address(node), consensus);
        let sender = self.sender.clone();
        tokio::spawn(async move {
            while let Some(event) = events.recv().await {
                sender.send((node, event)).ok();
            }
        });
    }

    async fn stop(&self, node: u16) {
        self.node(node).stop().await;
        self.nodes.0.write().expect("unpoisoned").remove(&address(node));
    }

    async fn until<T>(&mut self, pick: impl Fn(u16, Event) -> Option<T>) -> T {
        let search = async {
            loop {
                let (node, event) = self.events.recv().await.expect("a sender");
                if let Some(found) = pick(node, event) {
                    return found;
                }
            }
        };
        tokio::time::timeout(Duration::from_secs(60), search).await.expect("no hang")
    }

    async fn leader(&mut self) -> (u16, u64, Bytes) {
        self.until(|node, event| match event {
            Event::Leading { term, snapshot, .. } => Some((node, term, snapshot)),
            _ => None,
        })
        .await
    }

    /// Requires that nodes 2 and 3 wait for the founder's voter alone, and declares it lost.
    async fn declare_the_founder_lost(&self) {
        let mut advice = Vec::new();
        for node in [2, 3] {
            let waiting = async {
                loop {
                    match self.node(node).status() {
                        Status::Waiting(why) if why.starts_with("2 of 3 voters") => return why,
                        _ => tokio::time::sleep(Duration::from_millis(10)).await,
                    }
                }
            };
            let why = tokio::time::timeout(Duration::from_secs(60), waiting).await;
            advice.push((node, why.expect("it waits")));
        }
        for (node, why) in advice {
            let after = |word| why.split(' ').skip_while(|it| *it != word).nth(1).expect("a word");
            // The second is refused if the first voter has been elected meanwhile.
            self.node(node)
                .declare_lost(after("URL").into(), vec![after("voter").into()])
                .await
                .ok();
        }
    }

    async fn voters(&mut self, wanted: &[SocketAddr]) {
        self.until(|_, event| (event == Event::ReadyVoters(wanted.to_vec())).then_some(())).await;
    }

    async fn commit(&mut self, leader: u16, term: u64, command: Bytes) {
        self.node(leader).propose(term, command);
        self.until(|_, event| matches!(event, Event::Applied { .. }).then_some(())).await;
    }
}

#[tokio::test]
async fn a_node_that_is_not_recruited_has_no_file_and_no_task() {
    let cluster = Cluster::new();
    let config = Config { seeds: vec![address(2)], ..Config::new(address(1)) };
    let started =
        Consensus::start::<Tail>(config, Folder::new(cluster.folder(1)), cluster.nodes.clone());
    let (consensus, _events) = started.await.unwrap();
    assert_eq!(consensus.status(), Status::Idle);
    assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 0);
    assert!(!cluster.folder(1).exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_commands_outlive_compaction_a_restart_and_a_wiped_founder() {
    let mut cluster = Cluster::new();
    for node in 1..=3 {
        cluster.start(node, node == 1).await;
    }
    let (leader, term, _) = cluster.leader().await;
    let mut expected = Tail::default();
    for number in 0..60 {
        let command = Bytes::from(vec![number; 3_000_000]);
        expected.apply(0, &command);
        cluster.commit(leader, term, command).await;
    }
    let file_bytes = std::fs::metadata(cluster.folder(1).join("raft.redb")).unwrap().len();
    assert!(file_bytes < 150_000_000, "180 MB of commands left {file_bytes} bytes");

    let voters = [1, 2, 3].map(address);
    cluster.node(leader).set_voters(term, seats(wanted(&voters)));
    cluster.voters(&voters).await;
    for node in 1..=3 {
        cluster.stop(node).await;
    }
    std::fs::remove_dir_all(cluster.folder(1)).unwrap();
    for node in 1..=3 {
        cluster.start(node, false).await;
    }
    cluster.declare_the_founder_lost().await;
    let (leader, term, snapshot) = cluster.leader().await;
    assert_ne!(leader, 1);
    assert!(snapshot == expected.0);
    cluster.node(leader).set_voters(term, seats(wanted(&voters)));
    cluster.voters(&voters).await;
}

#[tokio::test]
async fn a_cluster_founded_by_mistake_does_not_take_the_real_ones_voters() {
    let mut cluster = Cluster::new();
    for node in 1..=3 {
        cluster.start(node, node == 1).await;
    }
    let (_, term, _) = cluster.leader().await;
    let voters = [1, 2, 3].map(address);
    cluster.node(1).set_voters(term, seats(wanted(&voters)));
    cluster.voters(&voters).await;
    cluster.commit(1, term, "kept".into()).await;
    for node in 1..=3 {
        cluster.stop(node).await;
    }

    std::fs::remove_dir_all(cluster.folder(1)).unwrap();
    for node in [2, 4, 1] {
        cluster.start(node, node == 1).await;
    }
    let (_, term, _) = cluster.leader().await;
    cluster.node(1).set_voters(term, seats(wanted(&[1, 2, 4].map(address))));
    cluster.voters(&[1, 4].map(address)).await;
    cluster.start(3, false).await;
    cluster.declare_the_founder_lost().await;
    assert_eq!(cluster.leader().await.2, "kept");
}

#[tokio::test]
async fn a_voter_confirms_nothing_once_its_file_is_deleted_truncated_or_overwritten() {
    type Harm = fn(&Path, Vec<u8>) -> io::Result<()>;
    let harms: [Harm; 3] = [
        |file, _| std::fs::remove_file(file),
        |file, _| std::fs::write(file, []),
        |file, older| std::fs::write(file, older),
    ];
    for harm in harms {
        let mut cluster = Cluster::new();
        cluster.start(1, true).await;
        let (_, term, _) = cluster.leader().await;
        let file = cluster.folder(1).join("raft.redb");
        let older = std::fs::read(&file).unwrap();
        cluster.commit(1, term, "kept".into()).await;
        harm(&file, older).unwrap();
        cluster.node(1).propose(term, "lost".into());
        let next = cluster.until(|_, event| {
            matches!(event, Event::Applied { .. } | Event::LostLeadership).then_some(event)
        });
        assert_eq!(next.await, Event::LostLeadership);
    }
}

#[tokio::test]
async fn an_idle_voter_whose_file_is_deleted_gets_the_log_again() {
    let mut cluster = Cluster::new();
    for node in 1..=3 {
        cluster.start(node, node == 1).await;
    }
    let (_, term, _) = cluster.leader().await;
    let voters = [1, 2, 3].map(address);
    cluster.node(1).set_voters(term, seats(wanted(&voters)));
    cluster.voters(&voters).await;
    std::fs::remove_dir_all(cluster.folder(3)).unwrap();
    cluster.voters(&voters[..2]).await;
    cluster.voters(&voters).await;
    assert!(cluster.folder(3).join("raft.redb").exists());
}

#[tokio::test]
async fn only_the_named_process_is_recruited_at_an_address() {
    let mut cluster = Cluster::new();
    for node in 1..=4 {
        cluster.start(node, node == 1).await;
    }
    let (_, term, _) = cluster.leader().await;
    let mut voters = wanted(&[1, 2, 3, 4].map(address));
    (voters[1].process, voters[2].process) = (Some(13), None);
    cluster.node(1).set_voters(term, seats(voters));
    cluster.voters(&[1, 4].map(address)).await;
    assert_eq!([2, 3].map(|node| cluster.node(node).status()), [Status::Idle, Status::Idle]);
}

#[tokio::test]
async fn a_voter_holds_space_for_its_log_and_for_its_next_start() {
    let mut cluster = Cluster::new();
    let probe = tempfile::tempfile_in(cluster.root.path()).unwrap();
    let can_allocate = fallocate(&probe, FallocateFlags::KEEP_SIZE, 0, 4096).is_ok();
    if !can_allocate || probe.metadata().unwrap().blocks() == 0 {
        return;
    }
    cluster.start(1, true).await;
    let (_, term, _) = cluster.leader().await;
    cluster.commit(1, term, vec![1; 20_000_000].into()).await;
    let file = |name| std::fs::metadata(cluster.folder(1).join(name)).unwrap();
    // The next snapshot may be as large as the whole file.
    let needed = 2 * file("raft.redb").len() + Tail::LOG_BYTES as u64;
    for name in ["raft.redb", "raft.redb.room"] {
        assert!(file(name).blocks() * 512 >= needed, "{name}");
    }
}
