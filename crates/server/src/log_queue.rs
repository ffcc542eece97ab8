//! A bounded queue between the threads that log and the one that writes to stderr.
//!
//! A write to a pipe or a network file system can block for any time, and must not stop the node.
//! A thread still waits briefly for its line, so that a node that is killed has usually logged all
//! that it did.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// Lines that are not essential are dropped while this much waits to be written.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// In each `WAIT_PERIOD`, all threads together wait about this long for their lines.
const MAX_WAIT: Duration = Duration::from_millis(50);
const WAIT_PERIOD: Duration = Duration::from_secs(1);
/// How soon a write is tried again, if the disk or the pipe had no room.
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct LogQueue {
    state: Mutex<State>,
    queued: Condvar,
    written: Condvar,
}

/// Each write is one whole line.
pub struct LineWriter<'a> {
    pub queue: &'a LogQueue,
    /// Such a line is never dropped, so its writer has to watch the backlog.
    pub is_essential: bool,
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
            write_when_there_is_room(&mut sink, &line);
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

    /// How many bytes wait to be written.
    pub fn backlog_bytes(&self) -> usize {
        self.lock().bytes
    }

    fn push(&self, line: &[u8], is_essential: bool) {
        let (mut state, began) = (self.lock(), Instant::now());
        if state.bytes >= MAX_QUEUED_BYTES && !is_essential {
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

/// Gives up only if the sink is gone or broken.
fn write_when_there_is_room(sink: &mut impl Write, mut line: &[u8]) {
    while !line.is_empty() {
        match sink.write(line).map_err(|error| error.kind()) {
            Ok(bytes @ 1..) => line = &line[bytes..],
            Err(ErrorKind::Interrupted) => {}
            Err(ErrorKind::WouldBlock | ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                std::thread::sleep(RETRY_DELAY);
            }
            Ok(0) | Err(_) => return,
        }
    }
}

impl Write for LineWriter<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.queue.push(line, self.is_essential);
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
        (0..5).for_each(|_| queue.push(&line, false));
        reader.read_exact(&mut vec![0; MAX_QUEUED_BYTES]).unwrap();
        assert_eq!(reported.recv(), Ok(3));
    }

    #[test]
    fn a_line_is_written_whole_once_a_full_disk_has_room() {
        /// Has room for one byte in every other write.
        struct Crowded(Vec<u8>, bool);
        impl Write for Crowded {
            fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
                self.1 = !self.1;
                if self.1 { Err(ErrorKind::StorageFull.into()) } else { self.0.write(&bytes[..1]) }
            }

            fn flush(&mut self) -> io::Result<()> {
                Ok(())
            }
        }
        let mut disk = Crowded(Vec::new(), false);
        write_when_there_is_room(&mut disk, b"ab");
        assert_eq!(disk.0, b"ab");
    }
}
