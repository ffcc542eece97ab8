//! A cluster's identity: the certificate authority whose key every node holds.

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Buf;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
    PKCS_ECDSA_P256_SHA256, SignatureAlgorithm, date_time_ymd,
};
use rustls::RootCertStore;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer, UnixTime};
use rustls::server::ParsedCertificate;

/// The signature algorithm: the cheapest to verify of those that browsers accept.
const FOR_BROWSERS: &SignatureAlgorithm = &PKCS_ECDSA_P256_SHA256;

/// Every authority may vouch for these domains, in which no public site has its name.
const OWN_DOMAINS: [&str; 2] = ["localhost", "stratus.internal"];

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
    /// Makes the identity of a new cluster, whose clients reach it by IP address.
    pub fn generate() -> Result<Self, IdentityError> {
        Self::generate_for(&[])
    }

    /// Makes an authority that may also vouch for host names in `domains`, and for no others. Every
    /// node has its key, and could otherwise pose as any site to whoever trusts it.
    pub fn generate_for(domains: &[String]) -> Result<Self, IdentityError> {
        let key = KeyPair::generate_for(FOR_BROWSERS).map_err(IdentityError::new)?;
        let mut params = timeless(Vec::new(), "Stratus cluster")?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let domains = OWN_DOMAINS.map(String::from).into_iter().chain(domains.iter().cloned());
        params.name_constraints = Some(NameConstraints {
            permitted_subtrees: domains.map(GeneralSubtree::DnsName).collect(),
            excluded_subtrees: Vec::new(),
        });
        let certificate = params.self_signed(&key).map_err(IdentityError::new)?;
        Ok(Self { certificate_pem: certificate.pem(), key_pem: key.serialize_pem() })
    }

    /// Issues a certificate, with a fresh key, for these host names or IP addresses.
    pub fn issue(&self, names: Vec<String>) -> Result<Issued, IdentityError> {
        self.issue_with(FOR_BROWSERS, names)
    }

    /// Whether clients accept this authority's certificates for a host name or an IP address.
    pub fn may_vouch_for(&self, host: &str) -> Result<bool, IdentityError> {
        let mut roots = RootCertStore::empty();
        roots.add(self.certificate()?).map_err(IdentityError::new)?;
        let trial = self.issue(vec![host.into()])?.certificate;
        let trial = ParsedCertificate::try_from(&trial).map_err(IdentityError::new)?;
        let (now, algorithms) =
            (UnixTime::now(), crate::provider().signature_verification_algorithms);
        Ok(verify_server_cert_signed_by_trust_anchor(&trial, &roots, &[], now, algorithms.all)
            .is_ok())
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
