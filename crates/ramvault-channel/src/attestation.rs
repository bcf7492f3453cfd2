//! Evidence that a boot key belongs to a signed release. Only [`Platform`] depends on the hardware.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read};
use std::time::SystemTime;

use aws_lc_rs::digest;
use ramvault_protocol::{Identity, NodeKey, Release};
use serde::{Deserialize, Serialize};

use crate::Refusal;
use crate::keys::{PlatformKey, ReleaseKey, Signature, Statement};

/// The largest quote that a handshake carries. With their collateral, hardware quotes reach 21 KB.
pub const MAX_QUOTE_BYTES: usize = 48 << 10;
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

/// Seconds since 1970.
pub type UnixSeconds = u64;

/// Returns the machine's time, which its host can set.
pub fn get_unix_seconds() -> UnixSeconds {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// An attestation platform, as a verifier sees it.
pub trait Platform: Send + Sync {
    /// Returns the measurement of the enclave that generated `boot_key` and the quote's expiry, if `quote` is
    /// authentic, covers that key and is valid at `time`.
    fn verify_quote(
        &self,
        quote: &Quote,
        boot_key: NodeKey,
        time: UnixSeconds,
    ) -> Result<(Measurement, UnixSeconds), Refusal>;
}

/// Accepts quotes signed by a [`PlatformKey`]. It protects nothing from whoever holds that key or can
/// read a process's memory.
pub struct SimulatedPlatform {
    /// The public half of the [`PlatformKey`].
    pub platform_key: [u8; 32],
}

impl Platform for SimulatedPlatform {
    /// A quote is a measurement, a signature, and optionally an expiry and collateral, which the signature covers.
    fn verify_quote(
        &self,
        quote: &Quote,
        boot_key: NodeKey,
        time: UnixSeconds,
    ) -> Result<(Measurement, UnixSeconds), Refusal> {
        let (measurement, rest) = quote.0.split_first_chunk::<32>().ok_or(Refusal::InvalidQuote)?;
        let (signature, extension) = rest.split_first_chunk().ok_or(Refusal::InvalidQuote)?;
        let fields = [measurement, &boot_key.0, extension];
        if !Signature(*signature).is_valid(&self.platform_key, Statement::Quote, &fields) {
            return Err(Refusal::InvalidQuote);
        }
        let expiry =
            extension.first_chunk().map_or(UnixSeconds::MAX, |bytes| UnixSeconds::from_le_bytes(*bytes));
        if time >= expiry {
            return Err(Refusal::ExpiredQuote { expiry });
        }
        Ok((Measurement(*measurement), expiry))
    }
}

impl PlatformKey {
    /// Attests, without an expiry, that a process with `measurement` generated `boot_key`.
    pub fn sign_quote(&self, measurement: Measurement, boot_key: NodeKey) -> Quote {
        self.sign_extended_quote(measurement, boot_key, &[])
    }

    /// Like [`Self::sign_quote`], for a quote as hardware has it. `collateral` stands in for its certificates.
    /// Peers of protocol version 5 refuse it.
    pub fn sign_expiring_quote(
        &self,
        measurement: Measurement,
        boot_key: NodeKey,
        expiry: UnixSeconds,
        collateral: &[u8],
    ) -> Quote {
        self.sign_extended_quote(measurement, boot_key, &[&expiry.to_le_bytes(), collateral].concat())
    }

    fn sign_extended_quote(&self, measurement: Measurement, boot_key: NodeKey, extension: &[u8]) -> Quote {
        let signature = self.sign_statement(Statement::Quote, &[&measurement.0, &boot_key.0, extension]);
        Quote([&measurement.0[..], &signature.0, extension].concat())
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

/// What [`Evidence`] has proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attestation {
    pub release: Release,
    /// From this time the evidence starts no session.
    pub expiry: UnixSeconds,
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

    /// Returns the identity that `evidence` proves for `boot_key` at present.
    pub fn verify_evidence(&mut self, boot_key: NodeKey, evidence: &Evidence) -> Result<Identity, Refusal> {
        let Attestation { release, .. } = self.verify_evidence_at(boot_key, evidence, get_unix_seconds())?;
        Ok(Identity { key: boot_key, release })
    }

    /// Returns what `evidence` proves for `boot_key` at `time`.
    pub fn verify_evidence_at(
        &mut self,
        boot_key: NodeKey,
        evidence: &Evidence,
        time: UnixSeconds,
    ) -> Result<Attestation, Refusal> {
        if evidence.quote.0.len() > MAX_QUOTE_BYTES {
            return Err(Refusal::InvalidQuote);
        }
        let (measurement, expiry) = self.platform.verify_quote(&evidence.quote, boot_key, time)?;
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
        Ok(Attestation { release: certificate.release, expiry })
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
