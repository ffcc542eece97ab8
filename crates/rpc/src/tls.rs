//! The TLS settings of both ends of a link.

use std::sync::Arc;

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::TlsConnector;

use crate::{Authority, IdentityError};

/// The server names in every node's certificate, which proves cluster membership and not an
/// address. The name that a caller asks for tells the callee which lane the connection is for.
pub(crate) const CONSENSUS_NAME: &str = "consensus.stratus.internal";
pub(crate) const CONTROL_NAME: &str = "control.stratus.internal";
pub(crate) const NODE_NAME: &str = "node.stratus.internal";

/// The version of the frame format. The handshake compares it, and the payloads' version.
const FRAME_VERSION: u32 = 1;

/// The cryptography that Stratus uses everywhere, with the cheapest cipher first.
pub fn provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

pub(crate) struct Tls {
    pub connector: TlsConnector,
    pub server: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(authority: &Authority, wire_version: u32) -> Result<Self, IdentityError> {
        // A large cluster makes 100,000 handshakes in its first iteration, and Ed25519 is cheapest.
        let own = authority.issue_with(
            &rcgen::PKCS_ED25519,
            [CONSENSUS_NAME, CONTROL_NAME, NODE_NAME].map(String::from).into(),
        )?;
        let mut roots = RootCertStore::empty();
        roots.add(authority.certificate()?).map_err(IdentityError::new)?;
        let roots = Arc::new(roots);
        let protocols = vec![format!("stratus/{FRAME_VERSION}.{wire_version}").into_bytes()];

        let mut client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(IdentityError::new)?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![own.certificate.clone()], own.key.clone_key())
            .map_err(IdentityError::new)?;
        client.alpn_protocols = protocols.clone();
        client.resumption = Resumption::disabled();

        let members = WebPkiClientVerifier::builder_with_provider(roots, provider())
            .build()
            .map_err(IdentityError::new)?;
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(IdentityError::new)?
            .with_client_cert_verifier(members)
            .with_single_cert(vec![own.certificate], own.key)
            .map_err(IdentityError::new)?;
        server.alpn_protocols = protocols;
        server.send_tls13_tickets = 0;

        Ok(Self { connector: Arc::new(client).into(), server: Arc::new(server) })
    }
}
