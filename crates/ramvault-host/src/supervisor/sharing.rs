//! Decides in which enclave a member of a shared layout starts (`journal/shared-enclave-supervision.md`).
//!
//! A port has one enclave, or two while one replaces the other. The second listens at the host's spare address, so
//! only one port of a host has two. Nothing here does I/O.

use std::collections::BTreeSet;

use super::discovery::EnclaveLabel;

/// Which of a port's enclaves remains, where their builds do not decide that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Standing {
    /// It serves the slots whose target has its label.
    #[default]
    ByLabel,
    /// It serves every slot of its port, until the other enclave has exited.
    Retained,
    /// Its members hand over to the other enclave.
    Superseded,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct EnclaveView {
    pub label: EnclaveLabel,
    pub is_shared: bool,
    /// It was killed or asked to exit.
    pub is_closed: bool,
    /// False for an adopted shared enclave until it has listed its members and listeners.
    pub has_answered: bool,
    pub is_unresponsive: bool,
    pub has_primary_address: bool,
    pub has_spare_address: bool,
    pub standing: Standing,
}

impl EnclaveView {
    pub fn serves_target(&self, target: EnclaveLabel) -> bool {
        match self.standing {
            Standing::ByLabel => self.label == target,
            Standing::Retained => self.label.port == target.port,
            Standing::Superseded => false,
        }
    }

