//! Reads and writes whole files, in a folder or a bucket. A file appears atomically.
//!
//! JSON and Parquet files carry their own checksum, in a string that other readers ignore. It is
//! checked before a parser sees the file. A JSON document cannot be recomputed, so it is stored twice.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratus_protocol::Error;
use tokio::time::timeout;
use twox_hash::XxHash3_64;

use crate::{Result, bucket};

/// The file that marks a location as an archive.
pub(crate) const MARKER_FILE: &str = "stratus-archive.json";
/// The folder that has a folder for each simulation.
pub(crate) const SIMULATIONS: &str = "simulations";
/// What a writer puts near the end of a file, for [`seal`] to complete.
pub(crate) const EMPTY_CHECKSUM: &str = "stratus-xxh3:0000000000000000";
const CHECKSUM_DIGITS: usize = 16;
/// What the name of a document's second copy ends with.
const COPY: &str = ".copy";
/// The time limit of a request that carries no data.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// A transfer also gets the time that it would take at this rate.
const MIN_BYTES_PER_S: u64 = 16 << 10;

#[derive(Clone)]
pub(crate) struct Store {
    location: Arc<str>,
    objects: Arc<dyn ObjectStore>,
}

impl Store {
    /// Opens `s3://BUCKET/PREFIX`, with the `AWS_*` variables of this process, or a folder.
    pub fn open(location: String) -> Result<Store> {
        let unreachable = |error| failure_at(&location, error);
        let objects: Arc<dyn ObjectStore> = match location.strip_prefix("s3://") {
            Some(rest) => {
                let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                Arc::new(PrefixStore::new(bucket::open(name).map_err(unreachable)?, path(prefix)))
            }
            None if location.starts_with('/') => {
                let folder = LocalFileSystem::new_with_prefix(&location).map_err(unreachable)?;
                Arc::new(folder.with_fsync(true).with_automatic_cleanup(true))
            }
            None => {
                let message = "an archive's location is an absolute path, or s3://BUCKET/PREFIX";
                return Err(Error::Invalid(message.into()));
            }
        };
        Ok(Store { location: location.into(), objects })
    }

    pub fn location(&self) -> &str {
        &self.location
    }

    /// The error for a file that cannot be used.
    pub fn damaged(&self, file: &str, why: impl std::fmt::Display) -> Error {
        Error::Invalid(format!("the archive is damaged: {}/{file} {why}", self.location))
    }

    /// Waits for a request that moves this many `bytes`.
    async fn within<T>(&self, bytes: usize, request: impl Future<Output = T>) -> Result<T> {
        let limit = REQUEST_TIMEOUT + Duration::from_secs(bytes as u64 / MIN_BYTES_PER_S);
        let silent =
            |_| Error::Unavailable(format!("the archive {} does not answer", self.location));
        timeout(limit, request).await.map_err(silent)
    }

    fn failure(&self, error: object_store::Error) -> Error {
        failure_at(&self.location, error)
    }

    pub async fn put(&self, file: &str, contents: impl Into<Bytes>) -> Result<()> {
        let (file, contents) = (path(file), contents.into());
        let outcome = self.within(contents.len(), self.objects.put(&file, contents.into())).await?;
        outcome.map_err(|error| self.failure(error))?;
        if self.location.starts_with('/') {
            let written = format!("{}/{file}", self.location);
            tokio::task::spawn_blocking(move || evict(&File::open(written)?));
        }
        Ok(())
    }

    /// `None` if the file is missing. A simulation's file does not count as missing while the whole
    /// archive is, as under an empty mount point, or a restore would pass over sound files.
    async fn find(&self, file: &str) -> Result<Option<Bytes>> {
        let found = self.fetch(file).await?;
        if found.is_some() || !file.starts_with(SIMULATIONS) {
            return Ok(found);
        }
        for marker in copies(MARKER_FILE) {
            if self.fetch(&marker).await?.is_some() {
                return Ok(None);
            }
        }
        Err(self.unmarked())
    }

    /// The error for a location that has no [`MARKER_FILE`].
    pub fn unmarked(&self) -> Error {
        let location = self.location();
        Error::Unavailable(format!(
            "{location}/{MARKER_FILE} is missing; is this an archive, and can every node see it?"
        ))
    }

