//! Lets a command that changes a few arrays poll only their hosts.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use parking_lot::Mutex;

use crate::control::HostReport;

#[derive(Default)]
pub(crate) struct ReportCache {
    /// By host, its last report, if that shows nothing for which a command could wait.
    reports: BTreeMap<String, HostReport>,
    /// While it is set, only these hosts and those without a report are asked.
    pub scope: Option<BTreeSet<String>>,
}

impl ReportCache {
    /// `request_report` runs without the lock.
    pub fn get_report(
        cache: &Mutex<Self>,
        host: &str,
        request_report: impl FnOnce() -> Result<HostReport>,
    ) -> Result<HostReport> {
        let mut guard = cache.lock();
        if guard.scope.as_ref().is_some_and(|scope| !scope.contains(host))
            && let Some(report) = guard.reports.get(host)
        {
            return Ok(report.clone());
        }
        guard.reports.remove(host);
        drop(guard);
        let report = request_report()?;
        if report.unreachable_addresses.is_empty()
            && report.slots.iter().all(|slot| slot.is_healthy() && slot.pending_leave.is_none())
        {
            cache.lock().reports.insert(host.to_owned(), HostReport { newer_layout: None, ..report.clone() });
        }
        Ok(report)
    }
}
