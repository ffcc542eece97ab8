//! A cluster's identity: the certificate authority whose key every node holds.

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, KeyPair, KeyUsagePurpose,
};

/// The cluster's certificate or key cannot be made or used.
#[derive(Debug, thiserror::Error)]
pub enum IdentityError {
    /// A certificate or key could not be made or parsed.
    #[error("the cluster's certificate or key is unusable: {0}")]
    Certificate(#[from] rcgen::Error),
}

/// A cluster's certificate authority. Whoever holds it may join the cluster.
#[derive(Clone)]
pub struct Authority {
    /// The public certificate: the content of `ca.pem`.
    pub certificate_pem: String,
    /// The secret key: the content of `ca.key`.
    pub key_pem: String,
}

impl Authority {
    /// Makes the identity of a new cluster.
    pub fn generate() -> Result<Self, IdentityError> {
        let key = KeyPair::generate()?;
        let mut params = CertificateParams::default();
        params.distinguished_name = DistinguishedName::new();
        params.distinguished_name.push(DnType::CommonName, "Stratus cluster");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let certificate_pem = params.self_signed(&key)?.pem();
        Ok(Self { certificate_pem, key_pem: key.serialize_pem() })
    }
}
