//! Allocates registers, and encodes instructions for AVX2 or AVX-512.

use super::super::column::Column;
use super::super::rows::{Access, lead_bytes};
use super::instruction::{Home, Opcode, Step, Value, opcode};
use crate::wasm::lane::LINE_LANES;

#[derive(Clone, Copy)]
enum Operand {
    Register(usize),
    Memory(Home),
}

/// The most of a row that is prefetched for one vector.
const MAX_PREFETCHED_BYTES: usize = 1024;

/// The last use of a value that keeps its register from one pass of the loop to the next.
const NEXT_PASS: usize = usize::MAX;

/// The mask register that comparisons pass through.
const MASK: usize = 1;

/// Where the code returns false.
const STOP: usize = 2;
const RETURN_TRUE: [u8; 6] = [0xb8, 1, 0, 0, 0, 0xc3];
/// The conditions of jumps.
const BELOW: u8 = 0x82;
const NOT_ZERO: u8 = 0x85;
const NOT_ABOVE: u8 = 0x86;

/// Appends the body of one loop.
struct Assembler<'a> {
    is_wide: bool,
    code: &'a mut Vec<u8>,
    registers: Vec<Option<Value>>,
    homes: Vec<Option<Home>>,
    columns: &'a mut Vec<[u64; LINE_LANES]>,
    /// The row that each of r8 to r11 addresses, with that register. The last was used last.
    addressed: [(Option<usize>, u8); 4],
    /// For each value, the steps that will still read it, the last one first.
    uses: Vec<Vec<usize>>,
}

/// Returns the code of a function that takes the first column's address and a number of vectors, and
/// returns whether it ran to its end. `homes` says where each value starts, if anywhere.
///
/// A program for rows has a list of those that are `prefetched`, each with the size of its items. In
/// place of that number, its function takes a table of the rows' addresses, and a number of items. It
/// uses only the first vector of each column. If it `is_paired`, it computes two vectors in each pass
/// while two are left.
pub(super) fn assemble(
    (lanes, is_paired): (usize, bool),
    steps: &[Step],
    homes: &[Option<Home>],
    columns: &mut Vec<[u64; LINE_LANES]>,
    prefetched: Option<&[(usize, usize)]>,
) -> Vec<u8> {
    // Appends a loop up to its last branch, and returns where each pass begins.
    let mut add_loop = |code: &mut Vec<u8>, vectors: usize| {
        let (steps, homes) = side_by_side(steps, homes, lanes, vectors);
        let mut it = Assembler::new(code, lanes, homes, columns);
        let again = it.add_all(&steps);
        for &(row, item_bytes) in prefetched.unwrap_or_default() {
            it.prefetch(row, item_bytes, lanes * vectors);
        }
        again
    };
    let (one, two) = (lanes as u8, 2 * lanes as u8);
    let mut code = vec![0xeb, 0x03, 0x31, 0xc0, 0xc3]; // jmp past these; STOP: xor eax, eax; ret
    if prefetched.is_none() {
        code.extend([0x89, 0xf1]); // mov ecx, esi
        let again = add_loop(&mut code, 1);
        code.extend([0x48, 0x83, 0xc7, 8 * one, 0xff, 0xc9]); // add rdi, bytes; dec ecx
        jump(&mut code, NOT_ZERO, again);
        return [&code[..], &RETURN_TRUE].concat();
    }
    code.extend([0x48, 0x89, 0xd1, 0x31, 0xd2]); // mov rcx, rdx; xor edx, edx
    if is_paired {
        code.extend([0x48, 0x83, 0xe9, two]); // sub rcx, two
        jump(&mut code, BELOW, 0);
        let start = code.len();
        let again = add_loop(&mut code, 2);
        code.extend([0x48, 0x83, 0xc2, two, 0x48, 0x39, 0xca]); // add rdx, two; cmp rdx, rcx
        jump(&mut code, NOT_ABOVE, again);
        let distance = (code.len() - start) as u32;
        code[start - 4..start].copy_from_slice(&distance.to_le_bytes());
        code.extend([0x48, 0x83, 0xc1, two, 0x48, 0x39, 0xca]); // add rcx, two; cmp rdx, rcx
        code.extend([0x75, RETURN_TRUE.len() as u8].into_iter().chain(RETURN_TRUE)); // jne past it
    }
    // A last, partial vector overlaps the one before it.
    code.extend([0x48, 0x83, 0xe9, one]); // sub rcx, one
    code.extend([0x48, 0x39, 0xca, 0x48, 0x0f, 0x47, 0xd1]); // cmp rdx, rcx; cmova rdx, rcx
    let again = add_loop(&mut code, 1);
    code.extend([0x48, 0x8d, 0x42, one]); // lea rax, [rdx + one]
    code.extend([0x48, 0x39, 0xc8, 0x48, 0x0f, 0x47, 0xc1]); // cmp rax, rcx; cmova rax, rcx
    code.extend([0x48, 0x39, 0xca, 0x48, 0x89, 0xc2]); // cmp rdx, rcx; mov rdx, rax
    jump(&mut code, NOT_ZERO, again);
    [&code[..], &RETURN_TRUE].concat()
}

