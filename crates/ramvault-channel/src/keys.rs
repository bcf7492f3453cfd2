//! Secret key types. Each is wiped on drop and prints only its public half.

use std::fmt;

use aws_lc_rs::agreement::{PrivateKey, X25519};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use ramvault_protocol::NodeKey;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// Returns bytes from the kernel's generator.
pub fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    getrandom::fill(&mut bytes).expect("the kernel's random generator is available");
    bytes
}

/// An Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);

/// What a signature asserts. It prefixes the signed bytes, so that no signature serves two purposes.
#[derive(Clone, Copy)]
pub(crate) enum Statement {
    Quote,
    Release,
    MinRelease,
    Credential,
    BackupManifest,
    Control(ControlStatement),
}

/// What a [`ControlKey`] signs.
#[derive(Clone, Copy)]
pub enum ControlStatement {
    /// A host's name on one control connection.
    Host,
    /// A request on one control connection.
    Request,
    /// The keys that succeed the signing key.
    KeySet,
    /// A value that hosts pass on, such as a layout.
    Value,
    /// The time and the host of a new control connection.
    Ticket,
}

impl Statement {
    fn encode_fields(self, fields: &[&[u8]]) -> Vec<u8> {
        let prefix: &[u8] = match self {
            Self::Quote => b"ramvault simulated quote\0",
            Self::Release => b"ramvault release certificate\0",
            Self::MinRelease => b"ramvault minimum release\0",
            Self::Credential => b"ramvault credential proof\0",
            Self::BackupManifest => b"ramvault backup manifest\0",
            Self::Control(ControlStatement::Host) => b"ramvault control host\0",
            Self::Control(ControlStatement::Request) => b"ramvault control request\0",
            Self::Control(ControlStatement::KeySet) => b"ramvault control key set\0",
            Self::Control(ControlStatement::Value) => b"ramvault control value\0",
            Self::Control(ControlStatement::Ticket) => b"ramvault control ticket\0",
        };
        [prefix, &fields.concat()].concat()
    }
}

impl Signature {
    /// Checks the output of [`ControlKey::sign_bytes`].
    pub fn is_valid_control(&self, public_key: &[u8; 32], statement: ControlStatement, bytes: &[u8]) -> bool {
        self.is_valid(public_key, Statement::Control(statement), &[bytes])
    }

    /// Checks the output of [`CredentialKey::sign_manifest`].
    pub fn is_valid_manifest(&self, public_key: &[u8; 32], bytes: &[u8]) -> bool {
        self.is_valid(public_key, Statement::BackupManifest, &[bytes])
    }

    pub(crate) fn is_valid(&self, public_key: &[u8; 32], statement: Statement, fields: &[&[u8]]) -> bool {
        UnparsedPublicKey::new(&ED25519, public_key).verify(&statement.encode_fields(fields), &self.0).is_ok()
    }
}

macro_rules! define_signing_key {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone)]
        pub struct $name(Zeroizing<[u8; 32]>);

        impl $name {
            /// Generates a random key.
            pub fn generate() -> Self {
                Self::from_bytes(generate_random_bytes())
            }

            /// Restores a key from the output of `expose_bytes`.
            pub fn from_bytes(seed: [u8; 32]) -> Self {
                Self(Zeroizing::new(seed))
            }

            /// Returns the secret Ed25519 seed.
            pub fn expose_bytes(&self) -> &[u8; 32] {
                &self.0
            }

            /// Returns the public half, as `Genesis` lists it.
            pub fn get_public_key(&self) -> [u8; 32] {
                let pair = self.derive_pair();
                pair.public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes")
            }

            pub(crate) fn sign_statement(&self, statement: Statement, fields: &[&[u8]]) -> Signature {
                let signature = self.derive_pair().sign(&statement.encode_fields(fields));
                Signature(signature.as_ref().try_into().expect("an Ed25519 signature has 64 bytes"))
            }

            fn derive_pair(&self) -> Ed25519KeyPair {
                Ed25519KeyPair::from_seed_unchecked(&*self.0).expect("any 32 bytes are an Ed25519 seed")
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}(public {})", stringify!($name), hex::encode(self.get_public_key()))
            }
        }
    };
}

define_signing_key! {
    /// The root of the simulated platform. It stands in for the CPU vendor's key.
    PlatformKey
}
define_signing_key! {
    /// Signs the measurements that may hold shards, and orders that retire old releases.
    ReleaseKey
}
define_signing_key! {
    /// The part of a volume's credential that admits a client to its arrays.
    CredentialKey
}
define_signing_key! {
    /// Identifies an operator, a monitor or a host on a host's control port.
    ControlKey
}

impl CredentialKey {
    /// Signs the manifest of a backup.
    pub fn sign_manifest(&self, bytes: &[u8]) -> Signature {
        self.sign_statement(Statement::BackupManifest, &[bytes])
    }
}

impl ControlKey {
    /// Signs `bytes` for one purpose.
    pub fn sign_bytes(&self, statement: ControlStatement, bytes: &[u8]) -> Signature {
        self.sign_statement(Statement::Control(statement), &[bytes])
    }
}

/// The X25519 key that a process generates at start. It has no accessor for its secret and dies with
/// the process.
pub struct BootKey {
    pub(crate) secret: Zeroizing<[u8; 32]>,
    public_key: NodeKey,
}

impl BootKey {
    /// Generates a random key.
    pub fn generate() -> Self {
        let secret = Zeroizing::new(generate_random_bytes());
        let public_key = NodeKey(derive_x25519_pair(&secret).1);
        Self { secret, public_key }
    }

    /// Returns the public half, which identifies this process.
    pub fn get_public_key(&self) -> NodeKey {
        self.public_key
    }
}

impl fmt::Debug for BootKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "BootKey(public {})", hex::encode(self.public_key.0))
    }
}

pub(crate) fn derive_x25519_pair(secret: &[u8; 32]) -> (PrivateKey, [u8; 32]) {
    let private_key = PrivateKey::from_private_key(&X25519, secret).expect("any 32 bytes are an X25519 key");
    let public_key = private_key.compute_public_key().expect("an X25519 key has a public half");
    (private_key, public_key.as_ref().try_into().expect("an X25519 public key has 32 bytes"))
}
