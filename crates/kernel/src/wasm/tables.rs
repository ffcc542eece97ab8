//! A module's tables, which hold the model's constant arrays and the values of its parameters.
//!
//! Each instance is given the tables of its own model. So models that differ only in their tables
//! share one compilation to native code.

use std::ops::Range;

use wasmtime::wasmparser::{Data, DataKind, Operator, Parser, Payload};

/// Each data segment's address, and where its bytes lie in the module, which need not be valid.
pub(super) fn tables(module: &[u8]) -> Vec<(usize, Range<usize>)> {
    let place = |data: Data<'_>| {
        Some((address(&data.kind)? as usize, data.range.end - data.data.len()..data.range.end))
    };
    let mut found = Vec::new();
    for payload in Parser::new(0).parse_all(module).map_while(Result::ok) {
        if let Payload::DataSection(section) = payload {
            found.extend(section.into_iter().map_while(Result::ok).filter_map(place));
        }
    }
    found
}

/// The address of a data segment, if that is a constant.
pub(super) fn address(kind: &DataKind<'_>) -> Option<u32> {
    let DataKind::Active { offset_expr, .. } = kind else { return None };
    let mut code = offset_expr.get_operators_reader();
    match (code.read(), code.read()) {
        (Ok(Operator::I32Const { value }), Ok(Operator::End)) => Some(value as u32),
        _ => None,
    }
}

/// The module with zeros in its tables. Compiling it serves every module with the same result.
pub fn without_tables(module: &[u8]) -> Vec<u8> {
    let mut code = module.to_vec();
    tables(module).into_iter().for_each(|(_, bytes)| code[bytes].fill(0));
    code
}
