//! Where and how a node listens for clients.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use stratus_http::batch::Decoder;
use stratus_http::{Identity, Tls};
use stratus_rpc::Authority;
use tokio::net::{TcpListener, TcpSocket};

use crate::logs;

/// The hidden subcommand on which this program decodes one batch.
pub const DECODE: &str = "decode-batch";

const BACKLOG: u32 = 1024;

/// How to serve clients.
#[derive(clap::Args)]
#[group(id = "clients")]
pub struct Options {
    /// Where to listen for clients. Beyond loopback, only HTTPS is served.
    #[arg(long, value_name = "IP:PORT")]
    http: SocketAddr,
    /// The name by which clients reach this node [default: the IP of --http; if that is 0.0.0.0,
    /// the host of --advertise, or else the host name].
    #[arg(long, value_name = "HOST")]
    http_host: Option<String>,
    /// Your own certificate chain for HTTPS. A renewal needs no restart [default: one issued by
    /// the cluster's ca.pem].
    #[arg(long, value_name = "PEM_FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The private key of --tls-cert.
    #[arg(long, value_name = "PEM_FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

/// A port that is bound but not yet served.
pub struct HttpListener {
    pub listener: TcpListener,
    pub url: String,
    pub config: stratus_http::Config,
}

impl Options {
    /// Binds the port for clients. `advertise` is the address at which other nodes reach this one.
    pub fn open(
        &self,
        authority: &Authority,
        admin_token: String,
        folder: String,
        advertise: Option<&str>,
    ) -> Result<HttpListener> {
        let listener =
            bind(self.http).with_context(|| format!("cannot listen on {}", self.http))?;
        let host = self.host(advertise);
        let tls = match self.tls_cert.as_ref().zip(self.tls_key.as_ref()) {
            Some((chain, key)) => Some(Tls::from_files(chain, key)?),
            None if self.http.ip().is_loopback() => None,
            None => {
                // The loopback names are for tunnels.
                let names = [&host, &stratus_node::host_name(), "localhost", "127.0.0.1", "::1"];
                Some(Tls::issue(authority, names.map(String::from).into())?)
            }
        };
        let scheme = if tls.is_some() { "https" } else { "http" };
        let host = if host.contains(':') { format!("[{host}]") } else { host };
        let address = listener.local_addr()?;
        let url = format!("{scheme}://{host}:{}", address.port());
        let identity = Identity { cluster: authority.cluster_id()?, folder, address };
        let (decoder, log_backlog_bytes) = (Decoder::this_program(DECODE), logs::backlog_bytes);
        Ok(HttpListener {
            listener,
            url,
            config: stratus_http::Config { admin_token, tls, decoder, identity, log_backlog_bytes },
        })
    }

    fn host(&self, advertise: Option<&str>) -> String {
        match (&self.http_host, advertise.and_then(|address| address.rsplit_once(':'))) {
            (Some(host), _) => host.clone(),
            _ if !self.http.ip().is_unspecified() => self.http.ip().to_string(),
            (None, Some((host, _))) => host.trim_matches(['[', ']']).into(),
            (None, None) => stratus_node::host_name(),
        }
    }
}

fn bind(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
