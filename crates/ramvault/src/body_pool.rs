//! Keeps the bodies of this process in huge pages (`journal/preload.md`).
//!
//! They take fewer page faults, and the kernel frees them faster after a crash.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use memmap2::{MmapMut, MmapRaw};
use ramvault_codec::{SecretBytes, wipe};
use ramvault_protocol::BodyBytes;
use ramvault_protocol::volume::Body;
use ramvault_transport::YieldTimer;
use rustix::mm::{Advice, madvise};

use crate::SECTOR_BYTES;

const BLOCK_BYTES: usize = 32 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MAX_PREFAULT_THREADS: usize = 4;
/// 64 MiB. The memory of further free slots returns to the system.
const MAX_FREE_SLOTS: usize = 16_384;
/// Surplus slots accumulate for this long, so that adjacent ones share a system call.
const RELEASE_INTERVAL: Duration = Duration::from_millis(100);
/// A thread takes this many unused slots at a time, because the home threads of a load would contend for the lock.
const RESERVED_SLOT_COUNT: usize = 32;

thread_local! {
    /// As bodies, they return to the pool when the thread exits.
    static RESERVED_SLOTS: RefCell<Vec<PooledBody>> = const { RefCell::new(Vec::new()) };
}

static POOL: LazyLock<BodyPool> = LazyLock::new(|| BodyPool::new(MAX_FREE_SLOTS));

/// Returns `data`, which has at most `SECTOR_BYTES`, padded with zeros to a sector.
pub(crate) fn allocate_body(data: &[u8]) -> Body {
    POOL.allocate_body(data)
}

/// Returns the surplus slots to the system now, and returns how many there have been since the last call.
pub(crate) fn flush_surplus() -> usize {
    POOL.release_queued_slots();
    std::mem::take(&mut lock_mutex(&POOL.surplus).added_count)
}

/// `SECTOR_BYTES` of `block`, from `offset`. No two slots overlap. The last slot of a block unmaps it.
struct Slot {
    block: Arc<MmapRaw>,
    offset: usize,
}

#[allow(unsafe_code)]
impl Slot {
    fn get_pointer(&self) -> *mut u8 {
        self.block.as_mut_ptr().wrapping_add(self.offset)
    }

    fn get_bytes(&self) -> &[u8] {
        // SAFETY: `block` keeps the range mapped, and only this slot refers to it.
        unsafe { std::slice::from_raw_parts(self.get_pointer(), SECTOR_BYTES) }
    }

    fn get_bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `get_bytes`, and `self` is borrowed exclusively.
        unsafe { std::slice::from_raw_parts_mut(self.get_pointer(), SECTOR_BYTES) }
    }

    /// Returns the pages that lie wholly inside `slots` to the system.
    fn release_slots(mut slots: Vec<Self>) {
        slots.sort_unstable_by_key(Self::get_pointer);
        let page_bytes = rustix::param::page_size();
        for block_slots in slots.chunk_by(|left, right| Arc::ptr_eq(&left.block, &right.block)) {
            let block = &block_slots[0].block;
            // Otherwise khugepaged would fill the released ranges again.
            block.advise(memmap2::Advice::NoHugePage).ok();
            for run in block_slots.chunk_by(|left, right| left.offset + SECTOR_BYTES == right.offset) {
                let start = run[0].offset.next_multiple_of(page_bytes);
                let end = (run[0].offset + run.len() * SECTOR_BYTES) / page_bytes * page_bytes;
                let (address, length) =
                    (block.as_mut_ptr().wrapping_add(start).cast(), end.saturating_sub(start));
                // SAFETY: the range is page-aligned and inside `run`, whose slots this function owns.
                let discard_pages = |advice| unsafe { madvise(address, length, advice) };
                // Linux before 5.18 has only the second advice, which fails for locked pages.
                discard_pages(Advice::LinuxDontneedLocked)
                    .or_else(|_| discard_pages(Advice::LinuxDontNeed))
                    .ok();
            }
        }
    }
}

