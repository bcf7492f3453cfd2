//! A record's lifecycle, as `status` reports it.

use ramvault_protocol::Lifecycle;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LifecycleState {
    Active,
    Importing,
    Retired,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LifecycleStatus {
    pub state: LifecycleState,
    /// Also names the source of an import, or the successor.
    pub description: String,
    /// Whether a migration retired the volume.
    #[serde(default)]
    pub has_successor: bool,
}

impl From<Lifecycle> for LifecycleStatus {
    fn from(lifecycle: Lifecycle) -> Self {
        let state = match lifecycle {
            Lifecycle::Active => LifecycleState::Active,
            Lifecycle::Importing { .. } => LifecycleState::Importing,
            Lifecycle::Retired { .. } => LifecycleState::Retired,
        };
        let has_successor = matches!(lifecycle, Lifecycle::Retired { successor: Some(_) });
        Self { state, description: lifecycle.to_string(), has_successor }
    }
}
