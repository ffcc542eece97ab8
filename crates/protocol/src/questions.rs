//! Asking a node, and handing each question that arrives to the part that answers it.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use crate::context::Cx;
use crate::message::{self, Answer, Question, Reply};
use crate::{LinkError, fetch};

/// How long the leader's standing question is held before it is sent back.
const VIGIL: Duration = Duration::from_secs(30);

/// Asks a node, which may be this one.
pub(crate) async fn ask(
    cx: &Cx,
    to: SocketAddr,
    question: Question,
    body: Bytes,
) -> Result<(Reply, Bytes), LinkError> {
    if to == cx.config.address {
        let (reply, parts) = Box::pin(answer(cx, question, body)).await;
        return Ok((
            reply,
            if let [only] = &parts[..] { only.clone() } else { parts.concat().into() },
        ));
    }
    let (message, omitted_bytes) =
        cx.rt.ask(to, question.lane(), message::pack(&question, [body])).await?;
    let (reply, body) = message::unpack(&message).ok_or(LinkError::Closed)?;
    Ok((Reply { omitted_bytes, ..reply }, body))
}

/// Answers a question, which may take until the value is computed. The body is in parts.
pub(crate) async fn answer(cx: &Cx, question: Question, body: Bytes) -> (Reply, Vec<Bytes>) {
    let asked_at = cx.rt.now();
    let (answer, body) = match question {
        Question::For(index, want) => {
            let (answer, body) = fetch::serve(cx, index, want, body).await;
            (answer, vec![body])
        }
        Question::Lead(term, address) => {
            cx.leadership.announce(term, address);
            (Answer::Noted(term), Vec::new())
        }
        Question::Idle(helper) => {
            (Answer::Offer(cx.backups.offer(helper, cx.config.threads)), Vec::new())
        }
        Question::Vigil => {
            cx.rt.sleep(VIGIL).await;
            (Answer::Later, Vec::new())
        }
        Question::ToLeader(petition) => {
            let coordinator = cx.coordinator.borrow().clone();
            let heard = match coordinator {
                Some(coordinator) => coordinator.hear(cx, petition).await,
                None => None,
            };
            heard.unwrap_or_else(|| (Answer::NotLeader(cx.leadership.hint()), Vec::new()))
        }
    };
    (Reply { answer, held: cx.rt.now() - asked_at, omitted_bytes: 0 }, body)
}
