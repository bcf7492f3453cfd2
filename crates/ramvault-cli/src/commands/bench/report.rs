//! The output of `bench`.

use std::fmt;

use indicatif::HumanCount;
use ramvault_harness::history::HistoryReport;
use ramvault_harness::load::LoadReport;

use super::backup::BackupSummary;
use super::migration::MigrationSummary;

#[derive(serde::Serialize)]
pub struct BenchReport {
    /// The sum of the next two.
    pub cpu_cores: f64,
    /// This process, including the load generator.
    pub signer_cpu_cores: f64,
    /// All enclaves and their supervisors.
    pub enclave_cpu_cores: f64,
    /// Absent if sector 0 was not yet filled.
    pub attach_to_first_commit_ms: Option<f64>,
    /// From `--fault` to full redundancy. Absent if the run ended first.
    pub recovery_s: Option<f64>,
    /// The result of `--migrate-to`.
    pub migration: Option<MigrationSummary>,
    /// The result of `--backup-recipient` or `--scan`.
    pub backup: Option<BackupSummary>,
    pub verified_sector_count: u64,
    /// The sum of all balances after `--op transfer`, which must be 0.
    pub balance_sum: Option<i64>,
    /// The check of the file of `--history`.
    pub history: Option<HistoryReport>,
    /// The options of `bench` and `up` that a program with default settings does not have.
    pub tuning: Vec<&'static str>,
    #[serde(flatten)]
    pub load: LoadReport,
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let load = &self.load;
        let [rate, count, p50, p99, p999, max, gap] = [
            load.operations_per_s.round() as u64,
            load.operation_count,
            load.p50_us,
            load.p99_us,
            load.p999_us,
            load.max_us,
            load.max_gap_us,
        ]
        .map(HumanCount);
        writeln!(formatter, "throughput     {rate}/s ({count} operations in {:.1} s)", load.duration_s)?;
        writeln!(formatter, "latency        p50 {p50} us, p99 {p99} us, p99.9 {p999} us, max {max} us")?;
        writeln!(formatter, "worst second   p99 {} us", HumanCount(load.worst_second_p99_us))?;
        writeln!(formatter, "longest gap    {gap} us")?;
        let kinds = load.error_counts_by_kind.iter().map(|(kind, count)| format!(" ({kind}: {count})"));
        writeln!(formatter, "errors         {}{}", load.error_count, kinds.collect::<String>())?;
        writeln!(formatter, "wrong answers  {}", load.mismatch_count)?;
        let Self { cpu_cores, signer_cpu_cores: signer, enclave_cpu_cores: enclaves, .. } = self;
        writeln!(
            formatter,
            "CPU            {cpu_cores:.1} cores (signer {signer:.1}, enclaves {enclaves:.1})"
        )?;
        let [bytes, packet_rate] =
            [load.sent_bytes_per_operation, load.sent_packets_per_s].map(|value| HumanCount(value as u64));
        let packets = load.sent_packets_per_operation;
        writeln!(
            formatter,
            "sent           {bytes} bytes and {packets:.2} packets per operation, {packet_rate} packets/s"
        )?;
        let tuning = if self.tuning.is_empty() { "none".to_owned() } else { self.tuning.join(", ") };
        writeln!(formatter, "tuning         {tuning}")?;
        if let Some(milliseconds) = self.attach_to_first_commit_ms {
            writeln!(formatter, "first commit   {milliseconds:.0} ms after the start of attach")?;
        }
        if let Some(seconds) = self.recovery_s {
            writeln!(formatter, "recovery       full redundancy {seconds:.1} s after the fault")?;
        }
        if let Some(MigrationSummary { start_s, end_s, cutover_ms, copied_sector_count, .. }) = self.migration
        {
            let (count, seconds) = (HumanCount(copied_sector_count), end_s - start_s);
            writeln!(
                formatter,
                "migration      {count} sectors in {seconds:.1} s, cutover {cutover_ms:.0} ms"
            )?;
        }
        if let Some(BackupSummary { start_s, full_end_s, backup_count, written_bytes, max_age_s }) =
            self.backup
        {
            if let Some(end_s) = full_end_s {
                writeln!(formatter, "full scan      {:.1} s", end_s - start_s)?;
            }
            if backup_count > 0 {
                let size = indicatif::HumanBytes(written_bytes);
                writeln!(
                    formatter,
                    "backups        {backup_count} with {size}, at most {max_age_s:.1} s old"
                )?;
            }
        }
        if let Some(sum) = self.balance_sum {
            writeln!(formatter, "balance sum    {sum}")?;
        }
        if let Some(HistoryReport { violation_count, operation_count, signer_count, .. }) = self.history {
            let count = HumanCount(operation_count);
            writeln!(
                formatter,
                "history        {violation_count} violations in {count} operations of {signer_count} signers"
            )?;
        }
        if self.verified_sector_count > 0 {
            writeln!(formatter, "verified       {} sectors", HumanCount(self.verified_sector_count))?;
        }
        Ok(())
    }
}
