//! Predictions are floating-point sums, so they depend on the thread's rounding mode and on whether
//! it flushes subnormals. The codec sets both itself. A machine or a library that has changed them
//! then still writes and reads the same records as every other.

/// Runs `work` with IEEE 754's default rounding and subnormals.
pub fn with_default_rounding<T>(work: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn call<T>(work: impl FnOnce() -> T) -> T {
        work()
    }
    let found = control::get();
    if found & control::MODES == 0 {
        return call(work);
    }
    control::set(found & !control::MODES);
    let value = call(work);
    control::set(found);
    value
}

/// Gives this thread IEEE 754's default rounding and subnormals. Returns whether it had them.
pub fn restore_default_rounding() -> bool {
    let found = control::get();
    if found & control::MODES != 0 {
        control::set(found & !control::MODES);
    }
    found & control::MODES == 0
}

#[cfg(target_arch = "x86_64")]
pub mod control {
    use std::arch::asm;

    /// In MXCSR: flushing to zero, the rounding mode, and reading subnormals as zero.
    pub const MODES: u32 = 0xe040;

    pub fn get() -> u32 {
        let mut word = 0;
        // SAFETY: it only writes the word.
        unsafe { asm!("stmxcsr [{}]", in(reg) &mut word, options(nostack, preserves_flags)) };
        word
    }

    pub fn set(word: u32) {
        // SAFETY: only the modes differ from what the register held.
        unsafe { asm!("ldmxcsr [{}]", in(reg) &word, options(nostack)) };
    }
}

#[cfg(target_arch = "aarch64")]
pub mod control {
    use std::arch::asm;

    /// In FPCR: flushing to zero, the rounding mode, and flushing inputs.
    pub const MODES: u64 = 0x01c0_0001;

    pub fn get() -> u64 {
        let word;
        // SAFETY: it only reads the register.
        unsafe { asm!("mrs {}, fpcr", out(reg) word, options(nostack, preserves_flags)) };
        word
    }

    pub fn set(word: u64) {
        // SAFETY: only the modes differ from what the register held.
        unsafe { asm!("msr fpcr, {}", in(reg) word, options(nostack, preserves_flags)) };
    }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
pub mod control {
    pub const MODES: u32 = 0;

    pub fn get() -> u32 {
        0
    }

    pub fn set(_: u32) {}
}
