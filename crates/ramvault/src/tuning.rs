//! Switches for trade-offs that the defaults decide one way.

use std::time::Duration;

/// Switches for trade-offs. Most signers need none, and none affects safety.
#[derive(Clone, Debug, Default)]
pub struct Tuning {
    /// The CPUs of the volume's thread, which also serves the cache array. Empty leaves the choice to the kernel.
    ///
    /// Disjoint CPUs for this thread, the I/O threads and the callers lower the tail in a virtual machine, whose
    /// kernel often queues a woken thread behind a running one. It is off because the library cannot know which
    /// CPUs are free. Set it if the signer has CPUs of its own (`journal/polling-and-affinity.md`).
    pub volume_thread_cpus: Vec<usize>,
    /// The same for the home and sender threads.
    pub io_thread_cpus: Vec<usize>,
    /// How many members of an array with spares may become late without delaying a commit. The default is 0 for a
    /// home and 2 for a cache array. 2 hides slow members from direct writes, and costs them 54% more bytes; 5 costs
    /// twice the bytes. Set it if callers wait for direct writes on a fast link (`journal/commit-bytes.md`).
    pub late_member_margin: Option<usize>,
    /// Replaces the time that a home's member may be late before the others get spares. A shorter one ends
    /// that stall sooner. It is off because it also sends spares after each scheduling delay. Set it if callers
    /// wait for direct writes (`journal/commit-bytes.md`).
    pub home_spare_delay: Option<Duration>,
}
