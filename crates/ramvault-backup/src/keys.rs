//! The `age` keys of backups: recipients, which are public, and identities, which stay offline.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use age::secrecy::ExposeSecret;
use age::stream::{StreamReader, StreamWriter};
use ramvault_codec::SecretBytes;

use crate::BackupError;

const MAX_KEY_FILE_BYTES: usize = 256 << 10;
const MAX_RECIPIENT_COUNT: usize = 32;
const IDENTITY_PREFIX: &str = "AGE-SECRET-KEY-";
const RECIPIENT_PREFIX: &str = "age1";

/// The public keys to which backups are encrypted. The identity of any one of them decrypts a backup.
#[derive(Clone)]
pub struct Recipients(BTreeMap<String, Arc<dyn age::Recipient + Send + Sync>>);

impl Recipients {
    /// Each of `arguments` is a key that starts with `age1`, or else the path of a file with one key per line.
    pub fn load(arguments: &[impl AsRef<str>]) -> Result<Self, BackupError> {
        let mut recipients = Self(BTreeMap::new());
        for argument in arguments.iter().map(|argument| argument.as_ref().trim()) {
            let has_prefix = |prefix: &str| argument.to_lowercase().starts_with(&prefix.to_lowercase());
            if has_prefix(IDENTITY_PREFIX) || (has_prefix(RECIPIENT_PREFIX) && !Path::new(argument).exists())
            {
                recipients.add_key(argument, "the recipient")?;
                continue;
            }
            let text = read_key_file(Path::new(argument)).map_err(|error| {
                BackupError::InvalidKey(format!("a recipient is a key (age1...) or a file of keys: {error}"))
            })?;
            for (line_number, key) in list_keys(&text, Path::new(argument))? {
                recipients.add_key(key, &format!("line {line_number} of {argument}"))?;
            }
        }
        if !(1..=MAX_RECIPIENT_COUNT).contains(&recipients.0.len()) {
            let count = recipients.0.len();
            return Err(BackupError::InvalidKey(format!(
                "there are {count} recipients, expected 1 to {MAX_RECIPIENT_COUNT}"
            )));
        }
        // `age` refuses some combinations, such as a post-quantum recipient with a classic one.
        recipients.encrypt_stream(io::sink()).map_err(|error| BackupError::InvalidKey(error.to_string()))?;
        Ok(recipients)
    }

    /// An error never quotes `key`, which may be a secret.
    #[allow(deprecated, reason = "`age-keygen` creates classic keys by default")]
    fn add_key(&mut self, key: &str, location: &str) -> Result<(), BackupError> {
        let recipient: Arc<dyn age::Recipient + Send + Sync> = match (
            key.parse::<age::x25519::Recipient>(),
            key.parse::<age::pq::Recipient>(),
        ) {
            (Ok(recipient), _) => Arc::new(recipient),
            (_, Ok(recipient)) => Arc::new(recipient),
            _ if key.to_uppercase().starts_with(IDENTITY_PREFIX) => {
                return Err(BackupError::InvalidKey(format!(
                    "{location} is a secret identity, which must stay offline; expected its public key (age1...)"
                )));
            }
            (Err(cause), _) => {
                return Err(BackupError::InvalidKey(format!(
                    "{location} is not an age public key ({cause}); `ramvault backup-key FILE` creates one"
                )));
            }
        };
        self.0.insert(key.to_lowercase(), recipient);
        Ok(())
    }

    /// Returns the keys, sorted.
    pub fn list_keys(&self) -> Vec<String> {
        self.0.keys().cloned().collect()
    }

    pub(crate) fn encrypt_stream<W: Write>(&self, output: W) -> io::Result<StreamWriter<W>> {
        let recipients = self.0.values().map(|recipient| &**recipient as &dyn age::Recipient);
        age::Encryptor::with_recipients(recipients).map_err(io::Error::other)?.wrap_output(output)
    }
}

impl fmt::Debug for Recipients {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.0.keys().map(|key| abbreviate_key(key))).finish()
    }
}

/// The secret keys that decrypt backups. They are wiped on drop.
pub struct Identities {
    identities: Vec<Box<dyn age::Identity + Send + Sync>>,
    public_keys: Vec<String>,
}

