//! Whole nodes, each on a thread of its own, with real sockets and files.

#![allow(clippy::unwrap_used)]

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::thread::JoinHandle;
use std::time::Duration;

use stratus_node::{Config, Handle, StartError, View};
use stratus_protocol::{Request, Requester, SimId};
use stratus_rpc::Authority;
use tokio::sync::oneshot;

struct Node {
    config: Config,
    handle: Handle,
    crash: oneshot::Sender<()>,
    thread: JoinHandle<Option<Result<(), stratus_node::Quit>>>,
}

fn config(dir: &Path, name: &str, authority: &Authority) -> Config {
    Config {
        dir: dir.join(name),
        authority: authority.clone(),
        listen: "127.0.0.1:0".parse().unwrap(),
        advertise: None,
        url: format!("http://{name}"),
        machine: Some(name.into()),
        rack: None,
        is_witness: false,
        join: Vec::new(),
        found: false,
        members: stratus_node::MembersFolder::inside(dir),
        threads: Some(NonZeroUsize::MIN),
        memory_bytes: None,
        disk_bytes: None,
        disk_slack_bytes: 0,
        data_dirs: Vec::new(),
    }
}

impl Node {
    async fn start(config: Config) -> Result<Node, StartError> {
        let ((started, handle), (crash, crashed)) = (oneshot::channel(), oneshot::channel());
        let own = config.clone();
        let thread = std::thread::spawn(move || {
            stratus_node::runtime(own.threads).unwrap().block_on(async {
                let (driver, handle) = match stratus_node::start(own).await {
                    Ok(both) => both,
                    Err(error) => return started.send(Err(error)).ok().and(None),
                };
                started.send(Ok(handle)).ok()?;
                tokio::select! {
                    outcome = driver.run() => Some(outcome),
                    _ = crashed => None,
                }
            })
        });
        Ok(Node { config, handle: handle.await.unwrap()?, crash, thread })
    }

