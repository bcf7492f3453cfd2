//! What `status` says about arrays that do not serve, and about lost sectors.

use ramvault_host::{ArrayState, ClusterStatus};

/// Returns one line for each state in which arrays refuse.
pub(super) fn format_array_errors(status: &ClusterStatus) -> impl Iterator<Item = String> {
    let advice = [
        (ArrayState::Lost, "too few members remain to prove which versions are the latest"),
        (
            ArrayState::Recoverable,
            "too many members are dead for a refill. Keep the signer running, and run `ramvault recover --all`",
        ),
        (
            ArrayState::Unavailable,
            "no host saw enough members exit, so they may return. Restart nothing, and restore the network or wait \
             for the refills. Otherwise first make sure that their machines are off or have rebooted, and then run \
             `ramvault recover --all`. If too few members remain for that, as after a power cut, restore a backup",
        ),
    ];
    advice.into_iter().filter_map(|(state, advice)| {
        let indexes =
            Vec::from_iter((0..status.arrays.len()).filter(|&index| status.arrays[index].state == state));
        match indexes[..] {
            [] => None,
            [index] => Some(format!("error: array {index} is {state}: {advice}")),
            _ => Some(format!("error: arrays {indexes:?} are {state}: {advice}")),
        }
    })
}

pub fn format_lost_sectors(status: &ClusterStatus) -> impl Iterator<Item = String> {
    status.arrays.iter().enumerate().filter_map(|(index, array)| {
        let members = array.members.iter().filter(|member| member.is_voter() && member.report.has_only_lost_sectors);
        let count = members.map(|member| member.report.damaged_count).max()?;
        Some(format!("warning: array {index} cannot decode {count} of its sectors; each refuses reads until a signer restores or writes it. `ramvault list-lost` names them"))
    })
}
