//! The parts of a module that lifting needs.

use std::ops::Range;
use std::sync::Arc;

use wasmtime::wasmparser::{DataKind, FunctionBody, Parser, Payload, TypeRef};

use super::address;
use crate::wasm::tables;

/// An imported function's name, and how many values it takes.
pub(super) type Import<'a> = (&'a str, usize);

#[derive(Clone)]
pub(super) struct Function<'a> {
    pub body: FunctionBody<'a>,
    pub parameters: usize,
    pub results: usize,
}

pub(super) struct Module<'a> {
    pub imports: Vec<Import<'a>>,
    /// The module's own functions, whose numbers follow those of the imports.
    pub functions: Vec<Function<'a>>,
    pub trigger: Function<'a>,
    pub aggregate: Function<'a>,
    /// The addresses from the first to the last data segment that is not all zeros. They hold the
    /// model's tables. The compiler's variables start as zeros, so they lie outside.
    pub table_range: Range<u64>,
    /// The initial bytes at those addresses.
    pub tables: Arc<[u8]>,
}

impl<'a> Module<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Module<'a>> {
        let (mut types, mut imports, mut exports, mut bodies) = (vec![], vec![], vec![], vec![]);
        let (mut signatures, mut segments) = (Vec::new(), Vec::new());
        for payload in Parser::new(0).parse_all(bytes) {
            match payload.ok()? {
                Payload::TypeSection(section) => {
                    for kind in section.into_iter_err_on_gc_types() {
                        types.push(kind.map(|it| (it.params().len(), it.results().len())).ok()?);
                    }
                }
                Payload::ImportSection(section) => {
                    for import in section.into_imports().flatten() {
                        if let TypeRef::Func(kind) = import.ty {
                            imports.push((import.name, types.get(kind as usize)?.0));
                        }
                    }
                }
                Payload::FunctionSection(section) => {
                    for kind in section {
                        signatures.push(*types.get(kind.ok()? as usize)?);
                    }
                }
                Payload::ExportSection(section) => exports.extend(section.into_iter().flatten()),
                Payload::CodeSectionEntry(body) => bodies.push(body),
                Payload::DataSection(section) => {
                    for data in section.into_iter().flatten() {
                        segments.push((segment_range(data.kind, data.data.len())?, data.data));
                    }
                }
                _ => {}
            }
        }
        let function = |(body, (parameters, results))| Function { body, parameters, results };
        let functions = Vec::from_iter(bodies.into_iter().zip(signatures).map(function));
        let exported = |name| {
            let export = exports.iter().find(|export| export.name == name)?;
            functions.get((export.index as usize).checked_sub(imports.len())?).cloned()
        };
        segments.is_sorted_by(|a, b| a.0.end <= b.0.start).then_some(())?;
        segments.retain(|(_, bytes)| bytes.iter().any(|&byte| byte != 0));
        let start = segments.first().map_or(0, |(range, _)| range.start);
        let mut tables = Vec::new();
        for (range, bytes) in segments {
            tables.resize((range.start - start) as usize, 0);
            tables.extend_from_slice(bytes);
        }
        Some(Module {
            trigger: exported("trigger")?,
            aggregate: exported("aggregate")?,
            functions,
            imports,
            table_range: start..start + tables.len() as u64,
            tables: tables.into(),
        })
    }
}

fn segment_range(kind: DataKind<'_>, bytes: usize) -> Option<Range<u64>> {
    let start = u64::from(tables::address(&kind)?);
    Some(start..start + bytes as u64).filter(|range| range.end <= address::START)
}
