//! Reads and writes whole files, in a folder or a bucket. A file appears atomically.
//!
//! JSON and Parquet files carry their own checksum, in a string that other readers ignore. It is
//! checked before a parser sees the file. A JSON document cannot be recomputed, so it is stored twice.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::try_join;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratus_protocol::Error;
use twox_hash::XxHash3_64;

use crate::bucket::Bucket;
use crate::fault::unless_damaged;
use crate::medium::{Dated, MAX_DELETED_FILES, Medium};
use crate::mount::Mount;
use crate::{Fault, RETRY_PAUSE, Result};

/// The file that marks a location as an archive.
pub(crate) const MARKER_FILE: &str = "stratus-archive.json";
/// The folder that has a folder for each simulation.
pub(crate) const SIMULATIONS: &str = "simulations";
/// What a writer puts near the end of a file, for [`seal`] to complete.
pub(crate) const EMPTY_CHECKSUM: &str = "stratus-xxh3:0000000000000000";
const CHECKSUM_DIGITS: usize = 16;
/// What the name of a document's second copy ends with.
const COPY: &str = ".copy";
/// How often a conditional write is tried while it conflicts with others that write nothing.
const CREATE_ATTEMPTS: usize = 3;

#[derive(Clone)]
pub(crate) struct Store {
    location: Arc<str>,
    medium: Arc<dyn Medium>,
}

impl Store {
    /// Opens `s3://BUCKET/PREFIX`, with the `AWS_*` variables of this process, or a folder.
    pub fn open(location: String) -> Result<Store> {
        let unreachable = |error| failure_at(&location, error);
        let medium: Arc<dyn Medium> = match location.strip_prefix("s3://") {
            Some(place) => Arc::new(Bucket::open(place).map_err(unreachable)?),
            None if location.starts_with('/') => Arc::new(Mount::new(&location)),
            None => {
                let message = "an archive's location is an absolute path, or s3://BUCKET/PREFIX";
                return Err(Error::Invalid(message.into()).into());
            }
        };
        Ok(Store { location: location.into(), medium })
    }

    pub fn location(&self) -> &str {
        &self.location
    }

    /// The error for a file that cannot be used.
    pub fn damaged(&self, file: &str, why: impl std::fmt::Display) -> Fault {
        Fault::Damaged(format!("the archive is damaged: {}/{file} {why}", self.location))
    }

    fn answer<T>(&self, outcome: io::Result<T>) -> Result<T> {
        outcome.map_err(|error| failure_at(&self.location, error))
    }

    pub async fn put(&self, file: &str, contents: impl Into<Bytes>) -> Result<()> {
        self.answer(self.medium.put(file, contents.into()).await)
    }

    /// `None` if the file is missing. It does not count as missing while the whole archive is, as
    /// under an empty mount point, or sound files would be passed over.
    pub async fn find(&self, file: &str) -> Result<Option<Dated<Bytes>>> {
        let found = self.answer(self.medium.get(file).await)?;
        if found.is_some() || file.starts_with(MARKER_FILE) {
            return Ok(found);
        }
        self.check_marked().await.map(|()| None)
    }

    /// Whether [`Self::find`] would find the file.
    pub async fn has(&self, file: &str) -> Result<bool> {
        match self.answer(self.medium.has(file).await)? {
            true => Ok(true),
            false => self.check_marked().await.map(|()| false),
        }
    }

    async fn check_marked(&self) -> Result<()> {
        for marker in copies(MARKER_FILE) {
            if self.answer(self.medium.has(&marker).await)? {
                return Ok(());
            }
        }
        Err(self.unmarked())
    }

    /// The error for a location that has no [`MARKER_FILE`].
    pub fn unmarked(&self) -> Fault {
        let location = self.location();
        Fault::passing(format!(
            "{location}/{MARKER_FILE} is missing; is this an archive, and can every node see it?"
        ))
    }

    pub async fn get(&self, file: &str) -> Result<Bytes> {
        Ok(self.find(file).await?.ok_or_else(|| self.damaged(file, "is missing"))?.0)
    }

    /// Deletes files, of which some may be gone already.
    pub async fn delete(&self, files: Vec<String>) -> Result<()> {
        for files in files.chunks(MAX_DELETED_FILES) {
            self.answer(self.medium.delete(files.into()).await)?;
        }
        Ok(())
    }

