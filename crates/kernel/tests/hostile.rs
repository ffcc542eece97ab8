//! A module that no compiler of ours would write can fail its own step, and do nothing else.
#![cfg(feature = "wasm")]

use proptest::prelude::*;
use stratus_grid::{Cells, Dtype, Field, Grid, Origin, RowFormat};
use stratus_kernel::{
    Compiled, Failure, Fold, Input, Kernel, Model, Observations, Outcome, Reach, Safepoint, Stage,
    Stages, check, compile, load,
};

const IMPORTS: &str = r#"
    (@custom "stratus" "\03\00\00\00")
    (import "env" "__linear_memory" (memory 0))
    (import "env" "interpolate" (func $interpolate (param i32 i32) (result i32)))
    (import "env" "flush" (func $flush (param i32)))
    (import "env" "fail" (func $fail (param i32 i32 i64 i64 i64)))"#;
/// The address of the log, or of the cells to be made.
const OUTPUT: &str = "(i32.load offset=200 (local.get 0))";

fn storm() -> Model {
    serde_json::from_str(include_str!("specimens/storm.json")).expect("the specimen is a model")
}

fn module(extra: &str, trigger: &str, aggregate: &str) -> Model {
    let text = format!(
        r#"(module {IMPORTS} {extra}
            (func $trigger (export "trigger") (param i32) (result i32) {trigger} {OUTPUT})
            (func (export "aggregate") (param i32) {aggregate}))"#
    );
    Model { module: wat::parse_str(text).expect("the text is valid").into(), ..storm() }
}

fn step(model: &Model) -> Result<Outcome, Failure> {
    step_with(model, &*load(model)?)
}

fn step_with(model: &Model, kernel: &dyn Kernel) -> Result<Outcome, Failure> {
    let grid = &Grid::new([3, 4, 5], [false, false, true]).expect("the shape is small");
    let state = &[Cells::new(grid.whole(), vec![0; 60 * 16])];
    let row = [&Origin::new(4, 9).to_bytes()[..], &[0; 32]].concat().into();
    let observations = &[Observations::sort(RowFormat::new(*grid, &model.observation), &[row])];
    kernel.step(
        &Input {
            grid,
            region: grid.whole(),
            iteration: 3,
            substep: 0,
            state,
            observations,
            statistics: &[],
        },
        &[],
    )
}

#[track_caller]
fn assert_fails(model: &Model, certain: bool, saying: &str) {
    let failure = step(model).expect_err("it must fail");
    assert!(failure.certain == certain && failure.message.contains(saying), "{failure:?}");
}

#[test]
fn an_endless_loop_is_stopped_but_not_for_certain() {
    let model = module("", "(loop (br 0))", "");
    assert_fails(&model, false, "row 9 of batch 4 did not return");
}

#[test]
fn vectors_cannot_be_shared_unless_they_were_given() {
    for (kind, words) in [(4, 6), (5, 7)] {
        let end = format!("(return (i32.add {OUTPUT} (i32.const {})))", 8 * words);
        let model = module("", &format!("(i64.store {OUTPUT} (i64.const {kind})) {end}"), "");
        assert_fails(&model, true, "malformed");
        let mut model = Model { ordered: true, ..model };
        model.transition.iter_mut().for_each(|it| it.fold = Fold::Ordered);
        assert_fails(&model, true, "malformed");
    }
}

#[test]
fn a_trap_is_a_certain_failure() {
    assert_fails(&module("", "", "(i32.store (i32.const -4) (i32.const 1))"), true, "crashed");
    assert_fails(&module("", "unreachable", ""), true, "in iteration 3, the trigger");
    assert_fails(&module("", "(drop (call $trigger (local.get 0)))", ""), true, "recursed");
}

#[test]
fn a_module_cannot_grow_its_memory() {
    let grown = "(if (i32.ne (memory.grow (i32.const 1)) (i32.const -1)) (then unreachable))";
    step(&module("", grown, "")).unwrap();
}

