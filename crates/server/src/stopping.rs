//! The signals that stop a node, and the status with which it ends.
//!
//! Status 0 says that the node's disk may be discarded, so only a finished drain gives it. A node
//! that is interrupted cannot rule out a drain: one may have been ordered that it has not heard of.

use std::process::ExitCode;
use std::time::Duration;

use stratus_node::{Handle, Quit};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::logs;

/// The exit status of a node that could not drain. It lets a supervisor tell this from a crash.
const NOT_DRAINED: u8 = 3;

/// How long an interrupted node waits to read its own ledger.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);

/// The longest that a planned stop takes, even if the node's main thread hangs in it.
const PLANNED_STOP_TIMEOUT: Duration = Duration::from_secs(50);

/// Why a signal has stopped a node that has not drained.
#[derive(Debug, thiserror::Error)]
pub enum Signalled {
    #[error("stopped by SIGINT")]
    Interrupted,
    #[error(
        "not drained: it was interrupted. Keep this node's folder, because the cluster may need it"
    )]
    InterruptedInDrain,
    #[error(
        "not drained: it had not joined. Keep this node's folder, because the cluster may need it"
    )]
    NotJoined,
}

/// Reports `error`, and returns its status. After a plain SIGINT the process ends by that signal.
pub fn end_with(error: &anyhow::Error) -> ExitCode {
    if let Some(Signalled::Interrupted) = error.downcast_ref() {
        tracing::info!("stopped");
        logs::flush();
        return end_by_sigint();
    }
    logs::write_last(&format!("stratus-node: {error:#}\n"));
    exit_code(error)
}

fn exit_code(error: &anyhow::Error) -> ExitCode {
    let is_undrained = error.is::<Signalled>()
        || matches!(
            error.downcast_ref(),
            Some(
                Quit::CannotDrain
                    | Quit::NoRoom { .. }
                    | Quit::NoLeader
                    | Quit::TooManyDown
                    | Quit::Stalled
            )
        );
    if is_undrained { NOT_DRAINED.into() } else { ExitCode::FAILURE }
}

/// systemd takes this for a clean stop, as it does no status but 0.
fn end_by_sigint() -> ExitCode {
    // SAFETY: the default action runs no code of this process.
    unsafe {
        libc::signal(libc::SIGINT, libc::SIG_DFL);
        libc::raise(libc::SIGINT);
    }
    // The first process of a container outlives the signal.
    (128 + libc::SIGINT as u8).into()
}

pub struct Signals {
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    pub fn listen() -> std::io::Result<Self> {
        let terminate = signal(SignalKind::terminate())?;
        Ok(Self { terminate, interrupt: signal(SignalKind::interrupt())? })
    }

    /// Starts a drain on SIGTERM and a planned stop on SIGINT, and returns when the node should stop
    /// at once.
    pub async fn obey(mut self, handle: &Handle) -> Signalled {
        let mut was_terminated = false;
        loop {
            tokio::select! {
                biased;
                _ = self.terminate.recv() => was_terminated = true,
                _ = self.interrupt.recv() => break,
            }
            // A node that has not joined cannot hand over its data, and may never join.
            if !handle.ready() {
                return Signalled::NotJoined;
            }
            tracing::info!("draining; SIGINT stops the node at once");
            handle.drain();
        }
        let is_draining = if was_terminated { Some(true) } else { is_draining(handle).await };
        match is_draining {
            Some(true) => return Signalled::InterruptedInDrain,
            Some(false) if handle.ready() => handle.stop_as_planned(),
            _ => return Signalled::Interrupted,
        }
        tracing::info!("handing over its work; another SIGINT stops the node at once");
        tokio::select! {
            _ = self.terminate.recv() => Signalled::InterruptedInDrain,
            _ = self.interrupt.recv() => Signalled::Interrupted,
            () = tokio::time::sleep(PLANNED_STOP_TIMEOUT) => Signalled::Interrupted,
        }
    }
}

/// Whether the node's own ledger shows a drain, unless its main thread hangs.
async fn is_draining(handle: &Handle) -> Option<bool> {
    let seen = handle.inspect(|view| view.id.is_some_and(|id| view.ledger.member(id).draining));
    tokio::time::timeout(LEDGER_TIMEOUT, seen).await.ok()?.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_beside_too_many_down_machines_is_no_crash() {
        assert_eq!(exit_code(&Quit::TooManyDown.into()), NOT_DRAINED.into());
    }
}
