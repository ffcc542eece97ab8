//! Where and how a node listens for clients.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use stratus_http::Tls;
use stratus_http::batch::Decoder;
use stratus_rpc::Authority;
use tokio::net::{TcpListener, TcpSocket};

use crate::{local_trust, logs};

/// The hidden subcommand on which this program decodes one batch.
pub const DECODE: &str = "decode-batch";

const BACKLOG: u32 = 1024;

/// How to serve clients.
#[derive(clap::Args)]
#[group(id = "clients")]
pub struct Options {
    /// Where to listen for clients, with HTTPS.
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
        (folder_path, folder): (&Path, String),
        advertise: Option<&str>,
        is_witness: bool,
    ) -> Result<HttpListener> {
        let listener =
            bind(self.http).with_context(|| format!("cannot listen on {}", self.http))?;
        let (mut host, address) = (self.host(advertise), listener.local_addr()?);
        let tls = match self.tls_cert.as_ref().zip(self.tls_key.as_ref()) {
            Some((chain, key)) => Some(Tls::from_files(chain, key)?),
            None if self.has_opted_out() => None,
            None => {
                host = self.certifiable(authority, host)?;
                Some(issue(authority, &host, address)?)
            }
        };
        let scheme = if tls.is_some() { "https" } else { "http" };
        let host = if host.contains(':') { format!("[{host}]") } else { host };
        let url = format!("{scheme}://{host}:{}", address.port());
        let (decoder, log_backlog_bytes) = (Decoder::this_program(DECODE), logs::backlog_bytes);
        Ok(HttpListener {
            listener,
            url,
            config: stratus_http::Config {
                admin_token,
                tls,
                is_witness,
                decoder,
                folder,
                folder_path: folder_path.into(),
                log_backlog_bytes,
            },
        })
    }

    /// Whether this is a node for tests, on loopback, whose user has chosen plain HTTP. That lets
    /// tools read and relay its traffic, and gives tokens to whoever takes its port (journal 1480).
    pub fn has_opted_out(&self) -> bool {
        self.http.ip().is_loopback()
            && std::env::var("STRATUS_PLAIN_HTTP").is_ok_and(|it| it == "1")
    }

    /// `host`, or its IP address if the authority may not vouch for the name.
    fn certifiable(&self, authority: &Authority, host: String) -> Result<String> {
        if authority.may_vouch_for(&host)? {
            return Ok(host);
        }
        ensure!(
            self.http_host.is_none(),
            "ca.pem may not vouch for {host}. Give --http-host an IP address, or give --tls-cert, \
             or make a new cluster's folder with `stratus init --domain`"
        );
        let addresses = (host.as_str(), 0).to_socket_addrs().into_iter().flatten();
        let best = addresses.min_by_key(|it| it.is_ipv4() != self.http.is_ipv4());
        let best = best.with_context(|| format!("{host} has no address; give --http-host"))?;
        Ok(best.ip().to_string())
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

fn issue(authority: &Authority, host: &str, address: SocketAddr) -> Result<Tls> {
    if address.ip().is_loopback()
        && let Err(error) = local_trust::record(address, authority)
    {
        tracing::info!(%error, "clients that name this node by its URL will need ca.pem");
    }
    // The loopback names are for tunnels.
    let mut names = Vec::from([host, "localhost", "127.0.0.1", "::1"].map(String::from));
    if authority.may_vouch_for(&stratus_node::host_name())? {
        names.push(stratus_node::host_name());
    }
    Ok(Tls::issue(authority, names)?)
}

fn bind(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
