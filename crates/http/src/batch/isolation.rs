//! Decodes tables in short-lived processes.
//!
//! The Arrow and Parquet readers inflate whatever a file holds, recurse as deep as its schema, and
//! panic on some damage. Only a process boundary stops all three.
//!
//! Starting a process costs a hundred times what a small table does. So one that has decoded a
//! small table may take others for a moment, but only for the same simulation: nobody's file runs
//! in a process that then sees a stranger's.
//!
//! The node writes a frame with the [`Target`] and a frame with the table. The decoder answers
//! with a frame that holds an optional [`Refusal`], and a frame of rows. A frame is a 32-bit
//! length and then that many bytes.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufRead, BufWriter, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use stratus_protocol::SimId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::{MOST_BATCH_BYTES, Refusal, Target, decode};

/// Room for the largest table as sent, as columns and as rows that grew by doubling.
const MOST_MEMORY_BYTES: u64 = 5 * MOST_BATCH_BYTES as u64;
const MOST_CPU_S: u64 = 30;
const MOST_AT_ONCE: usize = 4;
/// A process takes no more tables once it is this old, which leaves its last most of its limit.
const LIFE: Duration = Duration::from_secs(2);
/// A process that has seen more than this at once is not worth its memory.
const SMALL_BYTES: usize = 1 << 20;

/// Starts decoding processes, a few at a time.
#[derive(Debug)]
pub struct Decoder {
    program: PathBuf,
    argument: OsString,
    turns: Semaphore,
    idle: Arc<Idle>,
}

#[derive(Debug)]
struct Process {
    child: Child,
    sim: SimId,
    ends: Instant,
}

/// Processes that wait for another table, the longest waiting first.
#[derive(Debug, Default)]
struct Idle(Mutex<Vec<Process>>);

impl Idle {
    /// Stops those whose time is up, and gives the rest.
    fn living(&self) -> MutexGuard<'_, Vec<Process>> {
        let mut all = self.0.lock().expect("nothing panics while it holds the list");
        all.retain(|process| Instant::now() < process.ends);
        all
    }

    fn take(&self, sim: SimId) -> Option<Process> {
        let mut all = self.living();
        all.iter().rposition(|process| process.sim == sim).map(|position| all.remove(position))
    }

    fn keep(&self, process: Process) {
        let mut all = self.living();
        if all.len() == MOST_AT_ONCE {
            all.remove(0);
        }
        all.extend((Instant::now() < process.ends).then_some(process));
    }
}

impl Decoder {
    /// Runs this program again with `argument`, on which it must call [`run_decoder`].
    pub fn this_program(argument: impl Into<OsString>) -> io::Result<Decoder> {
        // The link names the running binary even after an upgrade has replaced its file.
        let program = match cfg!(target_os = "linux") {
            true => "/proc/self/exe".into(),
            false => std::env::current_exe()?,
        };
        let (turns, idle) = (Semaphore::new(MOST_AT_ONCE), Arc::default());
        Ok(Decoder { program, argument: argument.into(), turns, idle })
    }

    /// The packed rows of `table`. The outer error is this machine's fault, not the table's.
    pub async fn decode(
        &self,
        sim: SimId,
        target: &Target,
        table: &[Bytes],
    ) -> io::Result<Result<Bytes, Refusal>> {
        let _turn = self.turns.acquire().await.map_err(io::Error::other)?;
        let is_small = table.iter().map(Bytes::len).sum::<usize>() <= SMALL_BYTES;
        let mut process = match self.idle.take(sim) {
            Some(process) => process,
            None => self.start(sim).await?,
        };
        send(&mut process.child, target, table).await?;
        let answer = match receive(&mut process.child).await {
            Ok(answer) => answer,
            Err(error) => return blame(process.child, error).await.map(Err),
        };
        if is_small && answer.as_ref().is_ok_and(|rows| rows.len() <= SMALL_BYTES) {
            self.idle.keep(process);
        }
        Ok(answer)
    }

    async fn start(&self, sim: SimId) -> io::Result<Process> {
        let mut command = Command::new(&self.program);
        command.arg(&self.argument).env_clear().kill_on_drop(true);
        // Clusters with environment modules may need it to find the C library.
        command.envs(std::env::vars_os().filter(|(name, _)| name == "LD_LIBRARY_PATH"));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let child = tokio::task::spawn_blocking(move || command.spawn()).await??;
        child.stdin.iter().for_each(widen);
        child.stdout.iter().for_each(widen);
        let (idle, ends) = (self.idle.clone(), Instant::now() + LIFE);
        tokio::spawn(async move {
            tokio::time::sleep_until(ends).await;
            drop(idle.living());
        });
        Ok(Process { child, sim, ends })
    }
}

