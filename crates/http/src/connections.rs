//! Accepts connections, and bounds how many there are and how long a silent one may stay.

use std::convert::Infallible;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Tls;

/// Clients may not use up the file descriptors that the node's links and disk need.
const MOST_CONNECTIONS: usize = 2048;
const HANDSHAKE: Duration = Duration::from_secs(20);
/// Longer than common clients keep an idle connection, so that they are the ones to close it.
const IDLE: Duration = Duration::from_secs(75);
const LINGER: Duration = Duration::from_secs(10);

pub(crate) async fn accept(listener: TcpListener, tls: Option<Tls>, routes: Router) -> Infallible {
    let mut connections = JoinSet::new();
    loop {
        let accepted = tokio::select! {
            Some(_) = connections.join_next() => continue,
            accepted = listener.accept(), if connections.len() < MOST_CONNECTIONS => accepted,
        };
        match accepted {
            Ok((socket, _)) => drop(connections.spawn(open(socket, tls.clone(), routes.clone()))),
            Err(error) => {
                tracing::warn!(%error, "a client's connection could not be accepted");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn open(socket: TcpStream, tls: Option<Tls>, routes: Router) {
    let _ = socket.set_nodelay(true);
    // A client that stops reading would otherwise hold its answer's memory for ever.
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_tcp_user_timeout(&socket, IDLE.as_millis() as u32);
    let Some(Tls(acceptor)) = tls else { return converse(socket, routes).await };
    if let Ok(Ok(stream)) = timeout(HANDSHAKE, acceptor.accept(socket)).await {
        converse(stream, routes).await;
    }
}

async fn converse(mut stream: impl AsyncRead + AsyncWrite + Unpin, routes: Router) {
    let conversation = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE)
        .serve_connection(TokioIo::new(&mut stream), TowerToHyperService::new(routes));
    // An upload can be refused before it is read. Closing on the unread bytes would reset the
    // connection, and the client would see that in place of the reason.
    if conversation.await.is_ok() {
        let _ = timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
    }
}
