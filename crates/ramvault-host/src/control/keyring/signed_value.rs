//! The operator's signature on a value that hosts pass to each other.

use anyhow::{Context, Result, ensure};
use ramvault_channel::{ControlStatement, Signature};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Keyring;
use crate::Layout;
use crate::control::{Access, Digest, KeyChain};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueSignature {
    /// The value as it was signed. A release with other fields would serialize it differently.
    json: String,
    signature: Signature,
}

impl ValueSignature {
    pub(crate) fn get_signature(&self) -> Signature {
        self.signature
    }

    /// It verifies nothing.
    pub(crate) fn parse_copy<T: DeserializeOwned>(&self) -> serde_json::Result<T> {
        serde_json::from_str(&self.json)
    }
}

impl Keyring {
    pub fn sign_value(&self, value: &impl Serialize) -> Result<ValueSignature> {
        let json = serde_json::to_string(value)?;
        let signature = self.select_key(Access::Change)?.sign_bytes(ControlStatement::Value, json.as_bytes());
        Ok(ValueSignature { json, signature })
    }

    /// Fails unless the current control key has made `signature` for `value`, as this release serializes it.
    pub fn restore_signature(&self, value: &impl Serialize, signature: Signature) -> Result<ValueSignature> {
        let (json, key) = (serde_json::to_string(value)?, self.get_current_keys().control_key);
        ensure!(
            signature.is_valid_control(&key.0, ControlStatement::Value, json.as_bytes()),
            "the value differs from the one that control key {} has signed",
            key.get_fingerprint()
        );
        Ok(ValueSignature { json, signature })
    }

    pub fn sign_layout(&self, layout: &mut Layout) -> Result<()> {
        layout.signature = None;
        layout.signature = Some(self.sign_value(layout)?);
        Ok(())
    }

    /// Checks a layout that a host has sent.
    pub fn verify_layout(&self, layout: &Layout) -> Result<()> {
        self.get_chain().verify_layout(layout)
    }
}

impl KeyChain {
    /// Accepts a value that the current control key has signed, or that a rotation has endorsed.
    /// A retired key's signature proves nothing, because the key may be what the rotation was for.
    pub fn verify_value<T: Serialize + DeserializeOwned>(
        &self,
        value: &T,
        signature: Option<&ValueSignature>,
    ) -> Result<()> {
        let current = self.get_current();
        let is_signed = signature.is_some_and(|ValueSignature { json, signature }| {
            signature.is_valid_control(&current.control_key.0, ControlStatement::Value, json.as_bytes())
        });
        let digest = compute_value_digest(value, signature)?;
        ensure!(
            is_signed || self.key_sets().iter().any(|key_set| key_set.endorsed_digests.contains(&digest)),
            "it is not signed by control key {}",
            current.control_key.get_fingerprint()
        );
        check_signed_copy(value, signature)
    }

    pub fn verify_layout(&self, layout: &Layout) -> Result<()> {
        self.verify_value(&Layout { signature: None, ..layout.clone() }, layout.signature.as_ref())
            .with_context(|| format!("layout generation {} is refused", layout.generation))
    }
}

fn check_signed_copy<T: Serialize + DeserializeOwned>(
    value: &T,
    signature: Option<&ValueSignature>,
) -> Result<()> {
    let Some(signature) = signature else { return Ok(()) };
    let signed_value: T = signature.parse_copy()?;
    ensure!(
        serde_json::to_value(signed_value)? == serde_json::to_value(value)?,
        "it differs from the value that was signed"
    );
    Ok(())
}

fn compute_value_digest(value: &impl Serialize, signature: Option<&ValueSignature>) -> Result<Digest> {
    Ok(match signature {
        Some(signature) => Digest::compute(signature.json.as_bytes()),
        None => Digest::compute(&serde_json::to_vec(value)?),
    })
}

impl Layout {
    /// Fails if the layout has a signature, and differs from the copy in it.
    pub(crate) fn check_signed_copy(&self) -> Result<()> {
        check_signed_copy(&Self { signature: None, ..self.clone() }, self.signature.as_ref())
    }

    /// Returns the digests that a rotation endorses: a host may still store a copy from release 0.1.0,
    /// which has no signature.
    pub(crate) fn compute_digests(&self) -> Result<Vec<Digest>> {
        let unsigned = Self { signature: None, ..self.clone() };
        let signatures = [self.signature.as_ref(), None];
        let mut digests: Vec<_> = signatures
            .into_iter()
            .map(|signature| compute_value_digest(&unsigned, signature))
            .collect::<Result<_>>()?;
        digests.dedup();
        Ok(digests)
    }
}
