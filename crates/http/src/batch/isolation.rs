//! Decodes each table in a short-lived process of its own.
//!
//! The Arrow and Parquet readers inflate whatever a file holds, recurse as deep as its schema, and
//! panic on some damage. Only a process boundary stops all three.
//!
//! The node writes a frame with the [`Target`] and a frame with the table. The decoder answers
//! with a frame that holds an optional [`Refusal`], and a frame of rows. A frame is a 32-bit
//! length and then that many bytes.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Stdio;

use bytes::Bytes;
use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::sync::Semaphore;

use super::{MOST_BATCH_BYTES, Refusal, Target, decode};

/// Room for the largest table as sent, as columns and as rows that grew by doubling.
const MOST_MEMORY_BYTES: u64 = 5 * MOST_BATCH_BYTES as u64;
const MOST_CPU_S: u64 = 30;
const MOST_AT_ONCE: usize = 4;

/// Starts decoding processes, a few at a time.
#[derive(Debug)]
pub struct Decoder {
    program: PathBuf,
    argument: OsString,
    turns: Semaphore,
}

impl Decoder {
    /// Runs this program again with `argument`, on which it must call [`run_decoder`].
    pub fn this_program(argument: impl Into<OsString>) -> io::Result<Decoder> {
        // The link names the running binary even after an upgrade has replaced its file.
        let program = match cfg!(target_os = "linux") {
            true => "/proc/self/exe".into(),
            false => std::env::current_exe()?,
        };
        Ok(Decoder { program, argument: argument.into(), turns: Semaphore::new(MOST_AT_ONCE) })
    }

    /// The packed rows of `table`. The outer error is this machine's fault, not the table's.
    pub async fn decode(
        &self,
        target: &Target,
        table: &[Bytes],
    ) -> io::Result<Result<Bytes, Refusal>> {
        let _turn = self.turns.acquire().await.map_err(io::Error::other)?;
        let mut command = Command::new(&self.program);
        command.arg(&self.argument).env_clear().kill_on_drop(true);
        // Clusters with environment modules may need it to find the C library.
        command.envs(std::env::vars_os().filter(|(name, _)| name == "LD_LIBRARY_PATH"));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut child = tokio::task::spawn_blocking(move || command.spawn()).await??;
        send(&mut child, target, table).await?;
        match receive(&mut child).await {
            Ok(answer) => Ok(answer),
            Err(error) => blame(child, error).await.map(Err),
        }
    }
}

async fn send(child: &mut Child, target: &Target, table: &[Bytes]) -> io::Result<()> {
    let mut input = child.stdin.take().expect("it was piped");
    widen(&input);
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
    let mut output = child.stdout.take().expect("it was piped");
    widen(&output);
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

/// The whole life of a decoding process: one table from standard input to standard output.
pub fn run_decoder() -> io::Result<()> {
    confine();
    let mut input = io::stdin().lock();
    let target = postcard::from_bytes(&read_frame(&mut input)?).map_err(io::Error::other)?;
    let (refusal, rows) = match decode(&target, read_frame(&mut input)?.into()) {
        Ok(rows) => (None, rows),
        Err(refusal) => (Some(refusal), Vec::new()),
    };
    // Standard output is buffered by lines, which would search the rows for newlines.
    let mut output = std::fs::File::from(io::stdout().as_fd().try_clone_to_owned()?);
    write_frame(&mut output, &postcard::to_stdvec(&refusal).map_err(io::Error::other)?)?;
    write_frame(&mut output, &rows)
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
