//! The math functions that a module may call. They come from the `libm` crate, which gives the
//! same bits on every processor; a system's own library does not.

use wasmtime::{AsContextMut, Func};

macro_rules! offer {
    ($($name:ident($($argument:ident),+))*) => {
        /// Their names, as in C.
        pub(super) const NAMES: &[&str] = &[$(stringify!($name)),*];

        /// The function called `name`.
        pub(super) fn function(store: impl AsContextMut, name: &str) -> Option<Func> {
            match name {
                $(stringify!($name) => {
                    Some(Func::wrap(store, |$($argument),+| libm::$name($($argument),+)))
                })*
                _ => None,
            }
        }
    };
}

offer! {
    acos(x) acosh(x) asin(x) asinh(x) atan(x) atan2(y, x) atanh(x) cbrt(x) cos(x) cosh(x) erf(x)
    erfc(x) exp(x) exp10(x) exp2(x) expm1(x) fma(x, y, z) fmax(x, y) fmin(x, y) fmod(x, y)
    hypot(x, y) ldexp(x, n) lgamma(x) log(x) log10(x) log1p(x) log2(x) nextafter(x, y) pow(x, y)
    round(x) sin(x) sinh(x) sqrt(x) tan(x) tanh(x) tgamma(x)

    acosf(x) acoshf(x) asinf(x) asinhf(x) atanf(x) atan2f(y, x) atanhf(x) cbrtf(x) cosf(x)
    coshf(x) erff(x) erfcf(x) expf(x) exp10f(x) exp2f(x) expm1f(x) fmaxf(x, y) fminf(x, y)
    fmodf(x, y) hypotf(x, y) ldexpf(x, n) lgammaf(x) logf(x) log10f(x) log1pf(x) log2f(x)
    nextafterf(x, y) powf(x, y) roundf(x) sinf(x) sinhf(x) sqrtf(x) tanf(x) tanhf(x) tgammaf(x)
}