#[test]
fn a_module_is_refused_if_it_wants_the_host_or_a_state_of_its_own() {
    for extra in [
        r#"(import "wasi_snapshot_preview1" "fd_write" (func))"#,
        r#"(import "env" "system" (func))"#,
        r#"(import "env" "__indirect_function_table" (table 100000000 funcref))"#,
        "(global (mut i32) (i32.const 0))",
        "(table 1 funcref)",
        "(memory 1)",
        "(func $first) (start $first)",
    ] {
        assert!(check(&module(extra, "", "")).is_err(), "{extra}");
    }
    assert_fails(&module(r#"(import "env" "exp" (func))"#, "", ""), true, "not valid");
}

#[test]
fn a_module_from_another_release_is_refused_with_advice() {
    let mut module = storm().module.to_vec();
    let version = module.len() - 4;
    module[version] = 99;
    let model = Model { module: module.into(), ..storm() };
    assert_fails(&model, true, "version 99 of the kernel interface, but this node has version");
    let unmarked = wat::parse_str("(module)").unwrap().into();
    assert_fails(&Model { module: unmarked, ..storm() }, true, "the same release of Stratus");
}

#[test]
fn a_reach_cannot_wind_round_a_grid_until_memory_runs_out() {
    let mut model = storm();
    model.reach.emit = [128; 3];
    let grid = &Grid::new([1; 3], [true; 3]).unwrap();
    let state = &[Cells::new(grid.whole(), vec![0; 16])];
    let input = Input {
        grid,
        region: grid.whole(),
        iteration: 1,
        substep: 0,
        state,
        observations: &[],
        statistics: &[],
    };
    assert!(load(&model).unwrap().step(&input, &[]).unwrap_err().certain);
}

#[test]
fn a_nan_never_reaches_the_state() {
    let model = module("", "", &format!("(f32.store offset=20 {OUTPUT} (f32.const nan))"));
    assert_fails(&model, true, "cell (z=0, y=0, x=1) left `v` as NaN");
}

#[test]
fn impossible_arguments_to_the_host_are_failures() {
    assert_fails(&module("", "(call $flush (i32.const -1))", ""), true, "malformed");
    assert_fails(&module("", "(return (i32.const 0))", ""), true, "malformed");
    let past_the_fields = "(drop (call $interpolate (i32.const 3) (i32.const 4)))";
    assert_fails(&module("", past_the_fields, ""), true, "crashed");
    let fail = "(i64.store (local.get 0) (i64.const -1))
        (call $fail (i32.const 99) (i32.const -1) (i64.const 0) (i64.const 0) (i64.const 0))";
    assert_fails(&module("", fail, ""), true, "failed");
    assert_fails(&module("", "", fail), true, "failed");
}

#[test]
fn a_fold_of_wide_spreads_can_be_cancelled_between_records() {
    thread_local!(static CALLS: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });
    // The word 1 is the header of a spread, and also serves as its value and its weights.
    let record_bytes = 8 * (1 + storm().transition.len() + 3 * 41);
    let trigger = format!(
        "(local i32 i32) (local.set 1 {OUTPUT})
         (local.set 2 (i32.add (local.get 1) (i32.const {})))
         (loop (i64.store (local.get 1) (i64.const 1))
           (br_if 0 (i32.lt_u (local.tee 1 (i32.add (local.get 1) (i32.const 8))) (local.get 2))))
         (return (local.get 2))",
        200 * record_bytes
    );
    let mut model = module("", &trigger, "");
    model.reach.emit = [20; 3];
    // SAFETY: `compile` has just returned this code.
    let compiled = unsafe { Compiled::from_native(&compile(&model.module).unwrap()) }.unwrap();
    let cancel_late = |_, _| match CALLS.replace(CALLS.get() + 1) < 100 {
        true => Ok(()),
        false => Err(Failure::uncertain("was cancelled")),
    };
    let kernel = compiled.kernel(&model, cancel_late).unwrap();
    let grid = &Grid::new([3, 4, 5], [false; 3]).unwrap();
    let state = &[Cells::new(grid.whole(), vec![0; 60 * 16])];
    let row = [&Origin::new(4, 9).to_bytes()[..], &[0; 32]].concat().into();
    let observations = &[Observations::sort(RowFormat::new(*grid, &model.observation), &[row])];
    let input = Input {
        grid,
        region: grid.whole(),
        iteration: 1,
        substep: 0,
        state,
        observations,
        statistics: &[],
    };
    assert!(kernel.step(&input, &[]).unwrap_err().message.contains("was cancelled"));
}

/// The failure of a step in the sandbox that `safepoint` ends.
fn stopped_by(model: &Model, safepoint: Safepoint) -> Failure {
    let code = compile(&model.module).expect("the module is valid");
    // SAFETY: `compile` has just returned this code.
    let kernel = unsafe { Compiled::from_native(&code) }.and_then(|it| it.kernel(model, safepoint));
    step_with(model, &*kernel.expect("it loads")).expect_err("it must be stopped")
}

/// Fails the 20th interruption of a step. Each interruption brings about the next, so the step
/// meets one wherever it looks for one.
fn fail_when_interrupted_often(was_interrupted: bool, _: usize) -> Result<(), Failure> {
    thread_local!(static COUNT: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });
    stratus_kernel::interrupt();
    COUNT.set(if was_interrupted { COUNT.get() + 1 } else { 0 });
    if COUNT.get() < 20 { Ok(()) } else { Err(Failure::uncertain("was cancelled")) }
}

