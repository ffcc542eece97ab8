//! Compiles models in child processes, and caches the most recently used.
//!
//! A valid module of a few kilobytes can cost the compiler minutes or gigabytes, and no known limit
//! on a module's size or shape bounds both. So the limits apply to the process.
//!
//! The node writes a frame with the limits and a frame with the module. The child responds with one
//! frame, which holds native code or a failure. Before that it may ask for memory (`announcements.rs`).

use std::cell::Cell;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::Child;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, Signal, kill_process};
use stratus_kernel::{Compiled, Failure, Kernel, Model, with_stages};
use stratus_protocol::ledger::CompileCost;

use crate::announcements::{ANNOUNCEMENT, announcing};
use crate::child_time::MeteredChild;
use crate::isolation::{self, Limits, MEASURE_PERIOD, read_frame, write_frame};
use crate::scheduler;

/// The hidden subcommand on which this program must call [`run_compiler`].
pub const COMPILE_SUBCOMMAND: &str = "compile-model";

/// The limits for compiling a new model. A model that exceeds them is refused before it is logged.
const ADMISSION_LIMITS: Limits = Limits { memory_bytes: 256 << 20, cpu_s: 8 };
/// The limits for an admitted model. They are higher, so that it also compiles on a slower node.
const LOAD_LIMITS: Limits = Limits { memory_bytes: 512 << 20, cpu_s: 60 };
/// The most native code and tables for one model. Every node that runs it keeps them in memory.
const MAX_NATIVE_BYTES: usize = 24 << 20;
const MAX_CACHE_BYTES: usize = 8 << 20;
/// The most that a pipe is sure to take without blocking, once it is ready for writing.
const PIPE_PIECE_BYTES: usize = 4096;

/// Recently compiled modules without their tables, the newest first. Forks and parameter sweeps share a module.
static CACHE: Mutex<VecDeque<Cached>> = Mutex::new(VecDeque::new());

struct Cached {
    module: Bytes,
    compiled: Compiled,
    bytes: usize,
    peak_bytes: u64,
}

/// A child that is killed when it is dropped, and the most memory that it has needed.
struct Compiler(Child, Cell<u64>);

/// Refuses a model that is not valid, or that costs too much to compile. Otherwise returns the cost.
pub(crate) fn check(model: &Model) -> Result<CompileCost, Failure> {
    kernel(model, ADMISSION_LIMITS, Failure::certain).map(|(_, cost)| cost)
}

/// Makes a model that was admitted ready to run.
pub(crate) fn load(model: &Model) -> Result<Arc<dyn Kernel>, Failure> {
    kernel(model, LOAD_LIMITS, Failure::uncertain).map(|(kernel, _)| kernel)
}

/// A model's kernel, and the cost of compiling its sweeps one after another.
fn kernel(
    model: &Model,
    limits: Limits,
    over_limit: fn(String) -> Failure,
) -> Result<(Arc<dyn Kernel>, CompileCost), Failure> {
    stratus_kernel::check_declaration(model)?;
    let mut total = CompileCost::default();
    let kernel = with_stages(model, scheduler::safepoint, |sweep| {
        let (compiled, cost) = compiled(sweep, limits, over_limit)?;
        total.native_bytes += cost.native_bytes;
        total.peak_bytes = total.peak_bytes.max(cost.peak_bytes);
        compiled.kernel(sweep, scheduler::safepoint)
    })?;
    Ok((kernel, total))
}

/// One sweep's native code, and what compiling it cost.
fn compiled(
    model: &Model,
    limits: Limits,
    over_limit: fn(String) -> Failure,
) -> Result<(Compiled, CompileCost), Failure> {
    let module = Bytes::from(stratus_kernel::without_tables(&model.module));
    let cached = {
        let mut cache = CACHE.lock();
        cache.iter().position(|it| it.module == module).and_then(|at| cache.remove(at))
    };
    let entry = cached.map_or_else(|| compile(&module, limits, over_limit), Ok)?;
    let native_bytes = (entry.bytes - entry.module.len()) as u64;
    let found =
        (entry.compiled.clone(), CompileCost { native_bytes, peak_bytes: entry.peak_bytes });
    remember(entry);
    Ok(found)
}

fn remember(entry: Cached) {
    let (mut cache, mut total) = (CACHE.lock(), 0);
    cache.push_front(entry);
    cache.retain(|entry| {
        let fits = total + entry.bytes <= MAX_CACHE_BYTES;
        total += if fits { entry.bytes } else { 0 };
        fits
    });
}

fn compile(
    module: &Bytes,
    limits: Limits,
    over_limit: fn(String) -> Failure,
) -> Result<Cached, Failure> {
    let (usual_bytes, limits) =
        (limits.memory_bytes, limits.within(scheduler::memory_capacity_bytes()));
    // A larger node may be able to compile what this one cannot.
    let needed_bytes = (limits.memory_bytes < usual_bytes).then_some(limits.memory_bytes + 1);
    // The child gets its own process group, since a stopped process can cause SIGHUP for its group.
    let child =
        isolation::command(COMPILE_SUBCOMMAND).and_then(|mut it| it.process_group(0).spawn());
    let mut compiler = Compiler(child.map_err(failed)?, Cell::new(0));
    let _metered = MeteredChild::new(compiler.0.id());
    compiler.send(&request(limits, module).map_err(failed)?)?;
    let code = match compiler.receive(limits)? {
        Some(frame) => postcard::from_bytes::<Result<Vec<u8>, Failure>>(&frame)
            .map_err(|error| failed(io::Error::other(error)))??,
        None if compiler.0.wait().is_ok_and(isolation::was_killed) => {
            Err(failed(io::Error::other("it was killed")))?
        }
        None => {
            let message = format!(
                "the model needs more than {limits} to compile. \
                 Make its functions shorter, for example by turning repeated code into a loop"
            );
            Err(Failure { needed_bytes, ..over_limit(message) })?
        }
    };
    // SAFETY: the child is this same program, and its answer is what `compile` returned.
    let compiled = unsafe { Compiled::from_native(&code) }?;
    let (bytes, peak_bytes) = (module.len() + code.len(), compiler.1.get());
    Ok(Cached { module: module.clone(), compiled, bytes, peak_bytes })
}

