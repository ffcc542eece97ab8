//! Saves the log's [`Frontier`] in `members/`, which is not rolled back with a node's folder.
//!
//! A cluster has two files there. Each write replaces the lower one in place, so a torn write or a
//! slow writer leaves the other, and no file vanishes while somebody copies the folder. Any number of
//! nodes may share the files. No commit waits for them.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use stratus_consensus::{Consensus, Frontier};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use twox_hash::XxHash3_64;

use crate::cluster_identity::{ClusterIdentity, file_named, ids_named};
use crate::members_folder::MembersFolder;

const PREFIXES: [&str; 2] = ["frontier-a-", "frontier-b-"];
const SAVE_PERIOD: Duration = Duration::from_millis(500);
/// The period of a node that has no log, while another node writes in the same folder. A thousand
/// nodes on one file server then add a hundred looks a second to those of the voters.
const SHARED_PERIOD: Duration = Duration::from_secs(10);
/// How long an election, an operator or a node that stops waits for a folder that may hang.
pub(crate) const FOLDER_TIMEOUT: Duration = Duration::from_secs(2);

/// Keeps the frontier in one node's memory and that in its `members/` equal.
#[derive(Clone)]
pub(crate) struct FrontierKeeper {
    folder: MembersFolder,
    identity: ClusterIdentity,
    /// What this node last found or left in the folder. Locked, so a hung folder holds one thread.
    seen: Arc<Mutex<Option<Frontier>>>,
}

impl FrontierKeeper {
    pub fn new(folder: MembersFolder, identity: ClusterIdentity) -> Self {
        Self { folder, identity, seen: Arc::default() }
    }

    /// Saves the frontier whenever it has risen.
    pub async fn keep(self, consensus: Consensus) {
        let (mut period, mut settled, mut has_warned) = (SAVE_PERIOD, None, false);
        loop {
            sleep(std::mem::replace(&mut period, SAVE_PERIOD)).await;
            let known = self.identity.frontier().get();
            if known == settled {
                continue;
            }
            match self.exchange().await {
                // A write is checked once more, since a slower node may have overwritten it.
                Ok(Exchange { found, is_shared }) => {
                    settled = found;
                    if is_shared && consensus.name().is_none() {
                        period = SHARED_PERIOD;
                    }
                }
                Err(_) if std::mem::replace(&mut has_warned, true) => {}
                Err(error) => tracing::warn!(
                    "cannot write in {}, so voters that are copied back may go unnoticed: {error}",
                    self.folder.path().display()
                ),
            }
        }
    }

    /// The frontier, after one more attempt to read and save it.
    pub async fn refresh(&self) -> Option<Frontier> {
        timeout(FOLDER_TIMEOUT, self.exchange()).await.ok();
        self.identity.frontier().get()
    }

    /// Raises the lower of the frontiers in the memory and in the folder.
    async fn exchange(&self) -> io::Result<Exchange> {
        let Some(cluster) = self.identity.id() else { return Ok(Exchange::default()) };
        let (folder, known) = (self.folder.clone(), self.identity.frontier().clone());
        let mut seen = self.seen.clone().lock_owned().await;
        let exchange = move || {
            let [(_, lower), (found, _)] = read_both(folder.path(), cluster);
            let is_shared = std::mem::replace(&mut *seen, found) != found;
            known.raise(found);
            if let Some(frontier) = known.get().filter(|&it| Some(it) > found) {
                write(&folder, &lower, frontier)?;
                *seen = Some(frontier);
            }
            Ok(Exchange { found, is_shared })
        };
        spawn_blocking(exchange).await?
    }
}

#[derive(Default)]
struct Exchange {
    /// What the folder had before.
    found: Option<Frontier>,
    /// Whether another node had written that.
    is_shared: bool,
}

