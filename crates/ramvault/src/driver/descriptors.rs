//! Makes room under the process's descriptor limit. 64 arrays need 845 sockets, and the usual soft limit is 1,024.

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::Error;

/// Left for the application, and for a connection that is replaced while the old one is still open.
const RESERVED_DESCRIPTOR_COUNT: u64 = 64;

/// Raises the soft limit, if necessary, so that `descriptor_count` more descriptors can be opened.
pub(crate) fn reserve_descriptors(descriptor_count: usize) -> Result<(), Error> {
    let open_count = count_entries("/proc/self/fd");
    let required = (open_count + descriptor_count) as u64 + RESERVED_DESCRIPTOR_COUNT;
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let (soft_limit, hard_limit) = (current.unwrap_or(u64::MAX), maximum.unwrap_or(u64::MAX));
    let create_error = |cause: String| {
        Error::System(format!(
            "this volume needs {descriptor_count} file descriptors, {required} with those in use, and {cause}; \
             raise the limit with `ulimit -n` or systemd's LimitNOFILE"
        ))
    };
    if hard_limit < required {
        return Err(create_error(format!("the hard limit is {hard_limit}")));
    }
    // The margin covers a second volume that attaches before this one has opened its sockets.
    let target = (2 * required).min(hard_limit);
    if soft_limit < target
        && let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: Some(target), maximum })
        && soft_limit < required
    {
        return Err(create_error(format!("the soft limit of {soft_limit} cannot be raised ({error})")));
    }
    grow_descriptor_table(required);
    Ok(())
}

/// The kernel doubles the table on demand. If threads share it, each step waits for an RCU grace period of tens of
/// milliseconds, so this takes one step. The cache array's sockets need not wait for it.
fn grow_descriptor_table(descriptor_count: u64) {
    // After a failure, the table only grows later.
    let open_last_descriptor = move || {
        let last_descriptor = descriptor_count.saturating_sub(1).try_into().ok()?;
        fcntl_dupfd_cloexec(std::fs::File::open("/").ok()?, last_descriptor).ok().map(drop)
    };
    if count_entries("/proc/self/task") == 1 {
        open_last_descriptor();
    } else {
        std::thread::Builder::new().name("ramvault-table".into()).spawn(open_last_descriptor).ok();
    }
}

fn count_entries(directory: &str) -> usize {
    std::fs::read_dir(directory).map_or(0, Iterator::count)
}
