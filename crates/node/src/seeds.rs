//! The addresses of other nodes, kept so that a restarted node can find the cluster by itself.
//!
//! They are only hints: a stale or damaged line costs one failed call. So the file is plain text
//! that an operator may edit.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use crate::pool::{Pool, task};

const SEEDS_MAX: usize = 32;

pub(crate) struct Seeds {
    path: PathBuf,
    /// The known addresses, most recently reported first.
    known: Vec<SocketAddr>,
    /// Saves the file. It has one thread and one key, so the newest list is always saved last.
    saver: Pool<()>,
}

impl Seeds {
    pub fn load(dir: &Path) -> Self {
        let path = dir.join("seeds");
        let bytes = fs::read(&path).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let known = text.lines().filter_map(|line| line.parse().ok()).take(SEEDS_MAX).collect();
        Self { path, known, saver: Pool::new("seeds", 1, 0) }
    }

    pub fn known(&self) -> &[SocketAddr] {
        &self.known
    }

    pub fn remember(&mut self, addresses: Vec<SocketAddr>) {
        if addresses.iter().all(|address| self.known.contains(address)) {
            return;
        }
        self.known.retain(|known| !addresses.contains(known));
        self.known.splice(..0, addresses);
        self.known.truncate(SEEDS_MAX);
        let text: String = self.known.iter().map(|address| format!("{address}\n")).collect();
        let path = self.path.clone();
        self.saver.run([task((), move || {
            if let Err(error) = replace(&path, &text) {
                tracing::warn!(
                    "cannot save {}, so a restart needs --join: {error}",
                    path.display()
                );
            }
        })]);
    }
}

/// Puts `address` first in the file, for the node's next start.
pub(crate) fn add(dir: &Path, address: SocketAddr) -> io::Result<()> {
    let path = dir.join("seeds");
    replace(&path, &format!("{address}\n{}", fs::read_to_string(&path).unwrap_or_default()))
}

fn replace(path: &Path, text: &str) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_data()?;
    fs::rename(draft, path)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn addresses(ports: &[u16]) -> Vec<SocketAddr> {
        ports.iter().map(|&port| ([10, 0, 0, 1], port).into()).collect()
    }

    #[test]
    fn the_next_start_knows_the_newest_addresses_first_and_skips_damage() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("seeds"), b"10.0.0.1:1\n10.\xff.0.1:9\n10.0.0.1:2\n").unwrap();
        let mut seeds = Seeds::load(dir.path());
        seeds.remember(addresses(&[3, 2]));
        while Seeds::load(dir.path()).known() != addresses(&[3, 2, 1]) {
            std::thread::yield_now();
        }
    }
}
