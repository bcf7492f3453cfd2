//! One `age` file of a backup. Parts are independent, so that several cores encrypt and decrypt them.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::path::Path;

use aws_lc_rs::digest::{Context, SHA256};
use ramvault_codec::{SecretBytes, compute_digest};

use crate::keys::abbreviate_key;
use crate::record::MAX_RECORD_BYTES;
use crate::{AsRecord, Backup, BackupError, Defect, Identities, PartSummary, Recipients, Record};

/// A part ends with the record that reaches this size. A reader holds a whole part, because it may use none of it
/// before it has checked the hash: anybody can encrypt to a recipient.
pub(crate) const PART_BYTES: usize = 16 << 20;
/// Leaves room for the tags, and for a header with the most recipients.
pub(crate) const MAX_PART_FILE_BYTES: u64 = (PART_BYTES + MAX_RECORD_BYTES + (1 << 20)) as u64;
/// Several times the stack that the cipher uses.
const WIPED_STACK_BYTES: usize = 64 << 10;

pub(crate) fn get_part_name(index: usize) -> String {
    format!("part-{index:06}.age")
}

struct HashingFile {
    file: File,
    context: Context,
    bytes: u64,
}

impl Write for HashingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written_bytes = self.file.write(bytes)?;
        self.context.update(&bytes[..written_bytes]);
        self.bytes += written_bytes as u64;
        Ok(written_bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Durably writes a new file. The only copy of the plaintext is `age`'s chunk, which it wipes.
pub(crate) fn write_part(
    path: &Path,
    records: Vec<impl AsRecord>,
    recipients: &Recipients,
) -> io::Result<PartSummary> {
    let file = HashingFile { file: File::create_new(path)?, context: Context::new(&SHA256), bytes: 0 };
    let result = encrypt_records(file, records, recipients);
    zeroize::zeroize_stack::<WIPED_STACK_BYTES>();
    let HashingFile { file, context, bytes } = result?;
    file.sync_all()?;
    Ok(PartSummary { bytes, digest: context.finish().as_ref().try_into().expect("SHA-256 has 32 bytes") })
}

/// Not inlined, so that its stack frame is among those that the caller wipes.
#[inline(never)]
fn encrypt_records(
    file: HashingFile,
    records: Vec<impl AsRecord>,
    recipients: &Recipients,
) -> io::Result<HashingFile> {
    // `age` writes its header in small pieces. Its chunks bypass the buffer.
    let mut stream = recipients.encrypt_stream(BufWriter::new(file))?;
    records.into_iter().try_for_each(|record| record.as_record().encode(&mut stream))?;
    Ok(stream.finish()?.into_inner()?)
}

/// The plaintext of a part, whose records are valid. It is wiped on drop.
pub struct Part(SecretBytes);

impl Part {
    /// Checks that `plaintext` consists of records whose sectors are below `capacity`.
    pub fn parse(plaintext: SecretBytes, capacity: u64) -> Result<Self, Defect> {
        let mut input = &plaintext[..];
        while !input.is_empty() {
            let sector = Record::decode(&mut input)?.sector;
            if u64::from(sector) >= capacity {
                return Err(Defect::Malformed(format!("it has sector {sector}, expected below {capacity}")));
            }
        }
        Ok(Self(plaintext))
    }

    /// Returns the records in their stored order.
    pub fn iter_records(&self) -> impl Iterator<Item = Record<'_>> {
        let mut input = &self.0[..];
        std::iter::from_fn(move || Record::decode(&mut input).ok())
    }
}

impl Backup {
    /// Reads a part into `ciphertext`, and checks it against the manifest.
    pub(crate) fn read_ciphertext(&self, index: usize, ciphertext: &mut Vec<u8>) -> Result<(), BackupError> {
        let (path, summary) = (self.check_part_size(index)?, self.manifest.parts[index]);
        ciphertext.clear();
        File::open(&path)
            .and_then(|file| file.take(summary.bytes).read_to_end(ciphertext))
            .map_err(BackupError::from_io(&path))?;
        match compute_digest(ciphertext) == summary.digest {
            true => Ok(()),
            false => Err(self.refuse_part(index, Defect::WrongDigest)),
        }
    }

    /// Verifies and decrypts a part. `ciphertext` is a buffer.
    pub(crate) fn read_part(
        &self,
        index: usize,
        identities: &Identities,
        ciphertext: &mut Vec<u8>,
    ) -> Result<Part, BackupError> {
        self.read_ciphertext(index, ciphertext)?;
        let result = decrypt_bytes(ciphertext, identities);
        zeroize::zeroize_stack::<WIPED_STACK_BYTES>();
        (result.map_err(|error| Defect::Malformed(error.to_string())))
            .and_then(|plaintext| Part::parse(plaintext, self.manifest.capacity))
            .map_err(|defect| self.refuse_part(index, defect))
    }

    /// Fails unless one of `identities` belongs to a recipient.
    pub(crate) fn check_identities(&self, identities: &Identities) -> Result<(), BackupError> {
        let recipients = &self.manifest.recipients;
        match identities.list_public_keys().iter().any(|key| recipients.contains(key)) {
            true => Ok(()),
            false => Err(BackupError::WrongIdentity {
                path: self.path.clone(),
                recipients: recipients.iter().map(|key| abbreviate_key(key)).collect(),
            }),
        }
    }
}

#[inline(never)]
fn decrypt_bytes(ciphertext: &[u8], identities: &Identities) -> Result<SecretBytes, age::DecryptError> {
    // The plaintext is shorter than the ciphertext, so the buffer never fills.
    let (mut stream, mut plaintext) =
        (identities.decrypt_stream(ciphertext)?, SecretBytes::zeroed(ciphertext.len()));
    let mut length = 0;
    while let read_bytes @ 1.. = stream.read(&mut plaintext[length..])? {
        length += read_bytes;
    }
    plaintext.truncate(length);
    Ok(plaintext)
}
