//! `stratus-node run`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, bail};

use crate::cluster_folder;

/// How to run a node.
#[derive(clap::Args)]
pub struct Options {
    /// This node's own folder, on a local disk.
    #[arg(long, value_name = "NODE_DIR")]
    dir: PathBuf,
    /// The folder made by `stratus-node init`, or a copy of it.
    #[arg(long, value_name = "CLUSTER_DIR")]
    cluster: PathBuf,
    /// Where to listen for other nodes. Outgoing links use this IP too, if it is a specific one.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Where to listen for clients.
    #[arg(long, value_name = "IP:PORT")]
    http: SocketAddr,
    /// Where other nodes reach this one, if that is not --listen.
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Nodes that can fail together share a label [default: the host name].
    #[arg(long, value_name = "LABEL")]
    machine: Option<String>,
    /// The addresses of some nodes of the cluster.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    join: Vec<String>,
    /// Start a new cluster. Give it to one node, on the cluster's very first start only.
    #[arg(long)]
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
}

fn bytes(text: &str) -> Result<u64, parse_size::Error> {
    parse_size::parse_size(text)
}

/// Runs a node until a signal stops it.
pub fn run(options: Options) -> Result<()> {
    cluster_folder::authority(&options.cluster)?;
    cluster_folder::token(&options.cluster)?;
    bail!("this build cannot run a node yet")
}
