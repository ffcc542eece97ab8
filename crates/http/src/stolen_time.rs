//! Measures how much of a virtual machine's processor time its host takes away.
//!
//! Decoding, sorting and coding a client's batches is about half of what ingest costs its machine. A
//! machine that gets under half of its cores then ends a cycle's ingest seconds after the others. So
//! its node asks the client to use other nodes, although each row then crosses one more link.

/// A machine is starved if it loses this much of the time that it wants. Those that lost half still
/// kept up with the others (journal 8300).
const STARVED_PERCENT: u64 = 60;
/// Fewer ticks than this, of 10 ms each, are too few to judge by.
const MIN_WANTED_TICKS: u64 = 50;

/// The ticks of all cores since the machine started.
#[derive(Clone, Copy)]
pub(crate) struct ProcessorTicks {
    used: u64,
    stolen: u64,
}

impl ProcessorTicks {
    /// `None` where the system does not count stolen time.
    pub fn now() -> Option<ProcessorTicks> {
        Self::parse(&std::fs::read_to_string("/proc/stat").ok()?)
    }

    fn parse(statistics: &str) -> Option<ProcessorTicks> {
        let fields = statistics.lines().next()?.strip_prefix("cpu ")?.split_whitespace();
        let fields: Vec<u64> = fields.map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let &[user, nice, system, _idle, _io_wait, irq, soft_irq, stolen] = fields.first_chunk()?;
        Some(ProcessorTicks { used: user + nice + system + irq + soft_irq, stolen })
    }

    /// Whether the machine has been starved since these ticks were read.
    pub fn has_starved_since(self) -> bool {
        Self::now().is_some_and(|now| self.is_starved_until(now))
    }

    fn is_starved_until(self, later: ProcessorTicks) -> bool {
        let stolen = later.stolen.saturating_sub(self.stolen);
        let wanted = stolen + later.used.saturating_sub(self.used);
        wanted >= MIN_WANTED_TICKS && stolen * 100 >= wanted * STARVED_PERCENT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_starved_if_its_host_takes_most_of_the_time_that_it_wants() {
        let ticks = |[user, system, idle, stolen]: [u64; 4]| {
            let line = format!("cpu  {user} 0 {system} {idle} 3 0 0 {stolen} 0 0\ncpu0 1 2");
            ProcessorTicks::parse(&line).unwrap()
        };
        let is_starved = |since: [u64; 4]| {
            ticks([900; 4]).is_starved_until(ticks(since.map(|count| 900 + count)))
        };
        assert!(is_starved([28, 88, 40, 244]) && is_starved([10, 10, 5000, 40]));
        assert!(!is_starved([64, 96, 56, 184]) && !is_starved([400, 400, 0, 0]));
        assert!(!is_starved([1, 1, 0, 20]), "these are too few ticks");
    }

    #[test]
    fn this_system_counts_ticks_if_it_is_linux() {
        assert_eq!(ProcessorTicks::now().is_some(), cfg!(target_os = "linux"));
        assert!(ProcessorTicks::parse("cpu  1 2 3 4").is_none());
    }
}
