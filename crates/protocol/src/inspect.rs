//! Events and effects as single lines, with their messages decoded, for a trace that people read;
//! and the cells that messages and records carry, for the simulator's cost model.

use std::fmt::Debug;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use stratus_grid::{Block, Region};

use crate::ledger::{Decision, Entry};
use crate::message::{self, Answer, Petition, Question, Reply, Want};
use crate::{Effect, Event, Name, Request};

const MOST_CHARACTERS: usize = 400;

/// The cells in a message or a record.
#[derive(Debug)]
pub enum Contents {
    /// None. Any payload is observations or metadata.
    NoCells,
    /// A halo, a block that moves, or a reader's window.
    Boxes(Vec<Region>),
    /// A block, coded against this many earlier iterations.
    Record(Block, u8),
    /// A total for each cell of a block.
    Totals(Block),
}

impl Contents {
    /// Of a question.
    pub fn of_question(question: &Bytes) -> Contents {
        match message::unpack(question) {
            Some((Question::For(_, Want::Keep(name, label)), _)) => Self::of(name, label.history),
            _ => Contents::NoCells,
        }
    }

    /// Of the answer to a question.
    pub fn of_answer(question: &Bytes, answer: &Bytes) -> Contents {
        let (Some((Question::For(_, want), _)), Some((Reply { answer, .. }, _))) =
            (message::unpack(question), message::unpack(answer))
        else {
            return Contents::NoCells;
        };
        match (want, answer) {
            (_, Answer::Missing | Answer::Later | Answer::Failed(_)) => Contents::NoCells,
            (Want::Cells { boxes, .. }, _) => {
                Contents::Boxes(boxes.into_iter().map(|(_, region)| region).collect())
            }
            (Want::Halos(_, _, boxes), _) => {
                Contents::Boxes(boxes.into_iter().map(|it| it.region).collect())
            }
            (Want::Copy(name, ..), Answer::Copy(label)) => Contents::of(name, label.history),
            (Want::Totals(id, _), _) => Contents::Totals(id.block),
            _ => Contents::NoCells,
        }
    }

    /// Of the record that has this name on a disk.
    pub fn of_record(name: &[u8]) -> Contents {
        postcard::from_bytes(name).map_or(Contents::NoCells, |(name, n)| Contents::of(name, n))
    }

    fn of(name: Name, history: u8) -> Contents {
        match name {
            Name::Block(id) => Contents::Record(id.block, history),
            _ => Contents::NoCells,
        }
    }
}

/// What has happened.
pub fn describe_event(event: &Event) -> String {
    match event {
        Event::Asked { ticket, message } => format!("{ticket:?} {}", question(message)),
        Event::Answered { op, result: Ok(message), .. } => format!("{op:?} {}", answer(message)),
        Event::Requested { ticket, request } => format!("{ticket:?} {}", describe_request(request)),
        Event::Rotted(name) => format!("Rotted {}", record(name)),
        Event::Leading { term, .. } => format!("Leading {term:?}"),
        Event::Applied(_) => "Applied".into(),
        other => brief(other),
    }
}

/// What a node wants done.
pub fn describe_effect(effect: &Effect) -> String {
    match effect {
        Effect::Ask { op, to, parts, .. } => format!("{op:?} to {to} {}", question(&parts[0])),
        Effect::Answer { ticket, parts } => format!("{ticket:?} {}", answer(&parts[0])),
        Effect::Write { op, record: it } => format!("{op:?} Write {}", record(&it.name)),
        Effect::Read { op, name } => format!("{op:?} Read {}", record(name)),
        Effect::Release(name) => format!("Release {}", record(name)),
        Effect::Propose { term, .. } => format!("Propose {term:?}"),
        other => brief(other),
    }
}

/// What a client wants.
pub fn describe_request(request: &Request) -> String {
    match request {
        Request::Load { sim, piece, .. } => format!("Load {sim:?} piece {piece}"),
        Request::Observe { sim, id, .. } => format!("Observe {sim:?} {id}"),
        other => brief(other),
    }
}

/// An entry of the log.
pub fn describe_entry(entry: &[u8]) -> String {
    let Some(Entry { basis, decisions, commands, .. }) = Entry::decode(entry) else {
        return "a garbled entry".into();
    };
    let decisions = decisions.iter().map(|decision| match decision {
        Decision::Plan(run, delta) => format!("Plan({run:?}, {} changes)", delta.changed_blocks()),
        other => brief(other),
    });
    let parts: Vec<_> = decisions.chain(commands.iter().map(brief)).collect();
    format!("after {basis}: {}", parts.join("; "))
}

fn question(message: &Bytes) -> String {
    head(message, |question| match question {
        Question::ToLeader(Petition::Report(report)) => {
            format!("Report {:?} {:?} {}", report.from, report.activity, brief(&report.results))
        }
        other => brief(&other),
    })
}

fn answer(message: &Bytes) -> String {
    head(message, |reply: Reply| match reply.answer {
        Answer::Logged(outcome, _) => format!("Logged {}", brief(&outcome)),
        other => brief(&other),
    })
}

fn head<T: DeserializeOwned>(message: &Bytes, describe: impl Fn(T) -> String) -> String {
    message::unpack(message).map_or("(malformed)".into(), |(head, _)| describe(head))
}

fn record(name: &[u8]) -> String {
    postcard::from_bytes::<(Name, u8)>(name).map_or_else(|_| brief(&name), |name| brief(&name))
}

fn brief(value: &impl Debug) -> String {
    format!("{value:?}").chars().take(MOST_CHARACTERS).collect()
}
