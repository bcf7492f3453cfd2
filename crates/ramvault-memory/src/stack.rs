//! Wipes what a thread's earlier calls have left of shards and sectors.

use std::time::{Duration, Instant};

/// About twice the depth at which an iteration leaves fragments of shards.
const STACK_WIPE_BYTES: usize = 64 * 1024;
/// Keeps the wipes of a thread that polls below 1% of its time.
const POLLING_WIPE_INTERVAL: Duration = Duration::from_millis(1);

/// Wipes the vector registers, and the frames of the calls that have returned.
#[inline(always)]
pub fn wipe_stack() {
    // First, because any later call may spill a register.
    crate::registers::wipe_vector_registers();
    zeroize::zeroize_stack::<STACK_WIPE_BYTES>();
}

/// Limits the rate of [`wipe_stack`] in a loop that polls.
#[derive(Default)]
pub struct StackWiper {
    last_wipe_time: Option<Instant>,
}

impl StackWiper {
    /// Call it in each iteration, from the loop's own frame.
    #[inline(always)]
    pub fn wipe_if_due(&mut self, may_sleep: bool) {
        if may_sleep || self.last_wipe_time.is_none_or(|time| time.elapsed() >= POLLING_WIPE_INTERVAL) {
            wipe_stack();
            self.last_wipe_time = Some(Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::os::unix::fs::FileExt;

    use super::*;

    /// Fills a frame of `N` bytes, and returns its lowest address.
    #[inline(never)]
    fn fill_frame<const N: usize>() -> u64 {
        black_box(&mut [0xa5_u8; N]).as_ptr() as u64
    }

    fn assert_frame_is_wiped<const N: usize>() {
        let (memory, mut bytes) = (std::fs::File::open("/proc/self/mem").unwrap(), [0; 32]);
        let address = fill_frame::<N>();
        wipe_stack();
        memory.read_exact_at(&mut bytes, address).unwrap();
        assert_ne!(bytes, [0xa5; 32], "a frame of {N} bytes has outlasted the wipe");
    }

    #[test]
    fn the_wipe_reaches_the_depth_at_which_an_iteration_leaves_shards() {
        assert_frame_is_wiped::<{ 48 << 10 }>();
    }

    /// Open: `journal/bugs/stack-kept-fragments-of-erased-shards.md`.
    #[test]
    #[should_panic(expected = "has outlasted the wipe")]
    fn the_wipe_reaches_a_frame_of_any_depth() {
        assert_frame_is_wiped::<{ 2 * STACK_WIPE_BYTES }>();
    }
}
