//! A wallet signer that answers one JSON request per line. `docs/example-signer.md` is the guide.
//!
//! This file handles requests and failover, `signer.rs` the operations, and `wallet.rs` the sector's contents.

mod signer;
mod wallet;

use std::io::{BufRead, Write};

use anyhow::{Context, bail};
use ramvault::{Addresses, Credential, Error, Volume};
use serde::Deserialize;
use serde_json::{Value, json};

use signer::Signer;
use wallet::Payment;

#[derive(Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
enum Request {
    Create { wallet: u64, balance: u64 },
    Show { wallet: u64 },
    Pay(Payment),
    Delete { wallet: u64 },
}

fn main() -> anyhow::Result<()> {
    let [_, credential_path, addresses_path] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: wallet_signer CREDENTIAL_FILE ADDRESSES_FILE");
    };
    let credential = Credential::load(credential_path)?;
    let addresses = std::fs::read(addresses_path).with_context(|| format!("cannot read {addresses_path}"))?;
    let addresses = serde_json::from_slice(&addresses).context("the addresses are not valid")?;

    // Every instance starts as a standby, and takes over when a request reaches it. Attaching fences the
    // previous signer, so a wrong failover decision costs time, never a counter.
    let mut signer = None;
    for line in std::io::stdin().lock().lines() {
        let result = ramvault::block_on(handle_request(&line?, &mut signer, &credential, &addresses));
        let volume_error = result.as_ref().err().and_then(|error| error.downcast_ref::<Error>());
        let answer = match (&result, volume_error) {
            (Ok(value), _) => json!({ "ok": value }),
            (
                Err(error),
                None | Some(Error::InvalidArgument(_) | Error::InvalidConfiguration(_) | Error::Lost { .. }),
            ) => {
                json!({ "refused": error.to_string() })
            }
            // This includes an unknown outcome. Every request is idempotent, so the caller repeats it here
            // or at a standby, as it does when a signer dies without answering.
            (Err(error), Some(_)) => json!({ "retry": error.to_string() }),
        };
        writeln!(std::io::stdout(), "{answer}")?;
        if volume_error.is_some_and(Error::is_fenced) {
            // Attaching again would fence the successor in turn.
            bail!("another signer took over");
        }
    }
    Ok(())
}

async fn handle_request(
    line: &str,
    signer: &mut Option<Signer>,
    credential: &Credential,
    addresses: &Addresses,
) -> anyhow::Result<Value> {
    let request = serde_json::from_str(line)?;
    let signer = match signer {
        Some(signer) => signer,
        None => signer.insert(Signer { volume: Volume::attach(credential, addresses).await? }),
    };
    Ok(match request {
        Request::Create { wallet, balance } => json!(signer.create_wallet(wallet, balance).await?),
        Request::Show { wallet } => json!(signer.show_wallet(wallet).await?),
        Request::Pay(payment) => json!(signer.sign_payment(&payment).await?),
        Request::Delete { wallet } => signer.delete_wallet(wallet).await.map(|()| json!("erased"))?,
    })
}
