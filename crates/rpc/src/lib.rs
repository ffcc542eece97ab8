//! Calls between the nodes of one cluster, over mutual TLS 1.3.
//!
//! A call is a request and its response, each a string of bytes. The callee may keep a request for
//! as long as it likes. What the link guarantees:
//!
//! - A call ends exactly once: with its response, or with a [`LinkError`] that tells a process that
//!   is gone from one that is silent. After an error the request may or may not have arrived; it
//!   never arrives twice.
//! - Dropping a [`Call`] cancels it, and the callee is told.
//! - Calls are not ordered. Those of one [`Lane`] never queue behind those of another, and within
//!   a lane short messages overtake long ones.
//! - Only holders of the cluster's [`Authority`] that speak the same wire version are heard.
//!
//! ```
//! use stratus_rpc::{Arrival, Authority, Config, Lane, Link};
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let config = Config::new("127.0.0.1:0".parse()?, Authority::generate()?, 1);
//! let (caller, _) = Link::bind(&config)?;
//! let (callee, mut arrivals) = Link::bind(&config)?;
//!
//! let call = caller.call(callee.address(), Lane::Control, b"which iteration?".to_vec());
//! if let Some(Arrival::Request(_, responder)) = arrivals.recv().await {
//!     responder.answer(b"50".to_vec());
//! }
//! assert_eq!(call.await?, "50");
//! # Ok(())
//! # }
//! ```

mod authority;
mod callee;
mod caller;
mod connection;
mod endpoint;
mod error;
mod frame;
mod link;
mod outbox;
mod payload;
mod socket;
mod tls;

pub use authority::{Authority, IdentityError, Issued};
pub use callee::{Arrival, Inbound, Responder, Ticket};
pub use caller::{Call, Lane};
pub use error::LinkError;
pub use frame::MAX_MESSAGE_BYTES;
pub use link::{Config, Link, Traffic};
pub use payload::Payload;
pub use tls::provider;
