//! Answers a new owner's scan of the labels (`journal/takeover.md`).

use ramvault_codec::{SecretBytes, compute_digest};

use crate::member::Member;
use crate::message::{Body, LabelScan, MAX_SCAN_SECTORS};
use crate::shard_batch::NO_HEADER;
use crate::{Destination, NodeKey, SectorIndex};

impl Member {
    /// The conditions are those of a read, because the reply counts as this member's answer for every sector.
    pub(in crate::member) fn handle_label_scan(&mut self, owner_key: NodeKey, scan: LabelScan) {
        self.replication.writer.last_message_time = self.now;
        if scan.sectors.len() > MAX_SCAN_SECTORS {
            return self.counters.refused_messages += 1;
        }
        self.raise_commit(scan.position);
        if !self.is_voter() || self.is_sealed() || self.sequence.last() < scan.position {
            self.replication.writer.is_ack_pending = true;
            return;
        }
        let versions = self.storage.labels().encode_written_versions(scan.sectors.clone());
        let digest = versions.as_deref().map(compute_digest);
        let mut labels = SecretBytes::default();
        if let Some(versions) = versions.filter(|_| scan.needs_headers) {
            labels = SecretBytes::with_capacity(versions.len() + scan.sectors.len() * NO_HEADER.len());
            // A sector without a value has no header to send.
            for (sector, version) in scan.sectors.map(SectorIndex).zip(versions.as_chunks::<8>().0) {
                labels.extend_from_slice(version);
                if *version != [0; 8] {
                    labels.extend_from_slice(self.storage.get_header(sector).unwrap_or(&NO_HEADER));
                }
            }
        }
        let (request_id, progress) = (scan.request_id, self.get_progress());
        self.send(
            Destination::Node(owner_key),
            Body::LabelScanReply { request_id, progress, digest, labels },
        );
    }
}
