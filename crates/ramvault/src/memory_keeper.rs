//! Lets a dead signer's sockets close before its memory is freed (`journal/takeover.md`).
//!
//! The kernel frees a process's memory first, which hides its death from a standby for 120 ms per million sectors.
//! The *keeper* is a second process with the same address space, so that work moves to the keeper's exit. It has one
//! descriptor, a pipe from the signer, and may only read and exit. Without a keeper, a takeover is merely slower.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU32};
use std::sync::{Once, mpsc};
use std::{io, process, ptr, thread};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter, sock_fprog};

const STACK_BYTES: usize = 64 << 10;

/// The process that has started a keeper. A forked child needs its own.
static SIGNER_PROCESS_ID: AtomicU32 = AtomicU32::new(0);
/// This process's end of the keeper's pipe, or -1.
static WRITER_DESCRIPTOR: AtomicI32 = AtomicI32::new(-1);
static FORK_HANDLER: Once = Once::new();

/// Starts this process's keeper, unless it has one. The keeper lasts until this process exits or calls `exec`.
pub(crate) fn start_memory_keeper() -> io::Result<()> {
    if is_confined() || SIGNER_PROCESS_ID.swap(process::id(), Relaxed) == process::id() {
        return Ok(());
    }
    let (reader, writer) = io::pipe()?;
    let (sender, receiver) = mpsc::channel::<()>();
    let reader_descriptor = reader.as_raw_fd();
    thread::Builder::new().name("ramvault-keeper".into()).spawn(move || {
        let result = isolate_thread(reader_descriptor);
        drop(sender);
        if result.is_ok() {
            run_keeper_process(reader_descriptor);
        }
    })?;
    // The thread has its own copy of `reader` once it has dropped `sender`.
    let _ = receiver.recv();
    drop(reader);
    // Only the end of this process may close it.
    WRITER_DESCRIPTOR.store(writer.into_raw_fd(), Relaxed);
    // SAFETY: the handler is async-signal-safe.
    FORK_HANDLER.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(close_inherited_writer)) });
    Ok(())
}

/// Otherwise the keeper, and with it all of a dead signer's memory, would last as long as a forked child.
extern "C" fn close_inherited_writer() {
    // SAFETY: nothing else owns the descriptor, and closing -1 has no effect.
    unsafe { libc::close(WRITER_DESCRIPTOR.swap(-1, Relaxed)) };
}

/// Whether this thread may have a seccomp filter. That may kill the process for a `clone`, and cannot be inspected.
fn is_confined() -> bool {
    let status = std::fs::read_to_string("/proc/thread-self/status").unwrap_or_default();
    !status.contains("Seccomp:\t0")
}

/// Leaves this thread, and so the keeper, no signal handler to run and no descriptor but `kept_descriptor`.
fn isolate_thread(kept_descriptor: c_int) -> io::Result<()> {
    // SAFETY: `signals` is initialized before its use. `CLOSE_RANGE_UNSHARE` gives this thread a descriptor table of
    // its own before it closes any, and the thread uses no other descriptor afterwards.
    let is_isolated = unsafe {
        let mut signals = std::mem::zeroed();
        let close_range = |first: c_int, last: c_int| {
            libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE)
        };
        libc::sigfillset(&mut signals) == 0
            && libc::pthread_sigmask(libc::SIG_SETMASK, &signals, ptr::null_mut()) == 0
            && close_range(kept_descriptor + 1, c_int::MAX) == 0
            && (kept_descriptor == 0 || close_range(0, kept_descriptor - 1) == 0)
    };
    if is_isolated { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Returns when the keeper has exited, or could not be started.
fn run_keeper_process(descriptor: c_int) {
    let stack = Vec::leak(vec![0_u128; STACK_BYTES / size_of::<u128>()]);
    // SAFETY: the stack is aligned and never freed. The keeper shares this thread's `errno`, which lives until
    // `waitpid` has returned. Without an exit signal, the program's own `wait` calls do not see the keeper.
    unsafe {
        let argument = ptr::without_provenance_mut(descriptor as usize);
        let id =
            libc::clone(wait_for_signer_exit, stack.as_mut_ptr_range().end.cast(), libc::CLONE_VM, argument);
        while id > 0
            && libc::waitpid(id, ptr::null_mut(), libc::__WCLONE) < 0
            && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted
        {}
    }
}

/// The keeper's only code. It must not allocate, lock or panic.
extern "C" fn wait_for_signer_exit(descriptor: *mut c_void) -> c_int {
    // The signer can write to the keeper's stack, and so must gain nothing from it, as after dropping its privileges.
    let mut filter = [
        create_instruction(BPF_LD | BPF_W | BPF_ABS, 0, 0),
        create_instruction(BPF_JMP | BPF_JEQ | BPF_K, libc::SYS_read as u32, 2),
        create_instruction(BPF_JMP | BPF_JEQ | BPF_K, libc::SYS_exit as u32, 1),
        create_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_KILL_PROCESS, 0),
        create_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0),
    ];
    // SAFETY: the pointer is to a local variable. `syscall` touches no state of the C library but `errno`.
    unsafe {
        // A signal to the signer's process group then spares the keeper.
        libc::syscall(libc::SYS_setsid);
        if install_filter(&mut filter) {
            libc::syscall(libc::SYS_read, descriptor, &mut 0_u8, 1_usize);
        }
    }
    0
}

fn create_instruction(code: u32, k: u32, jt: u8) -> sock_filter {
    sock_filter { code: code as u16, jt, jf: 0, k }
}

