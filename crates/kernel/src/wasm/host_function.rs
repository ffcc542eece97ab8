//! The one way to offer a function to a module. `clippy.toml` forbids every other.
//!
//! Wasmtime looks for an interruption only in the module's own loops and functions. So each call of
//! the host must look too, or a long series of calls could not be stopped.

use wasmtime::Caller;

/// The data of a store whose module can be stopped where it calls the host.
pub(super) trait Interruptible: Sized + 'static {
    /// Reaches a safepoint, if steps have been interrupted since the last one.
    fn poll(caller: &mut Caller<'_, Self>) -> wasmtime::Result<()>;
}

/// Makes a `Func` that polls, and then evaluates a `wasmtime::Result`.
macro_rules! host_function {
    ($store:expr, $host:ty, |$caller:ident $(, $name:ident $(: $type:ty)?)*| $body:expr) => {{
        #[expect(clippy::disallowed_methods, reason = "it polls")]
        let function = wasmtime::Func::wrap(
            $store,
            move |mut $caller: wasmtime::Caller<'_, $host> $(, $name $(: $type)?)*|
                -> wasmtime::Result<_> {
                <$host as $crate::wasm::host_function::Interruptible>::poll(&mut $caller)?;
                $body
            },
        );
        function
    }};
}
pub(super) use host_function;