    async fn until<T: Send + 'static>(
        &self,
        find: impl Fn(&View<'_>) -> Option<T> + Copy + Send + 'static,
    ) -> T {
        loop {
            if let Some(found) = self.handle.inspect(find).await.unwrap() {
                return found;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    async fn address(&self) -> SocketAddr {
        self.until(|view| Some(view.ledger.member(view.id?).address)).await
    }

    /// Stops the node abruptly. Returns a configuration that restarts it without `join` addresses.
    async fn crash(self) -> Config {
        let listen = self.address().await;
        drop((self.crash, self.handle));
        self.thread.join().unwrap();
        Config { listen, join: Vec::new(), found: false, ..self.config }
    }

    /// Restarts a node, as soon as its old threads have released its folder and port.
    async fn restart(config: Config) -> Node {
        loop {
            match Node::start(config.clone()).await {
                Err(
                    StartError::Folder(_, stratus_store::Error::Locked) | StartError::Listen(..),
                ) => {}
                other => return other.unwrap(),
            }
        }
    }
}

/// Nodes that have all joined, on three machines. So the first three are the voters.
async fn cluster(dir: &Path, count: usize) -> Vec<Node> {
    cluster_on(dir, count, 3).await
}

async fn cluster_on(dir: &Path, count: usize, machines: usize) -> Vec<Node> {
    let authority = Authority::generate().unwrap();
    let founder = Config { found: true, ..config(dir, "0", &authority) };
    let mut nodes = vec![Node::start(founder).await.unwrap()];
    let join = vec![nodes[0].address().await.to_string()];
    for number in 1..count {
        let (join, machine) = (join.clone(), Some((number % machines).to_string()));
        let joiner = Config { join, machine, ..config(dir, &number.to_string(), &authority) };
        let node = Node::start(joiner).await.unwrap();
        node.address().await;
        nodes.push(node);
    }
    for node in &nodes {
        node.until(move |view| (view.ledger.voters.len() == machines).then_some(())).await;
        assert!(node.handle.ready());
    }
    nodes
}

#[tokio::test]
async fn the_log_goes_on_when_the_leader_crashes_and_it_finds_its_way_back() {
    let dir = tempfile::tempdir().unwrap();
    let mut nodes = cluster(dir.path(), 3).await;
    let id = nodes[0].until(|view| view.id).await;
    let config = nodes.remove(0).crash().await;
    nodes[0].handle.call(Requester::CLUSTER, Request::Sync).await.unwrap();
    assert_eq!(Node::restart(config).await.until(|view| view.id).await, id);
}

#[tokio::test]
async fn a_leader_whose_main_thread_hangs_is_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let nodes = cluster(dir.path(), 3).await;
    let leads = |node: &&Node| node.handle.voting() == stratus_consensus::Status::Leading;
    let (leader, other) = loop {
        match nodes.iter().find(leads).zip(nodes.iter().find(|node| !leads(node))) {
            Some(both) => break both,
            None => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    };
    let ((hangs, is_hanging), (_release, released)) =
        (oneshot::channel(), std::sync::mpsc::channel::<()>());
    let handle = leader.handle.clone();
    tokio::spawn(async move { handle.inspect(move |_| (hangs.send(()), released.recv())).await });
    is_hanging.await.unwrap();
    let synced =
        async { while other.handle.call(Requester::CLUSTER, Request::Sync).await.is_err() {} };
    let limit = Duration::from_secs(90);
    tokio::time::timeout(limit, synced).await.expect("no other voter took over");
}

#[tokio::test]
async fn a_node_that_never_voted_finds_the_cluster_again_by_itself() {
    let dir = tempfile::tempdir().unwrap();
    let mut nodes = cluster(dir.path(), 4).await;
    while !nodes[3].config.dir.join("seeds").exists() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let node = Node::restart(nodes.remove(3).crash().await).await;
    node.handle.call(Requester::CLUSTER, Request::Sync).await.unwrap();
}

#[tokio::test]
async fn a_drained_leader_hands_over_and_stops() {
    let dir = tempfile::tempdir().unwrap();
    let mut nodes = cluster(dir.path(), 4).await;
    let leader = nodes.remove(0);
    leader.handle.drain();
    assert_eq!(leader.thread.join().unwrap(), Some(Ok(())));
    assert!(
        leader.handle.call(Requester::CLUSTER, Request::Cancel { sim: SimId(1) }).await.is_err()
    );
    nodes[0].handle.call(Requester::CLUSTER, Request::Sync).await.unwrap();
}

#[tokio::test]
async fn a_folder_that_is_in_use_or_is_another_clusters_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let ours = Config { found: true, ..config(dir.path(), "0", &Authority::generate().unwrap()) };
    let node = Node::start(ours.clone()).await.unwrap();
    let refusal = async |config| Node::start(config).await.err().unwrap().to_string();
    assert!(refusal(ours.clone()).await.contains("another process"));
    node.crash().await;
    let theirs = Config { authority: Authority::generate().unwrap(), ..ours };
    while !refusal(theirs.clone()).await.contains("its own cluster") {}
}

#[tokio::test]
async fn found_is_ignored_if_the_folder_or_a_seed_belongs_to_a_cluster() {
    let dir = tempfile::tempdir().unwrap();
    let mut nodes = cluster(dir.path(), 4).await;
    let join = vec![nodes[0].address().await.to_string()];
    let used = Config { found: true, join, ..nodes.remove(3).crash().await };
    assert!(!used.dir.join("raft.redb").exists(), "it never voted");
    let empty = Config { dir: dir.path().join("empty"), ..used.clone() };
    for config in [used, empty] {
        let node = Node::restart(config).await;
        assert!(node.until(|view| view.id.map(|_| view.ledger.members.len())).await >= 4);
        node.crash().await;
    }
}

#[tokio::test]
async fn a_node_does_not_follow_a_second_cluster_with_the_same_certificates() {
    let dir = tempfile::tempdir().unwrap();
    let mut configs = Vec::new();
    for node in cluster_on(dir.path(), 4, 4).await.into_iter().rev() {
        configs.insert(0, node.crash().await);
    }
    let stray = Config { dir: dir.path().join("stray"), found: true, ..configs[0].clone() };
    let stray = Node::restart(stray).await;
    let join = vec![stray.address().await.to_string()];
    let mut nodes = Vec::new();
    for config in &configs[1..] {
        nodes.push(Node::restart(Config { join: join.clone(), ..config.clone() }).await);
    }
    for node in &nodes {
        while node.handle.conflict().is_none() {
            assert!(!node.handle.ready(), "it joined the second cluster");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    assert_eq!(stray.until(|view| Some(view.ledger.members.len())).await, 1);

    stray.crash().await;
    let empty = Config { dir: dir.path().join("empty"), join, ..configs[0].clone() };
    nodes.push(Node::restart(empty).await);
    for node in &nodes {
        assert!(node.until(|view| view.id.map(|_| view.ledger.members.len())).await >= 4);
    }
}

#[tokio::test]
async fn an_idle_node_whose_folder_is_deleted_stops_and_says_why() {
    let dir = tempfile::tempdir().unwrap();
    let node = cluster(dir.path(), 3).await.remove(2);
    std::fs::remove_file(node.config.dir.join("records")).unwrap();
    assert_eq!(node.thread.join().unwrap(), Some(Err(stratus_node::Quit::FolderLost)));
}

#[tokio::test]
async fn a_folder_with_somebody_elses_files_is_refused_and_left_as_it_was() {
    let authority = Authority::generate().unwrap();
    for name in ["records", "seeds", "crash", "epochs", "progress"] {
        let dir = tempfile::tempdir().unwrap();
        let (path, text) = (dir.path().join(name), "thirty years of rainfall\n");
        std::fs::write(&path, text).unwrap();
        let wrong = Config { dir: dir.path().into(), ..config(dir.path(), "0", &authority) };
        assert!(matches!(Node::start(wrong).await, Err(StartError::OtherFile(_))));
        assert_eq!(std::fs::read_to_string(path).unwrap(), text);
    }
}

fn copy_folder(from: &Path, to: &Path) {
    std::fs::remove_dir_all(to).ok();
    std::fs::create_dir_all(to).unwrap();
    for file in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

async fn crash_all(nodes: Vec<Node>) -> Vec<Config> {
    // A node that has not joined yet never would, once the others have crashed.
    for node in &nodes {
        node.address().await;
    }
    let mut configs = Vec::new();
    for node in nodes {
        configs.push(node.crash().await);
    }
    // The threads that a node leaves behind may still be writing.
    for config in &configs {
        while stratus_store::FileDisk::open(&config.dir.join("records")).is_err() {}
    }
    configs
}

async fn restart_all(configs: &[Config]) -> Vec<Node> {
    futures_util::future::join_all(configs.iter().cloned().map(Node::restart)).await
}

/// Backs up three nodes, adds two voters, stops all five, and puts the three copies back.
async fn restored_and_newer_folders(dir: &Path) -> (Vec<Config>, Vec<Config>) {
    let configs = crash_all(cluster(dir, 3).await).await;
    configs.iter().for_each(|it| copy_folder(&it.dir, &it.dir.with_extension("backup")));
    let mut nodes = restart_all(&configs).await;
    let join = Vec::from_iter(configs.iter().map(|it| it.listen.to_string()));
    for name in ["3", "4"] {
        let joiner = Config { join: join.clone(), ..config(dir, name, &configs[0].authority) };
        nodes.push(Node::start(joiner).await.unwrap());
    }
    nodes[4].until(|view| (view.ledger.voters.len() == 5).then_some(())).await;
    let mut restored = crash_all(nodes).await;
    let newer = restored.split_off(3);
    restored.iter().for_each(|it| copy_folder(&it.dir.with_extension("backup"), &it.dir));
    (restored, newer)
}

async fn assert_ignored(newer: &[Node]) {
    for node in newer {
        while node.handle.conflict().is_none() {
            assert!(!node.handle.ready(), "a newer folder joined");
            assert!(!node.thread.is_finished(), "a newer folder was sent the restored ledger");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

async fn assert_three_members(restored: &[Node]) {
    for node in restored {
        assert_eq!(node.until(|view| view.id.map(|_| view.ledger.members.len())).await, 3);
    }
}

#[tokio::test]
async fn voters_added_after_a_backup_get_no_vote_from_the_restored_cluster() {
    let dir = tempfile::tempdir().unwrap();
    let (mut restored, newer) = restored_and_newer_folders(dir.path()).await;
    // Their cluster folder goes back too, or they would wait. The newer voters keep their frontier.
    let old = tempfile::tempdir().unwrap();
    restored.iter_mut().for_each(|it| it.members = stratus_node::MembersFolder::inside(old.path()));
    crash_all(restart_all(&restored).await).await;
    // Start the newer voters first, so that they call while the restored cluster has no leader.
    let newer = restart_all(&newer).await;
    let restored = restart_all(&restored).await;
    assert_ignored(&newer).await;
    assert_three_members(&restored).await;
}

#[tokio::test]
async fn folders_marked_as_restored_ignore_newer_voters_that_were_started_first() {
    let dir = tempfile::tempdir().unwrap();
    let (restored, newer) = restored_and_newer_folders(dir.path()).await;
    for Config { dir, .. } in &restored {
        std::fs::rename(dir, dir.with_extension("saved")).unwrap();
        stratus_node::restore(&dir.with_extension("saved"), dir, "first").unwrap();
    }
    let newer = restart_all(&newer).await;
    // These two cannot elect a leader yet, but would complete a quorum of the five newer voters.
    let mut nodes = restart_all(&restored[..2]).await;
    assert_ignored(&newer).await;
    nodes.extend(restart_all(&restored[2..]).await);
    assert_three_members(&nodes).await;
    let refusal = stratus_node::restore(&restored[0].dir, &dir.path().join("copy"), "second");
    assert!(refusal.unwrap_err().to_string().contains("in use"));
}

#[tokio::test]
async fn a_node_that_missed_a_start_of_the_whole_cluster_is_called_and_joins() {
    let dir = tempfile::tempdir().unwrap();
    let mut configs = crash_all(cluster(dir.path(), 4).await).await;
    let late = configs.remove(3);
    crash_all(restart_all(&configs).await).await;
    let _voters = restart_all(&configs).await;
    // Without seeds it finds the cluster only by accepting a request from a later epoch.
    std::fs::remove_file(late.dir.join("seeds")).ok();
    assert_eq!(
        Node::restart(late).await.until(|view| view.id.map(|_| view.ledger.members.len())).await,
        4
    );
}
