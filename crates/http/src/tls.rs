//! The certificate that a node shows to clients.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use stratus_rpc::{Authority, IdentityError};
use tokio_rustls::TlsAcceptor;

/// How often the files of a certificate are read, in case it has been renewed.
const RELOAD_PERIOD: Duration = Duration::from_secs(5);

/// A certificate or key that cannot serve HTTPS.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// A file cannot be read.
    #[error("cannot read {0}: {1}")]
    Read(PathBuf, std::io::Error),
    /// The files are not PEM. The parser's own message is left out: it can quote the key.
    #[error("the HTTPS {0} is not in PEM format")]
    Pem(&'static str),
    /// The cluster's authority could not issue a certificate.
    #[error(transparent)]
    Issue(#[from] IdentityError),
    /// The key is of an unknown kind, or is not the certificate's.
    #[error("the HTTPS certificate and key are unusable: {0}")]
    Unusable(#[from] rustls::Error),
}

/// What a node needs to serve HTTPS. Clones share the certificate, so all see a renewal.
#[derive(Clone)]
pub struct Tls {
    present: Arc<Mutex<Certificate>>,
    /// The files of the chain and the key, if the certificate is the lab's own.
    files: Option<Arc<(PathBuf, PathBuf)>>,
}

struct Certificate {
    acceptor: TlsAcceptor,
    chain: Vec<CertificateDer<'static>>,
    /// The earliest expiry in the chain, in seconds from 1970.
    expiry_s: i64,
}

impl Tls {
    /// Uses a lab's own certificate chain and key, which are in PEM files.
    pub fn from_files(chain: &Path, key: &Path) -> Result<Tls, TlsError> {
        let present = Arc::new(Mutex::new(Certificate::read(chain, key)?));
        Ok(Tls { present, files: Some(Arc::new((chain.into(), key.into()))) })
    }

    /// Has the cluster's authority issue a certificate for `hosts`, which are names or addresses.
    pub fn issue(authority: &Authority, hosts: Vec<String>) -> Result<Tls, TlsError> {
        let issued = authority.issue(hosts)?;
        let certificate = Certificate::new(vec![issued.certificate], issued.key)?;
        Ok(Tls { present: Arc::new(Mutex::new(certificate)), files: None })
    }

    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        self.present().acceptor.clone()
    }

    pub(crate) fn expiry_s(&self) -> i64 {
        self.present().expiry_s
    }

    /// Takes a renewed certificate into use. While the files are unusable, as they are when only
    /// one has been replaced, the old certificate stays.
    pub(crate) async fn follow_renewals(tls: Option<Tls>) -> Infallible {
        let Some((tls, files)) = tls.as_ref().and_then(|it| Some((it, it.files.as_ref()?))) else {
            return std::future::pending().await;
        };
        let mut was_usable = true;
        loop {
            tokio::time::sleep(RELOAD_PERIOD).await;
            let files = files.clone();
            let read = tokio::task::spawn_blocking(move || Certificate::read(&files.0, &files.1));
            let Ok(read) = read.await else { continue };
            let is_usable = read.is_ok();
            match read {
                Ok(new) if new.chain != tls.present().chain => {
                    tracing::info!("serving a renewed HTTPS certificate");
                    *tls.present() = new;
                }
                Err(error) if was_usable => tracing::warn!(%error, "keeping the old certificate"),
                _ => {}
            }
            was_usable = is_usable;
        }
    }

    fn present(&self) -> MutexGuard<'_, Certificate> {
        self.present.lock().expect("a panic stops the node")
    }
}

impl Certificate {
    fn read(chain: &Path, key: &Path) -> Result<Certificate, TlsError> {
        let read = |path: &Path| std::fs::read(path).map_err(|it| TlsError::Read(path.into(), it));
        let chain: Result<_, _> = CertificateDer::pem_slice_iter(&read(chain)?).collect();
        let key = PrivateKeyDer::from_pem_slice(&read(key)?).map_err(|_| TlsError::Pem("key"))?;
        Certificate::new(chain.map_err(|_| TlsError::Pem("certificate"))?, key)
    }

    fn new(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Certificate, TlsError> {
        let parsed = chain.iter().filter_map(|it| x509_parser::parse_x509_certificate(it).ok());
        let expiry_s = parsed.map(|(_, it)| it.validity().not_after.timestamp()).min();
        let expiry_s = expiry_s.ok_or(TlsError::Pem("certificate"))?;
        let mut config = ServerConfig::builder_with_provider(stratus_rpc::provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key)?;
        config.ignore_client_order = true;
        config.send_tls13_tickets = 0;
        Ok(Certificate { acceptor: Arc::new(config).into(), chain, expiry_s })
    }
}
