#!/bin/sh
# Compiles one of our own crates. Line tables and local LTO would take most of each rebuild.
# A profile could turn them off too, but Cargo would then compile every dependency again.
exec "$@" -C debuginfo=0 -C lto=off
