//! `ramvault demo`: updates on a small cluster while enclaves and the signer are killed.

mod signer;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use ramvault::{Error, Options, Volume, block_on};
use ramvault_host::{Cluster, LocalCluster, SlotId, VolumeOptions, find_enclave_binary};
use rustix::process::{Pid, Signal, kill_process};
use signer::{Ledger, SignerProcess, WALLET_COUNT, decode_counter};

use crate::progress::create_spinner;

const STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// An attach to a lost array fails only at its timeout, and knows the cause after 2 s.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);
/// The updates that must commit between two faults.
const UPDATES_PER_STEP: u64 = 2000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Run as the demo's signer process, on the cluster in this directory
    #[arg(long, hide = true)]
    signer: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    if let Some(directory) = arguments.signer {
        return signer::run_signer(&Cluster::open(&directory)?);
    }
    // A signal becomes an error, so that the destructors stop the enclaves and remove the directory.
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [signal_hook::consts::SIGINT, signal_hook::consts::SIGTERM] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    let start = Instant::now();
    let directory = tempfile::Builder::new().prefix("ramvault-demo-").tempdir()?;
    let options = VolumeOptions { array_count: 2, sector_count: WALLET_COUNT, ..VolumeOptions::default() };
    let local = LocalCluster::start(directory.path(), &options, &find_enclave_binary()?, None)?;
    println!("{}", crate::status_view::format_summary(&local.cluster().get_status()));
    println!("A signer process counts the spends of {WALLET_COUNT} wallets, one sector each.\n");

    let demo = Demo { local, ledger: Arc::default(), is_interrupted };
    let killed_count = demo.run_faults()?;
    let update_count = demo.verify_wallets()?;
    demo.verify_refusal()?;
    println!(
        "\nPassed in {:.1} s: {} updates acknowledged while {killed_count} enclaves and 2 signers were killed.\n\
         None was lost, and no counter was used twice.",
        start.elapsed().as_secs_f64(),
        HumanCount(update_count),
    );
    Ok(())
}

struct Demo {
    local: LocalCluster,
    ledger: Arc<Ledger>,
    is_interrupted: Arc<AtomicBool>,
}

impl Demo {
    /// Replaces every enclave under load, and kills the signer twice. Returns the number of killed enclaves.
    fn run_faults(&self) -> Result<usize> {
        let cluster = self.local.cluster();
        let start_signer = || SignerProcess::start(cluster.directory().path(), self.ledger.clone());
        let layout = cluster.get_layout();
        let geometry = layout.arrays[0].genesis.geometry;
        let slots: Vec<u8> = (0..geometry.slot_count() as u8).collect();

        let mut signer = start_signer()?;
        self.wait_for_updates(&mut signer)?;
        for (round, slots) in slots.chunks(geometry.loss_tolerance()).enumerate() {
            let start = Instant::now();
            self.kill_enclaves(slots)?;
            self.wait_until("refilling", || Ok(cluster.get_status().is_healthy()))?;
            let step = format!("Killed slots {slots:?} of every array");
            println!("{step:40} restarted blank and refilled in {} ms", start.elapsed().as_millis());
            self.wait_for_updates(&mut signer)?;
            if round == 1 {
                drop(signer);
                let (start, update_count) = (Instant::now(), self.ledger.get_update_count());
                signer = start_signer()?;
                self.wait_until("attaching", || Ok(self.ledger.get_update_count() > update_count))?;
                let step = "Killed the signer with updates open";
                println!("{step:40} its successor committed after {} ms", start.elapsed().as_millis());
            }
        }
        Ok(layout.list_enclaves().len())
    }

    /// Returns the number of acknowledged updates.
    fn verify_wallets(&self) -> Result<u64> {
        let volume = self.attach_volume(STEP_TIMEOUT)?;
        let reads: Vec<_> = (0..WALLET_COUNT).map(|wallet| volume.read(wallet)).collect();
        for (wallet, read) in (0..).zip(reads) {
            self.ledger.verify_counter(wallet, decode_counter(wallet, &read.wait()?)?)?;
        }
        println!(
            "{:40} all {WALLET_COUNT} wallets have their latest counter",
            "Killed the signer and read back"
        );
        Ok(self.ledger.get_update_count())
    }

    fn verify_refusal(&self) -> Result<()> {
        let layout = self.local.cluster().get_layout();
        let lost_count = layout.arrays[0].genesis.geometry.blocking_quorum() as u8;
        self.kill_enclaves(&Vec::from_iter(0..lost_count))?;
        let spinner = create_spinner("reading");
        match self.attach_volume(REFUSAL_TIMEOUT).and_then(|volume| Ok(volume.read(0).wait()?)) {
            Ok(_) => bail!("a read succeeded after {lost_count} simultaneous losses"),
            Err(error) => match error.downcast::<Error>()? {
                error @ (Error::Unavailable { .. } | Error::Lost { .. }) => spinner.suspend(|| {
                    let step = format!("Killed {lost_count} at once, above the limit");
                    println!("{step:40} reads refuse, and never return old data:\n    {error}");
                    Ok(())
                }),
                error => Err(error.into()),
            },
        }
    }

    fn attach_volume(&self, attach_timeout: Duration) -> Result<Volume> {
        let cluster = self.local.cluster();
        let (credential, options) =
            (cluster.load_credential()?, Options { attach_timeout, ..Options::default() });
        Ok(block_on(Volume::attach_with_options(&credential, &cluster.get_addresses(), options))?)
    }

    /// Kills `slots` of every array.
    fn kill_enclaves(&self, slots: &[u8]) -> Result<()> {
        let arrays = 0..self.local.cluster().get_layout().arrays.len();
        let ids = arrays.flat_map(|array| slots.iter().map(move |&slot| SlotId { array, slot }));
        let enclaves = ids.map(|id| self.local.supervisor().get_member(id)).collect::<Result<Vec<_>>>()?;
        // Stopping all first makes the losses simultaneous.
        for enclave in &enclaves {
            kill_process(Pid::from_raw(enclave.pid() as i32).context("pid is 0")?, Signal::STOP)?;
        }
        enclaves.iter().for_each(|enclave| enclave.kill());
        Ok(())
    }

    fn wait_for_updates(&self, signer: &mut SignerProcess) -> Result<()> {
        let expected_count = self.ledger.get_update_count() + UPDATES_PER_STEP;
        self.wait_until("updating", || {
            signer.check_running().map(|()| self.ledger.get_update_count() >= expected_count)
        })
    }

    fn wait_until(&self, step: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
        let (start, _spinner) = (Instant::now(), create_spinner(step));
        loop {
            ensure!(!self.is_interrupted.load(Ordering::Relaxed), "interrupted");
            if condition()? {
                return Ok(());
            }
            ensure!(start.elapsed() < STEP_TIMEOUT, "{step} did not finish within {STEP_TIMEOUT:?}");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
