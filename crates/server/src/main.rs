//! `stratus-node`: the program that every Stratus node runs.

mod allocator;
mod cluster_folder;
mod cross_check;
mod derive;
mod explain;
mod fingerprint;
mod founding;
mod http_listener;
mod local_trust;
mod log_queue;
mod logs;
mod private;
mod reference;
mod run;
mod stopping;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;

/// One node of a Stratus cluster. Most people start it through `stratus up` or `stratus node`.
#[derive(Parser)]
#[command(name = "stratus-node", version)]
enum Command {
    /// Make a cluster folder: the certificate authority and the administrator's token.
    Init {
        /// The folder to make. One that is already complete is left as it is.
        dir: PathBuf,
        /// A host name or a domain that ca.pem may vouch for, beside IP addresses.
        #[arg(long = "domain", value_name = "DOMAIN")]
        domains: Vec<String>,
    },
    /// Let a node start a new cluster. Run it once, on one machine, before that node first starts.
    Found {
        /// The node's own folder, as given to --dir.
        dir: PathBuf,
        /// For launchers: succeed on any folder. One that belongs to a cluster founds no other.
        #[arg(long, hide = true)]
        if_new: bool,
    },
    /// Run a node. SIGTERM drains it first; SIGINT hands over its work but keeps its data.
    Run(Box<run::Options>),
    /// Copy a node's folder back from a backup, and mark it so that it ignores all newer folders.
    Restore {
        /// A name for this restore: the same for all its folders, and never used before.
        #[arg(long)]
        name: String,
        /// The backup of the node's folder. It is only read.
        #[arg(long, value_name = "BACKUP_DIR")]
        from: PathBuf,
        /// The node's own folder, which must be empty.
        dir: PathBuf,
    },
    /// Compile a model for the node that started this process.
    #[command(name = stratus_node::COMPILE_SUBCOMMAND, hide = true)]
    Compile,
    /// Decode batches for the node that started this process.
    #[command(name = http_listener::DECODE, hide = true)]
    Decode,
    /// Run a model on the whole grid in this one process, as `stratus.reference` does.
    Reference,
    /// Compute products in this one process, as `stratus.products.derive` does.
    #[command(hide = true)]
    Derive,
    /// Step small regions of a model, for the client's cross-check against plain Python.
    #[command(hide = true)]
    Sample,
    /// Say what keeps a model off the fast path, for `Model.fast_path`.
    #[command(hide = true)]
    Explain,
    /// Hash a table's rows as a node would, so that a client need not send a batch again.
    #[command(hide = true)]
    Fingerprint,
}

fn main() -> ExitCode {
    allocator::allow_huge_pages(false);
    allocator::keep_large_runs();
    let outcome = match Command::parse() {
        Command::Init { dir, domains } => cluster_folder::init(&dir, &domains),
        Command::Found { dir, if_new } => {
            private::create_only_private_files();
            founding::permit(&dir, if_new)
        }
        Command::Run(options) => run::run(*options),
        Command::Restore { name, from, dir } => {
            private::create_only_private_files();
            stratus_node::restore(&from, &dir, &name).map_err(Into::into)
        }
        Command::Compile => stratus_node::run_compiler().map_err(Into::into),
        Command::Decode => stratus_http::batch::run_decoder().map_err(Into::into),
        Command::Reference => reference::run(),
        Command::Derive => derive::run(),
        Command::Explain => explain::run(),
        Command::Fingerprint => fingerprint::run(),
        Command::Sample => cross_check::run(),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => stopping::end_with(&error),
    }
}
