//! Which copy of a layout is valid, and which of several is current. Generations compare only within a deployment.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ramvault_protocol::ArrayId;

use super::Layout;
use crate::agreement::is_majority;
use crate::files::load_json;

impl Layout {
    /// Reads a stored layout, and fails if it is damaged. It needs no key, because a lost one may have signed it.
    pub(crate) fn load(path: &Path) -> Result<Self> {
        let layout: Self = load_json(path)?;
        let check_layout = || {
            layout.check_sizes()?;
            ensure!(
                layout.volume_id == layout.arrays[0].genesis.compute_id(),
                "volume_id is not the id of array 0"
            );
            layout.check_signed_copy()
        };
        check_layout().with_context(|| format!("{} is damaged", path.display()))?;
        Ok(layout)
    }

    /// Returns whether both can be generations of one deployment.
    pub(crate) fn has_same_deployment(&self, other: &Self) -> bool {
        let (earlier, later) = if self.generation < other.generation { (self, other) } else { (other, self) };
        self.volume_id == other.volume_id && later.extends_volumes(earlier)
    }

    /// Returns whether this is a later generation of the deployment of `other`.
    pub(crate) fn is_newer_than(&self, other: &Self) -> bool {
        self.generation > other.generation && self.has_same_deployment(other)
    }
}

/// Verified layouts, each with the name of the host that reported it.
pub(crate) struct ReportedLayouts(pub Vec<(String, Arc<Layout>)>);

impl ReportedLayouts {
    pub fn find_newest(&self, volume_id: ArrayId) -> Option<Arc<Layout>> {
        let layouts = self.0.iter().map(|(_, layout)| layout).filter(|layout| layout.volume_id == volume_id);
        // An endorsed copy may lack the signature and the standbys.
        layouts.max_by_key(|layout| (layout.generation, layout.signature.is_some())).cloned()
    }

    /// Returns the newest layout of the deployment that has, or had, the volume `id`.
    pub fn find_deployment(&self, id: ArrayId) -> Option<Arc<Layout>> {
        self.select_volume(|layout| layout.find_volume(id).is_some())
    }

    /// Returns the newest layout of the only deployment that `is_selected` accepts.
    pub fn select_volume(&self, is_selected: impl Fn(&Layout) -> bool) -> Option<Arc<Layout>> {
        let volume_ids: BTreeSet<_> = self.0.iter().map(|(_, layout)| layout.volume_id).collect();
        let newest = volume_ids.into_iter().filter_map(|volume_id| self.find_newest(volume_id));
        let mut selected = newest.filter(|layout| is_selected(layout));
        selected.next().filter(|_| selected.next().is_none())
    }

    /// Selects the volume that a majority of its own hosts serve. A host that missed `down` still reports its volume.
    pub fn select_served_volume(&self) -> Option<Arc<Layout>> {
        self.select_volume(|layout| {
            let reports = self.0.iter().filter(|(_, other)| other.has_same_deployment(layout));
            is_majority(layout, reports.map(|(name, _)| name.as_str()))
        })
    }
}