    /// Deletes some of the files under `folder`, at any depth. Returns whether none is left.
    pub async fn delete_some(&self, folder: &str) -> Result<bool> {
        self.answer(self.medium.delete_some(folder).await)
    }

    /// Deletes what writes that were interrupted before `before_s` have left in `folder`.
    pub async fn delete_drafts(&self, folder: &str, before_s: f64) -> Result<()> {
        self.answer(self.medium.delete_drafts(folder, before_s).await)
    }

    /// The names of the files and folders at the top.
    pub async fn top(&self) -> Result<Vec<String>> {
        self.answer(self.medium.top().await)
    }

    /// The names of the JSON documents in `folder` from the name `first` on, without their endings,
    /// and when each was written.
    pub async fn list(&self, folder: &str, first: &str) -> Result<BTreeMap<String, f64>> {
        let document = |(name, written_s): Dated<String>| {
            Some((name.trim_end_matches(COPY).strip_suffix(".json")?.into(), written_s))
        };
        let files = self.answer(self.medium.list(folder, first).await)?;
        Ok(files.into_iter().filter_map(document).collect())
    }

    pub async fn put_json(&self, file: &str, document: &impl Serialize) -> Result<()> {
        self.put_twice(file, encode_json(document).into()).await
    }

    /// Writes both copies of an encoded document.
    pub async fn put_twice(&self, file: &str, contents: Bytes) -> Result<()> {
        let [first, second] = copies(file);
        try_join(self.put(&first, contents.clone()), self.put(&second, contents)).await.map(drop)
    }

