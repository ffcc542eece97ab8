//! Opens an S3 bucket with this process's credentials.
//!
//! As in AWS's own tools, keys in the environment come first, then a profile, and then the role of
//! the container or the machine. `object_store` handles all but profiles.

use std::env;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, Checksum};
use object_store::{ClientConfigKey, CredentialProvider, Error, Result, RetryConfig};
use reqsign_aws_core::{
    Credential, ProcessCredentialProvider, ProfileCredentialProvider, SharedConfig,
};
use reqsign_command_execute_tokio::TokioCommandExecute;
use reqsign_core::{Context, OsEnv, ProvideCredential};
use reqsign_file_read_tokio::TokioFileRead;
use tokio::sync::Mutex;

/// A failed task is repeated anyway, so a request gives up early and its error is reported.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RETRIES: usize = 4;
/// Keys that state no expiry are read again after this long, since a program may replace them.
const REREAD_PERIOD: Duration = Duration::from_secs(5);

/// It blocks, so it must run on a thread for blocking work.
pub(crate) fn open(name: &str) -> Result<AmazonS3> {
    let retry =
        RetryConfig { max_retries: MAX_RETRIES, retry_timeout: RETRY_TIMEOUT, ..<_>::default() };
    let mut builder = AmazonS3Builder::from_env()
        .with_bucket_name(name)
        .with_retry(retry)
        // A bucket with Object Lock requires a checksum. The signature needs this one anyway.
        .with_checksum_algorithm(Checksum::SHA256)
        // The store limits each request by its size.
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day");
    let (profile, runtime) = (Profile::new(), tokio::runtime::Handle::current());
    let settings = runtime.block_on(SharedConfig::new().load(&profile.context)).map_err(refusal)?;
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
        let found = self
            .read()
            .await?
            .ok_or_else(|| refusal("it has neither keys nor a `credential_process`"))?;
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

fn refusal(why: impl ToString) -> Error {
    Error::Unauthenticated { path: "the AWS profile".into(), source: why.to_string().into() }
}
