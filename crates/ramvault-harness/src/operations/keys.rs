//! What operators do after `rotate-key`: complete an interrupted one, and give each other the new key.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use ramvault_host::{ClusterDirectory, KeyKind};

use super::OperationsTestbed;

impl OperationsTestbed {
    pub(super) fn share_control_key(&self) -> Result<()> {
        for (index, directory) in self.operator_directories.iter().enumerate() {
            // The loser of a race fails here. The final commands show that the winner's key works.
            if directory.join("keys/rotation.json").exists() {
                let outcome = self.run_operator_command(index, "rotate-key", None)?;
                self.write_log(&format!("operator {index}: the repeated `rotate-key` {outcome}"));
            }
        }
        let get_key_path = |directory| ClusterDirectory::new(directory).get_key_path(KeyKind::Control);
        let mut keys = Vec::new();
        for path in self.operator_directories.iter().map(get_key_path) {
            keys.push((read_key_generation(&path)?, path));
        }
        let (newest_generation, newest_path) = keys.iter().max().context("there is no operator")?;
        for (_, path) in keys.iter().filter(|(generation, _)| generation < newest_generation) {
            fs::copy(newest_path, path)?;
        }
        Ok(())
    }
}

fn read_key_generation(path: &Path) -> Result<u64> {
    let file: serde_json::Value = serde_json::from_slice(&fs::read(path)?)?;
    let generation = file["key_chain"].as_array().and_then(|chain| chain.last()?["generation"].as_u64());
    generation.with_context(|| format!("{} has no key generation", path.display()))
}