/// `slot` is `None` only just before or during the drop.
struct PooledBody {
    slot: Option<Slot>,
    pool: &'static BodyPool,
}

impl AsRef<[u8]> for PooledBody {
    fn as_ref(&self) -> &[u8] {
        self.slot.as_ref().map_or(&[], Slot::get_bytes)
    }
}

impl Drop for PooledBody {
    fn drop(&mut self) {
        if let Some(mut slot) = self.slot.take() {
            wipe(slot.get_bytes_mut());
            self.pool.free_slot(slot);
        }
    }
}

/// Returns the offsets of the slots in the mapping at `address`.
fn get_slot_offsets(address: *const u8) -> Range<usize> {
    let start = address.align_offset(HUGE_PAGE_BYTES);
    start..start + BLOCK_BYTES
}

/// The unused rest of the mapping keeps the kernel from merging the block with an adjacent one. A merge waits for that
/// block's page fault while it holds the lock of the address space (`journal/tail-on-one-machine.md`).
fn map_block() -> Option<MmapMut> {
    let block = MmapMut::map_anon(BLOCK_BYTES + HUGE_PAGE_BYTES).ok()?;
    // A kernel without transparent huge pages refuses the advice.
    block.advise_range(memmap2::Advice::HugePage, get_slot_offsets(block.as_ptr()).start, BLOCK_BYTES).ok();
    Some(block)
}

/// `MADV_POPULATE_WRITE` would hold the lock of the address space, and so stall the other threads' allocators.
fn map_resident_block(yield_timer: &mut YieldTimer) -> Option<MmapMut> {
    let mut block = map_block()?;
    let offsets = get_slot_offsets(block.as_ptr());
    for bytes in block[offsets].chunks_mut(SECTOR_BYTES) {
        wipe(&mut bytes[..1]);
        yield_timer.yield_if_due();
    }
    Some(block)
}

struct UnusedMemory {
    /// The first unused slot of the newest block.
    next_slot: Option<Slot>,
    has_started_block: bool,
    /// In a virtual machine, a huge page's first fault can take milliseconds, so other threads take it in advance. They
    /// never exit, because starting and joining a thread takes the lock of the address space.
    prefault_thread_count: usize,
    /// At most one block for each prefault thread.
    resident_blocks: (Sender<Option<MmapMut>>, Receiver<Option<MmapMut>>),
    /// One for each block that is taken from `resident_blocks`.
    block_requests: (Sender<()>, Receiver<()>),
}

impl UnusedMemory {
    fn new() -> Self {
        Self {
            next_slot: None,
            has_started_block: false,
            prefault_thread_count: 0,
            resident_blocks: crossbeam_channel::bounded(MAX_PREFAULT_THREADS),
            block_requests: crossbeam_channel::bounded(MAX_PREFAULT_THREADS),
        }
    }

    fn start_prefault_thread(&mut self) {
        let (blocks, requests) = (self.resident_blocks.0.clone(), self.block_requests.1.clone());
        let prefault_blocks = move || {
            let mut yield_timer = YieldTimer::default();
            while blocks.send(map_resident_block(&mut yield_timer)).is_ok() && requests.recv().is_ok() {}
        };
        let builder = std::thread::Builder::new().name("ramvault-pool".into());
        self.prefault_thread_count += usize::from(builder.spawn(prefault_blocks).is_ok());
    }

    /// Returns the first slot of a new block. It never waits for a prefault.
    fn start_block(&mut self) -> Option<Slot> {
        let resident_block =
            self.resident_blocks.1.try_recv().inspect(|_| _ = self.block_requests.0.try_send(()));
        let block = resident_block.ok().flatten().or_else(map_block)?;
        // A program with few bodies gets no block in advance.
        if std::mem::replace(&mut self.has_started_block, true)
            && self.prefault_thread_count < MAX_PREFAULT_THREADS
        {
            self.start_prefault_thread();
        }
        Some(Slot { offset: get_slot_offsets(block.as_ptr()).start, block: Arc::new(block.into()) })
    }
}

