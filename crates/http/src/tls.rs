//! The certificate that a node shows to clients.

use std::sync::Arc;

use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use stratus_rpc::{Authority, IdentityError};
use tokio_rustls::TlsAcceptor;

/// A certificate or key that cannot serve HTTPS.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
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

/// What a node needs to serve HTTPS.
#[derive(Clone)]
pub struct Tls(pub(crate) TlsAcceptor);

impl Tls {
    /// Uses a lab's own certificate chain and key.
    pub fn from_pem(chain: &[u8], key: &[u8]) -> Result<Tls, TlsError> {
        let chain: Result<_, _> = CertificateDer::pem_slice_iter(chain).collect();
        let key = PrivateKeyDer::from_pem_slice(key).map_err(|_| TlsError::Pem("key"))?;
        Tls::new(chain.map_err(|_| TlsError::Pem("certificate"))?, key)
    }

    /// Has the cluster's authority issue a certificate for `hosts`, which are names or addresses.
    pub fn issue(authority: &Authority, hosts: Vec<String>) -> Result<Tls, TlsError> {
        let issued = authority.issue(hosts)?;
        Tls::new(vec![issued.certificate], issued.key)
    }

    fn new(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Tls, TlsError> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        Ok(Tls(Arc::new(config).into()))
    }
}
