//! `cost`, with HTTP/2 streams for calls: `cargo run --release -p stratus-link --example cost_h2`.
//!
//! Both ends run on one thread, so each figure is the CPU time of the two together, the kernel's
//! included, and other load on the machine matters little.

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cpu_time::ProcessTime;
use stratus_link::{Authority, IdentityError, Lane};

#[allow(dead_code)]
#[path = "../src/frame.rs"]
mod frame;
#[allow(dead_code)]
#[path = "../src/socket.rs"]
mod socket;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// Asks for an answer of `bytes` bytes.
fn question(bytes: usize) -> Vec<u8> {
    (bytes as u64).to_le_bytes().to_vec()
}

const WINDOW_BYTES: u32 = 16 << 20;
const FRAME_BYTES: u32 = 256 << 10;

struct Config(tokio_rustls::TlsConnector, tokio_rustls::TlsAcceptor);

fn config() -> Result<Config> {
    use rustls::pki_types::{CertificateDer, pem::PemObject};
    let authority = Authority::generate()?;
    let own = authority.issue(vec!["node".into()]).map_err(|error: IdentityError| error)?;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.certificate_pem.as_bytes())?)?;
    let provider = stratus_link::provider;
    let mut client = rustls::ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(vec![own.certificate.clone()], own.key.clone_key())?;
    client.resumption = rustls::client::Resumption::disabled();
    let members =
        rustls::server::WebPkiClientVerifier::builder_with_provider(roots.into(), provider());
    let mut server = rustls::ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(members.build()?)
        .with_single_cert(vec![own.certificate], own.key)?;
    server.send_tls13_tickets = 0;
    Ok(Config(std::sync::Arc::new(client).into(), std::sync::Arc::new(server).into()))
}

async fn body(mut stream: h2::RecvStream, bytes: usize) -> Result<Vec<u8>> {
    let mut whole = Vec::with_capacity(bytes);
    while let Some(data) = stream.data().await.transpose()? {
        whole.extend_from_slice(&data);
        stream.flow_control().release_capacity(data.len())?;
    }
    Ok(whole)
}

async fn answer(
    stream: tokio::net::TcpStream,
    tls: tokio_rustls::TlsAcceptor,
    block: Bytes,
) -> Result {
    let mut stream =
        tls.accept(socket::Socket::new(stream, Default::default(), Default::default())?).await?;
    stream.get_mut().1.set_buffer_limit(Some(1 << 20));
    let mut builder = h2::server::Builder::new();
    builder.max_frame_size(FRAME_BYTES).initial_window_size(WINDOW_BYTES);
    let mut connection =
        builder.initial_connection_window_size(WINDOW_BYTES).handshake(stream).await?;
    while let Some((request, mut responder)) = connection.accept().await.transpose()? {
        let block = block.clone();
        tokio::spawn(async move {
            let question = body(request.into_body(), 8).await.ok()?;
            let bytes = u64::from_le_bytes(question.try_into().ok()?) as usize;
            let mut stream = responder.send_response(http::Response::new(()), false).ok()?;
            stream.send_data(block.slice(..bytes), true).ok()
        });
    }
    Ok(())
}

#[derive(Clone, Copy)]
struct Callee(std::net::SocketAddr);
impl Callee {
    fn address(&self) {}
}

struct Link(Vec<h2::client::SendRequest<Bytes>>);

impl Link {
    async fn connect(config: &Config, to: &Callee, lanes: usize) -> Result<Self> {
        let mut senders = Vec::new();
        for _ in 0..lanes {
            let stream = socket::connect(to.0.ip(), to.0).await?;
            let socket = socket::Socket::new(stream, Default::default(), Default::default())?;
            let stream = config.0.connect("node".try_into()?, socket).await?;
            let mut builder = h2::client::Builder::new();
            builder.max_frame_size(FRAME_BYTES).initial_window_size(WINDOW_BYTES);
            let (sender, connection) =
                builder.initial_connection_window_size(WINDOW_BYTES).handshake(stream).await?;
            tokio::spawn(connection);
            senders.push(sender);
        }
        Ok(Self(senders))
    }