fn failed(error: io::Error) -> Failure {
    Failure::of_machine(format!("the model's compiler could not run: {error}"))
}

fn request(limits: Limits, module: &[u8]) -> io::Result<Vec<u8>> {
    let mut request = Vec::new();
    write_frame(&mut request, &postcard::to_stdvec(&limits).map_err(io::Error::other)?)?;
    write_frame(&mut request, module)?;
    Ok(request)
}

impl Compiler {
    /// Never blocks in a write, so the job can be ended even if the child does not read.
    fn send(&self, request: &[u8]) -> Result<(), Failure> {
        let mut input = self.0.stdin.as_ref().expect("it was piped");
        request.chunks(PIPE_PIECE_BYTES).try_for_each(|piece| {
            self.await_ready(&input, PollFlags::OUT)?;
            input.write_all(piece).map_err(failed)
        })
    }

    /// Waits until a pipe is ready or the child ends. Its memory is this job's workspace, and it is
    /// stopped for as long as this job is paused.
    fn await_ready(&self, pipe: &impl AsFd, flags: PollFlags) -> Result<(), Failure> {
        let signal = |signal| _ = kill_process(Pid::from_child(&self.0), signal);
        let capacity_bytes = scheduler::memory_capacity_bytes();
        let period = Timespec::try_from(MEASURE_PERIOD).expect("it is short");
        while !matches!(poll(&mut [PollFd::new(pipe, flags)], Some(&period)), Ok(1)) {
            // A child that needs more than the pool is ended by its own limit.
            scheduler::reserve(self.needed_bytes(0).min(capacity_bytes))?;
            if scheduler::must_yield() {
                signal(Signal::STOP);
                scheduler::safepoint(false, 0)?;
                signal(Signal::CONT);
            }
        }
        Ok(())
    }

    /// Makes room for each allocation that the child announces, and returns its answer. `None` if it
    /// ends without one.
    fn receive(&self, limits: Limits) -> Result<Option<Vec<u8>>, Failure> {
        let (mut length, mut more) = ([0; 4], [0; 8]);
        while self.fill(&mut length)? {
            let length = u32::from_le_bytes(length);
            if length != ANNOUNCEMENT {
                self.make_room(length.into())?;
                let mut frame = vec![0; length as usize];
                return Ok(self.fill(&mut frame)?.then_some(frame));
            }
            if !self.fill(&mut more)? {
                break;
            }
            // The child's own limit refuses a larger allocation.
            if u64::from_le_bytes(more) <= limits.memory_bytes {
                self.make_room(u64::from_le_bytes(more))?;
            }
            // The pipe is empty, so this cannot block. If the child has ended, the next read says so.
            _ = self.0.stdin.as_ref().expect("it was piped").write_all(&[0]);
        }
        Ok(None)
    }

    /// The child's memory with `more_bytes`.
    fn needed_bytes(&self, more_bytes: u64) -> u64 {
        let bytes = isolation::resident_bytes(self.0.id()).unwrap_or(0) + more_bytes;
        self.1.update(|peak| peak.max(bytes));
        bytes
    }

    /// Reserves what the child has, and `more_bytes`. Blocks while this job is paused.
    fn make_room(&self, more_bytes: u64) -> Result<(), Failure> {
        let bytes = self.needed_bytes(more_bytes);
        scheduler::safepoint(true, bytes.min(scheduler::memory_capacity_bytes()) as usize)
    }

    /// Fills `buffer` from the child's output, unless the child ends first. Never blocks in a read,
    /// so the job can be ended even if the child stops in the middle of its answer.
    fn fill(&self, mut buffer: &mut [u8]) -> Result<bool, Failure> {
        let pipe = self.0.stdout.as_ref().expect("it was piped");
        while !buffer.is_empty() {
            self.await_ready(pipe, PollFlags::IN)?;
            match rustix::io::read(pipe, &mut *buffer).map_err(|error| failed(error.into()))? {
                0 => return Ok(false),
                length => buffer = &mut buffer[length..],
            }
        }
        Ok(true)
    }
}

impl Drop for Compiler {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// The main function of a compiling process: reads one module on stdin, and writes code to stdout.
pub fn run_compiler() -> io::Result<()> {
    // Otherwise a paused child would outlive a node that is killed.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let mut input = io::stdin().lock();
    let limits: Limits =
        postcard::from_bytes(&read_frame(&mut input)?).map_err(io::Error::other)?;
    limits.apply();
    let module = read_frame(&mut input)?;
    let answer = announcing(|| stratus_kernel::compile(&module)).and_then(|code| {
        let limit = MAX_NATIVE_BYTES >> 20;
        let too_large = || Failure::certain(format!("the model compiles to over {limit} MiB"));
        (code.len() <= MAX_NATIVE_BYTES).then_some(code).ok_or_else(too_large)
    });
    let mut output = isolation::output()?;
    write_frame(&mut output, &postcard::to_stdvec(&answer).map_err(io::Error::other)?)?;
    output.flush()
}
