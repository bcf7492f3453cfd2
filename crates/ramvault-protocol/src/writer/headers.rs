//! Authenticates the headers in a read quorum's answers.

use ramvault_codec::{HeaderCipher, StripeId};

use crate::gather::Gather;
use crate::{Content, HeaderReport, StoredValue, Version};

/// Describes the newest write of the sector at `index`. Returns `None` while its version is unknown.
pub(super) fn resolve_header(cipher: &HeaderCipher, gather: &Gather, index: usize) -> Option<StoredValue> {
    let version = gather.find_newest_version(index)?;
    let iter_holders = || gather.iter_answers(index).filter(|(_, answer)| answer.version == version);
    if version == Version(0) {
        return Some(StoredValue::Unwritten);
    } else if iter_holders().any(|(_, answer)| answer.content == Content::Empty) {
        return Some(StoredValue::Discarded);
    }
    let id = StripeId { sector: gather.request.sectors[index].0, version: version.0 };
    let (encrypted, header) = iter_holders()
        .find_map(|(_, answer)| answer.header.zip(cipher.decrypt(id, *answer.header?).ok()))
        .unzip();
    let intact_replies = gather
        .iter_replies()
        .filter(|(_, shards)| shards.get_version(index) == Some(version) && shards.is_intact(index));
    Some(StoredValue::Header(HeaderReport {
        header,
        is_replicated: header.is_some() && iter_holders().all(|(_, answer)| answer.header == encrypted),
        has_enough_shards: intact_replies.count() >= gather.geometry().data_count(),
    }))
}

/// Returns the header of the newest write of the sector at `index`, if any answer has it.
pub(super) fn decrypt_header(cipher: &HeaderCipher, gather: &Gather, index: usize) -> Option<[u8; 16]> {
    let version = gather.find_newest_version(index)?;
    let id = StripeId { sector: gather.request.sectors[index].0, version: version.0 };
    // A discard has no header, and no other write's header authenticates for its version.
    let mut holders = gather.iter_answers(index).filter(|(_, answer)| answer.version == version);
    holders.find_map(|(_, answer)| cipher.decrypt(id, *answer.header?).ok())
}