fn jump(code: &mut Vec<u8>, condition: u8, target: usize) {
    let distance = target as i32 - (code.len() as i32 + 6);
    code.extend([0x0f, condition].into_iter().chain(distance.to_le_bytes()));
}

/// Repeats each step for several vectors of the rows. The processor can hold only some dozens of waiting
/// instructions, so by itself it overlaps little of one pass with the next.
fn side_by_side(
    steps: &[Step],
    homes: &[Option<Home>],
    lanes: usize,
    vectors: usize,
) -> (Vec<Step>, Vec<Option<Home>>) {
    let home = |home: Home, vector: usize| match home {
        Home::Row(it) => {
            Home::Row(Access { offset: it.offset + vector * lanes * it.item_bytes, ..it })
        }
        _ => home,
    };
    let copy = |step: &Step, vector: usize| {
        let own = |value: Value| match homes[value] {
            Some(Home::Constant(_)) => value,
            _ => value + vector * homes.len(),
        };
        match *step {
            Step::Compute { opcode, result, a, b } => {
                Step::Compute { opcode, result: own(result), a: a.map(own), b: own(b) }
            }
            Step::Blend { opcode, result, mask, ones, zeros } => {
                let [result, mask, ones, zeros] = [result, mask, ones, zeros].map(own);
                Step::Blend { opcode, result, mask, ones, zeros }
            }
            Step::Store(value, at) => Step::Store(own(value), home(at, vector)),
            Step::StopIfAny(a, b) => Step::StopIfAny(own(a), own(b)),
        }
    };
    let steps = steps.iter().flat_map(|step| (0..vectors).map(move |vector| copy(step, vector)));
    let copies = |vector| homes.iter().map(move |it| it.map(|it| home(it, vector)));
    (steps.collect(), (0..vectors).flat_map(copies).collect())
}

