//! An archive in an S3 bucket, which is opened with this process's credentials.
//!
//! As in AWS's own tools, keys in the environment come first, then a profile, and then the role of
//! the container or the machine. `object_store` handles all but profiles.

use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{env, fs, io};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, Checksum};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    Certificate, ClientConfigKey, ClientOptions, CredentialProvider, Error, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMode, Result, RetryConfig,
};
use reqsign_aws_core::{
    Credential, ProcessCredentialProvider, ProfileCredentialProvider, SharedConfig,
};
use reqsign_command_execute_tokio::TokioCommandExecute;
use reqsign_core::{Context, OsEnv, ProvideCredential};
use reqsign_file_read_tokio::TokioFileRead;
use tokio::sync::Mutex;

use crate::medium::{Dated, MAX_DELETED_FILES, Medium, within};

/// A failed task is repeated anyway, so a request gives up early and its error is reported.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RETRIES: usize = 4;
/// Keys that state no expiry are read again after this long, since a program may replace them.
const REREAD_PERIOD: Duration = Duration::from_secs(5);

pub(crate) struct Bucket(PrefixStore<AmazonS3>);

impl Bucket {
    /// Opens `BUCKET/PREFIX`. It blocks, so it must run on a thread for blocking work.
    pub fn open(place: &str) -> io::Result<Bucket> {
        let (name, prefix) = place.split_once('/').unwrap_or((place, ""));
        Ok(Bucket(PrefixStore::new(connect(name).map_err(failure)?, path(prefix))))
    }
}

#[async_trait::async_trait]
impl Medium for Bucket {
    async fn get(&self, file: &str) -> io::Result<Option<Dated<Bytes>>> {
        let found = match within(0, self.0.get(&path(file))).await? {
            Err(Error::NotFound { .. }) => return Ok(None),
            found => found.map_err(failure)?,
        };
        let time_s = written_s(&found.meta);
        Ok(Some((answer(found.meta.size as usize, found.bytes()).await?, time_s)))
    }

    async fn has(&self, file: &str) -> io::Result<bool> {
        // The answer to a HEAD has no body, so a refusal would not give its reason. No file is empty.
        match within(0, self.0.get_range(&path(file), 0..1)).await? {
            Err(Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true).map_err(failure),
        }
    }

    async fn put(&self, file: &str, contents: Bytes) -> io::Result<()> {
        answer(contents.len(), self.0.put(&path(file), contents.into())).await.map(drop)
    }

