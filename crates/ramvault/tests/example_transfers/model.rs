//! A deterministic replacement for the part of the library that the example uses. Any call can fail.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use anyhow::{bail, ensure};
pub use library::{Error, InvalidArgument, Lifecycle, SECTOR_BYTES, SectorState, Updated, Version, VolumeId};

/// The signer has no state outside its volume, so an error is also a crash at that point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    BeforeCommit,
    AfterCommit,
    /// The call runs in an older copy of the signer, on the sectors as they were when that copy was fenced.
    Fenced,
}

pub const FAULTS: [Fault; 3] = [Fault::BeforeCommit, Fault::Fenced, Fault::AfterCommit];

#[derive(Debug, thiserror::Error)]
#[error("injected fault {0:?}")]
pub struct InjectedFault(Fault);

#[derive(Clone, PartialEq)]
pub struct Sector(SectorState, Rc<[u8]>);

impl Sector {
    pub fn state(&self) -> SectorState {
        self.0
    }

    pub fn data(&self) -> Option<&[u8]> {
        (!self.1.is_empty()).then_some(&self.1)
    }

    /// Calls never overlap, so the model needs no versions.
    pub fn version(&self) -> Version {
        Version::UNWRITTEN
    }
}

pub struct SectorUpdate {
    current: Sector,
    next: Sector,
}

impl SectorUpdate {
    pub fn current(&self) -> &Sector {
        &self.current
    }

    pub fn write(&mut self, data: &[u8]) {
        self.next = Sector(SectorState::Written, data.into());
    }
}

pub struct BatchWrite {
    pub sector: u64,
    pub expected: Option<Version>,
    pub data: Option<()>,
}

/// The fault of each later call, in order. Calls succeed once it is empty.
pub type FaultQueue = Rc<RefCell<VecDeque<Option<Fault>>>>;

#[derive(Clone)]
pub struct Volume {
    id: u8,
    /// Set if the volume is retired.
    pub successor: Option<VolumeId>,
    sectors: Rc<RefCell<Vec<Sector>>>,
    fenced_sectors: Rc<RefCell<Vec<Sector>>>,
    faults: FaultQueue,
}

pub type Credential = Volume;
pub type Addresses = ();

impl Volume {
    pub fn new(id: u8, capacity: u64, faults: &FaultQueue) -> Self {
        let sectors = RefCell::new(vec![Sector(SectorState::Unwritten, Rc::default()); capacity as usize]);
        Self {
            id,
            successor: None,
            fenced_sectors: sectors.clone().into(),
            sectors: sectors.into(),
            faults: faults.clone(),
        }
    }

    pub fn get_sectors(&self) -> Vec<Sector> {
        self.sectors.borrow().clone()
    }

    /// Returns a copy with another `id`, as a migration makes.
    pub fn copy_volume(&self, id: u8) -> Self {
        Self { id, sectors: RefCell::new(self.get_sectors()).into(), ..self.clone() }
    }

    /// Sets the state that [`Fault::Fenced`] sees.
    pub fn fork_signer(&self) {
        self.fenced_sectors.replace(self.get_sectors());
    }

    pub fn compute_volume_id(&self) -> VolumeId {
        VolumeId(ramvault_protocol::ArrayId([self.id; 32]))
    }

    pub async fn attach(credential: &Credential, _: &Addresses) -> Result<Self, Error> {
        let Some(successor) = credential.successor else { return Ok(credential.clone()) };
        let lifecycle = Lifecycle::Retired { successor: Some(successor) };
        Err(Error::InvalidArgument(InvalidArgument::InactiveVolume { lifecycle }))
    }

    pub fn capacity(&self) -> u64 {
        self.sectors.borrow().len() as u64
    }

    pub async fn update_many<T>(
        &self,
        indexes: &[u64],
        change: impl FnOnce(&mut [SectorUpdate]) -> anyhow::Result<T>,
    ) -> anyhow::Result<anyhow::Result<Updated<T>>> {
        let is_valid =
            indexes.iter().all(|&index| index < self.capacity()) && !indexes[1..].contains(&indexes[0]);
        ensure!(is_valid, "invalid argument: sectors {indexes:?}");
        let fault = self.faults.borrow_mut().pop_front().flatten();
        let mut sectors =
            if fault == Some(Fault::Fenced) { &self.fenced_sectors } else { &self.sectors }.borrow_mut();
        let load_sector = |&index| sectors[index as usize].clone();
        let mut updates: Vec<_> = indexes
            .iter()
            .map(load_sector)
            .map(|next| SectorUpdate { current: next.clone(), next })
            .collect();
        let result = change(&mut updates);
        if result.is_ok() && fault != Some(Fault::BeforeCommit) {
            for (&index, update) in indexes.iter().zip(updates) {
                sectors[index as usize] = update.next;
            }
        }
        match fault {
            Some(fault) => bail!(InjectedFault(fault)),
            None => Ok(result.map(|value| Updated { value, version: None })),
        }
    }

    async fn change_sector<T>(
        &self,
        index: u64,
        change: impl FnOnce(&mut SectorUpdate) -> T,
    ) -> anyhow::Result<T> {
        Ok(self.update_many(&[index], |sectors| Ok(change(&mut sectors[0]))).await??.value)
    }

    pub async fn read(&self, index: u64) -> anyhow::Result<Sector> {
        self.change_sector(index, |sector| sector.current.clone()).await
    }

    pub async fn update<B: AsRef<[u8]>>(
        &self,
        index: u64,
        change: impl FnOnce(&Sector) -> Option<B>,
    ) -> anyhow::Result<Option<()>> {
        self.change_sector(index, |sector| change(&sector.current).map(|data| sector.write(data.as_ref())))
            .await
    }

    pub async fn write_if(&self, index: u64, _: Version, data: &[u8]) -> anyhow::Result<()> {
        let written =
            self.update(index, |sector| (sector.state() == SectorState::Unwritten).then_some(data)).await?;
        written.ok_or_else(|| anyhow::anyhow!("conflict: sector {index} is written"))
    }

    pub async fn write_batch(&self, [discard]: &[BatchWrite; 1]) -> anyhow::Result<Version> {
        assert!(discard.expected.is_some() && discard.data.is_none(), "expected a conditional discard");
        self.change_sector(discard.sector, |sector| {
            sector.next = Sector(SectorState::Discarded, Rc::default())
        })
        .await?;
        Ok(Version::UNWRITTEN)
    }

    pub async fn wait_erased(&self, index: u64, _: Version) -> anyhow::Result<()> {
        self.change_sector(index, |_| ()).await
    }
}
