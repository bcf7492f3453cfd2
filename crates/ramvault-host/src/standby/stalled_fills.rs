//! Enclaves that have their sessions, but fill no further.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::{Heartbeat, SlotActivity, Stage};
use crate::{Layout, SlotId};

/// A fill that starts over makes progress again once it exceeds its predecessors by this fraction.
const RESTART_MARGIN_DIVISOR: u32 = 4;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FillProgress {
    pub range_count: u32,
    /// For its start, or for its host's repair budget.
    pub is_waiting: bool,
}

struct FillTimer {
    last_progress: FillProgress,
    last_time: Instant,
    highest_range_count: u32,
    /// The count that a fill must exceed. It outlasts a reboot of the host.
    required_range_count: u32,
    /// Since the last progress, without the time between two rounds that both showed it waiting.
    stalled_time: Duration,
}

#[derive(Default)]
pub(crate) struct StalledFills {
    /// By slot and host.
    timers: BTreeMap<(SlotId, String), FillTimer>,
}

impl FillTimer {
    fn record_progress(&mut self, progress: FillProgress, now: Instant) {
        let previous = std::mem::replace(&mut self.last_progress, progress);
        let elapsed = now - std::mem::replace(&mut self.last_time, now);
        self.highest_range_count = self.highest_range_count.max(progress.range_count);
        if progress.range_count > self.required_range_count {
            (self.required_range_count, self.stalled_time) = (progress.range_count, Duration::ZERO);
        } else if !(progress.is_waiting && previous.is_waiting) {
            self.stalled_time += elapsed;
        }
        if progress.range_count < previous.range_count {
            let highest = self.highest_range_count;
            self.required_range_count = highest.saturating_add(highest / RESTART_MARGIN_DIVISOR);
        }
    }
}

impl StalledFills {
    /// Makes each fill without progress for a grace period count as down, so that a standby starts beside it.
    /// Only a slot's first standby is marked, because a cause in the array would otherwise occupy every standby.
    pub fn mark_activities(
        &mut self,
        layout: &Layout,
        heartbeats: &mut BTreeMap<String, Heartbeat>,
        now: Instant,
    ) {
        self.timers.retain(|(id, host), _| {
            let is_unfilled = |heartbeat: &Heartbeat| {
                heartbeat.find_slot(*id).is_some_and(|slot| slot.stage <= Stage::Filling)
            };
            heartbeats.get(host).is_none_or(is_unfilled)
        });
        for (id, member) in layout.iter_members() {
            let mut standby_hosts = layout.arrays[id.array].standbys.iter().map(|standby| &standby.host);
            let first_standby =
                standby_hosts.find(|host| **host != member.host && find_fill(heartbeats, host, id).is_some());
            for host in [&member.host].into_iter().chain(first_standby) {
                let Some(activity) = find_fill(heartbeats, host, id) else { continue };
                let Some(progress) = activity.fill_progress else { continue };
                let timer = self.timers.entry((id, host.clone())).or_insert(FillTimer {
                    last_progress: progress,
                    last_time: now,
                    highest_range_count: 0,
                    required_range_count: 0,
                    stalled_time: Duration::ZERO,
                });
                timer.record_progress(progress, now);
                if timer.stalled_time >= layout.standby_policy.get_grace_period() {
                    activity.stage = Stage::Stalled;
                }
            }
        }
    }
}

fn find_fill<'a>(
    heartbeats: &'a mut BTreeMap<String, Heartbeat>,
    host: &str,
    id: SlotId,
) -> Option<&'a mut SlotActivity> {
    heartbeats.get_mut(host)?.slots.iter_mut().find(|slot| slot.id == id && slot.stage == Stage::Filling)
}
