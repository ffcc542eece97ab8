//! Random clusters under random faults. `make soak` runs many more.

use stratus_simulator::{simulate, sweep};

/// A seed replays exactly only on the code that it ran on, so most bugs that these found also
/// have a scenario in `scenarios/`.
const ONCE_FAILED: &[u64] = &[
    3,
    8,
    16,
    19,
    20,
    30,
    32,
    40,
    44,
    48,
    49,
    51,
    53,
    189,
    245,
    419,
    488,
    622,
    1353,
    2032,
    2037,
    2076,
    2116,
    2145,
    2151,
    2178,
    2186,
    2188,
    2194,
    2195,
    2202,
    2204,
    2224,
    2229,
    2249,
    2260,
    2272,
    2285,
    3009,
    3162,
    3303,
    3589,
    3860,
    4089,
    4238,
    4382,
    4485,
    4489,
    4567,
    4650,
    4651,
    4710,
    4723,
    4754,
    4757,
    4938,
    5006,
    5481,
    5579,
    5594,
    5698,
    5765,
    7090,
    24_333,
    26_690,
    27_878,
    102_755,
    1_798_777_743_020_787,
    1_798_778_936_201_307,
    1_798_780_739_745_645,
    1798782119040668,
    1798782119041391,
];

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
fn every_promise_is_kept_and_the_rare_paths_are_reached() {
    let sweep = sweep(0..200, cores(), 1);
    assert_eq!(sweep.violations, []);
    let rare = [
        "a client was held back",
        "a deposed leader proposed",
        "a model failed",
        "a node drained and left",
        "a node found its folder emptied",
        "a node was cut off",
        "a node was given up for dead",
        "a node was started on an unreadable disk",
        "a process ended during a write",
        "a proposal was late",
        "a proposal was lost",
        "a read found rot",
        "a simulation was forked",
        "a write failed",
        "an anchor expired",
        "batch ids were sealed",
        "commits were sealed",
        "more was damaged than is survived",
        "new work was refused for lack of space",
        "observations were divided",
        "scrubbing found rot",
        "the newest commit was recomputed",
        "two machines were damaged",
    ];
    for mark in rare {
        assert!(sweep.marks.contains_key(mark), "there was no run in which {mark}");
    }
}

#[test]
fn seeds_that_once_failed_pass() {
    assert_eq!(sweep(ONCE_FAILED.iter().copied(), cores(), 1).violations, []);
}

#[test]
fn a_seed_replays_exactly() {
    (0..4).for_each(|seed| assert_eq!(simulate(seed, false), simulate(seed, false)));
}
