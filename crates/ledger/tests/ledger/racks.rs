//! How the ring and the votes are spread over racks.

use std::collections::BTreeMap;

use stratus_ledger::{
    Cause, Command, CommandResult, Decision, Error, Format, Holdings, Ledger, Name, NodeHealth,
};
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

/// Machines in the order of their names. A dot has no label, and any other character is one.
fn partly_labelled(format: Option<Format>, labels: &str) -> Cluster {
    let mut cluster = Cluster { format, ..Cluster::default() };
    (0..).zip(labels.chars()).for_each(|(n, label)| _ = join(&mut cluster, n, n, label).unwrap());
    cluster
}

fn join(cluster: &mut Cluster, node: u16, machine: u16, label: char) -> CommandResult {
    let Command::Join(mut join) = cluster.join_command(node.into(), node, machine) else {
        unreachable!()
    };
    join.rack = (label != '.').then(|| label.into());
    cluster.command(Command::Join(join))
}

#[test]
fn a_machine_that_joins_beside_three_drains_takes_no_seats_away() {
    let mut cluster = partly_labelled(None, "a.bc..a");
    for node in [0, 1, 4] {
        cluster.command(Command::Drain(NodeId(node))).unwrap();
    }
    let ledger = cluster.ledger();
    let ranked = [2, 3, 5, 6, 0, 1, 4].map(|node| ledger.member(NodeId(node)));
    // The leader's list has a machine once for each node, and a voter that is down twice.
    for listed in [ranked.to_vec(), ranked.repeat(2)] {
        assert_eq!(ledger.fill_seats(&listed, 2), ranked.map(|it| it.id));
    }
    assert_eq!(ledger.voters_for(|_| true), 7);
}

#[test]
fn labels_count_from_the_entry_that_leaves_no_machine_without_one() {
    for is_removed in [false, true] {
        let mut cluster = partly_labelled(None, "a.cabcabc");
        let (ledger, of_rack_a) = (cluster.ledger(), [0, 3, 6].map(NodeId));
        assert!(ledger.members.iter().all(|it| it.location.rack.is_none()));
        assert_eq!(ledger.copies_lacking(&of_rack_a, 3), 0);
        let risk = "labels protect nothing until every machine has one, and machine-1 has none";
        assert_eq!(ledger.rack_risk(7).unwrap(), risk);
        if is_removed {
            cluster.apply_decision(Decision::Health(NodeId(1), NodeHealth::Down));
            cluster.command(Command::Remove(NodeId(1))).unwrap();
        } else {
            join(&mut cluster, 1, 1, 'b').unwrap();
        }
        assert_eq!(cluster.ledger().copies_lacking(&of_rack_a, 3), 1);
    }
}

#[test]
fn once_labels_count_a_node_with_none_is_refused_and_changes_nothing() {
    let mut cluster = partly_labelled(None, "aabbcc");
    let members = |cluster: &Cluster| format!("{:?}", cluster.ledger().members);
    let before = members(&cluster);
    for (node, machine) in [(6, 6), (6, 0), (0, 0)] {
        assert!(matches!(join(&mut cluster, node, machine, '.'), Err(Error::Invalid(_))));
        assert_eq!(members(&cluster), before);
    }
    for node in [4, 5] {
        join(&mut cluster, node, node, 'a').unwrap();
    }
    assert!(matches!(join(&mut cluster, 0, 0, '.'), Err(Error::Invalid(_))));
    // One rack is too few to count, which is the way to give labels up.
    for (node, label) in [(2, 'a'), (3, 'a'), (0, '.')] {
        join(&mut cluster, node, node, label).unwrap();
    }
}

