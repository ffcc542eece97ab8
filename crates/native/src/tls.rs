//! TLS over a socket that Python owns. Python's own takes the GIL for each record of 16 KiB.

use std::error::Error as StdError;
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::mem::ManuallyDrop;
use std::net::TcpStream;
use std::os::fd::{FromRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use rustls::client::Resumption;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

use crate::buffers::Contiguous;
use crate::trust::Verifier;

/// How much one system call moves. It stays in the cache until it is decrypted or sent.
const CALL_BYTES: usize = 128 << 10;

pyo3::create_exception!(native, UntrustedError, PyOSError, "A certificate is not trusted.");

/// Whom a client trusts.
#[pyclass(frozen)]
pub struct TlsSettings(Arc<ClientConfig>);

#[pymethods]
impl TlsSettings {
    #[new]
    fn new(py: Python<'_>, pem: &str, with_system: bool) -> PyResult<TlsSettings> {
        let config = py.detach(|| config(pem, with_system));
        Ok(TlsSettings(config.map_err(|error| UntrustedError::new_err(error.to_string()))?.into()))
    }
}

fn config(pem: &str, with_system: bool) -> Result<ClientConfig, Box<dyn StdError + Send + Sync>> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier = Verifier::new(pem, with_system, provider.clone())?;
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    // Its cache has a lock, which a forked child could inherit while it is held.
    config.resumption = Resumption::disabled();
    Ok(config)
}

/// A blocking socket that Python closes.
struct Socket(ManuallyDrop<TcpStream>);

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

/// One connection. Its socket must stay open during each call.
#[pyclass]
pub struct Session {
    tls: ClientConnection,
    socket: BufReader<Socket>,
}

#[pymethods]
impl Session {
    /// Completes the handshake, so nothing is sent to a node that is not trusted.
    #[new]
    fn new(
        py: Python<'_>,
        settings: &TlsSettings,
        host: String,
        socket: RawFd,
        timeout_s: f64,
    ) -> PyResult<Session> {
        let name = ServerName::try_from(host).map_err(io::Error::other)?;
        let mut tls = ClientConnection::new(settings.0.clone(), name).map_err(io::Error::other)?;
        tls.set_buffer_limit(Some(CALL_BYTES));
        // SAFETY: the caller keeps the socket open, and this never closes it.
        let socket = Socket(ManuallyDrop::new(unsafe { TcpStream::from_raw_fd(socket) }));
        let mut session = Session { tls, socket: BufReader::with_capacity(CALL_BYTES, socket) };
        let Err(error) = py.detach(|| session.shake_hands(Duration::from_secs_f64(timeout_s)))
        else {
            return Ok(session);
        };
        Err(match error.get_ref().and_then(|it| it.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(why)) => {
                UntrustedError::new_err(why.to_string())
            }
            _ if error.kind() == ErrorKind::WouldBlock => {
                io::Error::new(ErrorKind::TimedOut, "the TLS handshake timed out").into()
            }
            _ => error.into(),
        })
    }

    fn send(&mut self, py: Python<'_>, data: &Bound<'_, PyAny>) -> PyResult<()> {
        let data = Contiguous::of(data)?;
        let mut rest = data.bytes();
        py.detach(|| {
            while !rest.is_empty() {
                rest = &rest[self.tls.writer().write(rest)?..];
                self.send_records()?;
            }
            Ok(())
        })
    }

    fn receive(&mut self, py: Python<'_>, into: &Bound<'_, PyAny>, fill: bool) -> PyResult<usize> {
        let mut into = Contiguous::of(into)?;
        let (into, mut done) = (into.bytes_mut()?, 0);
        py.detach(|| {
            while done < into.len() && (fill || done == 0) {
                match self.tls.reader().read(&mut into[done..]) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        self.receive_records()?;
                    }
                    // The end, with or without notice. HTTP's lengths show what was cut short.
                    Ok(0) | Err(_) => break,
                    Ok(count) => done += count,
                }
            }
            Ok(done)
        })
    }
}

impl Session {
    fn shake_hands(&mut self, timeout: Duration) -> io::Result<()> {
        self.socket.get_ref().0.set_read_timeout(Some(timeout))?;
        while self.tls.is_handshaking() {
            self.send_records()?;
            if self.receive_records()? == 0 {
                return Err(io::Error::new(
                    ErrorKind::ConnectionReset,
                    "the TLS handshake was cut",
                ));
            }
        }
        self.send_records()?;
        self.socket.get_ref().0.set_read_timeout(None)
    }

    fn send_records(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            despite_signals(|| self.tls.write_tls(&mut *self.socket.get_mut().0))?;
        }
        Ok(())
    }

    fn receive_records(&mut self) -> io::Result<usize> {
        let count = despite_signals(|| self.tls.read_tls(&mut self.socket))?;
        self.tls.process_new_packets().map_err(io::Error::other)?;
        Ok(count)
    }
}

fn despite_signals(mut call: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        match call() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}
