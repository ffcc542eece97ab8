//! Records which simulation's work crashed this process, so that the next process can report it.
//!
//! Only the crashing thread writes the record, in the handler of an abort or a processor fault. A
//! `kill -9` or a power cut runs no handler, so neither is ever attributed to a simulation.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::OnceLock;
use std::{io, mem, ptr};

use libc::{c_int, c_void, sigaction, siginfo_t};
use stratus_protocol::ledger::Crash;
use stratus_protocol::{SimId, working_for};

/// The signals that mean a crash. Panics, failed allocations and stack overflows raise `SIGABRT`.
const SIGNALS: [c_int; 5] =
    [libc::SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE];
/// The `si_code` of a signal from `kill`, which goes to whichever thread the system chooses.
const SENT_TO_THE_PROCESS: c_int = if cfg!(target_os = "linux") { 0 } else { 0x10001 };
/// An empty record. A record is a simulation id and a process id, and no simulation has the id 0.
pub(crate) const BLANK: [u8; 16] = [0; 16];

static RECORDER: OnceLock<Recorder> = OnceLock::new();

struct Recorder {
    file: File,
    process: u64,
    previous: [sigaction; SIGNALS.len()],
}

/// Reads the note that an earlier process left in `dir`, and gets ready to leave one.
///
/// Call it before any model is loaded. The WebAssembly host's handlers must come later, so that
/// they see a model's own traps first.
pub(crate) fn open(dir: &Path, process: u64, machine: &str) -> Option<Crash> {
    let path = dir.join("crash");
    let note = fs::read(&path).unwrap_or_default();
    let crash = match note.as_chunks::<8>().0 {
        &[sim, process] if note != BLANK => Some(Crash {
            sim: SimId(u64::from_le_bytes(sim)),
            process: u64::from_le_bytes(process),
            machine: machine.into(),
        }),
        _ => None,
    };
    if let Some(Crash { sim, .. }) = crash {
        tracing::warn!(%sim, "the last process crashed while it worked for a simulation");
    }
    match File::options().write(true).create(true).truncate(false).open(&path) {
        Ok(file) => drop(RECORDER.get_or_init(|| install(file, process))),
        Err(error) => tracing::warn!("cannot record crashes in {}: {error}", path.display()),
    }
    crash
}

/// Clears the record after it has been reported. This also allocates the next record's disk space.
pub(crate) fn clear() {
    // A disk that hangs must not hold up the caller.
    let _ = std::thread::Builder::new().spawn(|| write(&BLANK));
}

fn write(note: &[u8]) -> io::Result<()> {
    RECORDER.get().map_or(Ok(()), |recorder| recorder.file.write_all_at(note, 0))
}

fn install(file: File, process: u64) -> Recorder {
    // SAFETY: all zeros is a valid `sigaction`, and the handler is async-signal-safe.
    let previous = SIGNALS.map(|signal| unsafe {
        let (mut action, mut previous): (sigaction, sigaction) = mem::zeroed();
        action.sa_sigaction = on_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(signal, &action, &mut previous);
        previous
    });
    Recorder { file, process, previous }
}

/// Writes the note, and lets the signal end the process as it would have.
extern "C" fn on_signal(signal: c_int, info: *mut siginfo_t, _: *mut c_void) {
    // SAFETY: the system passes a valid `siginfo_t` to a handler with `SA_SIGINFO`.
    let code = unsafe { (*info).si_code };
    let Some(Recorder { process, previous, .. }) = RECORDER.get() else { return };
    if let Some(sim) = working_for().filter(|_| code != SENT_TO_THE_PROCESS) {
        let _ = write([sim.0.to_le_bytes(), process.to_le_bytes()].as_flattened());
    }
    let is_fault = signal != libc::SIGABRT && code > 0 && code != SENT_TO_THE_PROCESS;
    // SAFETY: these calls are async-signal-safe, and `previous` came from `sigaction`.
    unsafe {
        match SIGNALS.iter().zip(previous).find(|(it, _)| is_fault && **it == signal) {
            // The instruction faults again, and Rust's handler can report a stack overflow.
            Some((_, previous)) => _ = libc::sigaction(signal, previous, ptr::null_mut()),
            None => {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
        }
    }
}
