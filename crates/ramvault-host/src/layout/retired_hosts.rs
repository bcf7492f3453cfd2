//! The hosts that the operator may stop at any time, because `move` has emptied them (`journal/retired-hosts.md`).

use std::collections::BTreeSet;

use anyhow::{Result, bail};

use super::{ArrayLayout, Layout, MemberLayout};
use crate::HostConfig;

impl Layout {
    /// A command of release 0.4.0 or earlier records no retirement, and drops the record. If its layout shows a move,
    /// each host without a member or standby may be the source, unless it is new. Only `host_keys` can show that, so
    /// all of `listed_hosts` count without them.
    pub(crate) fn list_retired_hosts<'a>(
        &self,
        listed_hosts: impl IntoIterator<Item = &'a HostConfig>,
    ) -> BTreeSet<String> {
        if let Some(names) = &self.retired_hosts {
            return names.clone();
        }
        // A move of a slot that stays on its standby abandons no member, and sets only `prefill`.
        let has_moved =
            |member: &MemberLayout| member.abandoned_join_segment.is_some() || member.prefill.is_some();
        if !self.iter_members().any(|(_, member)| has_moved(member)) {
            return BTreeSet::new();
        }
        let mut names = match self.host_keys.is_empty() {
            true => BTreeSet::from_iter(listed_hosts.into_iter().map(|host| host.name.clone())),
            false => self.host_keys.keys().cloned().collect(),
        };
        self.arrays.iter().flat_map(ArrayLayout::iter_hosts).for_each(|name| _ = names.remove(name));
        names
    }

    pub(crate) fn has_retired_hosts(&self) -> bool {
        self.retired_hosts.as_ref().is_some_and(|names| !names.is_empty())
    }

    /// Fails if this layout gives one of its retired hosts a member or a standby that the host lacks in `base`.
    pub(crate) fn check_retired_hosts(&self, base: &Self) -> Result<()> {
        let is_retired =
            |name: &String| self.retired_hosts.as_ref().is_some_and(|names| names.contains(name));
        let new_members = self.iter_members().filter(|&(id, member)| {
            is_retired(&member.host) && (!base.has_slot(id) || base.get_member(id).host != member.host)
        });
        // An added array shares the standbys of its group.
        let new_standbys = self.iter_standbys().filter(|(_, standby)| {
            is_retired(&standby.host) && base.iter_standbys().all(|(_, other)| other != *standby)
        });
        let mut names =
            new_members.map(|(_, member)| &member.host).chain(new_standbys.map(|(_, standby)| &standby.host));
        if let Some(name) = names.next() {
            bail!("host {name} is retired, and takes no member or standby; see `ramvault readmit-host`");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ramvault_protocol::PrefillKind;

    use super::*;
    use crate::layout::create_volume_generations;
    use crate::{Deployment, StandbyLayout};

    #[test]
    fn a_retired_host_keeps_its_slots_but_gets_no_member_or_standby() {
        let [mut base, mut added, _] = create_volume_generations();
        let retired_hosts = Some(BTreeSet::from(["retired".to_owned()]));
        (base.retired_hosts, added.retired_hosts) = (retired_hosts.clone(), retired_hosts);
        base.arrays[0].members[0].host = "retired".to_owned();
        base.check_retired_hosts(&base).unwrap();
        added.check_retired_hosts(&base).unwrap();

        let (mut moved, mut with_standby) = (base.clone(), base.clone());
        moved.arrays[0].members[1].host = "retired".to_owned();
        let (host, address) = ("retired".to_owned(), "127.0.0.1:1".parse().unwrap());
        with_standby.arrays[0].standbys.push(StandbyLayout { host, address, is_domain_local: false });
        added.arrays[base.arrays.len()].members[0].host = "retired".to_owned();
        for layout in [moved, with_standby, added] {
            let error = layout.check_retired_hosts(&base).unwrap_err();
            assert!(error.to_string().contains("host retired is retired"), "{error}");
        }
    }

    /// Returns the retired hosts after an earlier release has applied `change` to a member, beside the host `empty`.
    fn infer_retired_hosts(change: impl FnOnce(&mut MemberLayout)) -> Vec<String> {
        let mut layout = create_unchanged_layout();
        let key = crate::control::PublicKey::from_secret(&ramvault_channel::ControlKey::generate());
        layout.host_keys.insert("empty".to_owned(), key);
        change(&mut layout.arrays[0].members[0]);
        Vec::from_iter(layout.list_retired_hosts([]))
    }

    fn create_unchanged_layout() -> Layout {
        let [mut layout, ..] = create_volume_generations();
        let members = layout.arrays.iter_mut().flat_map(|array| &mut array.members);
        members.for_each(|member| (member.abandoned_join_segment, member.prefill) = (None, None));
        layout
    }

    #[test]
    fn a_dead_host_whose_slots_stayed_on_their_standbys_counts_as_retired() {
        assert_eq!(infer_retired_hosts(|member| member.prefill = Some(PrefillKind::Successor)), ["empty"]);
    }

    /// Open bug: journal/bugs/earlier-upgrade-retires-a-spare-host.md.
    #[test]
    #[should_panic(expected = "a spare host counts as retired")]
    fn an_upgrade_of_an_earlier_release_retires_no_spare_host() {
        let names = infer_retired_hosts(|member| {
            member.certificate.release += 1;
            (member.abandoned_join_segment, member.prefill) = (Some(0), Some(PrefillKind::Successor));
        });
        assert!(names.is_empty(), "a spare host counts as retired");
    }

    #[test]
    fn an_empty_host_counts_as_retired_after_a_move_of_an_earlier_release() {
        let mut layout = create_unchanged_layout();
        let address = "127.0.0.1:1".parse().unwrap();
        let template = Deployment::new_local(address, address).hosts.remove(0);
        let hosts = [&layout.arrays[0].members[0].host, "emptied", "added"]
            .map(|name| HostConfig { name: name.to_owned(), ..template.clone() });
        let list_names = |layout: &Layout| Vec::from_iter(layout.list_retired_hosts(&hosts));
        assert!(list_names(&layout).is_empty());

        layout.arrays[0].members[0].abandoned_join_segment = Some(0);
        assert_eq!(list_names(&layout), ["added", "emptied"]);
        let key = crate::control::PublicKey::from_secret(&ramvault_channel::ControlKey::generate());
        layout.host_keys.extend(hosts[..2].iter().map(|host| (host.name.clone(), key)));
        assert_eq!(list_names(&layout), ["emptied"]);
        layout.retired_hosts = Some(BTreeSet::new());
        assert!(list_names(&layout).is_empty());
    }
}