#[test]
fn every_call_of_the_host_is_a_safepoint() {
    let imports = r#"(import "env" "exp" (func $exp (param f64) (result f64)))
        (import "env" "row" (func $row (param i32) (result i32)))
        (import "env" "linear_algebra" (func $matrices (param i32 i32 i32 i32 i32 i32 i32) (result i32)))"#;
    for call in [
        &format!("(call $flush {OUTPUT})"),
        "(drop (call $interpolate (i32.const 0) (i32.const 1)))",
        "(drop (call $exp (f64.const 1)))",
        "(drop (call $row (i32.const 0)))",
        &format!("(drop (call $matrices {}))", "(i32.const 0)".repeat(7)),
    ] {
        let model = module(imports, &(call.repeat(30) + "unreachable"), "");
        let failure = stopped_by(&model, fail_when_interrupted_often);
        assert!(failure.message.contains("was cancelled"), "{call}: {failure:?}");
    }
}

#[test]
fn the_hosts_copies_of_matrices_are_reserved_before_they_are_made() {
    let import = r#"(import "env" "linear_algebra"
        (func $matrices (param i32 i32 i32 i32 i32 i32 i32) (result i32)))"#;
    let arguments = [0, 0, 0, 0, 2000, 2000, 1].map(|it| format!("(i32.const {it})")).concat();
    let model = module(import, &format!("(call $matrices {arguments}) unreachable"), "");
    let failure = stopped_by(&model, |_, bytes| match bytes < 20 << 20 {
        true => Ok(()),
        false => Err(Failure::postponed()),
    });
    assert!(failure.is_postponed, "{failure:?}");
}

#[test]
fn every_operation_on_much_memory_is_a_safepoint() {
    thread_local!(static COUNT: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });
    for operation in ["memory.fill", "memory.copy"] {
        // This would write 100 GB. The start of the function can meet only one interruption.
        let once = format!("({operation} (i32.const 0) (i32.const 1) (i32.const 33000000))");
        let model = module("", &(once.repeat(3000) + "unreachable"), "");
        COUNT.set(0);
        let failure = stopped_by(&model, |was_interrupted, _| {
            COUNT.set(COUNT.get() + u32::from(was_interrupted));
            if COUNT.get() < 2 { Ok(()) } else { Err(Failure::uncertain("was cancelled")) }
        });
        assert!(failure.message.contains("was cancelled"), "{operation}: {failure:?}");
    }
}

#[test]
fn ordered_transitions_are_counted_as_they_grow_within_one_call() {
    // The word 1 is the header of a spread, and also serves as its value and its weights.
    let record_bytes = 8 * (1 + storm().transition.len() + 3 * 5);
    let trigger = format!(
        "(local i32 i32) (local.set 1 {OUTPUT})
         (local.set 2 (i32.add (local.get 1) (i32.const {})))
         (loop (i64.store (local.get 1) (i64.const 1))
           (br_if 0 (i32.lt_u (local.tee 1 (i32.add (local.get 1) (i32.const 8))) (local.get 2))))
         {} unreachable",
        5000 * record_bytes,
        "(call $flush (local.get 2))".repeat(30)
    );
    let mut model = Model { ordered: true, ..module("", &trigger, "") };
    model.transition.iter_mut().for_each(|field| field.fold = stratus_kernel::Fold::Ordered);
    let failure = stopped_by(&model, |_, bytes| match bytes >> 20 {
        0..4 => Ok(()),
        4..12 => Err(Failure::uncertain("was stopped in time")),
        _ => Err(Failure::uncertain("was stopped late")),
    });
    assert!(failure.message.contains("in time"), "{failure:?}");
}

#[test]
fn a_call_does_not_begin_with_the_progress_of_the_call_before() {
    let aggregate = "(if (i32.load (local.get 0)) (then unreachable))
        (i32.store (local.get 0) (i32.const 255))";
    let model = module("", "", aggregate);
    stratus_kernel::load_sandbox(&model).and_then(|it| step_with(&model, &*it)).unwrap();
}

#[test]
fn the_arrays_that_a_module_makes_are_counted() {
    let fill = "(memory.fill (i32.const 0) (i32.const 1) (i32.const 30000000))";
    let failure = stopped_by(&module("", &format!("{fill} (loop (br 0))"), ""), |_, bytes| {
        if bytes < 20 << 20 { Ok(()) } else { Err(Failure::uncertain("was counted")) }
    });
    assert!(failure.message.contains("was counted"), "{failure:?}");
    let model = module("", fill, "");
    let kernel = stratus_kernel::load_sandbox(&model).unwrap();
    step_with(&model, &*kernel).unwrap();
    assert!(kernel.memory_bytes() > 20 << 20);
}

#[test]
fn a_module_cannot_repeat_an_import_until_memory_runs_out() {
    let exp = r#"(import "env" "exp" (func (param f64) (result f64)))"#;
    assert_fails(&module(&exp.repeat(1000), "", ""), true, "imports");
}

