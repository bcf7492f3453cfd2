//! The demo's signer process, and the record of what it acknowledged.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, bail, ensure};
use ramvault::{SECTOR_BYTES, Sector, Volume, block_on};
use ramvault_host::Cluster;

pub const WALLET_COUNT: u64 = 4096;
/// Each thread has one update open, on wallets of its own.
const THREAD_COUNT: u64 = 16;

/// Fills the whole sector, so that a torn or misplaced one is detected.
fn encode_counter(wallet: u64, counter: u64) -> Vec<u8> {
    [wallet.to_le_bytes(), counter.to_le_bytes()].concat().repeat(SECTOR_BYTES / 16)
}

pub fn decode_counter(wallet: u64, sector: &Sector) -> Result<u64> {
    let Some(data) = sector.data() else { return Ok(0) };
    let counter = u64::from_le_bytes(data[8..16].try_into()?);
    ensure!(data == encode_counter(wallet, counter), "wallet {wallet} holds bytes that no signer wrote");
    Ok(counter)
}

/// Prints `WALLET COUNTER` after each commit, where a real signer would release a signature.
pub fn run_signer(cluster: &Cluster) -> Result<()> {
    let volume = block_on(Volume::attach(&cluster.load_credential()?, &cluster.get_addresses()))?;
    let (sender, receiver) = std::sync::mpsc::channel();
    for first_wallet in 0..THREAD_COUNT {
        let (volume, sender) = (volume.clone(), sender.clone());
        let mut wallets = (first_wallet..WALLET_COUNT).step_by(THREAD_COUNT as usize).cycle();
        thread::spawn(move || sender.send(wallets.try_for_each(|wallet| record_spend(&volume, wallet))));
    }
    receiver.recv()?
}

fn record_spend(volume: &Volume, wallet: u64) -> Result<()> {
    let mut next_counter = Ok(0);
    block_on(volume.update(wallet, |sector| {
        next_counter = decode_counter(wallet, sector).map(|counter| counter + 1);
        next_counter.as_ref().ok().map(|&counter| encode_counter(wallet, counter))
    }))?;
    Ok(std::io::stdout().write_all(format!("{wallet} {}\n", next_counter?).as_bytes())?)
}

/// The acknowledgments of all signers, in order.
#[derive(Default)]
pub struct Ledger(Mutex<Acknowledgments>);

#[derive(Default)]
struct Acknowledgments {
    count: u64,
    last_counters: HashMap<u64, u64>,
    violation: Option<String>,
}

impl Ledger {
    fn lock(&self) -> MutexGuard<'_, Acknowledgments> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn get_update_count(&self) -> u64 {
        self.lock().count
    }

    fn record_acknowledgment(&self, wallet: u64, counter: u64) {
        let mut state = self.lock();
        state.count += 1;
        if let Some(last) = state.last_counters.insert(wallet, counter).filter(|&last| counter <= last) {
            state.violation = Some(format!("wallet {wallet} used counter {counter} after {last}"));
        }
    }

    /// A killed signer may have committed an update that it never reported, so `stored` may be higher.
    pub fn verify_counter(&self, wallet: u64, stored: u64) -> Result<()> {
        let state = self.lock();
        if let Some(violation) = &state.violation {
            bail!("{violation}");
        }
        let acknowledged = state.last_counters.get(&wallet).copied().unwrap_or(0);
        ensure!(
            stored >= acknowledged,
            "wallet {wallet} has counter {stored}, but {acknowledged} was acknowledged"
        );
        Ok(())
    }
}

/// Dropping it sends SIGKILL, and waits until all its acknowledgments are in the ledger.
pub struct SignerProcess {
    child: Child,
    reader: Option<JoinHandle<()>>,
}

impl SignerProcess {
    pub fn start(directory: &Path, ledger: Arc<Ledger>) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        let mut child = command.args(["demo", "--signer"]).arg(directory).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().context("standard output is not piped")?);
        let parse_line = |line: String| {
            let (wallet, counter) = line.split_once(' ')?;
            Some((wallet.parse().ok()?, counter.parse().ok()?))
        };
        let reader = thread::spawn(move || {
            for (wallet, counter) in output.lines().map_while(Result::ok).filter_map(parse_line) {
                ledger.record_acknowledgment(wallet, counter);
            }
        });
        Ok(Self { child, reader: Some(reader) })
    }

    pub fn check_running(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("the signer ended with {status}"),
            None => Ok(()),
        }
    }
}

impl Drop for SignerProcess {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
        self.reader.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ledger_detects_a_rollback_and_a_reused_counter() {
        let ledger = Ledger::default();
        ledger.record_acknowledgment(7, 2);
        assert!(ledger.verify_counter(7, 3).is_ok());
        assert!(ledger.verify_counter(7, 1).is_err());
        ledger.record_acknowledgment(7, 2);
        assert!(ledger.verify_counter(7, 3).is_err());
    }
}
