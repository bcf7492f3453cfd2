//! A wallet signer that answers one JSON request per line. `docs/example-signer.md` is the guide.
//!
//! This file handles requests and failover, `shutdown.rs` the exit, `signer.rs` the operations, and `wallet.rs` the
//! sector's contents. Transfers between volumes add `channel.rs`, `message.rs` and `link.rs`.

mod channel;
mod link;
mod message;
mod shutdown;
mod signer;
mod wallet;

use std::io::{BufRead, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, bail, ensure};
use clap::Parser;
use ramvault::{Addresses, Credential, Error, InvalidArgument, Lifecycle, Options, Volume};
use ramvault_backup::{BackupLoop, BackupOptions, SignerBackupArguments, SignerSetup};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use message::Envelope;
use shutdown::SharedBackups;
use signer::{PaymentResult, Signer};
use wallet::{AttemptFailed, LimitReached, Payment};

const MAX_REQUEST_BYTES: usize = 4096;
/// Several times the stack that a request uses.
const WIPED_STACK_BYTES: usize = 256 << 10;
const USAGE: &str = "wallet_signer [OPTIONS] [standby] CREDENTIAL_FILE ADDRESSES_FILE
       wallet_signer link CREDENTIAL_FILE ADDRESSES_FILE CREDENTIAL_FILE ADDRESSES_FILE...";

#[derive(Parser)]
#[command(override_usage = USAGE)]
struct Arguments {
    #[arg(hide = true)]
    words: Vec<String>,

    #[command(flatten)]
    backup: SignerBackupArguments,
}

/// What an attach needs.
struct Settings {
    credential: Credential,
    addresses: Addresses,
    volume_options: Options,
    backup_options: Option<BackupOptions>,
    is_attached: Arc<AtomicBool>,
}

struct AttachedSigner {
    signer: Signer,
    backups: Option<SharedBackups>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
enum Request {
    Create { wallet: u64, balance: u64 },
    Show { wallet: u64 },
    Pay(Payment),
    Acknowledge { wallet: u64, idempotency_key: u64 },
    Delete { wallet: u64 },
    Deliver(String),
    Resend { partition: u64 },
    Metrics {},
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    // The backup loop logs its failures. Reporting a failed write to a closed terminal would panic.
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).log_internal_errors(false).init();
    let load_settings = |credential_path: &str, addresses_path, is_standby| {
        let (credential, addresses) = load_volume_files(credential_path, addresses_path)?;
        let setup = arguments.backup.prepare_signer((&credential, credential_path.as_ref()), is_standby)?;
        let is_attached = exit_on_backup_conflict(setup.clone());
        let volume_options = Options { backup_policy: setup.policy, ..Options::default() };
        anyhow::Ok(Settings {
            credential,
            addresses,
            volume_options,
            backup_options: setup.options,
            is_attached,
        })
    };
    match &arguments.words[..] {
        [command, paths @ ..] if command == "link" && paths.len() >= 4 && paths.len() % 2 == 0 => {
            let volumes = paths.chunks(2).map(|pair| load_volume_files(&pair[0], &pair[1]));
            ramvault::block_on(link::link_volumes(&volumes.collect::<Result<Vec<_>, _>>()?))
        }
        [credential_path, addresses_path] => {
            serve_requests(&load_settings(credential_path, addresses_path, false)?, None)
        }
        [command, credential_path, addresses_path] if command == "standby" => {
            let settings = load_settings(credential_path, addresses_path, true)?;
            let takeover = Volume::wait_for_takeover(
                &settings.credential,
                &settings.addresses,
                settings.volume_options.clone(),
            );
            let volume = ramvault::block_on(takeover)?;
            writeln!(std::io::stderr(), "took over with epoch {}", volume.epoch())?;
            serve_requests(&settings, Some(start_signer(volume, &settings)?))
        }
        _ => bail!("usage: {USAGE}"),
    }
}

