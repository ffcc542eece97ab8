#!/usr/bin/env bash
# Builds the tests of the kernel, the codec and the grid for 64-bit ARM, and runs them under QEMU.
# Arguments go to `cargo test`.
#
# If Rust has no standard library for ARM here, Debian's compiler and library are unpacked into
# target/arm. They are not installed, so the system's packages and architectures do not change.
set -euo pipefail
cd "$(dirname "$0")/../.."
target=aarch64-unknown-linux-gnu
work=$PWD/target/arm

unpack_debian_rust() {
  mkdir -p "$work/apt/lists/partial" "$work/apt/packages"
  local apt=(-o "Dir::State::Lists=$work/apt/lists" -o "Dir::Cache=$work/apt" -o APT::Sandbox::User="$(id -un)"
    -o APT::Architectures::=amd64 -o APT::Architectures::=arm64)
  dependency() { apt-cache "${apt[@]}" depends "$1" | awk -v name="$2" '$1 == "Depends:" && $2 ~ name {print $2}'; }
  apt-get "${apt[@]}" -qq update
  local library
  library=$(dependency libstd-rust-web-dev libstd)
  (cd "$work/apt/packages" && apt-get "${apt[@]}" -qq download rustc-web "$library" \
    "$(dependency "$library" libllvm)" libz3-4 libstd-rust-web-dev libstd-rust-web-dev:arm64)
  for package in "$work"/apt/packages/*.deb; do dpkg-deb -x "$package" "$work/rust"; done
  rm -r "$work/apt"
}

if [ ! -d "$(rustc --print sysroot)/lib/rustlib/$target" ]; then
  [ -x "$work/rust/usr/bin/rustc" ] || unpack_debian_rust
  export RUSTC=$work/rust/usr/bin/rustc
  export LD_LIBRARY_PATH=$work/rust/usr/lib/x86_64-linux-gnu
  export RUSTFLAGS="--sysroot $work/rust/usr"
fi

export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER="qemu-aarch64 -L /usr/aarch64-linux-gnu"
export CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0
cargo test --locked --target $target --target-dir "$work" --lib --tests \
  -p stratus-kernel -p stratus-codec -p stratus-grid "$@"
