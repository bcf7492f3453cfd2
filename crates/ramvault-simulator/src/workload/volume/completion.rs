//! Checks each result that the volume gives a caller.

use std::time::Duration;

use ramvault_protocol::Plaintext;
use ramvault_protocol::volume::{
    Completion, Outcome, SectorWrite, UnavailableCause, VolumeError, VolumeVersion,
};

use super::history::Wallet;
use super::signer::{Request, Start};
use super::{MAX_RETRY_INTERVAL, Redundancy, VolumeWorkload, get_balance};
use crate::Cluster;

/// Reads the sector and the version from a stored header, independently of the volume's own decoder.
pub(super) fn parse_header(plaintext: &Plaintext) -> (u64, VolumeVersion) {
    let header = u128::from_le_bytes(plaintext.header);
    let counter = (header >> 64) as u64 & (u64::MAX >> 1);
    ((header as u32).into(), VolumeVersion { epoch: (header >> 32) as u32, counter })
}

/// A delayed message is a fault until it arrives. Only a `Prefill` then has an effect for seconds.
fn waits_for_stale_hold(cluster: &Cluster, request: Request) -> bool {
    // The hold's 3 s, and the writer's longest retry interval.
    const MAX_DELAY: Duration = Duration::from_secs(4);
    matches!(request, Request::WaitErased { .. })
        && cluster.stale_prefill_time.is_some_and(|time| cluster.get_time() < time + MAX_DELAY)
}

