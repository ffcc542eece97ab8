//! Reads and writes whole files, in a folder or a bucket. A file appears atomically.
//!
//! JSON and Parquet files carry their own checksum, in a string that other readers ignore. It is
//! checked before a parser sees the file.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratus_protocol::Error;
use twox_hash::XxHash3_64;

use crate::Result;

/// What a writer puts near the end of a file, for [`seal`] to complete.
pub(crate) const EMPTY_CHECKSUM: &str = "stratus-xxh3:0000000000000000";
const CHECKSUM_DIGITS: usize = 16;
/// A failed task is repeated anyway, so a request gives up early and its error is reported.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RETRIES: usize = 4;

#[derive(Clone)]
pub(crate) struct Store {
    location: Arc<str>,
    objects: Arc<dyn ObjectStore>,
}

impl Store {
    /// Opens `s3://BUCKET/PREFIX`, with the `AWS_*` variables of this process, or a folder.
    pub fn open(location: String) -> Result<Store> {
        let unreachable = |error| unreachable_at(&location, error);
        let objects: Arc<dyn ObjectStore> = match location.strip_prefix("s3://") {
            Some(rest) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let (max_retries, retry_timeout) = (MAX_RETRIES, RETRY_TIMEOUT);
                let retry = RetryConfig { max_retries, retry_timeout, ..Default::default() };
                let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
                let bucket = builder.with_retry(retry).build().map_err(unreachable)?;
                Arc::new(PrefixStore::new(bucket, path(prefix)))
            }
            None if location.starts_with('/') => {
                let folder = LocalFileSystem::new_with_prefix(&location).map_err(unreachable)?;
                Arc::new(folder.with_fsync(true))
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

    pub async fn put(&self, file: &str, contents: impl Into<Bytes>) -> Result<()> {
        let outcome = self.objects.put(&path(file), contents.into().into()).await;
        outcome.map(drop).map_err(|error| unreachable_at(&self.location, error))
    }

    pub async fn get_if_present(&self, file: &str) -> Result<Option<Bytes>> {
        match async { self.objects.get(&path(file)).await?.bytes().await }.await {
            Ok(contents) => Ok(Some(contents)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(unreachable_at(&self.location, error)),
        }
    }

    pub async fn get(&self, file: &str) -> Result<Bytes> {
        self.get_if_present(file).await?.ok_or_else(|| self.damaged(file, "is missing"))
    }

    pub async fn delete(&self, file: &str) -> Result<()> {
        match self.objects.delete(&path(file)).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(unreachable_at(&self.location, error)),
        }
    }

    /// The names of the JSON files in `folder`, without their endings.
    pub async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let listed = self.objects.list_with_delimiter(Some(&path(folder))).await;
        let files = listed.map_err(|error| unreachable_at(&self.location, error))?.objects;
        let names = files.iter().filter_map(|it| it.location.filename()?.strip_suffix(".json"));
        Ok(names.map(String::from).collect())
    }

    pub async fn put_json(&self, file: &str, document: &impl Serialize) -> Result<()> {
        self.put(file, encode_json(document)).await
    }

    pub async fn get_json<T: DeserializeOwned>(&self, file: &str) -> Result<T> {
        self.decode_json(file, &self.get(file).await?)
    }

    pub fn decode_json<T: DeserializeOwned>(&self, file: &str, contents: &[u8]) -> Result<T> {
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

fn path(file: &str) -> Path {
    Path::parse(file).unwrap_or_else(|_| Path::from(file))
}

fn unreachable_at(location: &str, error: object_store::Error) -> Error {
    Error::Unavailable(format!("the archive {location} cannot be reached: {error}"))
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
