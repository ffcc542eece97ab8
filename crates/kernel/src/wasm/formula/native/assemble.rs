//! Allocates registers, and encodes instructions for AVX2 or AVX-512.

use super::super::program::{Column, Row, Rows};

/// The number of a value. Each is computed once.
pub(super) type Value = usize;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Opcode {
    /// 1 for 0F, 2 for 0F38, 3 for 0F3A.
    map: u8,
    byte: u8,
    immediate: Option<u8>,
    /// Whether its AVX-512 form writes a mask register.
    compares: bool,
}

/// All but `WIDEN` and `ZERO_EXTEND` work on float64 or int64 lanes.
pub(super) mod opcode {
    use super::Opcode;

    const fn plain(map: u8, byte: u8) -> Opcode {
        Opcode { map, byte, immediate: None, compares: false }
    }

    const fn round(mode: u8) -> Opcode {
        Opcode { immediate: Some(8 | mode), ..plain(3, 0x09) }
    }

    const fn compare(predicate: u8) -> Opcode {
        Opcode { immediate: Some(predicate), compares: true, ..plain(1, 0xc2) }
    }

    pub(super) const LOAD: Opcode = plain(1, 0x10);
    pub(super) const STORE: Opcode = plain(1, 0x11);
    pub(super) const TEST: Opcode = plain(2, 0x17);
    pub(super) const TEST_TO_MASK: Opcode = plain(2, 0x27);
    pub(super) const MASK_TO_LANES: Opcode = plain(2, 0x38);
    /// Takes the third operand's bits where the first's are set, and the second's elsewhere.
    pub(super) const BLEND_BITS: Opcode = Opcode { immediate: Some(0xac), ..plain(3, 0x25) };
    /// The same for AVX2. The next byte names the mask's register.
    pub(super) const BLEND_LANES: Opcode = plain(3, 0x4b);
    pub const ROOT: Opcode = plain(1, 0x51);
    pub const AND: Opcode = plain(1, 0x54);
    pub const OR: Opcode = plain(1, 0x56);
    pub const XOR: Opcode = plain(1, 0x57);
    pub const ADD: Opcode = plain(1, 0x58);
    pub const MULTIPLY: Opcode = plain(1, 0x59);
    pub const NARROW: Opcode = plain(1, 0x5a);
    /// The same byte as `NARROW`, with other prefixes.
    pub const WIDEN: Opcode = plain(0, 0x5a);
    pub const ZERO_EXTEND: Opcode = plain(2, 0x35);
    pub const SUBTRACT: Opcode = plain(1, 0x5c);
    pub const DIVIDE: Opcode = plain(1, 0x5e);
    pub const ADD_INTEGERS: Opcode = plain(1, 0xd4);
    pub const SUBTRACT_INTEGERS: Opcode = plain(1, 0xfb);
    pub const MULTIPLY_LOW_HALVES: Opcode = plain(1, 0xf4);
    pub const SHIFT_LEFT: Opcode = plain(2, 0x47);
    pub const SHIFT_RIGHT: Opcode = plain(2, 0x45);
    pub const NEAREST: Opcode = round(0);
    pub const FLOOR: Opcode = round(1);
    pub const CEILING: Opcode = round(2);
    pub const TRUNCATE: Opcode = round(3);
    pub const EQUAL: Opcode = compare(0x00);
    pub const LESS: Opcode = compare(0x11);
    pub const AT_MOST: Opcode = compare(0x12);
    pub const SAME_BITS: Opcode = Opcode { compares: true, ..plain(2, 0x29) };
    pub const GREATER_SIGNED: Opcode = Opcode { compares: true, ..plain(2, 0x37) };
}

pub(super) enum Step {
    /// An operation on one value has only `b`.
    Compute { opcode: Opcode, result: Value, a: Option<Value>, b: Value },
    /// Chooses between two values by a mask, whose lanes are all ones or all zeros.
    Blend { result: Value, mask: Value, ones: Value, zeros: Value },
    /// Writes a value to a column.
    Store(Value, usize),
    /// Ends the function if two values have any bit in common.
    StopIfAny(Value, Value),
}

