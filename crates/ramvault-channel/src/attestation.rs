//! Evidence that a boot key belongs to a signed release. Only [`Platform`] depends on the hardware.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read};

use aws_lc_rs::digest;
use ramvault_protocol::{Identity, NodeKey, Release};
use serde::{Deserialize, Serialize};

use crate::Refusal;
use crate::keys::{PlatformKey, ReleaseKey, Signature, Statement};

/// A rolling upgrade has two releases in use.
const MAX_CACHED_CERTIFICATES: usize = 8;

/// The hash of the code that an enclave runs.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Measurement(#[serde(with = "hex")] pub [u8; 32]);

impl Measurement {
    /// Returns the simulated platform's measurement of an executable file's contents: their SHA-256.
    pub fn compute(executable: &[u8]) -> Self {
        Self(ramvault_codec::compute_digest(executable))
    }

    /// Like [`Self::compute`], in constant memory.
    pub fn compute_from_reader(executable: impl Read) -> io::Result<Self> {
        let (mut reader, mut context) = (BufReader::new(executable), digest::Context::new(&digest::SHA256));
        while let block @ [_, ..] = reader.fill_buf()? {
            context.update(block);
            let length = block.len();
            reader.consume(length);
        }
        Ok(Self(context.finish().as_ref().try_into().expect("SHA-256 has 32 bytes")))
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Measurement({self})")
    }
}

/// A platform's signed report on one enclave, in the platform's own format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote(pub Vec<u8>);

/// An attestation platform, as a verifier sees it.
pub trait Platform: Send + Sync {
    /// Returns the measurement of the enclave that generated `boot_key`, or `None` unless `quote` is
    /// authentic and covers that key.
    fn verify_quote(&self, quote: &Quote, boot_key: NodeKey) -> Option<Measurement>;
}

/// Accepts quotes signed by a [`PlatformKey`]. It protects nothing from whoever holds that key or can
/// read a process's memory.
pub struct SimulatedPlatform {
    /// The public half of the [`PlatformKey`].
    pub platform_key: [u8; 32],
}

impl Platform for SimulatedPlatform {
    fn verify_quote(&self, quote: &Quote, boot_key: NodeKey) -> Option<Measurement> {
        let (measurement, signature) = quote.0.split_first_chunk::<32>()?;
        Signature(signature.try_into().ok()?)
            .is_valid(&self.platform_key, Statement::Quote, &[measurement, &boot_key.0])
            .then_some(Measurement(*measurement))
    }
}

impl PlatformKey {
    /// Attests that a process with `measurement` generated `boot_key`.
    pub fn sign_quote(&self, measurement: Measurement, boot_key: NodeKey) -> Quote {
        let signature = self.sign_statement(Statement::Quote, &[&measurement.0, &boot_key.0]);
        Quote([&measurement.0[..], &signature.0].concat())
    }
}

/// The release key's statement that `measurement` is release number `release`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseCertificate {
    pub measurement: Measurement,
    pub release: Release,
    pub signature: Signature,
}

impl ReleaseCertificate {
    /// Returns whether the public key `release_key` signed this certificate.
    pub fn is_signed_by(&self, release_key: &[u8; 32]) -> bool {
        let fields: [&[u8]; 2] = [&self.measurement.0, &self.release.to_le_bytes()];
        self.signature.is_valid(release_key, Statement::Release, &fields)
    }
}

/// The release key's order to retire all releases below `min_release`, in every array that trusts it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MinReleaseOrder {
    pub min_release: Release,
    pub signature: Signature,
}

impl MinReleaseOrder {
    /// Returns whether the public key `release_key` signed this order.
    pub fn is_signed_by(&self, release_key: &[u8; 32]) -> bool {
        self.signature.is_valid(release_key, Statement::MinRelease, &[&self.min_release.to_le_bytes()])
    }
}

impl ReleaseKey {
    /// Allows `measurement` to hold shards, as release number `release`.
    pub fn sign_release(&self, measurement: Measurement, release: Release) -> ReleaseCertificate {
        let signature = self.sign_statement(Statement::Release, &[&measurement.0, &release.to_le_bytes()]);
        ReleaseCertificate { measurement, release, signature }
    }

    /// Retires all releases below `min_release`.
    pub fn sign_min_release(&self, min_release: Release) -> MinReleaseOrder {
        let signature = self.sign_statement(Statement::MinRelease, &[&min_release.to_le_bytes()]);
        MinReleaseOrder { min_release, signature }
    }
}

/// What an enclave presents beside its boot key. It is public.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub quote: Quote,
    pub certificate: ReleaseCertificate,
}

/// Checks [`Evidence`] against a platform, a release key and a minimum release.
pub struct EvidenceVerifier {
    platform: Box<dyn Platform>,
    release_key: [u8; 32],
    min_release: Release,
    verified_certificates: Vec<ReleaseCertificate>,
}

impl EvidenceVerifier {
    /// Creates a verifier for any platform. `release_key` is a public key.
    pub fn new(platform: Box<dyn Platform>, release_key: [u8; 32], min_release: Release) -> Self {
        Self { platform, release_key, min_release, verified_certificates: Vec::new() }
    }

    /// Creates a verifier for the simulated platform. Both keys are public keys.
    pub fn simulated(platform_key: [u8; 32], release_key: [u8; 32], min_release: Release) -> Self {
        Self::new(Box::new(SimulatedPlatform { platform_key }), release_key, min_release)
    }

    /// Returns the lowest accepted release.
    pub fn get_min_release(&self) -> Release {
        self.min_release
    }

    /// Raises the lowest accepted release. A lower value is ignored.
    pub fn raise_min_release(&mut self, min_release: Release) {
        self.min_release = self.min_release.max(min_release);
    }

    /// Returns the identity that `evidence` proves for `boot_key`.
    pub fn verify_evidence(&mut self, boot_key: NodeKey, evidence: &Evidence) -> Result<Identity, Refusal> {
        let measurement =
            self.platform.verify_quote(&evidence.quote, boot_key).ok_or(Refusal::InvalidQuote)?;
        let certificate = &evidence.certificate;
        if certificate.measurement != measurement || !self.verify_certificate(certificate) {
            return Err(Refusal::UnsignedBinary { measurement });
        }
        if certificate.release < self.min_release {
            return Err(Refusal::RetiredRelease {
                release: certificate.release,
                min_release: self.min_release,
            });
        }
        Ok(Identity { key: boot_key, release: certificate.release })
    }

    fn verify_certificate(&mut self, certificate: &ReleaseCertificate) -> bool {
        if self.verified_certificates.contains(certificate) {
            return true;
        }
        let is_valid = certificate.is_signed_by(&self.release_key);
        if is_valid {
            self.verified_certificates.truncate(MAX_CACHED_CERTIFICATES - 1);
            self.verified_certificates.insert(0, certificate.clone());
        }
        is_valid
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestKeys;

    #[test]
    fn verifies_more_releases_than_it_caches() {
        let (keys, boot_key) = (TestKeys::generate(), NodeKey([1; 32]));
        let mut verifier = EvidenceVerifier::simulated(
            keys.platform_key.get_public_key(),
            keys.release_key.get_public_key(),
            1,
        );
        for release in (1..=2 * MAX_CACHED_CERTIFICATES as Release).chain([1]) {
            let identity = verifier.verify_evidence(boot_key, &keys.create_evidence(boot_key, release));
            assert_eq!(identity, Ok(Identity { key: boot_key, release }));
        }
        assert_eq!(verifier.verified_certificates.len(), MAX_CACHED_CERTIFICATES);
    }
}
