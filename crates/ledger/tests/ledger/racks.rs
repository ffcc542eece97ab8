//! How the ring and the votes are spread over racks.

use std::collections::BTreeMap;

use itertools::Itertools;
use stratus_ledger::Command;
use stratus_planner::NodeId;

use crate::age::Forecast;
use crate::cluster::Cluster;

fn labelled(sizes: &[u16]) -> Cluster {
    let mut cluster = Cluster::default();
    let racks = sizes.iter().enumerate().flat_map(|(rack, &size)| vec![rack; size.into()]);
    for (n, rack) in (0u16..).zip(racks) {
        let Command::Join(mut join) = cluster.join_command(n.into(), n, n) else { unreachable!() };
        join.rack = Some(rack.to_string());
        cluster.command(Command::Join(join)).unwrap();
    }
    cluster
}

#[test]
fn no_rack_may_have_over_two_votes_or_half_unless_five_machines_need_four_voters() {
    let layouts: [(&[u16], usize); 7] = [
        (&[1, 1, 1], 3),
        (&[2, 1, 1], 3),
        (&[9, 1, 1], 4),
        (&[9, 2, 1], 5),
        (&[9, 9, 9], 6),
        (&[9, 9, 9, 1], 7),
        (&[9, 9], 7),
    ];
    for (sizes, voters) in layouts {
        assert_eq!(labelled(sizes).ledger().voters_for(|_| true), voters, "{sizes:?}");
    }
}

#[test]
fn the_small_racks_share_the_copies_of_a_large_one_evenly() {
    let cluster = labelled(&[80, 10, 10]);
    let (ledger, mut copies) = (cluster.ledger(), BTreeMap::<_, u32>::new());
    for start in 0..100 {
        let ring = ledger.ring(f64::from(start) / 100.0 + 1e-9).map(|it| it.id);
        *copies.entry(ledger.first_in_second_rack(&[NodeId(0)], ring).unwrap()).or_default() += 1;
    }
    assert!(copies.len() == 20 && copies.values().all(|&count| count <= 6), "{copies:?}");
}

#[test]
fn without_labels_no_third_of_the_names_keeps_half_of_the_votes() {
    let (mut cluster, first) = (Cluster::of(7), Vec::from_iter((0..7).map(NodeId)));
    let mut grown = first.clone();
    for count in 8..=90 {
        cluster.join((count - 1).into(), count - 1, count - 1);
        let all = Vec::from_iter((0..count.into()).map(NodeId));
        for (voters, leader) in [(&mut grown, 0), (&mut first.clone(), count % 7)] {
            let leader = NodeId(leader.into());
            while let Some(spread) = cluster.ledger().spread_votes(voters, &all, Some(leader)) {
                *voters = spread;
            }
            voters.sort_unstable();
            let narrowest =
                |n| voters.windows(n).map(|it| it[n - 1].0 - it[0].0 + 1).min().unwrap();
            assert!(voters.contains(&leader));
            assert!(narrowest(4) > u32::from(count / 3), "{voters:?} of {count}");
            assert!(narrowest(3) > u32::from(count / 4), "{voters:?} of {count}");
        }
    }
}

#[test]
fn a_machine_keeps_its_rack_when_its_disk_takes_the_place_of_anothers() {
    let mut cluster = labelled(&[2, 2, 2]);
    let Command::Join(mut join) = cluster.join_command(0, 2, 2) else { unreachable!() };
    join.rack = Some("1".into());
    cluster.command(Command::Join(join)).unwrap();
    let left = cluster.ledger().members.iter().find(|it| it.machine == "machine-0").unwrap();
    assert_eq!(left.rack.as_deref(), Some("0"));
    assert!(left.location.shares_rack(cluster.ledger().member(NodeId(1)).location));
}

#[test]
fn no_rack_can_be_lost_if_the_others_lack_the_memory_for_a_run() {
    let mut forecast = Forecast::new(0);
    for n in 0..40 {
        let batch = forecast.record(n.to_string(), 0);
        forecast.cluster.command(batch).unwrap();
    }
    let cluster = &mut forecast.cluster;
    assert_eq!(cluster.ledger().rack_risk(3), None);
    for n in 1..3 {
        let Command::Join(mut join) = cluster.join_command(n.into(), n, n) else { unreachable!() };
        join.memory_bytes = 64 << 20;
        cluster.command(Command::Join(join)).unwrap();
    }
    assert!(cluster.ledger().rack_risk(3).unwrap().contains("GB of memory"));
}