impl Step {
    fn operands(&self) -> impl Iterator<Item = Value> {
        let operands = match *self {
            Step::Compute { a, b, .. } => [a, Some(b), None],
            Step::Blend { mask, ones, zeros, .. } => [mask, ones, zeros].map(Some),
            Step::Store(value, _) => [Some(value), None, None],
            Step::StopIfAny(a, b) => [Some(a), Some(b), None],
        };
        operands.into_iter().flatten()
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Operand {
    Register(usize),
    /// The current vector of a column.
    Column(usize),
}

const MAX_PREFETCHED_BYTES: usize = 1024;

/// The mask register that comparisons pass through.
const MASK: usize = 1;

struct Assembler<'a> {
    is_wide: bool,
    code: Vec<u8>,
    registers: Vec<Option<Value>>,
    homes: Vec<Option<usize>>,
    columns: &'a mut Vec<u64>,
    rows: &'a [Row],
    /// For each value, the steps that will still read it, the last one first.
    uses: Vec<Vec<usize>>,
}

/// Returns the code of a function that takes the first column's address and a number of vectors, and
/// returns whether it ran to its end. `homes` has the column that each value starts in, if any.
///
/// The columns in `rows` stand for rows. If there are any, the function takes, in place of that
/// number, a table of their addresses, the first lane and the end, and the addresses of the cells to
/// prefetch. It uses only the first vector of other columns.
pub(super) fn assemble(
    lanes: usize,
    steps: &[Step],
    homes: Vec<Option<usize>>,
    columns: &mut Vec<u64>,
    Rows { list: rows, cell_bytes }: &Rows,
) -> Vec<u8> {
    let mut uses = vec![Vec::new(); homes.len()];
    let mut live = Vec::new();
    for (index, step) in steps.iter().enumerate().rev() {
        if !matches!(*step, Step::Compute { result, .. } if uses[result].is_empty()) {
            step.operands().for_each(|value| uses[value].push(index));
            live.push(step);
        }
    }
    let registers = vec![None; 4 * lanes];
    let mut it =
        Assembler { is_wide: lanes == 8, code: Vec::new(), registers, homes, columns, rows, uses };
    it.code.extend([0xeb, 0x03]); // jmp past the next line
    let stop = it.code.len();
    it.code.extend([0x31, 0xc0, 0xc3]); // xor eax, eax; ret
    if rows.is_empty() {
        it.code.extend([0x89, 0xf1]); // mov ecx, esi
    } else {
        for n in (0..3).rev() {
            it.code.extend([0x4d, 0x8b, 0x40 | n << 3, 8 * n]); // mov r(8 + n), [r8 + 8 * n]
        }
    }
    let again = it.code.len();
    for step in live.into_iter().rev() {
        it.add(step, stop);
    }
    if rows.is_empty() {
        it.code.extend([0x48, 0x83, 0xc7, 8 * lanes as u8, 0xff, 0xc9]); // add rdi, bytes; dec ecx
    } else {
        it.prefetch(lanes * cell_bytes);
        it.code.extend([0x48, 0x83, 0xc2, lanes as u8, 0x48, 0x39, 0xca]); // add rdx; cmp rdx, rcx
    }
    it.jump_unless_zero(again);
    it.code.extend([0xb8, 1, 0, 0, 0, 0xc3]); // mov eax, 1; ret
    it.code
}

impl Assembler<'_> {
    fn add(&mut self, step: &Step, stop: usize) {
        match *step {
            Step::Compute { opcode, result, a, b } => {
                let a = a.map_or(0, |a| self.in_register(a, step));
                let free = step.operands().find_map(|value| self.last_use_of(value, step));
                let target = free.unwrap_or_else(|| self.vacate(step));
                let b = self.operand(b);
                if opcode.compares && self.is_wide {
                    self.encode(opcode, MASK, a, b);
                    self.encode(opcode::MASK_TO_LANES, target, 0, Operand::Register(MASK));
                } else {
                    self.encode(opcode, target, a, b);
                }
                self.registers[target] = Some(result);
            }
            Step::Blend { result, mask, ones, zeros } => {
                let zeros = self.in_register(zeros, step);
                let target = self.last_use_of(mask, step).unwrap_or_else(|| {
                    let copy = self.vacate(step);
                    self.encode(opcode::LOAD, copy, 0, self.operand(mask));
                    copy
                });
                let opcode = if self.is_wide { opcode::BLEND_BITS } else { opcode::BLEND_LANES };
                self.encode(opcode, target, zeros, self.operand(ones));
                self.code.extend((!self.is_wide).then_some((target as u8) << 4));
                self.registers[target] = Some(result);
            }
            Step::Store(value, column) => {
                let register = self.in_register(value, step);
                self.encode(opcode::STORE, register, 0, Operand::Column(column));
                self.homes[value] = Some(column);
            }
            Step::StopIfAny(a, b) => {
                let (a, b) = (self.in_register(a, step), self.operand(b));
                if self.is_wide {
                    self.encode(opcode::TEST_TO_MASK, MASK, a, b);
                    self.code.extend([0xc5, 0xf8, 0x98, 0xc9]); // kortestw k1, k1
                } else {
                    self.encode(opcode::TEST, a, 0, b);
                }
                self.jump_unless_zero(stop);
            }
        }
        step.operands().for_each(|value| _ = self.uses[value].pop());
    }

    fn operand(&self, value: Value) -> Operand {
        let register = self.registers.iter().position(|&it| it == Some(value));
        let column = || Operand::Column(self.homes[value].expect("an evicted value is spilled"));
        register.map_or_else(column, Operand::Register)
    }

