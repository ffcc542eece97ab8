//! libFuzzer, on the target that `STRATUS_FUZZ_TARGET` names.
#![no_main]

use std::sync::LazyLock;

static TARGET: LazyLock<stratus_fuzz::Target> = LazyLock::new(|| {
    let name = std::env::var("STRATUS_FUZZ_TARGET").unwrap_or_default();
    let found = stratus_fuzz::TARGETS.iter().find(|(known, _)| *known == name);
    if name == "table" {
        stratus_fuzz::tolerate_library_panics();
    }
    found.expect("STRATUS_FUZZ_TARGET names a target").1
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET(input));