/// Until the returned flag is set, the process exits if its takeover would end or redirect the volume's backups.
fn exit_on_backup_conflict(setup: SignerSetup) -> Arc<AtomicBool> {
    let is_attached = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&is_attached);
    std::thread::spawn(move || {
        if let Some(error) = setup.wait_for_conflict(|| !flag.load(Ordering::Relaxed)) {
            eprintln!("Error: {error}");
            std::process::exit(1);
        }
    });
    is_attached
}

fn load_volume_files(credential_path: &str, addresses_path: &str) -> anyhow::Result<(Credential, Addresses)> {
    let credential = Credential::load(credential_path)?;
    let addresses = std::fs::read(addresses_path).with_context(|| format!("cannot read {addresses_path}"))?;
    Ok((credential, parse_json(&addresses).context("the addresses are not valid")?))
}

/// An editor may have saved the file with a byte order mark.
fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<T> {
    serde_json::from_slice(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes))
}

/// Without `signer`, it takes over when a request reaches it. Attaching fences the previous signer, so a wrong
/// failover decision costs time, never a counter.
fn serve_requests(settings: &Settings, mut signer: Option<AttachedSigner>) -> anyhow::Result<()> {
    let result = answer_requests(settings, &mut signer);
    let Some(AttachedSigner { signer, backups }) = signer else { return result };
    // A stop signal may have ended the caller first, which fails the last answer.
    let backup_result = backups.as_ref().map_or(Ok(()), shutdown::write_last_backup);
    // Also after an error. After a close, `ramvault down` can rule out that this signer is only cut off.
    shutdown::close_volume(&signer.volume)?;
    result.and(backup_result)
}

fn answer_requests(settings: &Settings, signer: &mut Option<AttachedSigner>) -> anyhow::Result<()> {
    while let Some(line) = read_line(&mut std::io::stdin().lock())? {
        // `shutdown.rs` waits for this lock, so a request that has started gets its answer.
        let mut output = std::io::stdout().lock();
        let result = run_request(&line, signer, settings);
        // Deriving a key pair and signing leave copies of the key on the stack.
        zeroize::zeroize_stack::<WIPED_STACK_BYTES>();
        let answer = match &result {
            Ok(answer) => answer.clone(),
            Err(error) => json!({ classify_error(error): error.to_string() }),
        };
        writeln!(output, "{answer}")?;
        match result.as_ref().err().and_then(|error| error.downcast_ref::<Error>()) {
            // Attaching again would fence the successor in turn.
            Some(error) if error.is_fenced() => bail!("another signer took over"),
            Some(Error::InvalidArgument(
                cause @ (InvalidArgument::InactiveVolume { lifecycle: Lifecycle::Retired { .. } }
                | InvalidArgument::BackupsRequired
                | InvalidArgument::ReplacedBackupRecipient),
            )) => bail!("{cause}"),
            _ => {}
        }
    }
    Ok(())
}

fn start_signer(volume: Volume, settings: &Settings) -> anyhow::Result<AttachedSigner> {
    settings.is_attached.store(true, Ordering::Relaxed);
    let backups = settings.backup_options.clone().map(|options| BackupLoop::start(&volume, options));
    // Only a lack of threads fails it, which says nothing about a request.
    let backups = backups.transpose().map_err(|error| Error::System(error.to_string()))?;
    let backups = backups.map(|backups| SharedBackups::new(Some(backups).into()));
    shutdown::exit_on_stop_signal(&volume, backups.clone())
        .map_err(|error| Error::System(error.to_string()))?;
    shutdown::exit_when_fenced(&volume);
    Ok(AttachedSigner { signer: Signer { volume }, backups })
}

/// Not inlined, so that its stack frame is among those that the caller wipes.
#[inline(never)]
fn run_request(
    line: &[u8],
    signer: &mut Option<AttachedSigner>,
    settings: &Settings,
) -> anyhow::Result<Value> {
    let _guard = shutdown::begin_request()?;
    ramvault::block_on(handle_request(line, signer, settings))
}

