//! Loads memory into the CPU's cache ahead of its use.

const CACHE_LINE_BYTES: usize = 64;
const L1_LOCALITY: i32 = 0;

#[derive(Clone, Copy)]
pub(crate) enum Access {
    Read,
    /// Also takes the lines from other CPUs' caches.
    Write,
}

/// Does not wait for the load, and accepts any address.
#[inline]
pub(crate) fn prefetch_range(start: *const u8, byte_count: usize, access: Access) {
    for line in 0..(start.addr() % CACHE_LINE_BYTES + byte_count).div_ceil(CACHE_LINE_BYTES) {
        let address = start.wrapping_add(line * CACHE_LINE_BYTES);
        match access {
            Access::Read => branches::prefetch_read_data::<_, L1_LOCALITY>(address),
            Access::Write => branches::prefetch_write_data::<_, L1_LOCALITY>(address),
        }
    }
}