#[test]
fn a_second_host_of_one_name_is_refused_in_another_rack_and_changes_nothing() {
    let mut cluster = partly_labelled(None, "aaabbb");
    let members = |cluster: &Cluster| format!("{:?}", cluster.ledger().members);
    for health in [NodeHealth::Up, NodeHealth::Degraded(Cause::Silent)] {
        cluster.apply_decision(Decision::Health(NodeId(0), health));
        let before = members(&cluster);
        // A new node, and one that is renamed.
        for node in [6, 5] {
            assert!(matches!(join(&mut cluster, node, 0, 'b'), Err(Error::Invalid(_))));
            assert_eq!(members(&cluster), before);
        }
    }
    join(&mut cluster, 6, 0, 'a').unwrap();
    join(&mut partly_labelled(Some(Format::V11), "aaabbb"), 6, 0, 'b').unwrap();
}

#[test]
fn two_hosts_of_one_name_get_no_second_rack_by_a_restart() {
    for first_labels in ["......", "aaaaaa"] {
        let mut cluster = partly_labelled(None, first_labels);
        join(&mut cluster, 6, 0, first_labels.chars().next().unwrap()).unwrap();
        join(&mut cluster, 0, 0, 'a').unwrap();
        // Either the newcomer to rack b is refused, or the machine has moved there.
        let stranger = if join(&mut cluster, 6, 0, 'b').is_ok() { (0, 'a') } else { (6, 'b') };
        assert!(matches!(join(&mut cluster, stranger.0, 0, stranger.1), Err(Error::Invalid(_))));
        let live = cluster.ledger().members.iter().filter(|it| it.is_alive());
        let racks = live.filter(|it| it.machine == "machine-0").flat_map(|it| &it.rack);
        assert_eq!(racks.count(), 1);
    }
}

#[test]
fn the_nodes_of_a_machine_change_their_label_one_at_a_time() {
    let mut cluster = partly_labelled(None, "aaabbb");
    for (node, label) in [(6, 'a'), (0, 'b'), (6, 'b')] {
        join(&mut cluster, node, 0, label).unwrap();
    }
    assert!(cluster.ledger().members.iter().all(|it| it.health == NodeHealth::Up));
}

#[test]
fn no_simulation_is_created_while_only_some_machines_have_labels() {
    let mut cluster = partly_labelled(None, "......");
    let voters = cluster.ledger().members.iter().map(|it| it.address).collect();
    cluster.apply_decision(Decision::Voters(voters));
    let mut forecast = Forecast::in_cluster(cluster, 1);
    for (n, label) in (0..).zip("ababa".chars()) {
        join(&mut forecast.cluster, n, n, label).unwrap();
    }
    let refusal = forecast.define("new", |_| {}).unwrap_err();
    assert!(matches!(refusal, Error::Unavailable(why) if why.contains("machine-5 with `--rack")));
    let batch = forecast.record("while labels are given".into(), 0);
    forecast.cluster.command(batch).unwrap();
    join(&mut forecast.cluster, 5, 5, 'b').unwrap();
    forecast.define("new", |_| {}).unwrap();
}

#[test]
fn a_node_that_has_the_label_of_its_machines_other_node_comes_back_as_it_was() {
    let mut cluster = partly_labelled(Some(Format::V10), "abc");
    join(&mut cluster, 3, 0, '.').unwrap();
    cluster.format = None;
    join(&mut cluster, 3, 0, '.').unwrap();
    assert!(cluster.ledger().do_labels_count());
}

#[test]
fn partial_labels_count_in_entries_of_format_10_and_in_no_later_one() {
    let mut cluster = partly_labelled(Some(Format::V10), "aabbbcc.a");
    // The machine with no label is next to one of rack a, and may be in any other rack too.
    let lacking = |ledger: &Ledger| {
        [[0, 1, 8], [0, 1, 7], [2, 3, 7], [0, 1, 2]]
            .map(|it| ledger.copies_lacking(&it.map(NodeId), 3))
    };
    assert_eq!(lacking(cluster.ledger()), [1, 1, 1, 0]);
    assert_eq!(lacking(&Ledger::decode(&cluster.ledger().encode()).unwrap()), [1, 1, 1, 0]);
    cluster.format = None;
    join(&mut cluster, 7, 7, '.').unwrap();
    assert_eq!(lacking(cluster.ledger()), [0, 0, 0, 1]);
}

