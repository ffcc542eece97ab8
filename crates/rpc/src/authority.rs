//! A cluster's identity: the certificate authority whose key every node holds.

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Buf;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SignatureAlgorithm, date_time_ymd,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};

/// The signature algorithm: the cheapest to verify of those that browsers accept.
const FOR_BROWSERS: &SignatureAlgorithm = &PKCS_ECDSA_P256_SHA256;

/// The cluster's certificate or key cannot be made or used.
#[derive(Debug, thiserror::Error)]
#[error("the cluster's certificate or key is unusable: {0}")]
pub struct IdentityError(String);

impl IdentityError {
    pub(crate) fn new(cause: impl std::fmt::Display) -> Self {
        Self(cause.to_string())
    }
}

/// A cluster's certificate authority. Whoever holds it may join the cluster.
#[derive(Clone)]
pub struct Authority {
    /// The public certificate: the content of `ca.pem`.
    pub certificate_pem: String,
    /// The secret key: the content of `ca.key`.
    pub key_pem: String,
}

/// A certificate signed by an [`Authority`], with its key. It lives only in memory.
pub struct Issued {
    /// The certificate.
    pub certificate: CertificateDer<'static>,
    /// Its secret key.
    pub key: PrivateKeyDer<'static>,
}

impl Authority {
    /// Makes the identity of a new cluster.
    pub fn generate() -> Result<Self, IdentityError> {
        let key = KeyPair::generate_for(FOR_BROWSERS).map_err(IdentityError::new)?;
        let mut params = timeless(Vec::new(), "Stratus cluster")?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let certificate = params.self_signed(&key).map_err(IdentityError::new)?;
        Ok(Self { certificate_pem: certificate.pem(), key_pem: key.serialize_pem() })
    }

    /// Issues a certificate, with a fresh key, for these host names or IP addresses.
    pub fn issue(&self, names: Vec<String>) -> Result<Issued, IdentityError> {
        self.issue_with(FOR_BROWSERS, names)
    }

    pub(crate) fn issue_with(
        &self,
        algorithm: &'static SignatureAlgorithm,
        names: Vec<String>,
    ) -> Result<Issued, IdentityError> {
        let signer = KeyPair::from_pem(&self.key_pem).map_err(IdentityError::new)?;
        let issuer =
            Issuer::from_ca_cert_pem(&self.certificate_pem, signer).map_err(IdentityError::new)?;
        let key = KeyPair::generate_for(algorithm).map_err(IdentityError::new)?;
        let mut params = timeless(names, "Stratus node")?;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let certificate = params.signed_by(&key, &issuer).map_err(IdentityError::new)?;
        let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
        Ok(Issued { certificate: certificate.into(), key })
    }

    /// An id derived from the certificate, which distinguishes this cluster's disks from others.
    pub fn cluster_id(&self) -> Result<u64, IdentityError> {
        Ok(digest(&SHA256, &self.certificate()?).as_ref().get_u64_le())
    }

    pub(crate) fn certificate(&self) -> Result<CertificateDer<'static>, IdentityError> {
        CertificateDer::from_pem_slice(self.certificate_pem.as_bytes()).map_err(IdentityError::new)
    }
}

/// Parameters for a certificate that never expires, so that a clock jump breaks no link. Expiry
/// would protect nothing, since every node holds the key that issues certificates.
fn timeless(names: Vec<String>, subject: &str) -> Result<CertificateParams, IdentityError> {
    let mut params = CertificateParams::new(names).map_err(IdentityError::new)?;
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, subject);
    Ok(params)
}
