//! Keys and attested nodes for tests and fuzz targets.

use ramvault_codec::Geometry;
use ramvault_protocol::{Genesis, Identity, NodeKey, Release, Slot};

use crate::{BootKey, CredentialKey, Evidence, LocalNode, Measurement, PlatformKey, ReleaseKey};

/// The release of the initial members that [`TestKeys::create_array`] returns.
pub const INITIAL_RELEASE: Release = 1;

/// All signing keys of one deployment.
pub struct TestKeys {
    pub platform_key: PlatformKey,
    pub release_key: ReleaseKey,
    pub credential_key: CredentialKey,
}

impl TestKeys {
    /// Generates random keys.
    pub fn generate() -> Self {
        Self {
            platform_key: PlatformKey::generate(),
            release_key: ReleaseKey::generate(),
            credential_key: CredentialKey::generate(),
        }
    }

    /// Returns valid evidence that `boot_key` runs `release`.
    pub fn create_evidence(&self, boot_key: NodeKey, release: Release) -> Evidence {
        let measurement = Measurement::compute(&release.to_le_bytes());
        Evidence {
            quote: self.platform_key.sign_quote(measurement, boot_key),
            certificate: self.release_key.sign_release(measurement, release),
        }
    }

    /// Returns an attested node with a fresh boot key.
    pub fn create_member(&self, slot: Slot, release: Release) -> LocalNode {
        let boot_key = BootKey::generate();
        let evidence = self.create_evidence(boot_key.get_public_key(), release);
        LocalNode::member(boot_key, slot, evidence)
    }

    /// Returns a record 0 that trusts these keys and lists `initial_member_keys`.
    pub fn create_genesis(
        &self,
        geometry: Geometry,
        sector_count: u32,
        initial_member_keys: &[NodeKey],
    ) -> Genesis {
        Genesis {
            geometry,
            sector_count,
            platform_key: self.platform_key.get_public_key(),
            release_key: self.release_key.get_public_key(),
            credential_key: self.credential_key.get_public_key(),
            min_release: INITIAL_RELEASE,
            founders: initial_member_keys
                .iter()
                .map(|&key| Identity { key, release: INITIAL_RELEASE })
                .collect(),
            import_source: None,
        }
    }

    /// Returns a (4, 1) array and its initial members.
    pub fn create_array(&self) -> (Genesis, Vec<LocalNode>) {
        let geometry = Geometry::new(4, 1, 32).expect("(4, 1, 32) is a valid geometry");
        let initial_members: Vec<_> =
            (0..5).map(|slot| self.create_member(Slot(slot), INITIAL_RELEASE)).collect();
        let initial_member_keys: Vec<_> = initial_members.iter().map(LocalNode::get_key).collect();
        (self.create_genesis(geometry, 64, &initial_member_keys), initial_members)
    }
}

impl LocalNode {
    /// Returns the arguments of [`LocalNode::member`].
    pub fn into_member_parts(self) -> (BootKey, Slot, Evidence) {
        let crate::policy::Proof::Member { slot, evidence } = self.proof else {
            panic!("the node is a client")
        };
        (std::sync::Arc::into_inner(self.boot_key).expect("the node has no clone"), slot, evidence)
    }
}
