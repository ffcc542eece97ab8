//! A login: a form of a token that works only on loopback, from one account of the node's machine.
//!
//! xarray, curl and browsers send their header to whoever listens at a port, and anybody can listen
//! at that of a stopped node. A login is of no use to another account. It holds the token's secret,
//! masked with bytes that depend on the token's hash and on the account. So neither a login nor
//! the hash in the ledger gives the secret alone.

use std::num::NonZeroU32;

use aws_lc_rs::pbkdf2::{PBKDF2_HMAC_SHA256, derive};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

use crate::caller::{Hash, hash};

const PREFIX: &str = "stratus-login.";

/// The part of a login that is for one account.
pub(crate) struct Login {
    /// The first eight bytes of the token's hash, as a big-endian number.
    pub key: u64,
    account: u32,
    masked: Vec<u8>,
}

impl Login {
    /// Whether `text` is meant as a login, and not as a token's secret.
    pub fn is_meant(text: &str) -> bool {
        text.starts_with(PREFIX)
    }

    /// Finds `account` in `stratus-login.KEY.ACCOUNT.MASKED`. The last two parts are repeated for a
    /// client that reaches nodes from several accounts, such as directly and through a proxy.
    pub fn parse(text: &str, account: u32) -> Option<Login> {
        let (key, parts) = text.strip_prefix(PREFIX)?.split_once('.')?;
        let parts = Vec::from_iter(parts.split('.'));
        let [_, masked] = parts.as_chunks().0.iter().find(|[id, _]| id.parse() == Ok(account))?;
        let masked = BASE64_URL_SAFE_NO_PAD.decode(masked).ok().filter(|it| !it.is_empty())?;
        Some(Login { key: key.parse().ok()?, account, masked })
    }

    /// Whether this was made for its account from the secret whose hash is `token`.
    pub fn is_of(&self, token: Hash) -> bool {
        let (salt, mut secret) = (format!("login-{}", self.account), vec![0; self.masked.len()]);
        derive(PBKDF2_HMAC_SHA256, NonZeroU32::MIN, salt.as_bytes(), &token, &mut secret);
        secret.iter_mut().zip(&self.masked).for_each(|(byte, masked)| *byte ^= masked);
        str::from_utf8(&secret).is_ok_and(|secret| hash(secret) == token)
    }
}