#[derive(Default)]
struct Surplus {
    slots: Vec<Slot>,
    has_thread: bool,
    /// The slots that were added to `slots` since the last `flush_surplus`.
    added_count: usize,
}

/// Every slot that it holds is all zeros.
struct BodyPool {
    free_sender: Sender<Slot>,
    free_receiver: Receiver<Slot>,
    unused: Mutex<UnusedMemory>,
    surplus: Mutex<Surplus>,
    /// Held while slots are released.
    release_lock: Mutex<()>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl BodyPool {
    fn new(max_free_slots: usize) -> Self {
        let (free_sender, free_receiver) = crossbeam_channel::bounded(max_free_slots);
        Self {
            free_sender,
            free_receiver,
            unused: Mutex::new(UnusedMemory::new()),
            surplus: Mutex::default(),
            release_lock: Mutex::default(),
        }
    }

    fn allocate_body(&'static self, data: &[u8]) -> Body {
        let Some(mut slot) = self.free_receiver.try_recv().ok().or_else(|| self.take_unused_slot()) else {
            // A resource limit that refuses a block may still allow one body.
            let mut bytes = SecretBytes::zeroed(SECTOR_BYTES);
            bytes[..data.len()].copy_from_slice(data);
            return Arc::new(bytes.into());
        };
        slot.get_bytes_mut()[..data.len()].copy_from_slice(data);
        let bytes = Box::new(PooledBody { slot: Some(slot), pool: self });
        Arc::new(BodyBytes::Pooled { bytes, length: SECTOR_BYTES })
    }

    fn take_unused_slot(&'static self) -> Option<Slot> {
        let take_slot = |slots: &RefCell<Vec<PooledBody>>| {
            let mut slots = slots.borrow_mut();
            if slots.is_empty() {
                self.reserve_slots(&mut slots);
            }
            slots.pop()?.slot.take()
        };
        RESERVED_SLOTS.try_with(take_slot).ok()?
    }

    /// It does not touch the slots, so no page fault holds the lock.
    fn reserve_slots(&'static self, slots: &mut Vec<PooledBody>) {
        let mut unused = lock_mutex(&self.unused);
        let Some(Slot { block, offset }) = unused.next_slot.take().or_else(|| unused.start_block()) else {
            return;
        };
        let end = offset + RESERVED_SLOT_COUNT * SECTOR_BYTES;
        let create_slot = |offset| Slot { block: Arc::clone(&block), offset };
        unused.next_slot = (end < get_slot_offsets(block.as_ptr()).end).then(|| create_slot(end));
        drop(unused);
        let create_body = |offset| PooledBody { slot: Some(create_slot(offset)), pool: self };
        slots.extend((offset..end).step_by(SECTOR_BYTES).rev().map(create_body));
    }

    /// The volume thread frees a whole volume, so the system calls for the surplus run on another thread.
    fn free_slot(&'static self, slot: Slot) {
        let Err(error) = self.free_sender.try_send(slot) else { return };
        let mut surplus = lock_mutex(&self.surplus);
        surplus.slots.push(error.into_inner());
        surplus.added_count += 1;
        if !surplus.has_thread {
            let builder = std::thread::Builder::new().name("ramvault-pool".into());
            surplus.has_thread = builder.spawn(|| self.release_surplus()).is_ok();
        }
    }

    fn release_surplus(&self) {
        loop {
            std::thread::sleep(RELEASE_INTERVAL);
            let mut surplus = lock_mutex(&self.surplus);
            if surplus.slots.is_empty() {
                surplus.has_thread = false;
                return;
            }
            drop(surplus);
            self.release_queued_slots();
        }
    }

    /// It also waits for a release that another thread has started.
    fn release_queued_slots(&self) {
        let _guard = lock_mutex(&self.release_lock);
        let slots = std::mem::take(&mut lock_mutex(&self.surplus).slots);
        Slot::release_slots(slots);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    fn create_pool(max_free_slots: usize) -> &'static BodyPool {
        Box::leak(Box::new(BodyPool::new(max_free_slots)))
    }

    #[test]
    fn the_last_reference_wipes_a_slot_and_the_next_body_reuses_it() {
        let pool = create_pool(1);
        let body = pool.allocate_body(&[7; SECTOR_BYTES]);
        let (address, clone) = (body.as_ptr(), Arc::clone(&body));
        drop(body);
        assert_eq!(clone[..], [7; SECTOR_BYTES]);
        drop(clone);
        let body = pool.allocate_body(&[]);
        assert_eq!((body.as_ptr(), &body[..]), (address, &[0; SECTOR_BYTES][..]));
    }

    #[test]
    fn a_thread_that_exits_returns_its_reserved_slots() {
        let allocate_in_thread =
            |pool: &'static BodyPool| std::thread::spawn(|| pool.allocate_body(&[1])).join().unwrap();
        let pool = create_pool(MAX_FREE_SLOTS);
        let bodies = Vec::from_iter((0..RESERVED_SLOT_COUNT).map(|_| allocate_in_thread(pool)));
        let offsets = bodies.iter().map(|body| body.as_ptr().addr() - bodies[0].as_ptr().addr());
        assert_eq!(offsets.max(), Some((RESERVED_SLOT_COUNT - 1) * SECTOR_BYTES));
        // A full free list makes the exiting thread start another.
        assert_eq!(allocate_in_thread(create_pool(0))[0], 1);
    }

    #[test]
    fn no_two_blocks_share_a_memory_area_of_the_kernel() {
        let blocks = Vec::from_iter((0..8).map(|_| map_block().unwrap()));
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        // Without transparent huge pages, the advice fails and no fault is slow.
        let has_huge_pages = std::path::Path::new("/sys/kernel/mm/transparent_hugepage").exists();
        for block in blocks.iter().filter(|_| has_huge_pages) {
            let start = block.as_ptr().addr() + get_slot_offsets(block.as_ptr()).start;
            let range = format!("{start:08x}-{:08x} ", start + BLOCK_BYTES);
            assert!(maps.lines().any(|line| line.starts_with(&range)), "{range} is not in {maps}");
        }
    }

    #[test]
    fn surplus_slots_return_to_the_system_and_live_bodies_keep_their_bytes() {
        const SLOTS_PER_BLOCK: usize = BLOCK_BYTES / SECTOR_BYTES;
        let pool = create_pool(0);
        let mut bodies =
            Vec::from_iter((0..=SLOTS_PER_BLOCK).map(|index| pool.allocate_body(&index.to_le_bytes())));
        let freed_address = bodies[50].as_ptr() as u64;
        bodies = bodies.into_iter().step_by(100).collect();
        while lock_mutex(&pool.surplus).has_thread {
            std::thread::sleep(RELEASE_INTERVAL);
        }
        for (index, body) in bodies.iter().enumerate() {
            assert!(body.starts_with(&(index * 100).to_le_bytes()), "body {index} has changed");
        }
        // Only root can open `/proc/self/pagemap` of a process that the library has made non-dumpable.
        rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::Dumpable).unwrap();
        let pagemap = std::fs::File::open("/proc/self/pagemap").unwrap();
        let is_resident = |address: u64| {
            let mut entry = [0; 8];
            pagemap.read_exact_at(&mut entry, address / rustix::param::page_size() as u64 * 8).unwrap();
            u64::from_ne_bytes(entry) >> 63 == 1
        };
        assert!(is_resident(bodies[0].as_ptr() as u64) && !is_resident(freed_address));
    }
}
