//! Warnings about failure domains.

use ramvault_protocol::DomainId;

use super::{ClusterStatus, HostStatus};

impl ClusterStatus {
    pub fn list_domain_warnings(&self) -> Vec<String> {
        let test_warning = self.is_test_deployment().then(|| {
            "all hosts run on one machine, so this deployment is only a test: its reboot loses the volume"
                .to_owned()
        });
        let refusals = self.hosts.iter().filter_map(describe_refusal);
        let mismatches = self.hosts.iter().filter_map(describe_mismatch);
        refusals.chain(mismatches).chain(self.find_concentration()).chain(test_warning).collect()
    }
}

fn describe_refusal(host: &HostStatus) -> Option<String> {
    let (id, name) = (host.domain_refusals.first()?, &host.name);
    Some(format!(
        "{id} cannot join on host {name}, whose failure domain already has as many slots as the array can lose, or \
         whose layout is outdated (refused enclaves: {}); if the slot stays down, run `ramvault move --from {name}`",
        host.domain_refusals.len()
    ))
}

fn describe_mismatch(HostStatus { name, domain, enclave_domain_id, .. }: &HostStatus) -> Option<String> {
    (!(*enclave_domain_id)?.has_same_name(DomainId::from_name(domain))).then(|| {
        format!(
            "the daemon of host {name} has another failure domain than {domain}; copy hosts.toml there, and run \
             `ramvault restart-host {name}`"
        )
    })
}