impl Identities {
    /// Reads files with one identity per line, as `age-keygen` writes them. A file may be a pipe.
    ///
    /// It disables core dumps. Call `ramvault::require_memory_protection` first, which also rules out swap.
    pub fn load(paths: &[impl AsRef<Path>]) -> Result<Self, BackupError> {
        disable_core_dumps()?;
        let (mut identities, mut public_keys) =
            (Vec::<Box<dyn age::Identity + Send + Sync>>::new(), Vec::new());
        for path in paths.iter().map(AsRef::as_ref) {
            if path.to_string_lossy().starts_with(IDENTITY_PREFIX) {
                return Err(BackupError::InvalidKey(
                    "the argument is an identity, expected the path of its file".into(),
                ));
            }
            for (line_number, key) in list_keys(&read_key_file(path)?, path)? {
                if let Ok(identity) = key.parse::<age::x25519::Identity>() {
                    public_keys.push(identity.to_public().to_string());
                    identities.push(Box::new(identity));
                } else if let Ok(identity) = key.parse::<age::pq::Identity>() {
                    public_keys.push(identity.to_public().to_string());
                    identities.push(Box::new(identity));
                } else {
                    let actual = if key.starts_with(RECIPIENT_PREFIX) { "a public key" } else { "not a key" };
                    return Err(BackupError::InvalidKey(format!(
                        "line {line_number} of {} is {actual}, expected an identity ({IDENTITY_PREFIX}...)",
                        path.display()
                    )));
                }
            }
        }
        Ok(Self { identities, public_keys })
    }

    /// Durably writes a new post-quantum identity to `path`, and its recipient to `recipient_path`, with mode 0600.
    /// It never replaces a file.
    pub fn generate(path: &Path, recipient_path: &Path) -> Result<(), BackupError> {
        disable_core_dumps()?;
        if let Some(existing_path) = [path, recipient_path].into_iter().find(|path| path.exists()) {
            return Err(BackupError::from_io(existing_path)(io::ErrorKind::AlreadyExists.into()));
        }
        let identity = age::pq::Identity::generate();
        let (secret, recipient) = (identity.to_string(), identity.to_public());
        // The identity first, so that no backup is encrypted to a key that does not exist.
        create_key_file(path, format_args!("# public key: {recipient}\n{}\n", secret.expose_secret()))?;
        create_key_file(recipient_path, format_args!("{recipient}\n"))
    }

    /// Returns the recipient of each identity.
    pub fn list_public_keys(&self) -> &[String] {
        &self.public_keys
    }

    pub(crate) fn decrypt_stream<'a>(
        &self,
        input: &'a [u8],
    ) -> Result<StreamReader<&'a [u8]>, age::DecryptError> {
        let identities = self.identities.iter().map(|identity| &**identity as &dyn age::Identity);
        age::Decryptor::new_buffered(input)?.decrypt(identities)
    }
}

fn disable_core_dumps() -> Result<(), BackupError> {
    ramvault_memory::disable_core_dumps()
        .map_err(|error| BackupError::System(format!("cannot disable core dumps: {error}")))
}

fn create_key_file(path: &Path, text: fmt::Arguments<'_>) -> Result<(), BackupError> {
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let write_file = || {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_fmt(text)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path)?;
        File::open(directory)?.sync_all()
    };
    write_file().map_err(BackupError::from_io(path))
}

/// Shortens a post-quantum key, which has 1,959 characters.
pub(crate) fn abbreviate_key(key: &str) -> String {
    const CLASSIC_KEY_LENGTH: usize = 62;
    match key.get(..CLASSIC_KEY_LENGTH) {
        Some(prefix) if prefix != key => format!("{prefix}..."),
        _ => key.to_owned(),
    }
}

fn read_key_file(path: &Path) -> Result<SecretBytes, BackupError> {
    let mut bytes = SecretBytes::zeroed(MAX_KEY_FILE_BYTES);
    let read_file = |mut buffer: &mut [u8]| io::copy(&mut File::open(path)?, &mut buffer);
    match read_file(&mut bytes) {
        Ok(length) => bytes.truncate(length as usize),
        Err(error) if error.kind() == io::ErrorKind::WriteZero => {
            return Err(BackupError::InvalidKey(format!(
                "{} exceeds {MAX_KEY_FILE_BYTES} bytes",
                path.display()
            )));
        }
        Err(error) => return Err(BackupError::from_io(path)(error)),
    }
    Ok(bytes)
}

/// Returns each key with its line number, without a byte order mark, comments and white space.
fn list_keys<'a>(bytes: &'a [u8], path: &Path) -> Result<Vec<(usize, &'a str)>, BackupError> {
    let create_error = |cause| BackupError::InvalidKey(format!("{} {cause}", path.display()));
    if bytes.starts_with(b"age-encryption.org/") || bytes.starts_with(b"-----BEGIN AGE") {
        return Err(create_error("is encrypted; pass <(age --decrypt FILE)"));
    }
    let text = str::from_utf8(bytes).map_err(|_| create_error("is not UTF-8 text"))?;
    let lines = text.trim_start_matches('\u{feff}').lines();
    let keys = lines.map(|line| line.split_once('#').map_or(line, |(key, _)| key).trim());
    let keys = Vec::from_iter((1..).zip(keys).filter(|(_, key)| !key.is_empty()));
    if keys.is_empty() { Err(create_error("has no key")) } else { Ok(keys) }
}
