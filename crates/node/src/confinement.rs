//! Limits a process to computing and to the descriptors that it has, with a seccomp filter.
//!
//! The decoder of tables runs under the node's user id. If a table took it over, it could otherwise
//! read the cluster's secrets, call other hosts, or signal and trace the node.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

const ALLOWED: &[i64] = &[
    libc::SYS_read,
    libc::SYS_readv,
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_close,
    libc::SYS_brk,
    libc::SYS_mmap,
    libc::SYS_mremap,
    libc::SYS_mprotect,
    libc::SYS_munmap,
    libc::SYS_madvise,
    libc::SYS_futex,
    libc::SYS_sched_yield,
    libc::SYS_getcpu,
    libc::SYS_getpid,
    libc::SYS_gettid,
    libc::SYS_getrandom,
    libc::SYS_clock_gettime,
    libc::SYS_gettimeofday,
    libc::SYS_rt_sigaction,
    libc::SYS_rt_sigprocmask,
    libc::SYS_rt_sigreturn,
    libc::SYS_sigaltstack,
    libc::SYS_restart_syscall,
    libc::SYS_exit,
    libc::SYS_exit_group,
];

/// Makes every other system call of this thread fail from now on. It can start no other thread.
/// Does nothing on a kernel or emulator that has no seccomp filters.
pub fn confine() -> io::Result<()> {
    let program = filter().map_err(|error| io::Error::other(error.to_string()))?;
    match seccompiler::apply_filter(&program) {
        Err(seccompiler::Error::Seccomp(error))
            if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EINVAL)) =>
        {
            Ok(())
        }
        outcome => outcome.map_err(io::Error::other),
    }
}

fn filter() -> Result<BpfProgram, Box<dyn Error>> {
    let mut rules = BTreeMap::from_iter(ALLOWED.iter().map(|&call| (call, Vec::new())));
    // A process may set its own limits, and abort itself.
    for (call, process) in [(libc::SYS_prlimit64, 0), (libc::SYS_tgkill, std::process::id())] {
        let is_own =
            SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, process.into())?;
        rules.insert(call, vec![SeccompRule::new(vec![is_own])?]);
    }
    let (refusal, architecture) =
        (SeccompAction::Errno(libc::EPERM as u32), std::env::consts::ARCH.try_into()?);
    Ok(SeccompFilter::new(rules, refusal, SeccompAction::Allow, architecture)?.try_into()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_confined_thread_can_allocate_but_opens_no_file_or_socket() {
        let program = std::env::current_exe().expect("a test has a program");
        let attempts = std::thread::spawn(move || {
            confine().expect("the filter is valid");
            std::hint::black_box(vec![1_u8; 64 << 20]);
            [
                std::fs::File::open(&program).err(),
                std::net::TcpListener::bind("127.0.0.1:0").err(),
                std::os::unix::net::UnixDatagram::unbound().err(),
            ]
        });
        let refusals = attempts.join().expect("no panic").map(|it| it?.raw_os_error());
        assert_eq!(refusals, [Some(libc::EPERM); 3]);
    }
}