    fn call(
        &self,
        (): (),
        lane: Lane,
        question: Vec<u8>,
    ) -> tokio_util::task::AbortOnDropHandle<Option<Vec<u8>>> {
        let mut sender = self.0[usize::from(lane == Lane::Control)].clone();
        tokio_util::task::AbortOnDropHandle::new(tokio::spawn(async move {
            let bytes = u64::from_le_bytes(question[..].try_into().ok()?) as usize;
            let request = http::Request::post("https://node/").body(()).ok()?;
            let (response, mut stream) = sender.send_request(request, false).ok()?;
            stream.send_data(question.into(), true).ok()?;
            body(response.await.ok()?.into_body(), bytes).await.ok()
        }))
    }
}

async fn per_call(caller: &Link, callee: &Callee, bytes: usize, at_once: usize) -> Result {
    let rounds = ((2 << 30) / (bytes + 40_000) / at_once) as u32;
    let start = ProcessTime::now();
    for _ in 0..rounds {
        let call = |_| caller.call(callee.address(), Lane::Bulk, question(bytes));
        for call in Vec::from_iter((0..at_once).map(call)) {
            call.await?.ok_or("failed")?;
        }
    }
    let each = start.elapsed() / rounds / at_once as u32;
    let rate = bytes as f64 / each.as_secs_f64() / 1e9;
    println!("{bytes:>9} B, {at_once:>2} at once: {each:>10.1?} a call, {rate:.2} GB a CPU second");
    Ok(())
}

async fn behind_copies(caller: &Link, callee: &Callee, lane: Lane, bytes: usize) -> Result {
    let call = |lane, bytes| caller.call(callee.address(), lane, question(bytes));
    let _copies = Vec::from_iter((0..64).map(|_| call(Lane::Bulk, 64 << 20)));
    let mut waits: Vec<Duration> = Vec::new();
    for _ in 0..200 {
        let start = Instant::now();
        call(lane, bytes).await?.ok_or("failed")?;
        waits.push(start.elapsed());
    }
    let mean = waits.iter().sum::<Duration>() / 200;
    println!("{bytes} B on {lane:?} behind 64 MiB copies: {mean:.1?} a call");
    Ok(())
}

fn resident_bytes() -> Result<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm")?;
    Ok(pages.split(' ').nth(1).ok_or("no resident size")?.parse::<usize>()? * 4096)
}

async fn per_connection(config: &Config, callee: &Callee) -> Result {
    let mut callers = Vec::new();
    let (start, before) = (ProcessTime::now(), resident_bytes()?);
    for _ in 0..300 {
        let caller = Link::connect(config, callee, 1).await?;
        caller.call(callee.address(), Lane::Bulk, question(20_000)).await?;
        callers.push(caller);
    }
    let (each, bytes) = (start.elapsed() / 300, (resident_bytes()? - before) / 300);
    println!("a new connection: {each:.1?}, {bytes} B of memory");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result {
    let config = config()?;
    let listener = socket::listen("127.0.0.1:0".parse()?)?;
    let (callee, tls) = (Callee(listener.local_addr()?), config.1.clone());
    tokio::spawn(async move {
        let block = Bytes::from(vec![7; 64 << 20]);
        while let Ok((stream, _)) = listener.accept().await {
            let (tls, block) = (tls.clone(), block.clone());
            tokio::spawn(async move { answer(stream, tls, block).await.ok() });
        }
    });
    let caller = Link::connect(&config, &callee, 2).await?;
    caller.call(callee.address(), Lane::Bulk, question(0)).await?;
    per_connection(&config, &callee).await?;
    for (bytes, at_once) in [(20, 1), (20, 16), (10_000, 4), (200_000, 1), (4_000_000, 1)] {
        per_call(&caller, &callee, bytes, at_once).await?;
    }
    behind_copies(&caller, &callee, Lane::Control, 20).await?;
    behind_copies(&caller, &callee, Lane::Bulk, 20_000).await
}
