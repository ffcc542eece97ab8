//! `stratus-node run`.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use stratus_node::{MembersFolder, Quit};

use crate::stopping::{Signalled, Signals};
use crate::{cluster_folder, founding, http_listener, logs, private};

/// How to run a node.
#[derive(clap::Args)]
pub struct Options {
    /// This node's own folder, on a local disk.
    #[arg(long, value_name = "NODE_DIR")]
    dir: PathBuf,
    /// A folder on a further disk. Repeat it for each; records are spread over these and --dir.
    #[arg(long, value_name = "DIR")]
    data_dir: Vec<PathBuf>,
    /// The folder made by `stratus-node init`, or a copy of it.
    #[arg(long, value_name = "CLUSTER_DIR")]
    cluster: PathBuf,
    /// Where to listen for other nodes. Outgoing links use this IP too, if it is a specific one.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    #[command(flatten)]
    clients: http_listener::Options,
    /// Where other nodes reach this one, if that is not --listen.
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Nodes that can fail together share a label [default: the host name].
    #[arg(long, value_name = "LABEL")]
    machine: Option<String>,
    /// Machines that share power or a switch share a label. On three racks or more, or on two with a
    /// witness, any one can be lost [default: machines with neighbouring names may share a rack].
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    rack: Option<String>,
    /// Only vote, and hold no cells or observations. In a third place, a witness lets either of two
    /// racks be lost.
    #[arg(long)]
    witness: bool,
    /// The addresses of some nodes of the cluster.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    join: Vec<String>,
    /// Found and run in one step. Only a node for tests may, under STRATUS_PLAIN_HTTP=1.
    #[arg(long, hide = true)]
    found: bool,
    /// Compute threads [default: the cores that this process may use].
    #[arg(long, value_name = "N")]
    threads: Option<std::num::NonZeroUsize>,
    /// The memory that the node may use, such as 4GiB [default: from the machine or cgroup].
    #[arg(long, value_name = "BYTES", value_parser = bytes)]
    memory: Option<u64>,
    /// The disk space that the node may use, such as 20GB [default: most of what is free].
    #[arg(long, value_name = "BYTES", value_parser = bytes)]
    disk: Option<u64>,
    /// Extra disk space that the node may use briefly, when nodes share a disk and fill it
    /// unevenly.
    #[arg(long, value_name = "BYTES", value_parser = bytes, default_value = "0")]
    disk_slack: u64,
    /// How to write the log, which goes to stderr. STRATUS_LOG sets levels, such as `debug`.
    #[arg(long, value_name = "FORMAT", default_value = "text", env = "STRATUS_LOG_FORMAT")]
    log_format: logs::Format,
}

fn bytes(text: &str) -> Result<u64, parse_size::Error> {
    parse_size::parse_size(text)
}

/// A node that has drained leaves this file in its folder, so that a supervisor need not start it.
const DRAINED_FILE: &str = "drained";
/// How long it waits for that file to be flushed. The cluster no longer needs its disk.
const DRAINED_FILE_TIMEOUT: Duration = Duration::from_secs(20);

/// Runs a node until it is drained. Any other end is an error.
pub fn run(options: Options) -> Result<()> {
    // After `restart`, tools such as `ps` would show the name `exe`.
    #[cfg(target_os = "linux")]
    rustix::thread::set_name(c"stratus-node")?;
    logs::init(options.log_format)?;
    ensure!(
        !options.found || options.clients.has_opted_out(),
        "leave out --found. To start a new cluster, first run `stratus found {}`, once",
        options.dir.display()
    );
    private::create_only_private_files();
    private::close_folder(&options.dir);
    options.data_dir.iter().for_each(|dir| private::close_folder(dir));
    let runtime = stratus_node::runtime(options.threads)?;
    let outcome = runtime.block_on(serve(options));
    // Do not wait for other threads: no guarantee depends on their unfinished work.
    runtime.shutdown_background();
    logs::flush();
    outcome
}

async fn serve(options: Options) -> Result<()> {
    let signals = Signals::listen()?;
    let authority = cluster_folder::authority(&options.cluster)?;
    let token = cluster_folder::token(&options.cluster)?;
    let (_open_folder, folder) = cluster_folder::open(&options.cluster)?;
    let advertise = options.advertise.as_deref();
    let http_listener = options.clients.open(
        &authority,
        token,
        (&options.cluster, folder),
        advertise,
        options.witness,
    )?;
    let drained = options.dir.join(DRAINED_FILE);
    let members = MembersFolder::inside(&options.cluster);
    let permit = founding::permit_in(&options.dir, &members);
    let (driver, handle) = stratus_node::start(stratus_node::Config {
        dir: options.dir.clone(),
        data_dirs: options.data_dir,
        authority,
        members: members.clone(),
        listen: options.listen,
        advertise: options.advertise,
        url: http_listener.url,
        machine: options.machine,
        rack: options.rack,
        is_witness: options.witness,
        join: options.join,
        found: options.found || permit.is_some(),
        threads: options.threads,
        memory_bytes: options.memory,
        disk_bytes: options.disk,
        disk_slack_bytes: options.disk_slack,
    })
    .await?;
    founding::use_up(&options.dir, permit, &members)?;
    crate::allocator::monitor(handle.memory().clone())?;
    if std::fs::remove_file(&drained).is_ok() {
        tracing::warn!("this node had drained, and is joining again");
    }
    let outcome: Result<()> = tokio::select! {
        outcome = driver.run() => match outcome {
            Err(Quit::ClusterAbandoned) => match restart()? {},
            Err(Quit::AsPlanned) => Err(Signalled::Interrupted.into()),
            outcome => outcome.map_err(Into::into),
        },
        never = stratus_http::serve(http_listener.listener, handle.clone(), http_listener.config) => match never {},
        () = handle.must_restart() => match restart()? {},
        why = signals.obey(&handle) => Err(why.into()),
    };
    if outcome.is_ok()
        && let Err(error) = mark_drained(options.dir).await
    {
        tracing::warn!(%error, "drained, but its disk does not say so: do not start it again");
    }
    // This saves what was committed in the last half second.
    handle.frontier().await;
    outcome?;
    tracing::info!("stopped");
    Ok(())
}

/// Leaves the [`DRAINED_FILE`], on a disk that may be failing or may hang.
async fn mark_drained(dir: PathBuf) -> Result<()> {
    let writing = tokio::task::spawn_blocking(move || {
        std::fs::File::create(dir.join(DRAINED_FILE))?.sync_all()?;
        std::fs::File::open(dir)?.sync_all()
    });
    Ok(tokio::time::timeout(DRAINED_FILE_TIMEOUT, writing).await???)
}

/// Replaces this process by a new one of the same program, with the same command line.
fn restart() -> std::io::Result<Infallible> {
    let mut words = std::env::args_os();
    let mut command = Command::new(stratus_node::isolation::running_program()?);
    Err(command.arg0(words.next().unwrap_or_default()).args(words).exec())
}
