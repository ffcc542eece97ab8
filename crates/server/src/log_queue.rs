//! A bounded queue between the threads that log and the one that writes to stderr.
//!
//! A write to a pipe or a network file system can block for any time, and must not stop the node.
//! A thread still waits briefly for its line, so that a node that is killed has usually logged all
//! that it did.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// Lines are dropped while this much waits to be written.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// In each `WAIT_PERIOD`, all threads together wait about this long for their lines.
const MAX_WAIT: Duration = Duration::from_millis(50);
const WAIT_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LogQueue {
    state: Mutex<State>,
    queued: Condvar,
    written: Condvar,
}

#[derive(Default)]
struct State {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    /// How many lines have been queued, and how many of those have been written.
    queued: u64,
    written: u64,
    /// The lines that were dropped and have yet to be reported.
    dropped: u64,
    /// When the present `WAIT_PERIOD` began, and for how long threads have waited in it.
    period: Option<(Instant, Duration)>,
}

impl LogQueue {
    /// Writes the queued lines to `sink` for ever. After a backlog it tells `report` how many
    /// lines were dropped.
    pub fn drain_into(&self, mut sink: impl Write, report: impl Fn(u64)) -> ! {
        loop {
            let state = self.queued.wait_while(self.lock(), |state| state.lines.is_empty());
            let line = state.unwrap_or_else(PoisonError::into_inner).lines.pop_front();
            let line = line.unwrap_or_default();
            sink.write_all(&line).ok();
            let mut state = self.lock();
            (state.bytes, state.written) = (state.bytes - line.len(), state.written + 1);
            let dropped = if state.bytes == 0 { std::mem::take(&mut state.dropped) } else { 0 };
            drop(state);
            self.written.notify_all();
            if dropped > 0 {
                report(dropped);
            }
        }
    }

    /// Waits for up to `limit` until the lines that are queued now have been written.
    pub fn await_written(&self, limit: Duration) {
        let state = self.lock();
        let last = state.queued;
        drop(self.written.wait_timeout_while(state, limit, |state| state.written < last));
    }

    fn push(&self, line: &[u8]) {
        let (mut state, began) = (self.lock(), Instant::now());
        if state.bytes >= MAX_QUEUED_BYTES {
            state.dropped += 1;
            return;
        }
        state.lines.push_back(line.to_vec());
        (state.bytes, state.queued) = (state.bytes + line.len(), state.queued + 1);
        state.period.take_if(|(start, _)| began >= *start + WAIT_PERIOD);
        let (_, waited) = *state.period.get_or_insert((began, Duration::ZERO));
        drop(state);
        self.queued.notify_one();
        if waited < MAX_WAIT {
            self.await_written(MAX_WAIT - waited);
            self.lock().period.iter_mut().for_each(|(_, waited)| *waited += began.elapsed());
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Each write is one whole line.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn lines_that_nobody_reads_are_dropped_and_counted() {
        let queue: &'static LogQueue = Box::leak(Box::default());
        let ((mut reader, writer), (report, reported)) = (io::pipe().unwrap(), mpsc::channel());
        std::thread::spawn(move || queue.drain_into(writer, |count| report.send(count).unwrap()));
        let line = vec![b'x'; MAX_QUEUED_BYTES / 2];
        (0..5).for_each(|_| queue.push(&line));
        reader.read_exact(&mut vec![0; MAX_QUEUED_BYTES]).unwrap();
        assert_eq!(reported.recv(), Ok(3));
    }
}
