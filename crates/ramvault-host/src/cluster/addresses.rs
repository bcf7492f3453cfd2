//! Keeps `addresses.json` up to date.

use anyhow::Result;

use super::HostSet;
use crate::Layout;
use crate::files::save_json;

impl HostSet {
    /// Does nothing unless `layout` has the directory's volume.
    pub fn save_addresses(&self, layout: &Layout) -> Result<()> {
        let Ok(volume) = self.select_volume(layout) else { return Ok(()) };
        save_json(&self.directory.get_addresses_path(), &layout.get_addresses(&volume), 0o644)
    }

    /// Saves the addresses if their file is missing, unless `down` has deleted the layout too.
    pub fn restore_addresses(&self, layout: &Layout) -> Result<()> {
        let is_missing =
            self.directory.get_layout_path().exists() && !self.directory.get_addresses_path().exists();
        if is_missing { self.save_addresses(layout) } else { Ok(()) }
    }
}
