//! Updates of several sectors: transfers between accounts, with other sectors written, discarded or kept.

use std::time::Duration;

use ramvault_protocol::volume::UpdateDecision;

use super::signer::{OpenUpdate, Request};
use super::{VolumeWorkload, get_balance};
use crate::Cluster;

impl VolumeWorkload {
    pub(super) fn begin_update_many(&mut self, cluster: &mut Cluster, index: usize) {
        let count = self.random.draw_in_range(1..=3);
        let sectors = self.draw_sectors(0..self.layout.capacity(), count);
        let (start, update_index) = (self.record_start(cluster), self.update_count);
        self.update_count += 1;
        let timeout =
            self.random.draw_bool(0.2).then(|| self.random.draw_logarithmic_duration(Duration::from_secs(1)));
        let signer = &mut self.signers[index];
        let (now, create_context) =
            (signer.get_time(cluster), |_| (Request::BeginUpdate { update_index }, start.clone()));
        if let Ok(id) = signer.volume.begin_update_many(now, &sectors, create_context) {
            signer.volume.set_deadline(id, timeout.map(|timeout| now + timeout));
            let (sector, many_values) = (sectors[0], Vec::new());
            signer.updates.push(OpenUpdate {
                update_index,
                id,
                sector,
                start,
                value: None,
                many_sectors: sectors,
                many_values,
            });
        }
    }

    pub(super) fn finish_update_many(&mut self, cluster: &mut Cluster, index: usize, update: OpenUpdate) {
        let OpenUpdate { id, mut start, many_sectors: sectors, many_values: values, .. } = update;
        let is_transfer = sectors.iter().filter(|&&sector| sector < self.account_count).count() >= 2
            && self.random.draw_bool(0.8);
        let amount = 1 + self.random.draw_index(1000) as i64;
        let mut changes = [-amount, amount].into_iter().filter(|_| is_transfer);
        let (mut writes, mut decisions) = (Vec::new(), Vec::new());
        for (sector, value) in sectors.into_iter().zip(values) {
            let new_balance = match sector < self.account_count {
                true => changes.next().map(|change| Some(get_balance(&value) + change)),
                false => self.random.choose(&[None, None, Some(None), Some(Some(0)), Some(Some(0))]),
            };
            let Some(balance) = new_balance else {
                start.kept_values.push((sector, value));
                decisions.push(UpdateDecision::Keep);
                continue;
            };
            let write = self.create_write(sector, balance, Some(value.version));
            decisions.push(write.body.clone().map_or(UpdateDecision::Discard, UpdateDecision::Write));
            writes.push(write);
        }
        let request = if writes.is_empty() {
            Request::KeepAll
        } else {
            let write_index = self.history.get_next_write_index();
            self.history.begin_write(writes, start.floors.clone());
            self.history.set_kept_values(write_index, start.kept_values.clone());
            Request::Write { write_index }
        };
        let signer = &mut self.signers[index];
        cluster.trace(format_args!("signer {:?} decides {decisions:?}: {request:?}", signer.writers[0]));
        signer.volume.finish_update_many(signer.get_time(cluster), id, decisions, (request, start));
    }
}
