//! Keeps `addresses.json` up to date.

use anyhow::Result;

use super::HostSet;
use crate::Layout;
use crate::files::save_json;

impl HostSet {
    pub fn save_addresses(&self, layout: &Layout) -> Result<()> {
        save_json(&self.directory.get_addresses_path(), &layout.get_addresses(), 0o644)
    }

    /// Saves the addresses if their file is missing, unless `down` has deleted the layout too.
    pub fn restore_addresses(&self, layout: &Layout) -> Result<()> {
        let is_missing =
            self.directory.get_layout_path().exists() && !self.directory.get_addresses_path().exists();
        if is_missing { self.save_addresses(layout) } else { Ok(()) }
    }
}