    fn in_register(&mut self, value: Value, step: &Step) -> usize {
        let source = self.operand(value);
        let Operand::Register(register) = source else {
            let register = self.vacate(step);
            self.encode(opcode::LOAD, register, 0, source);
            self.registers[register] = Some(value);
            return register;
        };
        register
    }

    /// The register of an operand that no later step reads.
    fn last_use_of(&self, value: Value, step: &Step) -> Option<usize> {
        let is_last = self.uses[value].len() == step.operands().filter(|&it| it == value).count();
        self.registers.iter().position(|&it| is_last && it == Some(value))
    }

    /// Frees the register whose value is needed latest, and is not an operand of `step`.
    fn vacate(&mut self, step: &Step) -> usize {
        let next_use = |register: usize| match self.registers[register] {
            Some(value) if step.operands().any(|it| it == value) => 0,
            Some(value) => self.uses[value].last().map_or(usize::MAX, |index| index + 1),
            None => usize::MAX,
        };
        let register =
            (0..self.registers.len()).max_by_key(|&it| next_use(it)).expect("there are some");
        if let Some(value) = self.registers[register].take()
            && !self.uses[value].is_empty()
            && self.homes[value].is_none()
        {
            self.homes[value] = Some(self.columns.len());
            self.columns.push(0);
            self.encode(opcode::STORE, register, 0, Operand::Column(self.columns.len() - 1));
        }
        register
    }

    /// Prefetches the next `bytes` at each of r8, r9 and r10. Within the loop, the memory's latency
    /// overlaps with the arithmetic.
    fn prefetch(&mut self, bytes: usize) {
        for register in 0..3 {
            for offset in (0..bytes.min(MAX_PREFETCHED_BYTES) as u32).step_by(64) {
                self.code.extend([0x41, 0x0f, 0x18, 0x88 | register]); // prefetcht0 [r8 + offset]
                self.code.extend(offset.to_le_bytes());
            }
            self.code.extend([0x49, 0x81, 0xc0 | register]); // add r8, bytes
            self.code.extend((bytes as u32).to_le_bytes());
        }
    }

    fn jump_unless_zero(&mut self, target: usize) {
        let distance = target as i32 - (self.code.len() as i32 + 6);
        self.code.extend([0x0f, 0x85].into_iter().chain(distance.to_le_bytes()));
    }

    /// Encodes with a VEX or an EVEX prefix. `second` is 0 for an instruction that has no such
    /// operand.
    fn encode(&mut self, opcode: Opcode, first: usize, second: usize, third: Operand) {
        const RDI: usize = 7;
        const WITH_INDEX: usize = 4;
        let row = self.rows.iter().position(|it| third == Operand::Column(it.column));
        let (mode, base) = match (third, row) {
            (Operand::Register(register), _) => (0b11, register),
            (Operand::Column(_), None) => (0b10, RDI),
            (_, Some(row)) => {
                self.code.extend([0x48, 0x8b, 0x86]); // mov rax, [rsi + 8 * row]
                self.code.extend((8 * row as u32).to_le_bytes());
                (0b00, WITH_INDEX)
            }
        };
        let (map, wide_lanes, prefix) = match opcode {
            opcode::WIDEN => (1, 0, 0b00),
            opcode::ZERO_EXTEND => (2, 0, 0b01),
            opcode::BLEND_LANES => (3, 0, 0b01),
            opcode::MASK_TO_LANES => (2, 1, 0b10),
            _ => (opcode.map, 1, 0b01),
        };
        let without = |register: usize, bit: usize| (!register >> bit & 1) as u8;
        let high_bits =
            without(first, 3) << 7 | without(base, 4) << 6 | without(base, 3) << 5 | map;
        let middle = wide_lanes << 7 | (!second as u8 & 15) << 3 | 0b100 | prefix;
        if self.is_wide {
            let last = 0x40 | without(second, 4) << 3;
            self.code.extend([0x62, high_bits | without(first, 4) << 4, middle, last]);
        } else {
            self.code.extend([0xc4, high_bits, middle]);
        }
        self.code.extend([opcode.byte, mode << 6 | (first as u8 & 7) << 3 | base as u8 & 7]);
        if let Some(is_narrow) = row.map(|row| self.rows[row].dtype.bytes() == 4) {
            let widens = matches!(opcode, opcode::WIDEN | opcode::ZERO_EXTEND);
            assert!(is_narrow == widens, "only widening reads half a vector");
            self.code.push(if is_narrow { 0x90 } else { 0xd0 }); // [rax + 4 * rdx], or 8 * rdx
        } else if let Operand::Column(column) = third {
            assert!(column < self.columns.len(), "the code may address only its own columns");
            self.code.extend(((column * size_of::<Column>()) as u32).to_le_bytes());
        }
        self.code.extend(opcode.immediate);
    }
}