/// Returns whether this thread now has the seccomp `filter`.
fn install_filter(filter: &mut [sock_filter]) -> bool {
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: `program` and `filter` outlive the call.
    unsafe {
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NO_NEW_PRIVS, 1_usize, 0_usize, 0_usize, 0_usize) == 0
            && libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, 0_usize, &raw const program)
                == 0
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::process::{Child, Command, Stdio};
    use std::time::{Duration, Instant};

    use rustix::process::{Pid, Signal, kill_process};

    use super::*;

    const SIGNER_VARIABLE: &str = "RAMVAULT_TEST_IS_SIGNER";

    #[track_caller]
    fn wait_for_value<T>(mut find_value: impl FnMut() -> Option<T>) -> T {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            if let Some(value) = find_value() {
                return value;
            }
            assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
            thread::sleep(Duration::from_millis(5));
        }
    }

    fn read_status(id: &str) -> String {
        std::fs::read_to_string(format!("/proc/{id}/status")).unwrap_or_default()
    }

    /// Runs the test `name` in a new process, and returns `None` in that process.
    fn start_signer(name: &str) -> Option<Child> {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg(name).env(SIGNER_VARIABLE, "1").stdin(Stdio::piped()).stdout(Stdio::piped());
        std::env::var_os(SIGNER_VARIABLE).is_none().then(|| command.spawn().unwrap())
    }

    fn wait_for_keeper(signer_id: u32) -> String {
        wait_for_value(|| {
            let ids = std::fs::read_dir("/proc")
                .unwrap()
                .filter_map(|entry| entry.ok()?.file_name().into_string().ok());
            let lines = [format!("PPid:\t{signer_id}\n"), "Seccomp:\t2".into(), "NoNewPrivs:\t1".into()];
            ids.into_iter().find(|id| lines.iter().all(|line| read_status(id).contains(line)))
        })
    }

    fn should_skip_test() -> bool {
        is_confined() && {
            eprintln!("SKIPPED: a confined process starts no keeper");
            true
        }
    }

    #[test]
    fn a_signer_whose_filter_kills_it_for_a_new_process_keeps_running() {
        if let Some(signer) = start_signer("a_signer_whose_filter_kills_it") {
            let status = signer.wait_with_output().unwrap().status;
            return assert!(status.success(), "{status}");
        }
        // Offset 16 is the low half of the first argument.
        let mut filter = [
            create_instruction(BPF_LD | BPF_W | BPF_ABS, 0, 0),
            create_instruction(BPF_JMP | BPF_JEQ | BPF_K, libc::SYS_clone as u32, 1),
            create_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0),
            create_instruction(BPF_LD | BPF_W | BPF_ABS, 16, 0),
            create_instruction(BPF_JMP | libc::BPF_JSET | BPF_K, libc::CLONE_THREAD as u32, 1),
            create_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_KILL_PROCESS, 0),
            create_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0),
        ];
        // Only a privileged process can install it without `no_new_privs`.
        let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
        // SAFETY: `program` and `filter` outlive the call.
        let result = unsafe {
            libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, 0_usize, &raw const program)
        };
        assert!(result == 0 || install_filter(&mut filter));
        let count_threads = || std::fs::read_dir("/proc/self/task").unwrap().count();
        let thread_count = count_threads();
        start_memory_keeper().unwrap();
        wait_for_value(|| (count_threads() == thread_count).then_some(()));
    }

    #[test]
    fn the_keeper_exits_with_a_signer_whose_forked_child_still_runs() {
        if should_skip_test() {
            return;
        }
        let Some(mut signer) = start_signer("the_keeper_exits_with_a_signer") else {
            start_memory_keeper().unwrap();
            let keeper_id = wait_for_keeper(std::process::id());
            // SAFETY: the child only reads its standard input, and exits.
            unsafe {
                if libc::fork() == 0 {
                    libc::read(0, [0_u8].as_mut_ptr().cast(), 1);
                    libc::_exit(0);
                }
            }
            return writeln!(io::stdout(), "\nkeeper {keeper_id}").unwrap();
        };
        // The forked child runs until this is dropped.
        let _input = signer.stdin.take();
        let mut lines = BufReader::new(signer.stdout.take().unwrap()).lines();
        let keeper_id =
            lines.find_map(|line| Some(line.unwrap().strip_prefix("keeper ")?.to_owned())).unwrap();
        signer.wait().unwrap();
        wait_for_value(|| (!read_status(&keeper_id).contains("VmRSS")).then_some(()));
    }

    /// The keeper is stopped during the kill, so that the order is certain.
    #[test]
    fn a_killed_signer_closes_its_descriptors_while_the_keeper_has_its_memory() {
        if should_skip_test() {
            return;
        }
        let Some(mut signer) = start_signer("a_killed_signer_closes_its_descriptors") else {
            start_memory_keeper().unwrap();
            return drop(io::stdin().read(&mut [0]));
        };
        let keeper_id = wait_for_keeper(signer.id());
        assert_eq!(std::fs::read_dir(format!("/proc/{keeper_id}/fd")).unwrap().count(), 1);
        let send_signal =
            |signal| kill_process(Pid::from_raw(keeper_id.parse().unwrap()).unwrap(), signal).unwrap();
        send_signal(Signal::STOP);
        wait_for_value(|| read_status(&keeper_id).contains("(stopped)").then_some(()));

        signer.kill().unwrap();
        signer.wait_with_output().unwrap();
        let has_memory = || read_status(&keeper_id).contains("VmRSS");
        assert!(has_memory(), "the keeper has ended with the signer");
        send_signal(Signal::CONT);
        wait_for_value(|| (!has_memory()).then_some(()));
    }
}
