//! Calls between the nodes of one cluster, over mutual TLS.

mod authority;

pub use authority::{Authority, IdentityError};