#[test]
fn a_module_cannot_have_long_lists_that_grow_when_it_is_loaded() {
    let signature = |n: usize| format!("(type (func (param {})))", "i32 ".repeat(900 + n));
    let export = |n: usize| format!(r#"(export "{n}" (func $trigger))"#);
    for (extra, list) in [
        (String::from_iter((0..10).map(signature)), "signatures"),
        (String::from_iter((0..2000).map(export)), "exports"),
    ] {
        assert_fails(&module(&extra, "", ""), true, list);
    }
}

#[test]
fn a_declaration_that_makes_no_sense_is_refused() {
    let changes: [fn(&mut Model); 8] = [
        |model| model.state.0.clear(),
        |model| model.state.0.push(Field::new("u", Dtype::F4)),
        |model| model.state.0[0].name = "../u".into(),
        |model| model.observation.0.truncate(2),
        |model| model.reach.read[1] = u32::MAX,
        |model| model.ordered = true,
        |model| model.lifetime = Some(0),
        |model| model.statistics[0].quantum = f64::NAN,
    ];
    for change in changes {
        let mut model = storm();
        change(&mut model);
        assert!(check(&model).unwrap_err().certain);
    }
}

#[test]
fn stages_that_do_not_fit_their_model_are_refused() {
    let staged = |change: fn(&mut Stages)| {
        let (reach, module) = (storm().reach, storm().module);
        let stage = Stage { neighbours: [1; 3], module_bytes: module.len() as u32, sites: 0 };
        let mut stages =
            Stages { scratch: <_>::default(), substeps: 2, stages: vec![stage], reach };
        change(&mut stages);
        let reach = Reach { emit: [6; 3], read: [0; 3], neighbours: [8; 3] };
        check(&Model { reach, module: module.repeat(2).into(), stages: Some(stages), ..storm() })
    };
    assert_eq!(staged(|_| {}), Ok(()));
    let changes: [fn(&mut Stages); 6] = [
        |it| it.substeps = 0,
        |it| it.substeps = 3,
        |it| it.stages[0].neighbours[2] = u32::MAX,
        |it| it.stages[0].module_bytes = u32::MAX,
        |it| it.stages[0].module_bytes -= 1,
        |it| it.scratch.0.push(Field::new("u", Dtype::F4)),
    ];
    changes.into_iter().for_each(|change| assert!(staged(change).unwrap_err().certain));
}

proptest! {
    #[test]
    fn no_log_can_crash_the_host(
        words in prop::collection::vec(
            prop_oneof![0..7_i64, any::<i64>(), any::<f64>().prop_map(|x| x.to_bits() as i64)],
            0..64,
        ),
        zeros in prop_oneof![Just(0), 600..700_usize],
    ) {
        let store = |(n, word)| format!("(i64.store offset={} {OUTPUT} (i64.const {word}))", 8 * n);
        let stores: String = words.iter().enumerate().map(store).collect();
        let end = format!("(return (i32.add {OUTPUT} (i32.const {})))", 8 * (words.len() + zeros));
        let _ = step(&module("", &(stores + &end), ""));
    }

    #[test]
    fn no_frame_can_make_interpolation_crash_the_host(
        changes in prop::collection::vec(
            (prop_oneof![5..30_usize, 157..160_usize], prop_oneof![-2..99_i64, any::<i64>()]),
            0..4,
        ),
        first in 0..6,
        count in 0..6,
    ) {
        let store = |(slot, word)| format!("(i64.store offset={} (local.get 0) (i64.const {word}))", 8 * slot);
        let stores: String = changes.into_iter().map(store).collect();
        let call = format!("(drop (call $interpolate (i32.const {first}) (i32.const {count})))");
        let _ = step(&module("", &(stores + &call), ""));
    }

    #[test]
    fn no_damaged_module_can_crash_the_host(place: prop::sample::Index, byte: u8) {
        let mut module = storm().module.to_vec();
        *place.get_mut(&mut module) = byte;
        let _ = load(&Model { module: module.into(), ..storm() });
    }
}

#[test]
fn a_module_is_given_no_large_arena_before_it_is_reserved() {
    // The module calls its arena full if it has under 20 MiB. With more, it shows that it has run.
    let trigger = "(if (i64.lt_u
            (i64.sub (i64.load offset=224 (local.get 0)) (i64.load offset=216 (local.get 0)))
            (i64.const 20971520))
        (then (call $fail (i32.const 3) (i32.const 0) (i64.const 0) (i64.const 0) (i64.const 0))))
        unreachable";
    let model = module("", trigger, "");
    assert_fails(&model, true, "crashed");
    let failure = stopped_by(&model, |_, bytes| match bytes < 20 << 20 {
        true => Ok(()),
        false => Err(Failure::postponed()),
    });
    assert!(failure.is_postponed, "{failure:?}");
}
