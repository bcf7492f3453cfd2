//! Configures snow. X25519 comes from aws-lc, which is faster than snow's default and wipes its keys.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, Error};
use zeroize::Zeroizing;

use crate::keys::{BootKey, derive_x25519_pair};

const NOISE_PROTOCOL: &str = "Noise_IX_25519_AESGCM_SHA256";

pub(crate) fn create_builder<'a>(boot_key: &'a BootKey, prologue: &'a [u8]) -> Builder<'a> {
    let parameters = NOISE_PROTOCOL.parse().expect("NOISE_PROTOCOL is a valid protocol name");
    Builder::with_resolver(parameters, Box::new(Resolver))
        .local_private_key(&*boot_key.secret)
        .and_then(|builder| builder.prologue(prologue))
        .expect("each parameter is set once")
}

struct Resolver;

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }

    fn resolve_dh(&self, _choice: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::<KeyAgreement>::default())
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

#[derive(Default)]
struct KeyAgreement {
    secret: Zeroizing<[u8; 32]>,
    private_key: Option<PrivateKey>,
    public_key: [u8; 32],
}

impl KeyAgreement {
    fn derive_keys(&mut self) {
        let (private_key, public_key) = derive_x25519_pair(&self.secret);
        (self.private_key, self.public_key) = (Some(private_key), public_key);
    }
}

impl Dh for KeyAgreement {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, secret: &[u8]) {
        self.secret.copy_from_slice(secret);
        self.derive_keys();
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        random.try_fill_bytes(&mut *self.secret)?;
        self.derive_keys();
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public_key
    }

    fn privkey(&self) -> &[u8] {
        &*self.secret
    }

    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), Error> {
        // snow passes buffers sized for its largest curve.
        let public_key = UnparsedPublicKey::new(&X25519, public_key.get(..32).ok_or(Error::Dh)?);
        agree(self.private_key.as_ref().ok_or(Error::Dh)?, public_key, Error::Dh, |shared_secret| {
            output[..shared_secret.len()].copy_from_slice(shared_secret);
            Ok(())
        })
    }
}
