//! The build of a volume that is added to a deployment. An enclave has one build, and `upgrade` expects one in all.

use anyhow::{Context, Result, ensure};
use ramvault_channel::ReleaseCertificate;

use super::replace::{check_min_release, find_min_release};
use super::upgrade::list_unupgradable_arrays;
use crate::{ArrayState, ClusterStatus, Layout};

/// Returns the build that every member runs. `requested` is that of `--enclave`.
///
/// No upgrade can finish beside a lost array, and its readable sectors need a new volume. So those arrays do not
/// count. If no other is left, the oldest build is the default, because the newer one may have caused the loss.
///
/// Dead machines leave an array only unavailable, and stop the upgrade of all others. `is_replacement`, for the target
/// of a migration or restore, is the operator's word that they will not return.
pub(super) fn choose_added_build(
    layout: &Layout,
    status: &ClusterStatus,
    requested: Option<&ReleaseCertificate>,
    is_replacement: bool,
) -> Result<ReleaseCertificate> {
    let stuck_arrays = list_unupgradable_arrays(layout, status);
    let (stuck, mut members): (Vec<_>, Vec<_>) =
        layout.iter_members().partition(|(id, _)| stuck_arrays.contains(&id.array));
    let is_upgrade_blocked =
        is_replacement && status.arrays.iter().any(|array| array.state == ArrayState::Unavailable);
    let has_one_build = !members.is_empty() && !is_upgrade_blocked;
    if members.is_empty() {
        members = stuck;
    }
    let certificates = members.iter().map(|(_, planned)| &planned.certificate);
    // An array that was lost during an upgrade keeps its retired build, also if it later counts as unavailable.
    let min_release = find_min_release(layout, status);
    let certificate = certificates
        .min_by_key(|&other| (Some(other) != requested, other.release < min_release, other.release))
        .context("the deployment has no array")?;
    for &(id, planned) in &members {
        let member = status.get_member(id);
        ensure!(
            !has_one_build || (planned.certificate == *certificate && member.release == certificate.release),
            "{id} has another build than the others; finish `ramvault upgrade` first"
        );
        let is_listed = member.has_answered() && !member.report.is_blank;
        ensure!(
            member.report.supports_majority_seal || !is_listed,
            "{id} runs or admits an enclave of release 0.3.0; run `ramvault upgrade` first, without --keep-min-release"
        );
    }
    check_min_release(layout, status, certificate.release)?;
    // A new array admits no build below its own, so it would end the revert of all volumes.
    let reported_release = status.iter_members().map(|member| member.report.min_release).max().unwrap_or(0);
    ensure!(
        reported_release >= certificate.release || !stuck_arrays.is_empty() || is_upgrade_blocked,
        "the deployment runs release {} and can still revert to {reported_release}, which a new volume would end; run \
         `ramvault upgrade` first, without --keep-min-release",
        certificate.release
    );
    ensure!(
        requested.is_none_or(|requested| requested == certificate),
        "--enclave is not release {}, which the deployment runs; omit it, or run `ramvault upgrade` first",
        certificate.release
    );
    Ok(certificate.clone())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::fixtures::{create_deployment, create_layout, create_status, create_voters};

    /// Gives the next release to the first `counts[array]` slots. Array 1 is lost if `is_lost`.
    fn choose_release(counts: [usize; 3], is_lost: bool, is_shared: bool) -> Result<u32> {
        choose_release_beside(
            if is_lost { ArrayState::Lost } else { ArrayState::Healthy },
            counts,
            is_shared,
            false,
        )
    }

    /// Array 1 has `state`.
    fn choose_release_beside(
        state: ArrayState,
        counts: [usize; 3],
        is_shared: bool,
        is_replacement: bool,
    ) -> Result<u32> {
        let (deployment, mut layout) = (create_deployment(13), create_layout());
        let first_release = layout.arrays[0].members[0].certificate.release;
        let addresses = Vec::from_iter(layout.arrays[0].members.iter().map(|member| member.address));
        for (array, count) in layout.arrays.iter_mut().zip(counts) {
            array.members[..count].iter_mut().for_each(|member| member.certificate.release += 1);
            let members = array.members.iter_mut().zip(&addresses).filter(|_| is_shared);
            members.for_each(|(member, &address)| member.address = address);
        }
        let mut status = create_status(&layout, &deployment.hosts, &[], &create_voters(&layout));
        for member in status.arrays.iter_mut().flat_map(|array| &mut array.members) {
            member.report.min_release = first_release;
        }
        status.arrays[1].state = state;
        Ok(choose_added_build(&layout, &status, None, is_replacement)?.release - first_release)
    }

    #[test]
    fn a_volume_can_be_added_beside_a_home_that_was_lost_during_an_upgrade() {
        assert_eq!(choose_release([13, 7, 13], true, false).unwrap(), 1);
        assert_eq!(choose_release([7, 7, 7], true, true).unwrap(), 0);
        for (counts, is_lost) in [([13, 7, 13], false), ([7, 7, 13], true)] {
            let error = choose_release(counts, is_lost, false).unwrap_err();
            assert!(error.to_string().contains("finish `ramvault upgrade` first"), "{error}");
        }
    }

    #[test]
    fn a_volume_can_replace_one_whose_machines_died_during_an_upgrade() {
        for (counts, expected) in [([13; 3], 1), ([7; 3], 0)] {
            assert_eq!(
                choose_release_beside(ArrayState::Unavailable, counts, false, true).unwrap(),
                expected
            );
            assert!(choose_release_beside(ArrayState::Unavailable, counts, false, false).is_err());
            assert!(choose_release_beside(ArrayState::Degraded, counts, false, true).is_err());
        }
    }

    /// Array 1 was lost during the upgrade to the next release, and has since become unavailable.
    #[test]
    fn no_volume_gets_the_retired_build_of_an_unavailable_array() {
        let (deployment, mut layout) = (create_deployment(13), create_layout());
        let retired = layout.arrays[1].members[0].certificate.clone();
        for array in [0, 2] {
            layout.arrays[array].members.iter_mut().for_each(|member| member.certificate.release += 1);
        }
        layout.min_release = Some(retired.release + 1);
        let mut status = create_status(&layout, &deployment.hosts, &[], &create_voters(&layout));
        status.arrays[1].state = ArrayState::Unavailable;
        assert_eq!(choose_added_build(&layout, &status, None, true).unwrap().release, retired.release + 1);
        let error = choose_added_build(&layout, &status, Some(&retired), true).unwrap_err();
        assert!(error.to_string().contains("is retired"), "{error}");

        layout.min_release = Some(retired.release + 2);
        let error = choose_added_build(&layout, &status, None, true).unwrap_err();
        assert!(error.to_string().contains("is retired"), "{error}");
    }

    #[test]
    fn no_volume_is_added_while_the_upgrade_can_be_reverted() {
        assert_eq!(choose_release([0; 3], false, false).unwrap(), 0);
        let error = choose_release([13; 3], false, false).unwrap_err();
        assert!(error.to_string().contains("can still revert"), "{error}");
    }
}
