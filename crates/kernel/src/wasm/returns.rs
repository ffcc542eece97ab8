//! Makes the return from each of a module's own functions a safepoint.
//!
//! Wasmtime looks for an interruption where a function or a loop begins. A recursive function could
//! do all its work after its inner call, and would then run for hours and meet neither. So an empty
//! loop is put after each such call. It changes no value.

use wasmtime::wasmparser::{FunctionBody, Operator, Parser, Payload, Result, TypeRef};

const EMPTY_LOOP: [u8; 3] = [0x03, 0x40, 0x0b];
const CODE_SECTION: u8 = 10;
/// The magic number and the version.
const PREAMBLE_BYTES: usize = 8;

/// The same module with the empty loops. It must be valid.
pub(super) fn with_safepoints(module: &[u8]) -> Result<Vec<u8>> {
    let (mut imported, mut code, mut sections) = (0, Vec::new(), Vec::new());
    for payload in Parser::new(0).parse_all(module) {
        let payload = payload?;
        sections.extend(payload.as_section());
        match payload {
            Payload::ImportSection(imports) => {
                let all = imports.into_imports().flatten();
                imported = all.filter(|it| matches!(it.ty, TypeRef::Func(_))).count();
            }
            Payload::CodeSectionStart { count, .. } => push_number(&mut code, count as usize),
            Payload::CodeSectionEntry(body) => {
                push_sized(&mut code, &rewrite(module, &body, imported)?);
            }
            _ => {}
        }
    }
    let mut rewritten = module[..PREAMBLE_BYTES].to_vec();
    for (id, range) in sections {
        rewritten.push(id);
        push_sized(&mut rewritten, if id == CODE_SECTION { &code } else { &module[range] });
    }
    Ok(rewritten)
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
            rewritten.extend(EMPTY_LOOP);
            copied = operators.original_position();
        }
    }
    rewritten.extend(&module[copied..body.range().end]);
    Ok(rewritten)
}

fn push_sized(out: &mut Vec<u8>, contents: &[u8]) {
    push_number(out, contents.len());
    out.extend(contents);
}

/// Appends an unsigned LEB128 number.
fn push_number(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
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
