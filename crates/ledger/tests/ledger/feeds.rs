use std::time::Duration;

use bytes::Bytes;
use stratus_ledger::{
    CHECKSUM_PERIOD, ChecksumTimer, Command, Diverged, Download, Index, Ledger, MAX_FEED_BYTES,
    SnapshotId,
};

use crate::cluster::Cluster;

const NOW: Duration = Duration::ZERO;

/// A cluster whose snapshot takes five responses, and whose log's tail no longer has the first
/// entry.
fn large_cluster() -> Cluster {
    let mut cluster = Cluster::default();
    for n in 0..50 {
        let Command::Join(mut join) = cluster.join_command(n.into(), n, n) else { panic!() };
        join.url = "x".repeat(MAX_FEED_BYTES / 11);
        cluster.command(Command::Join(join)).unwrap();
    }
    cluster
}

fn log_syncs(cluster: &mut Cluster, count: usize) {
    for _ in 0..count {
        cluster.command(Command::Sync).unwrap();
    }
}

fn next_part(cluster: &mut Cluster, download: &Download) -> (SnapshotId, Bytes) {
    cluster.feeder.snapshot(&cluster.log, download.request(Index(0)), NOW).unwrap()
}

fn finish(cluster: &mut Cluster, mut download: Download) -> Ledger {
    loop {
        let (id, part) = next_part(cluster, &download);
        assert!(part.len() <= MAX_FEED_BYTES);
        if let Some(ledger) = download.add(id, &part) {
            return ledger;
        }
    }
}

fn follow(cluster: &Cluster, replica: &mut Ledger) -> Option<Diverged> {
    while replica.index < cluster.ledger().index {
        let (feed, entries) = cluster.feeder.entries(&cluster.log, replica.index);
        let body = entries.concat();
        assert!(feed.sizes.is_some() && body.len() <= MAX_FEED_BYTES);
        if let (_, Some(diverged)) = replica.apply_feed(&feed, &body) {
            return Some(diverged);
        }
    }
    assert_eq!(replica.checksum(), cluster.ledger().checksum());
    None
}

#[test]
fn all_who_ask_share_one_snapshot_and_one_copy_of_each_entry() {
    let mut cluster = large_cluster();
    assert!(cluster.feeder.entries(&cluster.log, Index(0)).0.sizes.is_none());
    let (_, first) = next_part(&mut cluster, &Download::default());
    log_syncs(&mut cluster, 1);
    assert_eq!(first.as_ptr(), next_part(&mut cluster, &Download::default()).1.as_ptr());
    let [one, other] = [(); 2].map(|()| cluster.feeder.entries(&cluster.log, Index(10)));
    assert!(!one.0.is_complete() && one.1.concat().len() <= MAX_FEED_BYTES);
    assert_eq!(one.1[0].as_ptr(), other.1[0].as_ptr());
}

#[test]
fn a_slow_replica_catches_up_though_the_tail_has_passed_its_snapshot() {
    let (mut cluster, mut download) = (large_cluster(), Download::default());
    let (id, part) = next_part(&mut cluster, &download);
    assert!(download.add(id, &part).is_none());
    log_syncs(&mut cluster, 3000);
    let mut replica = finish(&mut cluster, download);
    assert_eq!((replica.index, follow(&cluster, &mut replica)), (id.index, None));
}

#[test]
fn a_download_starts_again_if_its_snapshot_is_freed_or_a_part_is_damaged() {
    let (mut cluster, mut download) = (large_cluster(), Download::default());
    let (old, part) = next_part(&mut cluster, &download);
    download.add(old, &part);
    log_syncs(&mut cluster, 1);
    cluster.feeder.expire(Duration::from_secs(3600));
    let (new, part) = next_part(&mut cluster, &download);
    assert!(new.index > old.index);
    let mut damaged = part.to_vec();
    damaged[1000] ^= 1;
    download.add(new, &damaged);
    assert_eq!(finish(&mut cluster, download).checksum(), cluster.ledger().checksum());
}

#[test]
fn a_replica_stops_at_a_checksum_that_it_does_not_match() {
    let (mut cluster, mut timer) = (Cluster::of(3), ChecksumTimer::default());
    let (mut right, mut wrong) = (cluster.ledger().clone(), cluster.ledger().clone());
    wrong.voters.pop();
    cluster.apply_decision(timer.poll(cluster.ledger(), NOW).unwrap());
    assert!(timer.poll(cluster.ledger(), NOW + CHECKSUM_PERIOD / 2).is_none());
    assert_eq!(follow(&cluster, &mut right), None);
    assert_eq!(follow(&cluster, &mut wrong), Some(Diverged));
    assert!(wrong.index < right.index);
}