    /// Writes a document by a conditional write, unless another exists. Returns whether the file
    /// has this one. It is safe to repeat, since the file decides and not the write's reply.
    pub async fn create_json(&self, file: &str, document: &impl Serialize) -> Result<bool> {
        let ([first, second], contents) = (copies(file), Bytes::from(encode_json(document)));
        for _ in 0..CREATE_ATTEMPTS {
            self.answer(self.medium.create(&first, contents.clone()).await)?;
            match self.answer(self.medium.get(&first).await)? {
                Some((found, _)) if found != contents => return Ok(false),
                Some(_) => return self.put(&second, contents).await.map(|()| true),
                None => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
        Err(Fault::passing(format!("another write of {}/{file} is under way", self.location)))
    }

    /// A sound copy of a document, or `None` if it has no copy at all.
    pub async fn find_json<T: DeserializeOwned>(&self, file: &str) -> Result<Option<T>> {
        Ok(self.find_dated_json(file).await?.map(|it| it.0))
    }

    pub async fn find_dated_json<T: DeserializeOwned>(
        &self,
        file: &str,
    ) -> Result<Option<Dated<T>>> {
        self.find_copy(file, |copy, contents| self.decode_json(copy, &contents)).await
    }

    /// Writes both copies of a page of a segment, each with a checksum at its end.
    pub async fn put_page(&self, file: &str, page: &[u8]) -> Result<()> {
        self.put_twice(file, seal([page, EMPTY_CHECKSUM.as_bytes()].concat()).into()).await
    }

    pub async fn get_page(&self, file: &str) -> Result<Bytes> {
        let decode = |copy: &str, contents: Bytes| {
            self.check(copy, &contents)?;
            Ok(contents.slice(..contents.len() - EMPTY_CHECKSUM.len()))
        };
        Ok(self.find_copy(file, decode).await?.ok_or_else(|| self.damaged(file, "is missing"))?.0)
    }

    pub async fn has_both_copies(&self, file: &str) -> Result<bool> {
        let [first, second] = copies(file);
        Ok(self.has(&first).await? && self.has(&second).await?)
    }

    /// Adds the copy of a document that an interrupted writer has left out, if the other is sound.
    pub async fn complete(&self, file: &str) -> Result<()> {
        if !self.has_both_copies(file).await? {
            unless_damaged(self.rewrite(file).await)?;
        }
        Ok(())
    }

    /// Writes the file `to` from another that has a checksum.
    pub async fn duplicate(&self, from: &str, to: &str) -> Result<()> {
        let contents = self.get(from).await?;
        self.check(from, &contents)?;
        self.put(to, contents).await
    }

    /// Writes both copies of a document or a page again, from one that is sound.
    pub async fn rewrite(&self, file: &str) -> Result<()> {
        let sound = |copy: &str, contents: Bytes| self.check(copy, &contents).map(|()| contents);
        let found = self.find_copy(file, sound).await?;
        self.put_twice(file, found.ok_or_else(|| self.damaged(file, "is missing"))?.0).await
    }

    async fn find_copy<T>(
        &self,
        file: &str,
        decode: impl Fn(&str, Bytes) -> Result<T>,
    ) -> Result<Option<Dated<T>>> {
        let mut damage = None;
        for copy in copies(file) {
            let Some((contents, written_s)) = self.find(&copy).await? else { continue };
            match decode(&copy, contents) {
                Ok(document) => return Ok(Some((document, written_s))),
                Err(error) => damage = damage.or(Some(error)),
            }
        }
        damage.map_or(Ok(None), Err)
    }

    pub async fn get_json<T: DeserializeOwned>(&self, file: &str) -> Result<T> {
        self.find_json(file).await?.ok_or_else(|| self.damaged(file, "is missing"))
    }

    fn decode_json<T: DeserializeOwned>(&self, file: &str, contents: &[u8]) -> Result<T> {
        self.check(file, contents)?;
        let invalid = |error| self.damaged(file, format!("is invalid: {error}"));
        serde_json::from_slice(contents).map_err(invalid)
    }

    /// An error unless `contents` are as [`seal`] left them.
    pub fn check(&self, file: &str, contents: &[u8]) -> Result<()> {
        match checksum(contents) {
            Some((place, digits)) if contents[place..].starts_with(digits.as_bytes()) => Ok(()),
            _ => Err(self.damaged(file, "fails its checksum")),
        }
    }
}

/// The names of both copies of a document.
pub(crate) fn copies(file: &str) -> [String; 2] {
    [file.into(), format!("{file}{COPY}")]
}

/// A JSON object, with its checksum as the last key.
pub(crate) fn encode_json(document: &impl Serialize) -> Vec<u8> {
    let mut contents = serde_json::to_vec(document).expect("its keys can be strings");
    assert_eq!(contents.pop(), Some(b'}'), "a document is an object");
    contents.extend(format!(",\"checksum\":\"{EMPTY_CHECKSUM}\"}}\n").bytes());
    seal(contents)
}

/// Fills in the last [`EMPTY_CHECKSUM`] of a file.
pub(crate) fn seal(mut contents: Vec<u8>) -> Vec<u8> {
    let (place, digits) = checksum(&contents).expect("the file has an empty checksum");
    contents[place..][..CHECKSUM_DIGITS].copy_from_slice(digits.as_bytes());
    contents
}

/// Where a file's checksum lies, and the hash of all its other bytes.
fn checksum(contents: &[u8]) -> Option<(usize, String)> {
    let label = &EMPTY_CHECKSUM.as_bytes()[..EMPTY_CHECKSUM.len() - CHECKSUM_DIGITS];
    let place = contents.windows(label.len()).rposition(|it| it == label)? + label.len();
    let after = XxHash3_64::oneshot(contents.get(place + CHECKSUM_DIGITS..)?);
    Some((place, format!("{:016x}", XxHash3_64::oneshot_with_seed(after, &contents[..place]))))
}

/// S3 also refuses to read a cold object.
fn failure_at(location: &str, error: io::Error) -> Fault {
    match error.kind() {
        io::ErrorKind::PermissionDenied => {
            Fault::Refused(format!("the archive {location} refuses a request: {error}"))
        }
        _ => Fault::passing(format!("the archive {location} cannot be reached: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn every_changed_byte_and_every_cut_is_refused_with_the_name_of_the_file() {
        let store = Store::open("/".into()).unwrap();
        let contents = encode_json(&json!({"id": EMPTY_CHECKSUM}));
        let decode = |contents: &[u8]| store.decode_json::<Value>("a.json", contents);
        assert_eq!(decode(&contents).unwrap()["id"], EMPTY_CHECKSUM);
        for place in 0..contents.len() {
            let mut changed = contents.clone();
            changed[place] ^= 1;
            for damaged in [&changed, &contents[..place]] {
                assert!(decode(damaged).unwrap_err().to_string().contains("a.json"));
            }
        }
    }
}
