//! Runs a library on untrusted input in a child process, with limits on memory and time.
//!
//! The child is this same program, started with a hidden subcommand. It talks to the node through
//! its standard input and output, in frames: a 32-bit length and then that many bytes. This limits
//! resources. The child has the node's user id, so only `confinement` makes it a sandbox.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, setrlimit};

/// How often a child's memory is measured, to be charged to the node's pool.
pub const MEASURE_PERIOD: Duration = Duration::from_millis(10);
/// The least limit on a child's heap. It also counts address space that is never touched.
const MIN_MEMORY_BYTES: u64 = 128 << 20;

/// What a child may use.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Limits {
    /// The limit on the child's heap.
    pub memory_bytes: u64,
    /// The limit on processor time. A wall-clock limit would make a child fail on a busy machine.
    pub cpu_s: u64,
}

impl Limits {
    /// These limits, lowered so that the child fits in a memory pool of `capacity_bytes`.
    pub fn within(self, capacity_bytes: u64) -> Limits {
        Limits { memory_bytes: self.memory_bytes.min(capacity_bytes.max(MIN_MEMORY_BYTES)), ..self }
    }

    /// Applies the limits to this process, and makes it the out-of-memory killer's first choice.
    pub fn apply(self) {
        // Errors are ignored: a call fails only if the limit is already lower, or does not exist.
        let limit = |resource, current, maximum| {
            let _ = setrlimit(resource, Rlimit { current: Some(current), maximum: Some(maximum) });
        };
        limit(Resource::Data, self.memory_bytes, self.memory_bytes);
        // The soft limit comes first and sends SIGXCPU, which `was_killed` can tell from SIGKILL.
        limit(Resource::Cpu, self.cpu_s, self.cpu_s + 5);
        limit(Resource::Core, 0, 0);
        let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    }
}

impl std::fmt::Display for Limits {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} MiB or {} s", self.memory_bytes >> 20, self.cpu_s)
    }
}

/// A path that executes the running program, even after an upgrade has replaced its file.
pub fn running_program() -> io::Result<std::path::PathBuf> {
    match cfg!(target_os = "linux") {
        true => Ok("/proc/self/exe".into()),
        false => std::env::current_exe(),
    }
}

/// The command that runs this program again with `subcommand`, and none of its environment.
pub fn command(subcommand: &str) -> io::Result<Command> {
    let mut command = Command::new(running_program()?);
    command.arg(subcommand).env_clear();
    // On clusters with environment modules, the child may need this variable to find the C library.
    command.envs(std::env::vars_os().filter(|(name, _)| name == "LD_LIBRARY_PATH"));
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    Ok(command)
}

/// The resident memory of a process, without the program's own file, which the system can read
/// again. `process` is an id, or `self`.
pub fn resident_bytes(process: impl std::fmt::Display) -> Option<u64> {
    let line = std::fs::read_to_string(format!("/proc/{process}/statm")).ok()?;
    let mut pages = line.split_whitespace().skip(1).map(|field| field.parse::<u64>().ok());
    let (resident, of_files) = (pages.next()??, pages.next()??);
    Some(resident.saturating_sub(of_files) * rustix::param::page_size() as u64)
}

/// Whether a child that gave no answer was stopped from outside, and not by its input.
pub fn was_killed(status: ExitStatus) -> bool {
    let from_outside = [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP].map(Signal::as_raw);
    status.signal().is_some_and(|signal| from_outside.contains(&signal))
}

/// A child's standard output, without the line buffering that would search it for newlines.
pub fn output() -> io::Result<impl Write> {
    Ok(BufWriter::new(File::from(io::stdout().as_fd().try_clone_to_owned()?)))
}

/// Reads one frame.
pub fn read_frame(input: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    input.read_exact(&mut length)?;
    let mut frame = vec![0; u32::from_le_bytes(length) as usize];
    input.read_exact(&mut frame).map(|()| frame)
}

/// Writes one frame.
pub fn write_frame(output: &mut impl Write, frame: &[u8]) -> io::Result<()> {
    output.write_all(&(frame.len() as u32).to_le_bytes())?;
    output.write_all(frame)
}
