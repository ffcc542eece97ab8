//! A client's changes are applied once each, in the order in which it made them.

use stratus_ledger::{Call, CallerId, Command, CommandResult, Error, Index, MAX_CALLERS, Proposal};
use stratus_ledger::{Resource, Role, Token};

use crate::cluster::Cluster;

fn call(caller: u64, sequence: u64) -> Call {
    Call { caller: CallerId(caller), sequence, after: Index(0) }
}

fn send(cluster: &mut Cluster, call: Call, command: Command) -> CommandResult {
    let mut entry = cluster.entry(Vec::new(), Vec::new());
    entry.commands.push(Proposal { call: Some(call), command, token: None });
    cluster.append(&entry).remove(0)
}

fn set_limit(rate: u64) -> Command {
    Command::SetLimits("ada".into(), [(Resource::RequestsPerS, Some(rate))].into())
}

fn limit(cluster: &Cluster) -> u64 {
    cluster.ledger().limit("ada", Resource::RequestsPerS)
}

fn grant(secret: u8) -> Command {
    Command::Grant { name: "ada".into(), token: Token { role: Role::Read, hash: [secret; 32] } }
}

/// Has `count` new callers make one call each.
fn add_callers(cluster: &mut Cluster, count: usize) {
    for _ in 0..count {
        let after = cluster.ledger().index;
        send(cluster, Call { after, ..call(1 << 40 | after.0, 0) }, Command::Sync).unwrap();
    }
}

#[test]
fn a_duplicate_does_not_undo_the_change_of_another_caller() {
    let mut cluster = Cluster::of(3);
    send(&mut cluster, call(1, 1), set_limit(5)).unwrap();
    send(&mut cluster, call(2, 1), set_limit(7)).unwrap();
    send(&mut cluster, call(1, 1), set_limit(5)).unwrap();
    assert_eq!(limit(&cluster), 7);
}

#[test]
fn a_call_that_was_given_up_does_not_undo_a_later_one() {
    let mut cluster = Cluster::of(3);
    send(&mut cluster, call(1, 2), set_limit(7)).unwrap();
    assert!(matches!(send(&mut cluster, call(1, 1), set_limit(5)), Err(Error::Conflict(_))));
    assert_eq!(limit(&cluster), 7);
}

#[test]
fn a_call_that_was_refused_does_not_succeed_later() {
    let mut cluster = Cluster::of(3);
    send(&mut cluster, call(1, 1), grant(1)).unwrap();
    let refusal = send(&mut cluster, call(2, 1), grant(2)).unwrap_err();
    send(&mut cluster, call(1, 2), Command::Revoke("ada".into())).unwrap();
    assert_eq!(send(&mut cluster, call(2, 1), grant(2)).unwrap_err(), refusal);
    assert!(cluster.ledger().tokens.is_empty());
}

#[test]
fn a_call_is_executed_again_after_a_transient_error() {
    let mut cluster = Cluster::of(3);
    let busy = Command::Refuse(Error::Busy("try again".into()));
    send(&mut cluster, call(1, 1), busy).unwrap_err();
    send(&mut cluster, call(1, 1), set_limit(5)).unwrap();
    assert_eq!(limit(&cluster), 5);
}

#[test]
fn a_duplicate_from_an_evicted_caller_is_stale_and_its_next_call_succeeds() {
    let mut cluster = Cluster::of(3);
    send(&mut cluster, call(1, 1), set_limit(5)).unwrap();
    send(&mut cluster, call(1, 2), set_limit(7)).unwrap();
    add_callers(&mut cluster, MAX_CALLERS);
    let Err(Error::StaleCall(after)) = send(&mut cluster, call(1, 1), set_limit(5)) else {
        panic!("the duplicate was not refused as stale")
    };
    assert_eq!(limit(&cluster), 7);
    send(&mut cluster, Call { after, ..call(1, 3) }, set_limit(9)).unwrap();
    assert_eq!(limit(&cluster), 9);
}

#[test]
fn an_index_that_the_log_has_not_reached_is_stale() {
    let early = Call { after: Index(1000), ..call(1, 1) };
    assert!(matches!(send(&mut Cluster::of(3), early, set_limit(5)), Err(Error::StaleCall(_))));
}

#[test]
fn the_ledger_does_not_grow_with_the_number_of_callers() {
    let mut cluster = Cluster::of(3);
    add_callers(&mut cluster, 2 * MAX_CALLERS);
    let bytes = cluster.encoded_bytes();
    add_callers(&mut cluster, 2 * MAX_CALLERS);
    assert_eq!(cluster.encoded_bytes(), bytes);
}
