//! Asks hosts for a newer layout. It is downloaded from one of them, however many have it.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};

use super::{Layout, LayoutChange, ReportedLayouts};
use crate::control::{HostClient, LayoutHeader, Request, query_hosts};

/// Omits the hosts that do not answer.
pub(crate) fn query_headers(
    clients: Vec<HostClient>,
    known_generation: u64,
    timeout: Duration,
) -> Vec<(HostClient, Option<LayoutHeader>)> {
    let results = query_hosts(clients, timeout, move |client| {
        Ok((
            client.clone(),
            client.send_request(Request::GetLayout { known_generation, is_header_only: true })?,
        ))
    });
    results.into_iter().flatten().collect()
}

/// Fails unless the host has a valid layout that is at least as new as it has claimed in `header`.
fn download_layout(client: &HostClient, header: LayoutHeader) -> Result<Arc<Layout>> {
    let layout: Option<Arc<Layout>> =
        client.send_request(Request::GetLayout { known_generation: 0, is_header_only: false })?;
    let layout = layout
        .filter(|layout| layout.volume_id == header.volume_id && layout.generation >= header.generation);
    let layout = layout.context("the host no longer has the layout that it has named")?;
    layout.validate().and_then(|()| client.keyring.verify_layout(&layout)).map(|()| layout)
}

/// Returns the newest valid layout of each volume in `claims`, with the host that sent it.
pub(crate) fn download_layouts(
    mut claims: Vec<(HostClient, LayoutHeader)>,
    timeout: Duration,
) -> ReportedLayouts {
    claims.sort_by_key(|(_, header)| Reverse(header.generation));
    let mut layouts = Vec::<(String, Arc<Layout>)>::new();
    for (client, header) in claims {
        if layouts.iter().all(|(_, layout)| layout.volume_id != header.volume_id) {
            let peer = client.host.name.clone();
            match query_hosts(vec![client], timeout, move |client| download_layout(client, header)).remove(0)
            {
                Ok(layout) => layouts.push((peer, layout)),
                Err(error) => tracing::warn!(peer, error = format!("{error:#}"), "invalid layout"),
            }
        }
    }
    ReportedLayouts(layouts)
}

/// Like [`download_layouts`], if the newest claim is of the generation after `base`, and its host sends the change.
pub(crate) fn download_change(
    claims: &[(HostClient, LayoutHeader)],
    base: &Layout,
    timeout: Duration,
) -> Option<ReportedLayouts> {
    let (client, header) = claims.iter().max_by_key(|(_, header)| (header.generation, header.has_change))?;
    if !header.has_change || header.generation.checked_sub(1) != Some(base.generation) {
        return None;
    }
    let request_change =
        |client: &HostClient| client.send_request::<Option<LayoutChange>>(Request::GetLayoutChange);
    let change = query_hosts(vec![client.clone()], timeout, request_change).remove(0).ok()??;
    let layout = change.apply_to(base, &client.keyring).ok().filter(|layout| layout.validate().is_ok())?;
    Some(ReportedLayouts(vec![(client.host.name.clone(), Arc::new(layout))]))
}
