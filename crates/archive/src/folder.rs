//! The folder of one simulation, and the sequence of its manifests.

use serde::{Deserialize, Serialize};
use stratus_protocol::ledger::{Author, Cut, Definition, Lineage, SetAside, Settings};

use crate::Result;
use crate::fault::unless_damaged;
use crate::format::{DEFINITION_FILE, Listing, Manifest};
use crate::store::{SIMULATIONS, Store, copies};

#[derive(Clone)]
pub(crate) struct Folder {
    pub store: Store,
    pub lineage: Lineage,
}

/// The number of manifests, as of some moment. It shows if the last ones are missing.
#[derive(Serialize, Deserialize)]
struct Count {
    stretches: u64,
}

impl Manifest {
    /// The marks of a history that ends with the commit `last`. A fork of storage format 9 has no file
    /// of a batch that its parent had set aside, so that batch stays out.
    pub fn set_aside_at(&self, last: u64) -> SetAside {
        let lacking = self.batches.iter().filter(|it| it.file.is_none());
        let mut marks = self.set_aside.through(last);
        marks.0.extend(lacking.filter_map(|it| self.set_aside.0.get_key_value(&it.ack.sequence)));
        marks
    }

    fn apply(&mut self, Cut { commits_end, sequences_end, .. }: Cut) {
        self.iterations =
            self.iterations.start.min(commits_end)..self.iterations.end.min(commits_end);
        self.sequences =
            self.sequences.start.min(sequences_end)..self.sequences.end.min(sequences_end);
        self.commits.retain(|it| it.iteration < commits_end);
        self.states.retain(|it| it.iteration < commits_end);
        self.tags.retain(|_, iteration| *iteration < commits_end);
        self.set_aside = self.set_aside_at(commits_end - 1).below(sequences_end);
        self.batches.retain(|it| it.ack.sequence < sequences_end);
    }
}

impl Folder {
    /// The folder of a listed simulation, with the manifests that followed its catalog. Also gives
    /// the listing's settings, unless a manifest has newer ones.
    pub async fn open(store: Store, listing: Listing) -> Result<(Folder, Option<Settings>)> {
        let counted = listing.lineage.stretches;
        let mut folder = Folder { store, lineage: listing.lineage };
        if listing.is_continued {
            folder.lineage.stretches = folder.count_stretches().await?;
        }
        let settings = listing.settings.filter(|_| folder.lineage.stretches == counted);
        Ok((folder, settings))
    }

    /// The path within the archive of a file of this folder.
    pub fn path(&self, file: &str) -> String {
        format!("{SIMULATIONS}/{}/{file}", self.lineage.folder)
    }

    pub async fn definition(&self) -> Result<Definition> {
        self.store.get_json(&self.path(DEFINITION_FILE)).await
    }

    /// The name of the author of the stretch that has this number.
    fn author(&self, number: u64) -> String {
        let Author { epoch, sim } = self.lineage.author_of(number);
        format!("{:016x}-{sim}", epoch.0)
    }

    /// The folder with the manifest that has this number.
    fn history(&self, number: u64) -> String {
        self.path(&format!("history/{}", self.author(number)))
    }

    /// The path of the index that ends with the stretch that has this number.
    pub fn index_path(&self, number: u64) -> String {
        self.path(&format!("indexes/{}-{number:010}.json", self.author(number)))
    }

    pub fn manifest_path(&self, number: u64) -> String {
        format!("{}/{number:010}.json", self.history(number))
    }

    /// The path of the count that was written after the manifest with this number.
    pub fn count_path(&self, number: u64) -> String {
        format!("{}/count.json", self.history(number))
    }

    /// A manifest, without what a restore to an earlier commit has abandoned.
    pub async fn manifest(&self, number: u64) -> Result<Manifest> {
        let file = self.manifest_path(number);
        let found = self.store.find_dated_json::<Manifest>(&file).await?;
        let (mut manifest, stored_s) =
            found.ok_or_else(|| self.store.damaged(&file, "is missing"))?;
        // One clock that is behind must not make it old enough to be pruned.
        manifest.written_s = manifest.written_s.max(stored_s);
        let cuts = self.lineage.cuts.iter().filter(|cut| number < cut.stretches);
        cuts.for_each(|&cut| manifest.apply(cut));
        Ok(manifest)
    }

    /// An error if both copies of the last manifest are missing.
    pub async fn check_last_manifest(&self) -> Result<()> {
        let Some(last) = self.lineage.stretches.checked_sub(1) else { return Ok(()) };
        let [first, second] = copies(&self.manifest_path(last));
        let is_there = self.store.has(&first).await? || self.store.has(&second).await?;
        if is_there { Ok(()) } else { Err(self.store.gone_back(&first)) }
    }

    /// Writes the manifest of the next stretch. No restore could reach one that follows a gap.
    pub async fn append(&self, manifest: &Manifest) -> Result<()> {
        self.check_last_manifest().await?;
        let number = self.lineage.stretches;
        self.store.put_json(&self.manifest_path(number), manifest).await?;
        self.write_count(number).await
    }

    /// Finishes the writing of the last manifest, whose cluster may have been lost in the middle.
    pub async fn complete(&self) -> Result<()> {
        let Some(number) = self.lineage.stretches.checked_sub(1) else { return Ok(()) };
        self.store.complete(&self.manifest_path(number)).await?;
        self.write_count(number).await
    }

    /// Whether the archive itself shows that the last manifest has had both its copies, and whether
    /// its count has. A count is written after its manifest, and replaces its author's last count.
    pub async fn finished_files(&self) -> Result<[bool; 2]> {
        let Some(last) = self.lineage.stretches.checked_sub(1) else { return Ok([true; 2]) };
        let count = unless_damaged(self.store.get_json::<Count>(&self.count_path(last)).await)?;
        let has_earlier_count = last > 0 && self.author(last - 1) == self.author(last);
        Ok([count.is_some_and(|it| it.stretches > last), has_earlier_count])
    }

    async fn write_count(&self, number: u64) -> Result<()> {
        let count = Count { stretches: number + 1 };
        self.store.put_json(&self.count_path(number), &count).await
    }

    /// How many manifests there must be. A catalog's number can be out of date, and so can the
    /// count, if a paused node has written it late.
    async fn count_stretches(&self) -> Result<u64> {
        let counted = self.store.find_json::<Count>(&self.count_path(u64::MAX)).await?;
        let mut count = self.lineage.stretches.max(counted.map_or(0, |it| it.stretches));
        while self.store.find_json::<Manifest>(&self.manifest_path(count)).await?.is_some() {
            count += 1;
        }
        Ok(count)
    }

    /// The number of the first manifest that passes `test`, or else of the last. All manifests
    /// after one that passes must pass. A damaged one passes, so no caller skips what it needs.
    pub async fn first_manifest(&self, test: impl Fn(&Manifest) -> bool) -> Result<u64> {
        let (mut low, mut high) = (0, self.lineage.stretches.saturating_sub(1));
        while low < high {
            let middle = low + (high - low) / 2;
            let passes = unless_damaged(self.manifest(middle).await)?.is_none_or(|it| test(&it));
            (low, high) = if passes { (low, middle) } else { (middle + 1, high) };
        }
        Ok(low)
    }
}
