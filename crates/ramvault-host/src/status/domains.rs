//! Warnings about failure domains.

use super::ClusterStatus;
use crate::machines::is_test_deployment;

impl ClusterStatus {
    pub fn list_domain_warnings(&self) -> Vec<String> {
        let test_warning = is_test_deployment(&self.hosts).then(|| {
            "all hosts run on one machine, so this deployment is only a test: its reboot loses the volume"
                .to_owned()
        });
        test_warning.into_iter().collect()
    }
}