/// The frontier of each cluster that has one in `folder`.
pub(crate) fn saved_frontiers(folder: &MembersFolder) -> io::Result<Vec<(NonZeroU64, Frontier)>> {
    let ids = [ids_named(folder.path(), PREFIXES[0])?, ids_named(folder.path(), PREFIXES[1])?];
    let saved = |id| Some((id, read_both(folder.path(), id)[1].0?));
    Ok(ids.concat().into_iter().filter_map(saved).collect())
}

/// The two files, the lower first. One that is missing or damaged has no frontier.
fn read_both(dir: &Path, cluster: NonZeroU64) -> [(Option<Frontier>, PathBuf); 2] {
    let mut files = PREFIXES.map(|prefix| {
        let path = file_named(dir, prefix, cluster);
        (fs::read_to_string(&path).ok().and_then(|text| parse(&text)), path)
    });
    files.sort();
    files
}

fn write(folder: &MembersFolder, path: &Path, frontier: Frontier) -> io::Result<()> {
    let is_new = !path.try_exists()?;
    if is_new {
        folder.create()?;
    }
    let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
    file.write_all(line(frontier).as_bytes())?;
    file.sync_data()?;
    if is_new { File::open(folder.path())?.sync_all() } else { Ok(()) }
}

/// The three numbers and their checksum. Every line has the same length.
fn line(Frontier { term, index, version }: Frontier) -> String {
    let numbers = format!("{term:020} {index:020} {version:020}");
    format!("{numbers} {:016x}\n", XxHash3_64::oneshot(numbers.as_bytes()))
}

fn parse(text: &str) -> Option<Frontier> {
    let mut numbers = text.split(' ').map(|word| word.parse().ok());
    let (term, index, version) = (numbers.next()??, numbers.next()??, numbers.next()??);
    Some(Frontier { term, index, version }).filter(|&it| text.starts_with(&line(it)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::epoch_file::EpochFile;

    const CLUSTER: NonZeroU64 = NonZeroU64::MIN;

    fn at(index: u64) -> Frontier {
        Frontier { term: 3, index, version: index - 1 }
    }

    /// A node that has an empty folder, and then hears from `cluster`.
    fn node(root: &Path, name: &str, cluster: NonZeroU64) -> FrontierKeeper {
        let (dir, folder) = (root.join(name), MembersFolder::inside(root));
        fs::create_dir(&dir).unwrap();
        let epochs = Arc::new(EpochFile::load(&dir).unwrap());
        let identity =
            ClusterIdentity::load(&dir, epochs, saved_frontiers(&folder).unwrap()).unwrap();
        identity.bind(cluster).unwrap();
        FrontierKeeper::new(folder, identity)
    }

    async fn save(keeper: &FrontierKeeper, index: u64) -> bool {
        keeper.identity.frontier().raise(Some(at(index)));
        keeper.exchange().await.unwrap().is_shared
    }

    #[tokio::test]
    async fn nodes_that_share_a_folder_notice_that_and_leave_the_highest_of_their_own_cluster() {
        let root = tempfile::tempdir().unwrap();
        let [ahead, behind] = ["ahead", "behind"].map(|it| node(root.path(), it, CLUSTER));
        assert!(!save(&ahead, 8).await && !save(&ahead, 9).await);
        assert!(save(&behind, 5).await);
        assert_eq!(node(root.path(), "later", CLUSTER).identity.frontier().get(), Some(at(9)));
        assert_eq!(node(root.path(), "restored", NonZeroU64::MAX).refresh().await, None);
    }

    #[tokio::test]
    async fn a_flipped_bit_leaves_the_frontier_before() {
        let root = tempfile::tempdir().unwrap();
        let keeper = node(root.path(), "node", CLUSTER);
        for index in [7, 8, 9] {
            save(&keeper, index).await;
        }
        let [_, (_, newest)] = read_both(keeper.folder.path(), CLUSTER);
        let sound = fs::read(&newest).unwrap();
        for bit in 0..sound.len() * 8 {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&newest, bytes).unwrap();
            assert_eq!(read_both(keeper.folder.path(), CLUSTER)[1].0, Some(at(8)));
        }
    }
}
