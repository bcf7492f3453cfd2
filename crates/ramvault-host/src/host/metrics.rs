//! The Prometheus endpoint. A host reports its own members, and their arrays as `status` would show them.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;

use super::service::Service;
use crate::{ArrayState, ArrayStatus, Layout, SlotStatus};

type Labels = Vec<(&'static str, String)>;
type MemberMetric = (&'static str, MetricType, &'static str, fn(&SlotStatus) -> f64);

type ArrayMetric = (&'static str, &'static str, fn(&ArrayStatus) -> f64);

const ARRAY_METRICS: [ArrayMetric; 7] = [
    ("array_voters", "Voters that reach each other", |array| array.count_voters() as f64),
    ("array_healthy_members", "Such voters without damaged sectors", |array| array.count_healthy() as f64),
    ("array_host_loss_tolerance", "Further hosts that it can lose, whichever they are", |array| {
        array.host_loss_tolerance as f64
    }),
    ("array_free_standbys", "Standbys that could take a slot", |array| array.count_free_standbys() as f64),
    ("array_occupied_standbys", "Standbys that have a slot", |array| array.count_occupied_standbys() as f64),
    ("array_recoverable", "1 if only a majority seal lets it serve again", |array| {
        (array.state == ArrayState::Recoverable).into()
    }),
    ("array_lost", "1 if the array can never serve again", |array| (array.state == ArrayState::Lost).into()),
];

const MEMBER_METRICS: [MemberMetric; 14] = [
    ("member_up", Gauge, "1 if the enclave answered its host", |slot| slot.has_answered().into()),
    ("member_voter", Gauge, "1 if it is a voter that its peers reach, without damaged sectors", |slot| {
        (slot.is_healthy() && !is_in_minority(slot)).into()
    }),
    ("member_isolated", Gauge, "1 if it is a voter that its peers cannot reach", |slot| {
        (!slot.disconnected_hosts.is_empty()
            || (slot.is_voter() && slot.has_answered() && is_in_minority(slot)))
        .into()
    }),
    ("member_slow", Gauge, "1 if it answers its peers much later than they answer each other", |slot| {
        slot.report.is_slow.into()
    }),
    ("member_refill_ratio", Gauge, "Refilled share of the table", |slot| slot.report.refill_progress),
    ("member_provisional_writes", Gauge, "Writes above commit", |slot| slot.report.provisional_count as f64),
    ("member_spare_shards", Gauge, "Spare shards held", |slot| slot.report.spare_count as f64),
    ("member_spare_shards_limit", Gauge, "Spare shards at which writes pause", |slot| {
        slot.report.spare_limit as f64
    }),
    ("member_damaged_sectors", Gauge, "Sectors that wait for repair", |slot| {
        slot.report.damaged_count as f64
    }),
    ("member_signer_connected", Gauge, "1 if the owner has a session", |slot| {
        slot.report.is_signer_connected.into()
    }),
    ("member_memory_locked", Gauge, "1 if memory cannot be swapped", |slot| {
        slot.report.is_memory_locked.into()
    }),
    ("member_resident_bytes", Gauge, "Resident memory", |slot| slot.resident_bytes as f64),
    ("member_release", Gauge, "Release number of the build", |slot| slot.release.into()),
    ("member_min_release", Gauge, "Lowest release that the array admits", |slot| {
        slot.report.min_release.into()
    }),
];

/// Each side of a partition sees only itself, so the smaller one must count itself as cut off.
fn is_in_minority(slot: &SlotStatus) -> bool {
    slot.report.disconnected_slots.len() * 2 >= slot.report.join_segments.len()
}

/// The member counters that indicate tampering, by their `kind` label. They are reported even at
/// zero, because `increase()` misses the first event of a new series.
const TAMPER_COUNTERS: [(&str, &str); 3] =
    [("shard", "bad_tags"), ("stale_shard", "repair_hints"), ("frame", "tampered_count")];

pub(super) fn encode_metrics(service: &Service) -> String {
    let mut registry = Registry::with_prefix("ramvault");
    let layout = service.get_layout();
    let arrays = layout.as_ref().map(|layout| service.get_cluster_status(layout).arrays).unwrap_or_default();
    let is_own = |member: &&SlotStatus| member.host == service.config.name;
    registry.register_collector(Box::new(Snapshot {
        layout,
        slots: arrays.iter().flat_map(|array| &array.members).filter(is_own).cloned().collect(),
        arrays: arrays
            .into_iter()
            .enumerate()
            .filter(|(_, array)| array.members.iter().any(|member| is_own(&member)))
            .collect(),
        restart_counts: service.supervisor.list_restart_counts(),
        cpu_seconds: service.supervisor.get_cpu_seconds(),
        refused_connection_count: service.refused_connection_count.load(Ordering::Relaxed),
    }));
    let mut output = String::new();
    text::encode_registry(&mut output, &registry).expect("a string accepts any text");
    output
}

#[derive(Debug)]
struct Snapshot {
    layout: Option<Arc<Layout>>,
    slots: Vec<SlotStatus>,
    /// Those in which this host has a slot, by index.
    arrays: Vec<(usize, ArrayStatus)>,
    /// Also of the slots whose member runs on another host's standby.
    restart_counts: Vec<(crate::SlotId, u64)>,
    cpu_seconds: f64,
    refused_connection_count: u64,
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        // Samples take the family's exact name, as the classic text format and `promtool` require.
        // `encode_counter` would append the OpenMetrics suffix.
        let mut encode_family = |name, metric_type, help, samples: Vec<(Labels, f64)>| {
            let mut family = encoder.encode_descriptor(name, help, None, metric_type)?;
            samples.iter().try_for_each(|(labels, value)| family.encode_family(labels)?.encode_gauge(value))
        };
        let help = "CPU time of the host process and its enclaves";
        encode_family("host_cpu_seconds_total", Counter, help, vec![(vec![], self.cpu_seconds)])?;
        let samples = vec![(vec![], self.refused_connection_count as f64)];
        encode_family(
            "host_refused_connections_total",
            Counter,
            "Unauthenticated control connections",
            samples,
        )?;
        let Some(layout) = &self.layout else { return Ok(()) };
        let samples = vec![(vec![], layout.generation as f64)];
        encode_family("host_layout_generation", Gauge, "Generation of the host's layout", samples)?;

        let (volumes, live_volumes) = (layout.list_volumes(), layout.list_live_volumes());
        let samples = volumes
            .iter()
            .map(|volume| (vec![("volume", format!("{:?}", volume.id))], volume.is_erased.into()));
        encode_family("volume_erased", Gauge, "1 if `down` has removed the volume", samples.collect())?;
        let find_volume = |array: usize| live_volumes.iter().find(|volume| volume.arrays.contains(&array));
        let label_array = |array: usize| {
            let volume = find_volume(array).expect("only arrays of the layout's volumes have samples");
            let (index, role) = (array - volume.arrays.start, layout.arrays[array].role);
            vec![
                ("volume", format!("{:?}", volume.id)),
                ("array", index.to_string()),
                ("role", role.to_string()),
            ]
        };
        let label_slot =
            |slot: &SlotStatus| [label_array(slot.array), vec![("slot", slot.slot.to_string())]].concat();
        let geometries = || {
            let arrays = live_volumes.iter().flat_map(|volume| volume.arrays.clone());
            arrays.map(|array| (array, layout.arrays[array].genesis.geometry))
        };
        let samples =
            geometries().map(|(array, geometry)| (label_array(array), geometry.slot_count() as f64));
        encode_family("array_slots", Gauge, "Members of a healthy array", samples.collect())?;
        let samples =
            geometries().map(|(array, geometry)| (label_array(array), geometry.read_quorum() as f64));
        encode_family(
            "array_required_voters",
            Gauge,
            "Voters below which the array is unavailable",
            samples.collect(),
        )?;

        for (name, help, get_value) in ARRAY_METRICS {
            let samples = self.arrays.iter().map(|(index, array)| (label_array(*index), get_value(array)));
            encode_family(name, Gauge, help, samples.collect())?;
        }
        for (name, metric_type, help, get_value) in MEMBER_METRICS {
            let samples = self.slots.iter().map(|slot| (label_slot(slot), get_value(slot)));
            encode_family(name, metric_type, help, samples.collect())?;
        }
        let samples =
            self.restart_counts.iter().filter(|(id, _)| layout.has_slot(*id)).map(|&(id, count)| {
                ([label_array(id.array), vec![("slot", id.slot.to_string())]].concat(), count as f64)
            });
        encode_family(
            "member_restarts_total",
            Counter,
            "Restarts since the host started",
            samples.collect(),
        )?;
        // A silent enclave's counters are unknown, and a zero would look like a reset.
        let answered = self.slots.iter().filter(|slot| slot.has_answered());
        let (mut tamper_samples, mut event_samples) = (Vec::new(), Vec::new());
        for slot in answered {
            let add_label = |name, value: &str| [label_slot(slot), vec![(name, value.to_owned())]].concat();
            for (kind, counter) in TAMPER_COUNTERS {
                let count = slot.report.counters.get(counter).copied().unwrap_or(0);
                tamper_samples.push((add_label("kind", kind), count as f64));
            }
            let counters = slot.report.counters.iter();
            event_samples.extend(counters.map(|(name, &count)| (add_label("event", name), count as f64)));
        }
        encode_family(
            "member_tamper_events_total",
            Counter,
            "Shards and frames that failed a check",
            tamper_samples,
        )?;
        encode_family("member_events_total", Counter, "Protocol and transport events", event_samples)
    }
}
