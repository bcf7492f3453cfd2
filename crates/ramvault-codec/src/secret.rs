//! A byte vector that leaves nothing in freed memory.

use std::fmt;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, Ordering};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

static HAS_ZEROING_ALLOCATOR: AtomicBool = AtomicBool::new(false);

/// Leaves the wipe of every dropped [`SecretBytes`] to the global allocator, which saves a second pass over
/// the bytes. Call it only in a program whose allocator zeroes each block that it frees.
pub fn rely_on_zeroing_allocator() {
    HAS_ZEROING_ALLOCATOR.store(true, Ordering::Relaxed);
}

/// Zeroes `bytes` at `memset` speed, in a way that the compiler cannot elide.
#[inline]
pub fn wipe(bytes: &mut [u8]) {
    bytes.fill(0);
    zeroize::optimization_barrier(bytes);
}

/// A byte vector that is wiped on drop, on truncation and on reallocation.
///
/// Spare capacity never holds data, so only the first `len` bytes need wiping.
/// Equality is not constant-time.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct SecretBytes(Vec<u8>);

impl SecretBytes {
    pub fn zeroed(len: usize) -> Self {
        Self(vec![0; len])
    }

    pub fn with_capacity(capacity: usize) -> Self {
        Self(Vec::with_capacity(capacity))
    }

    pub fn from_slice(bytes: &[u8]) -> Self {
        Self(bytes.to_vec())
    }

    pub fn capacity(&self) -> usize {
        self.0.capacity()
    }

    #[inline]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.reserve(bytes.len());
        self.0.extend_from_slice(bytes);
    }

    /// Appends `len` zero bytes and returns them.
    #[inline]
    pub fn append_zeroed(&mut self, len: usize) -> &mut [u8] {
        self.reserve(len);
        let start = self.0.len();
        self.0.resize(start + len, 0);
        &mut self.0[start..]
    }

    /// Wipes and removes all bytes, and keeps the allocation.
    pub fn clear(&mut self) {
        self.truncate(0);
    }

    /// Wipes and removes the bytes past `len`, and keeps the allocation.
    pub fn truncate(&mut self, len: usize) {
        if let Some(tail) = self.0.get_mut(len..) {
            wipe(tail);
            self.0.truncate(len);
        }
    }

    /// Ensures capacity for `additional` more bytes.
    #[inline]
    pub fn reserve(&mut self, additional: usize) {
        if self.0.capacity() - self.0.len() < additional {
            self.reallocate(self.0.len().saturating_add(additional).max(2 * self.0.capacity()));
        }
    }

    /// `Vec`'s own growth would free the old allocation without wiping it.
    #[cold]
    fn reallocate(&mut self, capacity: usize) {
        let mut replacement = Vec::with_capacity(capacity);
        replacement.extend_from_slice(&self.0);
        *self = Self(replacement);
    }
}

impl Drop for SecretBytes {
    fn drop(&mut self) {
        if !HAS_ZEROING_ALLOCATOR.load(Ordering::Relaxed) {
            wipe(&mut self.0);
        }
    }
}

impl Deref for SecretBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for SecretBytes {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl AsRef<[u8]> for SecretBytes {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl AsMut<[u8]> for SecretBytes {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl fmt::Debug for SecretBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretBytes({} bytes)", self.0.len())
    }
}

impl Serialize for SecretBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for SecretBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(SecretBytesVisitor)
    }
}

struct SecretBytesVisitor;

impl de::Visitor<'_> for SecretBytesVisitor {
    type Value = SecretBytes;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a byte string")
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<SecretBytes, E> {
        Ok(SecretBytes::from_slice(bytes))
    }

    fn visit_byte_buf<E: de::Error>(self, bytes: Vec<u8>) -> Result<SecretBytes, E> {
        Ok(SecretBytes(bytes))
    }
}
