//! The plaintext bytes of one sector, wherever the driver keeps them.

use std::fmt;
use std::ops::Deref;

use ramvault_codec::SecretBytes;

/// Immutable bytes that are wiped on drop. Equality is not constant-time.
pub enum BodyBytes {
    Heap(SecretBytes),
    /// Memory of the driver, whose `Drop` must wipe it.
    Pooled {
        bytes: Box<dyn AsRef<[u8]> + Send + Sync + std::panic::RefUnwindSafe + std::panic::UnwindSafe>,
        /// The length of `bytes`.
        length: usize,
    },
}

impl BodyBytes {
    /// Unlike `len`, it follows no pointer, each of which is a cache miss.
    pub fn get_length(&self) -> usize {
        match self {
            Self::Heap(bytes) => bytes.len(),
            Self::Pooled { length, .. } => *length,
        }
    }
}

impl From<SecretBytes> for BodyBytes {
    fn from(bytes: SecretBytes) -> Self {
        Self::Heap(bytes)
    }
}

impl Default for BodyBytes {
    fn default() -> Self {
        SecretBytes::default().into()
    }
}

impl Deref for BodyBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Pooled { bytes, .. } => (**bytes).as_ref(),
        }
    }
}

impl PartialEq for BodyBytes {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for BodyBytes {}

impl fmt::Debug for BodyBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "BodyBytes({} bytes)", self.len())
    }
}
