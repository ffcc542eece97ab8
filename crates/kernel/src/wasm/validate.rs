//! Validates a module from a client, before it is compiled.

use std::ops::Range;

use wasmtime::wasmparser::{Parser, Payload, TypeRef};

use super::abi::{ABSOLUTE_VERSION, VERSION};
use super::engine;
use super::math;

const MAX_DATA_PAGES: u64 = 256;
pub(super) const MAX_TABLE_ENTRIES: u64 = 1024;
/// Each import takes memory in every instance. A node offers fewer than half as many.
const MAX_IMPORTS: usize = 256;
const MAX_CODE_BYTES: u32 = 1 << 20;
/// A loaded module's signatures take 150 times their size, which nothing counts. Its exports
/// also take more than in the module.
const MAX_LIST_BYTES: usize = 8 << 10;

/// Checks that a module is valid, defines no memory or globals, and imports only what the host
/// offers.
pub(crate) fn check_module(module: &[u8]) -> Result<(), String> {
    wasmtime::Module::validate(engine(), module).map_err(|error| format!("{error:#}"))?;
    check_version(module)?;
    let mut exported = Vec::new();
    for payload in Parser::new(0).parse_all(module) {
        match payload.map_err(|error| error.to_string())? {
            Payload::TypeSection(list) => check_size("signatures", list.range())?,
            Payload::ImportSection(imports) => {
                for (earlier, import) in imports.into_imports().flatten().enumerate() {
                    if earlier == MAX_IMPORTS {
                        return Err(format!("it has over {MAX_IMPORTS} imports"));
                    }
                    if import.module != "env" || !is_offered(import.name, import.ty) {
                        return Err(format!("it calls {}, which nodes do not offer", import.name));
                    }
                }
            }
            Payload::ExportSection(exports) => {
                check_size("exports", exports.range())?;
                exported.extend(exports.into_iter().flatten().map(|export| export.name));
            }
            Payload::MemorySection(_)
            | Payload::TableSection(_)
            | Payload::GlobalSection(_)
            | Payload::StartSection { .. } => {
                return Err("it has a memory, table, global or start function of its own".into());
            }
            Payload::CodeSectionStart { size, .. } if size > MAX_CODE_BYTES => {
                return Err("its code takes over 1 MiB".into());
            }
            _ => {}
        }
    }
    match ["trigger", "aggregate"].iter().find(|name| !exported.contains(name)) {
        Some(name) => Err(format!("it has no {name}")),
        None => Ok(()),
    }
}

/// Whether a module imports `row`.
pub(crate) fn reads_row_numbers(module: &[u8]) -> bool {
    let imports = Parser::new(0).parse_all(module).find_map(|payload| match payload {
        Ok(Payload::ImportSection(imports)) => Some(imports.into_imports()),
        _ => None,
    });
    imports.into_iter().flatten().take(MAX_IMPORTS).flatten().any(|import| import.name == "row")
}

fn check_size(list: &str, bytes: Range<usize>) -> Result<(), String> {
    match bytes.len() <= MAX_LIST_BYTES {
        true => Ok(()),
        false => Err(format!("its {list} take over {} KiB", MAX_LIST_BYTES >> 10)),
    }
}

/// The version of the kernel interface that a module was compiled for, or 0 if it states none.
pub(super) fn version(module: &[u8]) -> u32 {
    let version = Parser::new(0).parse_all(module).find_map(|payload| match payload {
        Ok(Payload::CustomSection(section)) if section.name() == "stratus" => {
            section.data().try_into().ok().map(u32::from_le_bytes)
        }
        _ => None,
    });
    version.unwrap_or(0)
}

fn check_version(module: &[u8]) -> Result<(), String> {
    match version(module) {
        ABSOLUTE_VERSION..=VERSION => Ok(()),
        other => Err(format!(
            "it was compiled for version {other} of the kernel interface, but this node has \
             version {VERSION}. Use the same release of Stratus for Python and for the nodes"
        )),
    }
}

fn is_offered(name: &str, kind: TypeRef) -> bool {
    match (name, kind) {
        ("__linear_memory", TypeRef::Memory(memory)) => memory.initial <= MAX_DATA_PAGES,
        ("__indirect_function_table", TypeRef::Table(table)) => table.initial <= MAX_TABLE_ENTRIES,
        ("__stack_pointer", TypeRef::Global(_)) => true,
        ("flush" | "fail" | "interpolate" | "linear_algebra" | "row", TypeRef::Func(_)) => true,
        (name, TypeRef::Func(_)) => math::NAMES.contains(&name),
        _ => false,
    }
}