impl<'a> Assembler<'a> {
    fn new(
        code: &'a mut Vec<u8>,
        lanes: usize,
        homes: Vec<Option<Home>>,
        columns: &'a mut Vec<[u64; LINE_LANES]>,
    ) -> Assembler<'a> {
        let (registers, uses) = (vec![None; 4 * lanes], vec![Vec::new(); homes.len()]);
        let addressed = [0, 1, 2, 3].map(|register| (None, register));
        Assembler { is_wide: lanes == 8, code, registers, homes, columns, addressed, uses }
    }

    /// Returns where the steps begin, after the loads of constants. Every result must be used.
    fn add_all(&mut self, steps: &[Step]) -> usize {
        let (mut alive, mut most_alive) = (0, 0);
        for (index, step) in steps.iter().enumerate().rev() {
            alive -= usize::from(step.result().is_some());
            for value in step.operands() {
                alive += usize::from(self.uses[value].is_empty() && self.homes[value].is_none());
                self.uses[value].push(index);
            }
            most_alive = alive.max(most_alive);
        }
        self.pin_constants(most_alive);
        let start = self.code.len();
        steps.iter().for_each(|step| self.add(step));
        start
    }

    /// Loads the most used constants into the registers that this many other values leave free.
    fn pin_constants(&mut self, others: usize) {
        const MAX_OPERANDS: usize = 3;
        let is_constant = |&value: &Value| matches!(self.homes[value], Some(Home::Constant(_)));
        let mut constants = Vec::from_iter((0..self.homes.len()).filter(is_constant));
        constants.retain(|&value| !self.uses[value].is_empty());
        constants.sort_by_key(|&value| std::cmp::Reverse(self.uses[value].len()));
        constants.truncate(self.registers.len().saturating_sub(others.max(1) + MAX_OPERANDS));
        for (register, &value) in constants.iter().enumerate() {
            self.encode(opcode::LOAD, register, 0, self.operand(value));
            self.registers[register] = Some(value);
            self.uses[value].insert(0, NEXT_PASS);
        }
    }

    fn add(&mut self, step: &Step) {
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
            Step::Blend { opcode: opcode::PERMUTE_TWO, result, mask, ones, zeros }
                if self.last_use_of(zeros, step).is_some() =>
            {
                let (mask, target) = (self.in_register(mask, step), self.in_register(zeros, step));
                self.encode(opcode::PERMUTE_TWO_IN_PLACE, target, mask, self.operand(ones));
                self.registers[target] = Some(result);
            }
            Step::Blend { opcode, result, mask, ones, zeros } => {
                let zeros = self.in_register(zeros, step);
                let target = self.last_use_of(mask, step).unwrap_or_else(|| {
                    let copy = self.vacate(step);
                    self.encode(opcode::LOAD, copy, 0, self.operand(mask));
                    copy
                });
                let opcode = if self.is_wide { opcode } else { opcode::BLEND_WORDS };
                self.encode(opcode, target, zeros, self.operand(ones));
                self.code.extend((!self.is_wide).then_some((target as u8) << 4));
                self.registers[target] = Some(result);
            }
            Step::Store(value, home) => {
                let register = self.in_register(value, step);
                self.encode(opcode::STORE, register, 0, Operand::Memory(home));
                if let Home::Column(_) = home {
                    self.homes[value] = Some(home);
                }
            }
            Step::StopIfAny(a, b) => {
                let (a, b) = (self.in_register(a, step), self.operand(b));
                if self.is_wide {
                    self.encode(opcode::TEST_TO_MASK, MASK, a, b);
                    self.code.extend([0xc5, 0xf8, 0x98, 0xc9]); // kortestw k1, k1
                } else {
                    self.encode(opcode::TEST, a, 0, b);
                }
                jump(self.code, NOT_ZERO, STOP);
            }
        }
        step.operands().for_each(|value| _ = self.uses[value].pop());
    }

    fn operand(&self, value: Value) -> Operand {
        let register = self.registers.iter().position(|&it| it == Some(value));
        let home = || Operand::Memory(self.homes[value].expect("an evicted value is spilled"));
        register.map_or_else(home, Operand::Register)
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
            Some(value) if self.uses[value].first() == Some(&NEXT_PASS) => 0,
            Some(value) => self.uses[value].last().map_or(usize::MAX, |index| index + 1),
            None => usize::MAX,
        };
        let register =
            (0..self.registers.len()).max_by_key(|&it| next_use(it)).expect("there are some");
        if let Some(value) = self.registers[register].take()
            && !self.uses[value].is_empty()
            && self.homes[value].is_none()
        {
            let home = *self.homes[value].insert(Home::Column(self.columns.len()));
            self.columns.push([0; _]);
            self.encode(opcode::STORE, register, 0, Operand::Memory(home));
        }
        register
    }

    /// Makes one of r8 to r11 address a row, and returns the SIB byte for the row's current item.
    fn address(&mut self, row: usize, item_bytes: usize) -> u8 {
        const RDX: u8 = 2;
        const NO_INDEX: u8 = 4;
        let found = self.addressed.iter().position(|&(it, _)| it == Some(row));
        self.addressed[found.unwrap_or(0)..].rotate_left(1);
        self.addressed[3].0 = Some(row);
        let (base, is_scaled) = (self.addressed[3].1, item_bytes <= 8);
        if found.is_none() {
            if !is_scaled {
                self.code.extend([0x4c, 0x69, 0xc0 | base << 3 | RDX]); // imul r8, rdx, item_bytes
                self.code.extend((item_bytes as u32).to_le_bytes());
            }
            // mov or add r8, [rsi + 8 * row]
            self.code.extend([0x4c, if is_scaled { 0x8b } else { 0x03 }, 0x86 | base << 3]);
            self.code.extend((8 * row as u32).to_le_bytes());
        }
        base | if is_scaled { (item_bytes.ilog2() as u8) << 6 | RDX << 3 } else { NO_INDEX << 3 }
    }

    /// Within the loop, the memory's latency overlaps with the arithmetic.
    fn prefetch(&mut self, row: usize, item_bytes: usize, lanes: usize) {
        for offset in (0..(lanes * item_bytes).min(MAX_PREFETCHED_BYTES)).step_by(64) {
            let item = self.address(row, item_bytes);
            self.code.extend([0x41, 0x0f, 0x18, 0x8c, item]); // prefetcht0 [item + offset]
            self.code.extend(((lead_bytes(item_bytes) + offset) as u32).to_le_bytes());
        }
    }

    /// Encodes with a VEX or an EVEX prefix. `second` is 0 for an instruction that has no such
    /// operand.
    fn encode(&mut self, opcode: Opcode, first: usize, second: usize, third: Operand) {
        const RDI: usize = 7;
        const WITH_INDEX_FROM_R8: usize = 12;
        let (mode, base, item, is_half) = match third {
            Operand::Register(register) => (0b11, register, None, false),
            Operand::Memory(Home::Column(_) | Home::Constant(_)) => (0b10, RDI, None, false),
            Operand::Memory(Home::Row(Access { row, item_bytes, dtype, .. })) => {
                (0b10, WITH_INDEX_FROM_R8, Some(self.address(row, item_bytes)), dtype.bytes() == 4)
            }
        };
        let takes_half = matches!(opcode, opcode::WIDEN | opcode::ZERO_EXTEND | opcode::STORE);
        assert!(takes_half || !is_half, "this instruction would read a whole vector");
        let is_short = is_half && opcode == opcode::STORE;
        let (map, wide_lanes, prefix) = match opcode {
            opcode::WIDEN => (1, 0, 0b00),
            opcode::ZERO_EXTEND | opcode::PERMUTE | opcode::GREATER_WORDS => (2, 0, 0b01),
            opcode::PERMUTE_TWO | opcode::PERMUTE_TWO_IN_PLACE => (2, 0, 0b01),
            opcode::BLEND_WORDS => (3, 0, 0b01),
            opcode::MASK_TO_LANES => (2, 1, 0b10),
            _ => (opcode.map, 1, 0b01),
        };
        let without = |register: usize, bit: usize| (!register >> bit & 1) as u8;
        let high_bits =
            without(first, 3) << 7 | without(base, 4) << 6 | without(base, 3) << 5 | map;
        let middle = wide_lanes << 7 | (!second as u8 & 15) << 3 | 0b100 | prefix;
        if self.is_wide {
            let last = 0x40 >> u8::from(is_short) | without(second, 4) << 3;
            self.code.extend([0x62, high_bits | without(first, 4) << 4, middle, last]);
        } else {
            self.code.extend([0xc4, high_bits, middle ^ u8::from(is_short) << 2]);
        }
        self.code.extend([opcode.byte, mode << 6 | (first as u8 & 7) << 3 | base as u8 & 7]);
        self.code.extend(item);
        if let Operand::Memory(Home::Row(Access { offset, .. })) = third {
            self.code.extend((offset as u32).to_le_bytes());
        } else if let Operand::Memory(Home::Column(column) | Home::Constant(column)) = third {
            assert!(column < self.columns.len(), "the code may address only its own columns");
            self.code.extend(((column * size_of::<Column>()) as u32).to_le_bytes());
        }
        self.code.extend(opcode.immediate);
    }
}