    async fn fetch(&self, file: &str) -> Result<Option<Bytes>> {
        let found = match self.within(0, self.objects.get(&path(file))).await? {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found.map_err(|error| self.failure(error))?,
        };
        let contents = self.within(found.meta.size as usize, found.bytes()).await?;
        contents.map(Some).map_err(|error| self.failure(error))
    }

    pub async fn get(&self, file: &str) -> Result<Bytes> {
        self.find(file).await?.ok_or_else(|| self.damaged(file, "is missing"))
    }

    /// Deletes files, of which some may be gone already.
    pub async fn delete(&self, files: Vec<String>) -> Result<()> {
        let mut outcomes =
            self.objects.delete_stream(stream::iter(files).map(|it| Ok(path(&it))).boxed());
        while let Some(outcome) = self.within(0, outcomes.next()).await? {
            match outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(self.failure(error)),
            }
        }
        Ok(())
    }

    /// Deletes some of the files under `folder`, at any depth. Returns whether none is left.
    pub async fn delete_some(&self, folder: &str) -> Result<bool> {
        const MAX_FILES: usize = 1000;
        let listed = self.objects.list(Some(&path(folder))).take(MAX_FILES);
        let files = self.within(0, listed.map_ok(|it| it.location.into()).try_collect()).await?;
        let files: Vec<String> = files.map_err(|error| self.failure(error))?;
        let is_all = files.len() < MAX_FILES;
        self.delete(files).await.map(|()| is_all)
    }

    /// The names of the JSON documents in `folder` from the name `first` on, without their endings,
    /// and when each was written.
    pub async fn list(&self, folder: &str, first: &str) -> Result<BTreeMap<String, f64>> {
        let listed =
            self.objects.list_with_offset(Some(&path(folder)), &path(&format!("{folder}/{first}")));
        let files = self.within(0, listed.try_collect::<Vec<_>>()).await?;
        let document = |file: object_store::ObjectMeta| {
            let name = file.location.filename()?.trim_end_matches(COPY).strip_suffix(".json")?;
            Some((name.into(), file.last_modified.timestamp_millis() as f64 / 1e3))
        };
        Ok(files.map_err(|error| self.failure(error))?.into_iter().filter_map(document).collect())
    }

    pub async fn put_json(&self, file: &str, document: &impl Serialize) -> Result<()> {
        self.put_twice(file, encode_json(document).into()).await
    }

    /// Writes both copies of an encoded document.
    pub async fn put_twice(&self, file: &str, contents: Bytes) -> Result<()> {
        let [first, second] = copies(file);
        try_join(self.put(&first, contents.clone()), self.put(&second, contents)).await.map(drop)
    }

    /// Writes a document by a conditional write, unless it exists.
    pub async fn create_json(&self, file: &str, document: &impl Serialize) -> Result<()> {
        let ([first, second], contents) = (copies(file), Bytes::from(encode_json(document)));
        let first = path(&first);
        let create = self.objects.put_opts(&first, contents.clone().into(), PutMode::Create.into());
        match self.within(0, create).await? {
            Ok(_) => self.put(&second, contents).await,
            Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(self.failure(error)),
        }
    }

    /// A sound copy of a document, or `None` if it has no copy at all.
    pub async fn find_json<T: DeserializeOwned>(&self, file: &str) -> Result<Option<T>> {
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
        self.find_copy(file, decode).await?.ok_or_else(|| self.damaged(file, "is missing"))
    }

    async fn find_copy<T>(
        &self,
        file: &str,
        decode: impl Fn(&str, Bytes) -> Result<T>,
    ) -> Result<Option<T>> {
        let mut damage = None;
        for copy in copies(file) {
            let Some(contents) = self.find(&copy).await? else { continue };
            match decode(&copy, contents) {
                Ok(document) => return Ok(Some(document)),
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

/// Drops a flushed file from the page cache. The next file reuses those pages, and on a virtual
/// machine new ones cost more than compressing does.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn evict(file: &File) -> std::io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

fn path(file: &str) -> Path {
    Path::parse(file).unwrap_or_else(|_| Path::from(file))
}

/// A refusal lasts until someone acts, unlike an outage. S3 also refuses to read a cold object.
fn failure_at(location: &str, error: object_store::Error) -> Error {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    match error {
        PermissionDenied { .. } | Unauthenticated { .. } => {
            Error::Invalid(format!("the archive {location} refuses a request: {error}"))
        }
        _ => Error::Unavailable(format!("the archive {location} cannot be reached: {error}")),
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
