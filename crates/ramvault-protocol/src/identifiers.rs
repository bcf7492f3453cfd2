//! Names for nodes, slots, sectors and positions in an array's sequence.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Monotonic time from an arbitrary origin. It only triggers retries; no safety rule uses it.
pub type Timestamp = std::time::Duration;

/// The number that the release key assigns to an enclave build.
pub type Release = u32;

/// Orders the writers of an array.
pub type Epoch = u32;

macro_rules! define_digest {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; 32]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(&self.0[..4]))
            }
        }
    };
}

macro_rules! define_number {
    ($(#[$documentation:meta])* $name:ident($inner:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl $name {
            /// Saturates, so that a peer's input cannot overflow.
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }

            /// Saturates at zero.
            pub fn previous(self) -> Self {
                Self(self.0.saturating_sub(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_digest! {
    /// The public boot key of a member or a signer. It is generated at start and ends with the process.
    NodeKey
}

define_digest! {
    /// The hash of an array's [`Genesis`](crate::Genesis).
    ArrayId
}

define_number! {
    /// The index of a sector within one array.
    SectorIndex(u32)
}

define_number! {
    /// The sequence number of an entry, and so the version of the sectors that it writes. 0 is "never written".
    Version(u64)
}

define_number! {
    /// The number of a [`Record`](crate::Record) and of the part of the sequence that it describes.
    Segment(u64)
}

define_number! {
    /// A member's position in the array, which selects its shards.
    Slot(u8)
}

impl Slot {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// A set of slots. Quorums count these, so a repeated answer never counts twice.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotSet(u16);

impl SlotSet {
    const CAPACITY: u8 = u16::BITS as u8;

    fn get_bit(slot: Slot) -> u16 {
        1u16.checked_shl(slot.0.into()).unwrap_or(0)
    }

    pub fn insert(&mut self, slot: Slot) {
        self.0 |= Self::get_bit(slot);
    }

    pub fn contains(self, slot: Slot) -> bool {
        self.0 & Self::get_bit(slot) != 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Returns the `count` lowest slots.
    pub fn take_first(self, count: usize) -> Self {
        self.iter().take(count).collect()
    }

    /// Returns the `count` highest slots.
    pub fn take_last(self, count: usize) -> Self {
        self.iter().skip(self.len().saturating_sub(count)).collect()
    }

    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn iter(self) -> impl Iterator<Item = Slot> {
        (0..Self::CAPACITY).map(Slot).filter(move |&slot| self.contains(slot))
    }
}

impl FromIterator<Slot> for SlotSet {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        Self(slots.into_iter().fold(0, |bits, slot| bits | Self::get_bit(slot)))
    }
}

impl fmt::Debug for SlotSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

/// An attested enclave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    pub key: NodeKey,
    pub release: Release,
}

/// The other end of a session, as the handshake authenticated it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Peer {
    /// An attested enclave that is bound to this array. It may be blank or replaced.
    Member(Identity),
    /// A signer that proved the credential key.
    Client(NodeKey),
}

impl Peer {
    pub fn key(self) -> NodeKey {
        match self {
            Self::Member(identity) => identity.key,
            Self::Client(key) => key,
        }
    }
}

/// Where the transport may deliver a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// Whichever attested enclave answers at the slot's address. Such a message carries no shard.
    Address(Slot),
    /// Only this key. Without a session to it, the transport dials the slot's address.
    Member(Slot, NodeKey),
    /// Only this key, over an existing session.
    Node(NodeKey),
}
