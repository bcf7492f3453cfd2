//! The result of a run, as data and as text.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::LoadSummary;
use crate::history::Violation;
use crate::proxy::ProxyCounters;

#[derive(Clone, Debug, Serialize)]
pub struct FaultRecord {
    /// Its name on the command line.
    pub kind: String,
    pub array: Option<usize>,
    pub start_s: f64,
    /// When the fault was lifted and its arrays were healthy.
    pub end_s: f64,
    pub description: String,
}

#[derive(Clone, Copy, Debug)]
pub struct RedundancySample {
    pub time: Duration,
    /// The fewest reachable voters of any array.
    pub min_voter_count: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct ChaosReport {
    pub seed: u64,
    pub rate: u64,
    pub seconds: f64,
    pub enclave_count: usize,
    pub sector_count: u64,
    /// The sectors that the final signer read back.
    pub verified_sector_count: u64,
    #[serde(flatten)]
    pub load: LoadSummary,
    pub proxy: Option<ProxyCounters>,
    pub violation_count: u64,
    pub violations: Vec<Violation>,
    pub faults: Vec<FaultRecord>,
    #[serde(skip)]
    pub redundancy: Vec<RedundancySample>,
}

impl fmt::Display for ChaosReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, rate, seconds, enclave_count, sector_count, load, .. } = self;
        let [p50, p99, p999, max] =
            [load.p50_us, load.p99_us, load.p999_us, load.max_us].map(|us| us as f64 / 1e3);
        let refusals = load.refused_counts.iter().map(|(refusal, count)| format!(", {count} {refusal:?}"));
        writeln!(
            formatter,
            "run         seed {seed}, {rate} updates/s for {seconds:.0} s, {enclave_count} enclaves, \
             {sector_count} sectors, {} faults injected",
            self.faults.len()
        )?;
        writeln!(
            formatter,
            "operations  {} succeeded, {} unknown, {} not sent{}",
            load.succeeded_count,
            load.unknown_count,
            load.unsent_count,
            refusals.collect::<String>().to_lowercase()
        )?;
        writeln!(
            formatter,
            "updates     {} failed; {} succeeded, with p50 {p50:.1} ms, p99 {p99:.1} ms, p99.9 {p999:.1} ms, \
             max {max:.1} ms",
            load.failed_update_count, load.succeeded_update_count
        )?;
        if let Some(proxy) = &self.proxy {
            writeln!(
                formatter,
                "proxy       {} connections, {} frames: {} dropped, {} delayed, {} replayed, {} reordered, {} tampered",
                proxy.connection_count,
                proxy.frame_count,
                proxy.dropped_count,
                proxy.delayed_count,
                proxy.replayed_count,
                proxy.reordered_count,
                proxy.tampered_count
            )?;
        }
        writeln!(formatter, "final read  {} sectors", self.verified_sector_count)?;
        for violation in &self.violations {
            let location = violation.sector.map(|sector| format!(" in sector {sector}")).unwrap_or_default();
            writeln!(formatter, "violation   {:?}{location}: {}", violation.kind, violation.description)?;
        }
        write!(formatter, "result      {}", self.describe_result())
    }
}

impl ChaosReport {
    pub(super) fn describe_result(&self) -> String {
        match self.violation_count {
            0 => "passed: no stale, torn, lost or corrupt answer, and no double spend".to_owned(),
            count => format!("FAILED: violation_count is {count}"),
        }
    }
}