#[test]
fn a_join_waits_only_for_the_copies_that_fit_on_the_new_disks() {
    for (disk_bytes, waits) in [(1 << 40, true), (1, false)] {
        let mut cluster = Forecast::new(0).cluster;
        for n in 3..9 {
            let node = cluster.join(n.into(), n, n);
            let node = cluster.ledger().member(node).node_incarnation();
            cluster.command(Command::SetDiskCapacity(node, disk_bytes)).unwrap();
        }
        assert_eq!(cluster.ledger().copies_suit_joiners(), !waits);
    }
}

#[test]
fn with_partial_labels_no_ranking_fills_fewer_seats_than_the_ledger_counts() {
    for (machines, labels) in
        [9, 12].into_iter().flat_map(|it| (0..1u32 << it).map(move |labels| (it, labels)))
    {
        let mut cluster = Cluster::default();
        for n in 0..machines {
            let Command::Join(mut join) = cluster.join_command(n.into(), n, n) else {
                unreachable!()
            };
            join.rack = (labels >> n & 1 == 1).then(|| (n / 2).to_string());
            cluster.command(Command::Join(join)).unwrap();
        }
        let ledger = cluster.ledger();
        let (mut ranked, counted) =
            (Vec::from_iter(ledger.members.iter()), ledger.voters_for(|_| true));
        for _ in 0..machines {
            ranked.rotate_left(1);
            let seats = ledger.fill_seats(&ranked, ledger.votes_per_rack());
            assert!(seats.len() >= counted, "{seats:?} of {counted}, with the labels {labels:b}");
        }
    }
}

#[test]
fn a_machine_that_joins_beside_three_drains_takes_no_seats_away() {
    let mut cluster = partly_labelled("a.bc..a");
    for node in [0, 1, 4] {
        cluster.command(Command::Drain(NodeId(node))).unwrap();
    }
    let ledger = cluster.ledger();
    let ranked = [2, 3, 5, 6, 0, 1, 4].map(|node| ledger.member(NodeId(node)));
    // The leader's list has a machine once for each node, and a voter that is down twice.
    for listed in [ranked.to_vec(), ranked.repeat(2)] {
        assert_eq!(ledger.fill_seats(&listed, 2), [2, 3, 5, 6, 1, 4].map(NodeId));
    }
    assert_eq!(ledger.voters_for(|_| true), 6);
}

/// Machines in the order of their names. A dot has no label, and any other character is one.
fn partly_labelled(labels: &str) -> Cluster {
    let mut cluster = Cluster::default();
    for (n, label) in (0..).zip(labels.chars()) {
        let Command::Join(mut join) = cluster.join_command(n.into(), n, n) else { unreachable!() };
        join.rack = (label != '.').then(|| label.into());
        cluster.command(Command::Join(join)).unwrap();
    }
    cluster
}

#[test]
fn with_partial_labels_on_many_machines_no_larger_set_could_vote() {
    for places in (0..14).combinations(4).step_by(7) {
        let mut labels = ['.'; 14];
        places.iter().zip("abca".chars()).for_each(|(&at, label)| labels[at] = label);
        let labels = String::from_iter(labels);
        let cluster = partly_labelled(&labels);
        let ledger = cluster.ledger();
        let may_vote = |set: &[NodeId]| {
            (1..set.len()).all(|at| ledger.may_vote_beside(set[at], &set[..at], 2))
                && !ledger.is_lopsided(set)
        };
        for candidates in [0..14, 0..10, 2..12, 4..14] {
            let nodes = candidates.map(NodeId);
            let ranked = Vec::from_iter(nodes.clone().map(|it| ledger.member(it)));
            let seats = ledger.fill_seats(&ranked, 2);
            let larger = (seats.len() + 1..=7).flat_map(|size| nodes.clone().combinations(size));
            assert!(may_vote(&seats), "{labels}");
            assert_eq!(larger.into_iter().find(|it| may_vote(it)), None, "{labels}: {seats:?}");
        }
    }
}