async fn send(child: &mut Child, target: &Target, table: &[Bytes]) -> io::Result<()> {
    let input = child.stdin.as_mut().expect("it was piped");
    let mut head = Vec::new();
    write_frame(&mut head, &postcard::to_stdvec(target).map_err(io::Error::other)?)?;
    head.extend((table.iter().map(Bytes::len).sum::<usize>() as u32).to_le_bytes());
    input.write_all(&head).await?;
    for part in table {
        input.write_all(part).await?;
    }
    Ok(())
}

/// The usual 64 KiB would have the two processes take turns hundreds of times for one batch.
fn widen(_pipe: &impl AsFd) {
    #[cfg(target_os = "linux")]
    let _ = rustix::pipe::fcntl_setpipe_size(_pipe, 1 << 20);
}

async fn receive(child: &mut Child) -> io::Result<Result<Bytes, Refusal>> {
    let mut output = BufReader::new(child.stdout.as_mut().expect("it was piped"));
    match postcard::from_bytes(&receive_frame(&mut output).await?).map_err(io::Error::other)? {
        Some(refusal) => Ok(Err(refusal)),
        None => receive_frame(&mut output).await.map(Ok),
    }
}

async fn receive_frame(output: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
    let length = MOST_BATCH_BYTES.min(output.read_u32_le().await? as usize);
    let mut frame = Vec::with_capacity(length);
    while frame.len() < length {
        if output.take((length - frame.len()) as u64).read_buf(&mut frame).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(frame.into())
}

/// Decides whether a decoder that gave no answer died of its table, or was stopped from outside.
async fn blame(mut child: Child, error: io::Error) -> io::Result<Refusal> {
    let status = child.wait().await?;
    let from_outside = [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP].map(Signal::as_raw);
    if status.signal().is_some_and(|signal| from_outside.contains(&signal)) {
        return Err(error);
    }
    tracing::warn!(%status, "a table stopped its decoder");
    Ok(Refusal::Malformed(format!(
        "the table is damaged, or needs more than {} MiB or {MOST_CPU_S} s to decode",
        MOST_MEMORY_BYTES >> 20
    )))
}

/// The whole life of a decoding process: tables from standard input to standard output.
pub fn run_decoder() -> io::Result<()> {
    confine();
    let mut input = io::stdin().lock();
    // Standard output is buffered by lines, which would search the rows for newlines.
    let mut output = BufWriter::new(File::from(io::stdout().as_fd().try_clone_to_owned()?));
    while !input.fill_buf()?.is_empty() {
        let target = postcard::from_bytes(&read_frame(&mut input)?).map_err(io::Error::other)?;
        let (refusal, rows) = match decode(&target, read_frame(&mut input)?.into()) {
            Ok(rows) => (None, rows),
            Err(refusal) => (Some(refusal), Vec::new()),
        };
        write_frame(&mut output, &postcard::to_stdvec(&refusal).map_err(io::Error::other)?)?;
        write_frame(&mut output, &rows)?;
        output.flush()?;
    }
    Ok(())
}

/// Each of these fails only where the limit in force is lower already, or does not exist.
fn confine() {
    let limit = |resource, current, maximum| {
        let _ = setrlimit(resource, Rlimit { current: Some(current), maximum: Some(maximum) });
    };
    limit(Resource::Data, MOST_MEMORY_BYTES, MOST_MEMORY_BYTES);
    // With the two apart, the first signal is SIGXCPU, which `blame` can tell from a kill.
    limit(Resource::Cpu, MOST_CPU_S, MOST_CPU_S + 5);
    limit(Resource::Core, 0, 0);
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
}

fn read_frame(input: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    input.read_exact(&mut length)?;
    let mut frame = vec![0; u32::from_le_bytes(length) as usize];
    input.read_exact(&mut frame).map(|()| frame)
}

fn write_frame(output: &mut impl Write, frame: &[u8]) -> io::Result<()> {
    output.write_all(&(frame.len() as u32).to_le_bytes())?;
    output.write_all(frame)
}
