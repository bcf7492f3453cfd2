//! The signer process of a chaos run. It executes the operations on its standard input through the
//! public library, and reports their outcomes on its standard output.

use std::io::{self, BufReader};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use ramvault::{Addresses, BatchWrite, Credential, Error, Options, Sector, SectorState, Volume};
use ramvault_backup::BackupLoop;

use super::pipe::{Request, Response, read_message, write_messages};
use crate::history::{
    Access, Content, Operation, Outcome, Refusal, Snapshot, Wallet, decode_wallet, encode_wallet,
};

const ATTACH_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves requests until standard input ends.
pub fn run_signer(credential: Credential, addresses: Addresses) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_time().build()?;
    let (responses, receiver) = mpsc::channel();
    thread::spawn(move || write_messages(receiver, io::stdout()));
    let mut input = BufReader::with_capacity(1 << 16, io::stdin());
    let Some(Request::Attach {
        run_id,
        read_cache_sectors,
        write_routing,
        keep_volume_in_memory,
        backup_store,
    }) = read_message(&mut input)
    else {
        anyhow::bail!("standard input does not start with an attach request from `ramvault chaos`");
    };

    let backup_options = backup_store.map(|store| store.load_options()).transpose()?;

    // Attaching runs beside the loop below, so that the signer always exits with its parent.
    let volume = Arc::new(OnceLock::new());
    let (attached_volume, attach_responses) = (volume.clone(), responses.clone());
    runtime.spawn(async move {
        let options = Options {
            read_cache_sectors,
            write_routing,
            keep_volume_in_memory,
            keep_volume_if_it_fits: false,
            ..Options::default()
        };
        loop {
            match Volume::attach_with_options(&credential, &addresses, options.clone()).await {
                Ok(volume) => {
                    // The loop runs until the process is killed.
                    let start_loop =
                        |options| BackupLoop::start(&volume, options).expect("a thread for the backups");
                    std::mem::forget(backup_options.map(start_loop));
                    let epoch = attached_volume.get_or_init(|| volume).epoch();
                    return attach_responses.send(Response::Attached { epoch });
                }
                Err(error) => attach_responses.send(Response::AttachFailed { error: error.to_string() })?,
            }
            tokio::time::sleep(ATTACH_RETRY_DELAY).await;
        }
    });
    while let Some(Request::Execute { id, operation }) = read_message(&mut input) {
        let Some(volume) = volume.get().cloned() else { anyhow::bail!("operation {id} precedes the attach") };
        let responses = responses.clone();
        runtime.spawn(async move {
            let (outcome, error) = match (Executor { volume, run_id, id }).execute(operation).await {
                Ok(outcome) => (outcome, None),
                Err(error) => (Outcome::from(&error), Some(error.to_string())),
            };
            responses.send(Response::Finished { id, outcome, error })
        });
    }
    runtime.shutdown_background();
    Ok(())
}

struct Executor {
    volume: Volume,
    run_id: u64,
    id: u64,
}

impl Executor {
    async fn execute(&self, operation: Operation) -> Result<Outcome, Error> {
        let create_write = |sector, read, version, content| Access {
            sector,
            read,
            written: Some(Snapshot { version, content }),
        };
        let accesses = match operation {
            Operation::Read { sector } => self.read_sectors(&[sector]).await?,
            Operation::Write { sector } => {
                let wallet = Wallet { write_id: self.id, spend_count: 0, balance: 0 };
                let version = self.volume.write(sector, &encode_wallet(self.run_id, sector, wallet)).await?;
                vec![create_write(sector, None, version, Content::Wallet(wallet))]
            }
            Operation::Discard { sector } => {
                vec![create_write(sector, None, self.volume.discard(sector).await?, Content::Discarded)]
            }
            Operation::Update { sector } => {
                let mut read = Snapshot::UNWRITTEN;
                let change = |value: &Sector| {
                    read = self.decode_sector(sector, value);
                    Some(encode_wallet(self.run_id, sector, self.spend_from(read, 0)))
                };
                let version = self.volume.update(sector, change).await?.expect("`change` never declines");
                vec![create_write(sector, Some(read), version, Content::Wallet(self.spend_from(read, 0)))]
            }
            Operation::WriteIf { sector } => {
                let read = self.decode_sector(sector, &self.volume.read(sector).await?);
                let wallet = self.spend_from(read, 0);
                let bytes = encode_wallet(self.run_id, sector, wallet);
                let version = self.volume.write_if(sector, read.version, &bytes).await?;
                vec![create_write(sector, Some(read), version, Content::Wallet(wallet))]
            }
            Operation::Transfer { source, destination, amount } => {
                self.transfer_balance([(source, amount), (destination, -amount)]).await?
            }
            Operation::Audit { .. } => {
                // Equal versions in two passes prove that all values were current between the passes.
                let sectors = operation.get_sectors();
                let accesses = self.read_sectors(&sectors).await?;
                let repeated_accesses = self.read_sectors(&sectors).await?;
                let get_version = |access: &Access| access.read.map(|read| read.version);
                if !accesses.iter().map(get_version).eq(repeated_accesses.iter().map(get_version)) {
                    return Ok(Outcome::Refused(Refusal::Conflict));
                }
                accesses
            }
        };
        Ok(Outcome::Succeeded(accesses))
    }

    async fn read_sectors(&self, sectors: &[u64]) -> Result<Vec<Access>, Error> {
        let reads: Vec<_> = sectors.iter().map(|&sector| (sector, self.volume.read(sector))).collect();
        let mut accesses = Vec::with_capacity(reads.len());
        for (sector, read) in reads {
            accesses.push(Access {
                sector,
                read: Some(self.decode_sector(sector, &read.await?)),
                written: None,
            });
        }
        Ok(accesses)
    }

    async fn transfer_balance(&self, debits: [(u64, i64); 2]) -> Result<Vec<Access>, Error> {
        let mut accesses = self.read_sectors(&debits.map(|(sector, _)| sector)).await?;
        let reads = [0, 1].map(|index| accesses[index].read.expect("`read_sectors` sets `read`"));
        let wallets = [0, 1].map(|index| self.spend_from(reads[index], debits[index].1));
        let bodies = [0, 1].map(|index| encode_wallet(self.run_id, debits[index].0, wallets[index]));
        let writes = [0, 1].map(|index| BatchWrite {
            sector: debits[index].0,
            expected: Some(reads[index].version),
            data: Some(&bodies[index]),
        });
        let version = self.volume.write_batch(&writes).await?;
        for (access, wallet) in accesses.iter_mut().zip(wallets) {
            access.written = Some(Snapshot { version, content: Content::Wallet(wallet) });
        }
        Ok(accesses)
    }

    fn spend_from(&self, read: Snapshot, amount: i64) -> Wallet {
        let old = read.content.get_wallet();
        Wallet { write_id: self.id, spend_count: old.spend_count + 1, balance: old.balance - amount }
    }

    fn decode_sector(&self, sector: u64, value: &Sector) -> Snapshot {
        let content = match value.state() {
            SectorState::Unwritten => Content::Unwritten,
            SectorState::Discarded => Content::Discarded,
            SectorState::Written => decode_wallet(self.run_id, sector, value.data().unwrap_or_default()),
        };
        Snapshot { version: value.version(), content }
    }
}