impl VolumeWorkload {
    pub(super) fn handle_completion(
        &mut self,
        cluster: &mut Cluster,
        index: usize,
        completion: Completion<(Request, Start)>,
    ) {
        let Completion { context: (request, start), result } = completion;
        let signer = &mut self.signers[index];
        cluster.trace(format_args!("signer {:?} completes {request:?}: {result:?}", signer.writers[0]));
        if let Request::Backup(request) = request {
            return self.handle_backup_result(cluster, index, request, &start, result);
        }
        if let Request::BeginUpdate { update_index } = request {
            let position = signer.updates.iter().position(|update| update.update_index == update_index);
            let position = position.expect("an update's input arrives once");
            match result {
                Ok(Outcome::UpdateReady(value)) => signer.updates[position].value = Some(value),
                Ok(Outcome::UpdateManyReady(values)) => {
                    let update = &mut signer.updates[position];
                    (update.value, update.many_values) = (Some(values[0].clone()), values);
                }
                Err(VolumeError::Corrupt(_)) => {
                    let update = signer.updates.remove(position);
                    let sectors = [&[update.sector], &update.many_sectors[..]].concat();
                    self.check_corrupt_result(cluster, index, &sectors, &start.floors);
                }
                _ => drop(signer.updates.remove(position)),
            }
            return self.finish_updates(cluster, index, 0.7);
        }
        let is_answer = matches!(result, Ok(_) | Err(VolumeError::Conflict { .. }));
        assert!(
            !is_answer || signer.epoch >= Some(start.owner_epoch),
            "fencing: epoch {:?} got {result:?} for an operation that began after epoch {} attached",
            signer.epoch,
            start.owner_epoch
        );
        let has_timed_out =
            matches!(result, Err(VolumeError::Unavailable(_) | VolumeError::OutcomeUnknown(_)));
        // A signer refuses at once until its next retry shows that an array has regained its read quorum.
        let has_exceeded_limit = |name| {
            (0..cluster.get_array_count())
                .any(|array| self.layout.get_array_name(array) == name && cluster.has_exceeded_limit(array))
        };
        let is_before_retry = matches!(result, Err(VolumeError::Unavailable(UnavailableCause::Array { array, .. })) if has_exceeded_limit(array))
            && self.final_start_time.is_some_and(|time| cluster.get_time() <= time + MAX_RETRY_INTERVAL);
        assert!(
            self.may_time_out || !has_timed_out || is_before_retry || waits_for_stale_hold(cluster, request),
            "progress: without faults, {request:?} got {result:?}"
        );
        // A dead member could have the shards that a lost sector lacks, so its read may time out.
        let is_skipped = self.redundancy == Redundancy::Degraded
            && result.is_err()
            && matches!(request, Request::Read { sector } | Request::ReadDuringPause { sector }
                if self.may_have_lost(cluster, index, &[sector], &start.floors));
        if is_skipped && let Request::Read { sector } | Request::ReadDuringPause { sector } = request {
            self.skipped_sectors.insert(sector);
        }
        let step_count = u64::from(result.is_ok() || is_skipped);
        if let Request::ReadDuringPause { sector } = request {
            self.next_pause_sector = self.next_pause_sector.max(sector + step_count);
            self.coverage.add("reads_during_pauses", result.is_ok().into());
        } else if self.pending_rewrite.take_if(|_| result.is_ok()).is_none() {
            self.final_step = self.final_step.map(|step| step + step_count);
        }
        for (sector, value) in start.kept_values.into_iter().filter(|_| result.is_ok()) {
            self.history.observe_read(sector, value.version, Some(value.content), &start.floors);
            self.coverage.add("kept_inputs", 1);
        }
        match (request, result) {
            (Request::KeepAll, Ok(Outcome::Unchanged)) => {}
            (Request::Read { sector } | Request::ReadDuringPause { sector }, Ok(Outcome::Read(value))) => {
                self.known[sector as usize] = (value.version, get_balance(&value));
                self.history.observe_read(sector, value.version, Some(value.content), &start.floors);
                self.coverage.add("volume_reads", 1);
            }
            (Request::Write { write_index }, Ok(Outcome::Written(version))) => {
                let writes = self.history.get_writes(write_index).iter();
                self.signers[index].acknowledged_writes.extend(writes.map(|write| (write.sector, version)));
                self.handle_commit(cluster, write_index, version)
            }
            (Request::Write { .. }, Err(VolumeError::OutcomeUnknown(_))) => {
                self.coverage.add("unknown_outcomes", 1)
            }
            (Request::Write { write_index }, Err(error)) => {
                self.history.observe_refusal(write_index);
                if let VolumeError::Corrupt(_) = error {
                    let writes = self.history.get_writes(write_index).iter();
                    let conditional_writes = writes.filter(|write| write.expected_version.is_some());
                    let sectors = Vec::from_iter(conditional_writes.map(|write| write.sector));
                    self.check_corrupt_result(cluster, index, &sectors, &start.floors);
                }
                if let VolumeError::Conflict { sector, expected, actual } = error {
                    assert_ne!(
                        expected, actual,
                        "linearizability: sector {sector} conflicts with its own version"
                    );
                    self.history.observe_read(sector, actual, None, &start.floors);
                }
            }
            (Request::WaitErased { sector, version }, Ok(Outcome::Erased)) => {
                self.erased_below[sector as usize] = version.max(self.erased_below[sector as usize]);
                let erased_below = self.signers[index].backups.erased_below.entry(sector).or_default();
                *erased_below = version.max(*erased_below);
                self.check_erasure(cluster);
                self.coverage.add("erasures", 1);
            }
            (
                Request::Read { sector }
                | Request::ReadDuringPause { sector }
                | Request::WaitErased { sector, .. },
                Err(VolumeError::Corrupt(_)),
            ) => {
                self.check_corrupt_result(cluster, index, &[sector], &start.floors);
                if self.final_step.is_some() && !is_skipped {
                    self.schedule_rewrite(cluster, sector);
                }
            }
            (_, Err(_)) => {}
            (_, Ok(outcome)) => panic!("{request:?} completed with {outcome:?}"),
        }
    }

    fn handle_commit(&mut self, cluster: &Cluster, write_index: usize, version: VolumeVersion) {
        self.history.observe_commit(write_index, version);
        for SectorWrite { sector, body, .. } in self.history.get_writes(write_index) {
            let balance = body.as_ref().map_or(0, |body| Wallet::decode(body).balance);
            self.known[*sector as usize] = (version, balance);
            if body.is_none() {
                let location = self.layout.locate_sector(*sector).expect("the sector is in range");
                let home_value = cluster.get_oracle(location.home).get_newest_plaintext(location.index);
                let home_version = home_value.map(|plaintext| parse_header(plaintext).1);
                assert!(
                    home_version >= Some(version),
                    "erasure: discard {version} of sector {sector} is not at its home"
                );
            }
        }
        let is_transfer =
            matches!(self.history.get_writes(write_index), [first, _] if first.sector < self.account_count);
        self.coverage.add(if is_transfer { "transfers" } else { "volume_writes" }, 1);
    }

    pub(super) fn check_erasure(&self, cluster: &Cluster) {
        for array in 0..cluster.get_array_count() {
            for (sector, version) in cluster.get_oracle(array).iter_held_plaintexts().map(parse_header) {
                let limit = self.erased_below[sector as usize];
                assert!(
                    version >= limit,
                    "erasure: array {array} holds version {version} of sector {sector}, erased below {limit}"
                );
            }
        }
    }
}
