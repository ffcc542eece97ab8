//! The math functions that a module may call. They come from the `libm` crate, which gives the
//! same bits on every processor; a system's own library does not.

use wasmtime::{Func, Store};

use super::host_function::{Interruptible, host_function};

/// A function of one or two doubles. The former ignores its second argument.
pub(super) type OnDoubles = fn(f64, f64) -> f64;

macro_rules! wrap {
    ($store:ident, $name:ident($($argument:ident),+)) => {
        host_function!($store, T, |caller, $($argument),+| Ok(libm::$name($($argument),+)))
    };
}

macro_rules! offer {
    (
        unary: $($unary:ident)*;
        binary: $($binary:ident)*;
        others: $($name:ident($($argument:ident),+))*
    ) => {
        /// The names of all the functions, as in C.
        pub(super) const NAMES: &[&str] =
            &[$(stringify!($unary),)* $(stringify!($binary),)* $(stringify!($name)),*];

        /// The functions that a formula can call. They are the first in [`NAMES`].
        pub(super) const ON_DOUBLES: &[OnDoubles] =
            &[$(|x, _| libm::$unary(x),)* $(libm::$binary),*];

        /// The function called `name`.
        pub(super) fn function<T: Interruptible>(store: &mut Store<T>, name: &str) -> Option<Func> {
            match name {
                $(stringify!($unary) => Some(wrap!(store, $unary(x))),)*
                $(stringify!($binary) => Some(wrap!(store, $binary(x, y))),)*
                $(stringify!($name) => Some(wrap!(store, $name($($argument),+))),)*
                _ => None,
            }
        }
    };
}

offer! {
    unary: acos acosh asin asinh atan atanh cbrt cos cosh erf erfc exp exp10 exp2 expm1 lgamma log
        log10 log1p log2 round sin sinh sqrt tan tanh tgamma;
    binary: atan2 fmax fmin fmod hypot nextafter pow;
    others: fma(x, y, z) ldexp(x, n)
    acosf(x) acoshf(x) asinf(x) asinhf(x) atanf(x) atan2f(y, x) atanhf(x) cbrtf(x) cosf(x)
    coshf(x) erff(x) erfcf(x) expf(x) exp10f(x) exp2f(x) expm1f(x) fmaxf(x, y) fminf(x, y)
    fmodf(x, y) hypotf(x, y) ldexpf(x, n) lgammaf(x) logf(x) log10f(x) log1pf(x) log2f(x)
    nextafterf(x, y) powf(x, y) roundf(x) sinf(x) sinhf(x) sqrtf(x) tanf(x) tanhf(x) tgammaf(x)
}
