//! Makes the return from each of a module's own functions a safepoint.
//!
//! Wasmtime looks for an interruption where a function or a loop begins. A recursive function could
//! do all its work after its inner call, and would then run for hours and meet neither. So an empty
//! loop is put after each such call. It changes no value.

use wasm_encoder::{BlockType, CodeSection, InstructionSink, Module, RawSection, Section};
use wasmtime::wasmparser::{FunctionBody, Operator, Parser, Payload, Result, TypeRef};

/// The same module with the empty loops. It must be valid.
pub(super) fn with_safepoints(module: &[u8]) -> Result<Vec<u8>> {
    let (mut imported, mut code, mut sections) = (0, CodeSection::new(), Vec::new());
    for payload in Parser::new(0).parse_all(module) {
        let payload = payload?;
        sections.extend(payload.as_section());
        match payload {
            Payload::ImportSection(imports) => {
                let all = imports.into_imports().flatten();
                imported = all.filter(|it| matches!(it.ty, TypeRef::Func(_))).count();
            }
            Payload::CodeSectionEntry(body) => {
                code.raw(&rewrite(module, &body, imported)?);
            }
            _ => {}
        }
    }
    let mut rewritten = Module::new();
    for (id, range) in sections {
        if id == code.id() {
            rewritten.section(&code);
        } else {
            rewritten.section(&RawSection { id, data: &module[range] });
        }
    }
    Ok(rewritten.finish())
}

fn rewrite(module: &[u8], body: &FunctionBody<'_>, imported: usize) -> Result<Vec<u8>> {
    let (mut rewritten, mut copied) = (Vec::new(), body.range().start);
    let mut operators = body.get_operators_reader()?;
    while !operators.eof() {
        let may_recurse = match operators.read()? {
            Operator::Call { function_index } => function_index as usize >= imported,
            Operator::CallIndirect { .. } | Operator::CallRef { .. } => true,
            _ => false,
        };
        if may_recurse {
            rewritten.extend(&module[copied..operators.original_position()]);
            InstructionSink::new(&mut rewritten).loop_(BlockType::Empty).end();
            copied = operators.original_position();
        }
    }
    rewritten.extend(&module[copied..body.range().end]);
    Ok(rewritten)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn module(after_call: &str) -> Vec<u8> {
        let text = format!(
            r#"(module
                (import "env" "exp" (func (param f64) (result f64)))
                (import "env" "__indirect_function_table" (table 1 funcref))
                (func (param f64) (result f64) (local i32)
                    (call 0 (local.get 0))
                    (call 1) {after_call}
                    (call_indirect (param f64) (result f64) (i32.const 0)) {after_call}
                    {})
                (@custom "stratus" "\02\00\00\00"))"#,
            "f64.sqrt ".repeat(200)
        );
        wat::parse_str(text).unwrap()
    }

    #[test]
    fn an_empty_loop_follows_each_call_that_may_recurse() {
        assert_eq!(with_safepoints(&module("")).unwrap(), module("(loop)"));
    }
}