fn join_witness(
    cluster: &mut Cluster,
    node: u16,
    machine: u16,
    rack: Option<&str>,
) -> CommandResult {
    let Command::Join(mut join) = cluster.join_command(node.into(), node, machine) else {
        unreachable!()
    };
    (join.is_witness, join.rack) = (true, rack.map(String::from));
    cluster.command(Command::Join(join))
}

#[test]
fn two_labels_count_from_the_first_entry_of_format_11() {
    let mut cluster = partly_labelled(Some(Format::V10), "ababab");
    let lacking = |ledger: &Ledger| ledger.copies_lacking(&[0, 2, 4].map(NodeId), 3);
    assert_eq!(lacking(cluster.ledger()), 0);
    cluster.format = None;
    cluster.command(Command::Sync).unwrap();
    assert_eq!(lacking(cluster.ledger()), 1);
}

#[test]
fn a_witness_is_a_third_place_unless_it_has_the_label_of_a_room() {
    for (rack, voters) in [(None, 5), (Some("elsewhere"), 5), (Some("0"), 7)] {
        let mut cluster = labelled(&[4, 4]);
        let before = cluster.ledger().reserved_and_usable_bytes();
        join_witness(&mut cluster, 8, 8, rack).unwrap();
        let ledger = cluster.ledger();
        assert!(ledger.has_two_rooms() && ledger.ring(0.0).count() == 8);
        assert_eq!(
            (ledger.voters_for(|_| true), ledger.reserved_and_usable_bytes()),
            (voters, before)
        );
    }
}

#[test]
fn while_a_room_is_out_a_fourth_copy_is_given_up_only_in_the_other() {
    let mut cluster = labelled(&[4, 1]);
    let voters = cluster.ledger().members.iter().map(|it| it.address).collect();
    cluster.apply_decision(Decision::Voters(voters));
    let mut forecast = Forecast::in_cluster(cluster, 1);
    let (record, nodes) = (forecast.record("batch".into(), 0), forecast.acked_by());
    let cluster = &mut forecast.cluster;
    cluster.command(record).unwrap();
    let id = *cluster.ledger().parcels.keys().next().unwrap();
    let claim = Holdings { as_of: cluster.ledger().index, parcels: vec![id], ..<_>::default() };
    for &node in &nodes {
        cluster.command(Command::AddReplicas(node, claim.clone())).unwrap();
    }
    let (name, alone) = (Name::Parcel(id), nodes[4].node);
    cluster.apply_decision(Decision::Health(alone, NodeHealth::Degraded(Cause::Silent)));
    assert_eq!(cluster.ledger().holders(name).len(), 5);

    for &node in nodes.iter().rev() {
        cluster.command(Command::DropReplicas(node, vec![name])).unwrap();
    }
    let (ledger, fourth) = (cluster.ledger(), nodes[3].node);
    assert!(ledger.holders(name).len() == 4 && ledger.holders(name).contains(&alone));
    assert!(ledger.is_surplus_on(ledger.member(fourth).disk, name));
}

#[test]
fn a_machine_or_a_folder_keeps_its_role_while_it_is_enrolled() {
    let mut cluster = labelled(&[2, 2]);
    join_witness(&mut cluster, 4, 4, None).unwrap();
    let before = format!("{:?}", cluster.ledger().members);
    for outcome in [
        join_witness(&mut cluster, 0, 0, None),
        join_witness(&mut cluster, 0, 9, None),
        join_witness(&mut cluster, 9, 0, None),
        join(&mut cluster, 4, 4, '0'),
    ] {
        assert!(matches!(outcome, Err(Error::Conflict(_))));
    }
    assert_eq!(format!("{:?}", cluster.ledger().members), before);
}
