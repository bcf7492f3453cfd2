//! Where to dial a volume's members.

use ramvault_transport::Address;
use serde::{Deserialize, Serialize};

use crate::{ArrayName, Credential, Error};

/// The address of each slot of each array.
///
/// These are untrusted hints: a wrong address costs availability, never a wrong answer. Members
/// tell the signer where their peers are, so some entries may be out of date.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    /// By slot.
    pub cache: Vec<Address>,
    /// By home array, then by slot.
    pub homes: Vec<Vec<Address>>,
}

impl Addresses {
    /// Returns the homes, then the cache array, like [`Credential::iter_arrays`].
    pub(crate) fn iter_arrays(&self) -> impl Iterator<Item = &Vec<Address>> {
        self.homes.iter().chain([&self.cache])
    }

    /// Checks that there is one address for each slot of `credential`'s volume.
    pub(crate) fn validate(&self, credential: &Credential) -> Result<(), Error> {
        let check_count = |subject: &str, expected: usize, actual: usize| match actual == expected {
            true => Ok(()),
            false => Err(Error::InvalidConfiguration(format!(
                "addresses list {actual} {subject}, and the credential has {expected}"
            ))),
        };
        check_count("home arrays", credential.homes().len(), self.homes.len())?;
        for (array, (genesis, addresses)) in credential.iter_arrays().zip(self.iter_arrays()).enumerate() {
            let name = if array < self.homes.len() { ArrayName::Home(array) } else { ArrayName::Cache };
            check_count(&format!("slots of {name}"), genesis.geometry.slot_count(), addresses.len())?;
        }
        Ok(())
    }
}
