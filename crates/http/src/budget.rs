//! Bounds the memory that requests hold, by making each reserve its share first.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::error::{Error, Kind};

/// Even an empty request costs this much, which bounds how many there are.
const LEAST_SHARE_BYTES: usize = 64 << 10;
const STALL: Duration = Duration::from_secs(30);

/// A number of bytes, handed out in order of asking.
pub(crate) struct Budget {
    free: Arc<Semaphore>,
    total_bytes: usize,
    patience: Duration,
}

/// Bytes of a [`Budget`], returned on drop.
pub(crate) struct Share(OwnedSemaphorePermit);

/// A request's body, and the share that pays for it.
pub(crate) struct Upload {
    pub parts: Vec<Bytes>,
    pub share: Share,
}

impl Budget {
    /// A request that cannot have its share within `patience` is told to come back later.
    pub fn new(total_bytes: usize, patience: Duration) -> Budget {
        Budget { free: Arc::new(Semaphore::new(total_bytes)), total_bytes, patience }
    }

    pub fn used_bytes(&self) -> usize {
        self.total_bytes - self.free.available_permits()
    }

    pub async fn reserve(&self, bytes: usize) -> Result<Share, Error> {
        let permits = bytes.clamp(LEAST_SHARE_BYTES, self.total_bytes) as u32;
        match timeout(self.patience, self.free.clone().acquire_many_owned(permits)).await {
            Ok(Ok(permit)) => Ok(Share(permit)),
            _ => Err(busy()),
        }
    }

    /// Makes `share` at least `bytes`. It never waits: two that waited could block each other.
    pub fn grow(&self, share: &mut Share, bytes: usize) -> Result<(), Error> {
        let more = bytes.saturating_sub(share.0.num_permits()) as u32;
        share.0.merge(self.free.clone().try_acquire_many_owned(more).map_err(|_| busy())?);
        Ok(())
    }

    /// Reads `body`. One of a declared length is refused, if at all, before any of it is read.
    pub async fn receive(&self, mut body: Body, most_bytes: usize) -> Result<Upload, Error> {
        let within = |bytes: usize| match bytes <= most_bytes {
            true => Ok(bytes),
            false => Err(Kind::TooLarge.says(format!("the body is over {most_bytes} bytes"))),
        };
        let mut share = self.reserve(within(body.size_hint().lower() as usize)?).await?;
        let (mut parts, mut bytes) = (Vec::new(), 0);
        let broken = || Kind::Unavailable.says("the body stopped arriving; send it again");
        while let Some(frame) = timeout(STALL, body.frame()).await.map_err(|_| broken())? {
            let Ok(part) = frame.map_err(|_| broken())?.into_data() else { continue };
            bytes = within(bytes + part.len())?;
            // A part has a cost of its own, which a body of one-byte chunks would multiply.
            self.grow(&mut share, bytes.max(parts.len() * 256).min(self.total_bytes + 1))?;
            parts.push(part);
        }
        Ok(Upload { parts, share })
    }
}

impl Upload {
    pub fn join(&self) -> Vec<u8> {
        self.parts.concat()
    }
}

impl Share {
    /// Keeps the share until `bytes` have left for the client.
    pub fn attach(self, bytes: Bytes) -> Bytes {
        struct Paid(Bytes, #[expect(dead_code, reason = "held for its drop")] Share);
        impl AsRef<[u8]> for Paid {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        Bytes::from_owner(Paid(bytes, self))
    }
}

fn busy() -> Error {
    Kind::Busy.says("this node has too many requests in hand; try again, or try another node")
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[tokio::test]
    async fn an_upload_is_turned_away_until_an_answer_has_left() {
        let budget = Budget::new(2 * MIB, Duration::ZERO);
        let upload = || budget.receive(Body::from(vec![0; MIB]), MIB);
        let answer = budget.reserve(MIB + 1).await.unwrap().attach(Bytes::from_static(b"cells"));
        assert_eq!(upload().await.err().unwrap().kind, Kind::Busy);
        drop(answer);
        assert!(upload().await.is_ok());
        assert_eq!(budget.used_bytes(), 0);
    }

    #[tokio::test]
    async fn a_body_over_its_limit_is_refused() {
        let budget = Budget::new(2 * MIB, Duration::ZERO);
        let refused = budget.receive(Body::from(vec![0; MIB + 1]), MIB).await;
        assert_eq!(refused.err().unwrap().kind, Kind::TooLarge);
    }
}