    fn is_responsive(&self) -> bool {
        self.has_answered && !self.is_unresponsive && !self.is_closed
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Placement {
    /// In the port's enclave with this index.
    Existing(usize),
    /// In a new enclave at the port itself.
    Primary,
    /// In a new enclave at the spare address.
    Spare,
}

/// Returns where a member for `target` starts among the `enclaves` of its port, or `None` if it must wait for an exit.
pub(super) fn choose_placement(enclaves: &[EnclaveView], target: EnclaveLabel) -> Option<Placement> {
    let accepts_member = |enclave: &EnclaveView| {
        enclave.is_shared && !enclave.is_closed && !enclave.is_unresponsive && enclave.serves_target(target)
    };
    match (enclaves.iter().position(accepts_member), enclaves) {
        (Some(index), _) => Some(Placement::Existing(index)),
        (None, []) => Some(Placement::Primary),
        (None, [enclave]) if enclave.is_closed => None,
        (None, [enclave]) if enclave.has_spare_address && !enclave.has_primary_address => {
            Some(Placement::Primary)
        }
        (None, [_]) => Some(Placement::Spare),
        (None, _) => None,
    }
}

/// Returns the index of the enclave that takes the other one's members, if `targets` would keep both forever: a hung
/// enclave has resumed beside its successor, a successor hangs, or a layout has named a third build during an upgrade.
pub(super) fn choose_retained_enclave(
    enclaves: &[EnclaveView],
    targets: &BTreeSet<EnclaveLabel>,
) -> Option<usize> {
    let [first, second] = enclaves else { return None };
    let is_target = |enclave: &EnclaveView| targets.contains(&enclave.label);
    let is_duplicate =
        first.label == second.label && is_target(first) && first.is_responsive() && second.is_responsive();
    let needs_third_enclave = targets.iter().any(|&target| target != first.label && target != second.label)
        && (first.label == second.label || !is_target(first) || !is_target(second));
    let candidates =
        enclaves.iter().enumerate().filter(|(_, enclave)| enclave.is_shared && enclave.is_responsive());
    let (index, retained) =
        candidates.max_by_key(|(_, enclave)| (is_target(enclave), !enclave.has_spare_address))?;
    let has_hung_successor =
        !is_target(retained) && enclaves.iter().any(|other| other.is_unresponsive && is_target(other));
    (is_duplicate || has_hung_successor || needs_third_enclave).then_some(index)
}

/// A port whose next enclave needs the spare address.
#[derive(Clone, Copy)]
pub(super) struct SpareRequest {
    pub port: u16,
    pub has_empty_slot: bool,
}

/// Returns the port that may use the free spare address. A member may already be leaving for `previous_port`.
pub(super) fn choose_spare_user(requests: &[SpareRequest], previous_port: Option<u16>) -> Option<u16> {
    let get_rank = |request: &&SpareRequest| {
        (!request.has_empty_slot, Some(request.port) != previous_port, request.port)
    };
    requests.iter().min_by_key(get_rank).map(|request| request.port)
}

#[cfg(test)]
mod tests {
    use ramvault_channel::{Measurement, ReleaseKey};

    use super::*;

    fn create_label(release: u8) -> EnclaveLabel {
        let certificate = ReleaseKey::generate().sign_release(Measurement([release; 32]), release.into());
        EnclaveLabel::new(&certificate, ([127, 0, 0, 1], 1).into())
    }

    fn create_view(release: u8, has_spare_address: bool) -> EnclaveView {
        EnclaveView {
            label: create_label(release),
            is_shared: true,
            is_closed: false,
            has_answered: true,
            is_unresponsive: false,
            has_primary_address: !has_spare_address,
            has_spare_address,
            standing: Standing::ByLabel,
        }
    }

    #[test]
    fn a_port_never_gets_a_third_enclave() {
        let (old, new) = (create_view(1, false), create_view(2, true));
        let choose = |enclaves: &[_], release| choose_placement(enclaves, create_label(release));
        assert_eq!(choose(&[], 1), Some(Placement::Primary));
        assert_eq!(choose(&[old], 1), Some(Placement::Existing(0)));
        assert_eq!(choose(&[old], 2), Some(Placement::Spare));
        assert_eq!(choose(&[EnclaveView { is_unresponsive: true, ..old }], 1), Some(Placement::Spare));
        assert_eq!(choose(&[EnclaveView { is_shared: false, ..old }], 1), Some(Placement::Spare));
        assert_eq!(choose(&[EnclaveView { is_closed: true, ..old }], 1), None);
        assert_eq!(choose(&[new], 3), Some(Placement::Primary));
        assert_eq!(
            [1, 2, 3].map(|release| choose(&[new, old], release)),
            [Some(Placement::Existing(1)), Some(Placement::Existing(0)), None]
        );
    }

    #[test]
    fn an_enclave_is_retained_only_if_the_targets_would_keep_both() {
        let choose = |enclaves: [_; 2], releases: &[u8]| {
            choose_retained_enclave(
                &enclaves,
                &releases.iter().map(|&release| create_label(release)).collect(),
            )
        };
        let (old, new, duplicate) = (create_view(1, false), create_view(2, true), create_view(1, true));
        let (hung, dedicated) =
            (EnclaveView { is_unresponsive: true, ..old }, EnclaveView { is_shared: false, ..old });
        assert_eq!(
            [&[1][..], &[2], &[1, 2], &[1, 2, 3]].map(|releases| choose([new, old], releases)),
            [None; 4]
        );
        assert_eq!([choose([new, old], &[3]), choose([new, hung], &[3])], [Some(1), Some(0)]);
        assert_eq!(choose([new, old], &[2, 3]), Some(0));
        let hung_successor = EnclaveView { is_unresponsive: true, ..new };
        assert_eq!([choose([hung_successor, old], &[2]), choose([new, hung], &[2])], [Some(1), None]);
        assert_eq!(
            [old, hung, dedicated].map(|other| choose([duplicate, other], &[1])),
            [Some(1), None, Some(0)]
        );
    }

    #[test]
    fn an_empty_slot_gets_the_spare_address_first_and_then_its_previous_user() {
        let choose = |empty_port, previous_port| {
            choose_spare_user(
                &[1, 2, 3].map(|port| SpareRequest { port, has_empty_slot: port == empty_port }),
                previous_port,
            )
        };
        assert_eq!([choose(0, None), choose(0, Some(2)), choose(3, Some(2))], [Some(1), Some(2), Some(3)]);
    }
}