/// `refused` is final, so it rests only on the request or on committed sectors. An error about the volume's
/// state says nothing about an earlier attempt, and the host can cause most of them.
fn classify_error(error: &anyhow::Error) -> &'static str {
    match error.downcast_ref::<Error>() {
        None if error.is::<LimitReached>() => "retry",
        None if error.is::<AttemptFailed>() => "failed",
        None | Some(Error::InvalidArgument(InvalidArgument::SectorOutOfRange { .. })) => "refused",
        Some(Error::Lost { .. }) => "failed",
        // This includes an unknown outcome. Every request is idempotent, so the caller repeats it here
        // or at a standby, as it does when a signer dies without answering.
        Some(_) => "retry",
    }
}

/// Keeps at most one byte more than `MAX_REQUEST_BYTES` of a line. Returns `None` at the end of `input`.
fn read_line(input: &mut impl BufRead) -> std::io::Result<Option<Vec<u8>>> {
    let mut line = Vec::new();
    if input.take(MAX_REQUEST_BYTES as u64 + 1).read_until(b'\n', &mut line)? == 0 {
        return Ok(None);
    }
    if line.pop_if(|byte| *byte == b'\n').is_none() {
        input.skip_until(b'\n')?;
    }
    Ok(Some(line))
}

async fn handle_request(
    line: &[u8],
    signer: &mut Option<AttachedSigner>,
    settings: &Settings,
) -> anyhow::Result<Value> {
    ensure!(line.len() <= MAX_REQUEST_BYTES, "the request exceeds {MAX_REQUEST_BYTES} bytes");
    let request = parse_json(line)?;
    let AttachedSigner { signer, backups } = match signer {
        Some(signer) => signer,
        // A scrape must not fence the signer that serves.
        None if matches!(request, Request::Metrics {}) => return Ok(json!({ "ok": "" })),
        None => signer.insert(start_signer(
            Volume::attach_with_options(
                &settings.credential,
                &settings.addresses,
                settings.volume_options.clone(),
            )
            .await?,
            settings,
        )?),
    };
    Ok(match request {
        Request::Create { wallet, balance } => json!({ "ok": signer.create_wallet(wallet, balance).await? }),
        Request::Show { wallet } => json!({ "ok": signer.show_wallet(wallet).await? }),
        Request::Pay(payment) => match signer.sign_payment(&payment).await? {
            PaymentResult::Signed(signed) => json!({ "ok": signed }),
            PaymentResult::Pending(request) => format_messages([request])?,
            PaymentResult::Refused(reason) => json!({ "refused": reason }),
            PaymentResult::Refunded => {
                json!({ "refunded": "the payee does not exist, or its balance would overflow" })
            }
        },
        Request::Acknowledge { wallet, idempotency_key } => {
            signer.release_receipt(wallet, idempotency_key).await.map(|()| json!({ "ok": "acknowledged" }))?
        }
        Request::Delete { wallet } => {
            signer.delete_wallet(wallet).await.map(|()| json!({ "ok": "erased" }))?
        }
        Request::Deliver(text) => format_messages(signer.deliver_message(Envelope::decode(&text)?).await?)?,
        Request::Resend { partition } => format_messages(signer.repeat_requests(partition).await?)?,
        Request::Metrics {} => {
            let encode_metrics =
                |backups: &SharedBackups| Some(backups.lock().ok()?.as_ref()?.encode_metrics());
            let backup_metrics = backups.as_ref().and_then(encode_metrics).unwrap_or_default();
            json!({ "ok": signer.volume.encode_metrics() + &backup_metrics })
        }
    })
}

/// The host passes each `request` to the signer of its `partition`. It is trusted for progress only.
fn format_messages(envelopes: impl IntoIterator<Item = Envelope>) -> anyhow::Result<Value> {
    let format_message = |envelope: Envelope| {
        Ok(
            json!({ "partition": envelope.unverified.destination, "request": { "deliver": envelope.encode()? } }),
        )
    };
    Ok(json!({ "forward": envelopes.into_iter().map(format_message).collect::<anyhow::Result<Vec<_>>>()? }))
}
