//! Lets a restore ask whether the archive's cluster is in service.
//!
//! The two clusters share nothing but the archive, so the question and its answer are files. A
//! heartbeat would have the cluster write all the time, and a bucket may keep every version.

use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use stratus_protocol::ledger::ArchiveMode;
use stratus_protocol::{Error, Ledger};
use tokio::time::sleep;

use crate::format::now_s;
use crate::owner::OWNERS;
use crate::store::{Store, copies};
use crate::{Archiver, Result};

/// A question is a file beside the owners' records. Its name begins with this, and so sorts last.
const QUESTION: &str = "question-";
const ANSWERED: &str = "-answered";
/// How often each of a few nodes looks for questions.
const LISTENING_PERIOD: Duration = Duration::from_secs(2);
/// How long a restore waits for the answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_PERIOD: Duration = Duration::from_millis(250);

fn file(name: &str) -> String {
    format!("{OWNERS}/{name}.json")
}

impl Store {
    /// An error if the archive's cluster answers.
    pub(crate) async fn check_abandoned(&self) -> Result<()> {
        let question = format!("{QUESTION}{:016x}", RandomState::new().hash_one(()));
        let answer = format!("{question}{ANSWERED}");
        self.put_note(&question).await?;
        let (end, mut is_answered, mut is_late) = (Instant::now() + ANSWER_TIMEOUT, false, false);
        while !is_answered && !is_late {
            sleep(POLL_PERIOD).await;
            is_late = Instant::now() > end;
            is_answered = self.list(OWNERS, QUESTION).await?.contains_key(&answer);
        }
        // A bucket may forbid deleting, and these files do no harm.
        self.delete([question, answer].iter().flat_map(|it| copies(&file(it))).collect())
            .await
            .ok();
        let location = self.location();
        let refusal = format!(
            "the cluster that writes to {location} is running. To rehearse a restore, give \
             `--read-only`. To take the archive from that cluster for good, give `--take-over`"
        );
        if is_answered { Err(Error::Conflict(refusal).into()) } else { Ok(()) }
    }

    async fn put_note(&self, name: &str) -> Result<()> {
        self.put(&file(name), format!("{{\"written_s\":{}}}\n", now_s())).await
    }
}

impl Archiver {
    /// Answers the restores that ask whether this cluster is running.
    pub(crate) async fn answer_questions(&self) -> Infallible {
        loop {
            sleep(LISTENING_PERIOD).await;
            if self.is_watcher().await
                && let Err(error) = self.answer_all().await
            {
                tracing::debug!(%error, "the archive's questions cannot be answered");
            }
        }
    }

    async fn answer_all(&self) -> Result<()> {
        let used = |ledger: &Ledger| {
            let config = ledger.archive.config.as_ref();
            let modes = [ArchiveMode::Writing, ArchiveMode::Restoring];
            Ok(config.filter(|it| modes.contains(&it.mode)).map(|it| it.location.clone()))
        };
        let Some(location) = self.node.look(used).await? else { return Ok(()) };
        let store = self.open(&location).await?;
        let names = store.list(OWNERS, QUESTION).await?;
        let questions = names.keys().filter(|it| !it.ends_with(ANSWERED));
        for answer in Vec::from_iter(questions.map(|it| format!("{it}{ANSWERED}"))) {
            if !names.contains_key(&answer) && self.owns(&store).await? {
                store.put_note(&answer).await?;
            }
        }
        Ok(())
    }
}