    async fn create(&self, file: &str, contents: Bytes) -> io::Result<()> {
        match within(0, self.0.put_opts(&path(file), contents.into(), PutMode::Create.into()))
            .await?
        {
            Ok(_) | Err(Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(failure(error)),
        }
    }

    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<Dated<String>>> {
        let listed =
            self.0.list_with_offset(Some(&path(folder)), &path(&format!("{folder}/{after}")));
        answer(0, listed.map_ok(|it| (name(&it.location), written_s(&it))).try_collect()).await
    }

    async fn top(&self) -> io::Result<Vec<String>> {
        let listed = answer(0, self.0.list_with_delimiter(None)).await?;
        let files = listed.objects.iter().filter(|it| it.size > 0).map(|it| &it.location);
        Ok(files.chain(&listed.common_prefixes).map(name).collect())
    }

    async fn delete(&self, files: Vec<String>) -> io::Result<()> {
        let mut outcomes =
            self.0.delete_stream(stream::iter(files).map(|it| Ok(path(&it))).boxed());
        while let Some(outcome) = within(0, outcomes.next()).await? {
            match outcome {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(failure(error)),
            }
        }
        Ok(())
    }

    async fn delete_some(&self, folder: &str) -> io::Result<bool> {
        // Some programs add an empty key for each folder. It is listed without its last "/", and
        // so cannot be deleted. No file of an archive is empty.
        let listed =
            self.0.list(Some(&path(folder))).try_filter(|it| std::future::ready(it.size > 0));
        let files = listed.take(MAX_DELETED_FILES).map_ok(|it| it.location.into());
        let files: Vec<String> = answer(0, files.try_collect()).await?;
        let is_all = files.len() < MAX_DELETED_FILES;
        self.delete(files).await.map(|()| is_all)
    }
}

async fn answer<T>(bytes: usize, request: impl Future<Output = Result<T>>) -> io::Result<T> {
    within(bytes, request).await?.map_err(failure)
}

fn failure(error: Error) -> io::Error {
    let mut why = with_causes(&error);
    if why.contains("UnknownIssuer") {
        why += ". Set AWS_CA_BUNDLE on every node to a file with the certificate of its authority";
    }
    // A bulk delete is answered key by key, and `object_store` gives a key's code only as text.
    // So it does the status of a listing.
    match matches!(error, Error::PermissionDenied { .. } | Error::Unauthenticated { .. })
        || why.contains("(code: AccessDenied)")
        || why.contains("status code: 403")
    {
        true => io::Error::new(io::ErrorKind::PermissionDenied, why),
        false => io::Error::other(why),
    }
}

/// The text of an error, and of each of its causes that it does not quote already.
fn with_causes(error: &(dyn std::error::Error + 'static)) -> String {
    let causes = std::iter::successors(error.source(), |it| it.source()).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| match text.contains(&cause) {
        true => text,
        false => format!("{text}: {cause}"),
    })
}

fn path(file: &str) -> Path {
    Path::parse(file).unwrap_or_else(|_| Path::from(file))
}

fn name(path: &Path) -> String {
    path.filename().unwrap_or_default().into()
}

fn written_s(file: &ObjectMeta) -> f64 {
    file.last_modified.timestamp_millis() as f64 / 1e3
}

fn connect(name: &str) -> Result<AmazonS3> {
    let retry =
        RetryConfig { max_retries: MAX_RETRIES, retry_timeout: RETRY_TIMEOUT, ..<_>::default() };
    let (profile, runtime) = (Profile::new(), tokio::runtime::Handle::current());
    let settings = runtime.block_on(SharedConfig::new().load(&profile.context)).map_err(refusal)?;
    let bundle = env::var("AWS_CA_BUNDLE").ok().filter(|it| !it.is_empty());
    let mut builder = AmazonS3Builder::from_env()
        .with_bucket_name(name)
        .with_retry(retry)
        // A bucket with Object Lock requires a checksum. The signature needs this one anyway.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_client_options(client_options(bundle.as_deref().or(settings.get("ca_bundle")))?);
    for (key, setting) in
        [(AmazonS3ConfigKey::Region, "region"), (AmazonS3ConfigKey::Endpoint, "endpoint_url")]
    {
        if let (None, Some(value)) = (builder.get_config_value(&key), settings.get(setting)) {
            builder = builder.with_config(key, value);
        }
    }
    // A profile that is named must be used, even if it has no keys at the moment.
    let is_set = |variable| env::var_os(variable).is_some();
    if !is_set("AWS_ACCESS_KEY_ID")
        && (is_set("AWS_PROFILE") || runtime.block_on(profile.read())?.is_some())
    {
        builder = builder.with_credentials(Arc::new(profile));
    }
    builder.build()
}

/// The options in the environment. The authorities in the file `bundle` are trusted too.
fn client_options(bundle: Option<&str>) -> Result<ClientOptions> {
    // A builder's own options can only be replaced, and take no certificate.
    let mut options = ClientOptions::new();
    for (name, value) in env::vars_os() {
        if let (Some(name), Some(value)) = (name.to_str(), value.to_str())
            && name.starts_with("AWS_")
            && let Ok(AmazonS3ConfigKey::Client(key)) = name.to_ascii_lowercase().parse()
        {
            options = options.with_config(key, value);
        }
    }
    let authorities = bundle.map_or(Ok(Vec::new()), read_bundle)?;
    let options = authorities.into_iter().fold(options, ClientOptions::with_root_certificate);
    // The store limits each request by its size.
    Ok(options.with_config(ClientConfigKey::Timeout, "1day"))
}

fn read_bundle(file: &str) -> Result<Vec<Certificate>> {
    let unusable = |why: String| Error::Generic {
        store: "S3",
        source: format!("cannot use {file}, from AWS_CA_BUNDLE or `ca_bundle`: {why}").into(),
    };
    let pem = fs::read(file).map_err(|error| unusable(error.to_string()))?;
    match Certificate::from_pem_bundle(&pem).map_err(|error| unusable(with_causes(&error)))? {
        none if none.is_empty() => Err(unusable("it has no certificate in PEM".into())),
        authorities => Ok(authorities),
    }
}

/// The keys of a profile: in its files, or from its `credential_process`.
#[derive(Debug)]
struct Profile {
    context: Context,
    /// The keys, and when to renew them.
    cached: Mutex<Option<(Arc<AwsCredential>, SystemTime)>>,
}

impl Profile {
    fn new() -> Profile {
        let context = Context::new().with_env(OsEnv).with_file_read(TokioFileRead);
        Profile {
            context: context.with_command_execute(TokioCommandExecute),
            cached: Mutex::default(),
        }
    }

    async fn read(&self) -> Result<Option<Credential>> {
        match ProfileCredentialProvider::new().provide_credential(&self.context).await {
            Ok(None) => ProcessCredentialProvider::new().provide_credential(&self.context).await,
            stored => stored,
        }
        .map_err(refusal)
    }
}

#[async_trait::async_trait]
impl CredentialProvider for Profile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> Result<Arc<AwsCredential>> {
        let (mut cached, now) = (self.cached.lock().await, SystemTime::now());
        if let Some((keys, _)) = cached.as_ref().filter(|(_, renew_at)| now < *renew_at) {
            return Ok(keys.clone());
        }
        let found = self.read().await?.ok_or_else(|| {
            refusal(io::Error::other("it has neither keys nor a `credential_process`"))
        })?;
        let left =
            found.expires_in.map(|it| it.as_system_time().duration_since(now).unwrap_or_default());
        let keys = Arc::new(AwsCredential {
            key_id: found.access_key_id,
            secret_key: found.secret_access_key,
            token: found.session_token,
        });
        *cached = Some((keys.clone(), now + left.map_or(REREAD_PERIOD, |left| left / 2)));
        Ok(keys)
    }
}

fn refusal(why: impl std::error::Error + 'static) -> Error {
    Error::Unauthenticated { path: "the AWS profile".into(), source: with_causes(&why).into() }
}
