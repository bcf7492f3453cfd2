//! Runs updates through one `Execute` stream of `ramvault serve`, and verifies their answers.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use parking_lot::Mutex;
use ramvault::Version;
use ramvault_grpc::proto::error::Kind;
use ramvault_grpc::proto::read_request::Mode;
use ramvault_grpc::proto::sector_write::{Condition, Content};
use ramvault_grpc::proto::volume_client::VolumeClient;
use ramvault_grpc::proto::{self, call, reply};
use tokio::sync::mpsc;

use super::content::{build_content, parse_content};
use super::verifier::{Observation, Snapshot, Value, Verifier};
use super::{Completion, OperationKind, Outcome, Request, Target};

/// A filled volume whose only writer is the load generator. It accepts only updates.
pub struct GrpcTarget(Arc<Shared>);

struct Shared {
    verifier: Verifier,
    calls: mpsc::UnboundedSender<proto::Call>,
    next_id: AtomicU64,
    /// By the id of the open call.
    updates: Mutex<HashMap<u64, Update>>,
}

struct Update {
    snapshot: Snapshot,
    completion: Completion,
    /// What it read and what it writes, once the read has ended.
    change: Option<(Observation, Value)>,
}

impl GrpcTarget {
    /// Its tasks run on the current runtime.
    pub async fn connect(socket_path: &Path) -> anyhow::Result<Self> {
        let mut client = VolumeClient::connect(format!("unix:{}", socket_path.display()))
            .await
            .with_context(|| format!("cannot connect to {}", socket_path.display()))?;
        let capacity = client.describe(proto::DescribeRequest {}).await?.into_inner().capacity;
        let (calls, mut receiver) = mpsc::unbounded_channel();
        let requests = futures_util::stream::poll_fn(move |context| receiver.poll_recv(context));
        let mut replies = client.execute(requests).await?.into_inner();
        let verifier = Verifier::new(capacity, rand::random());
        let shared =
            Arc::new(Shared { verifier, calls, next_id: AtomicU64::new(0), updates: Mutex::default() });
        let target = Self(Arc::clone(&shared));
        tokio::spawn(async move {
            while let Ok(Some(reply)) = replies.message().await {
                shared.handle_reply(reply);
            }
        });
        Ok(target)
    }

    pub fn get_capacity(&self) -> u64 {
        self.0.verifier.get_capacity()
    }
}

impl Shared {
    fn send_call(&self, update: Update, request: call::Request) {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.updates.lock().insert(id, update);
        // After the stream's end, the update times out.
        self.calls.send(proto::Call { id, timeout_us: 0, request: Some(request) }).ok();
    }

    fn start_update(&self, sector: u64, completion: Completion) {
        let update = Update { snapshot: self.verifier.take_snapshot(sector), completion, change: None };
        let request = proto::ReadRequest {
            sector: Some(sector),
            mode: Mode::Tentative.into(),
            revoked_tickets: Vec::new(),
        };
        self.send_call(update, call::Request::Read(request));
    }

    fn start_write(&self, update: Update, response: proto::ReadResponse) {
        let (sector, current) = (update.snapshot.sector, response.sector.unwrap_or_default());
        let version = current.version.unwrap_or_default();
        let Some(value) = parse_content(sector, &current.data).map(Value::Written) else {
            return update.completion.finish(Outcome::Mismatch);
        };
        let stamp = self.verifier.begin_write(sector);
        let write = proto::SectorWrite {
            sector: Some(sector),
            condition: Some(Condition::ExpectedVersion(version)),
            content: Some(Content::Data(Vec::from(build_content(sector, stamp)).into())),
        };
        let change = Some((Observation { version: version.into(), value }, Value::Written(stamp)));
        let request =
            proto::WriteRequest { ticket: response.ticket, writes: vec![write], ..Default::default() };
        self.send_call(Update { change, ..update }, call::Request::Write(request));
    }

    fn handle_reply(&self, reply: proto::Reply) {
        let update = self.updates.lock().remove(&reply.id).expect("a reply answers an open call");
        let snapshot = update.snapshot;
        let outcome = match (reply.result, update.change) {
            (Some(reply::Result::Read(response)), None) => return self.start_write(update, response),
            (Some(reply::Result::Write(response)), Some((read, value))) => {
                let version = Version::from(response.version.unwrap_or_default());
                let result =
                    self.verifier.check_write(snapshot, Observation { version, value }, Some(read.version));
                // Only the commit proves that the read was fresh.
                result
                    .and_then(|()| self.verifier.check_read(snapshot, read))
                    .map_or(Outcome::Mismatch, |()| Outcome::Success)
            }
            (Some(reply::Result::Error(error)), change) => {
                if change.is_some() && error.kind() != Kind::OutcomeUnknown {
                    self.verifier.cancel_write(snapshot.sector);
                }
                if error.kind() == Kind::Conflict {
                    return self.start_update(snapshot.sector, update.completion);
                }
                Outcome::Error(error.kind().as_str_name())
            }
            _ => Outcome::Mismatch,
        };
        update.completion.finish(outcome);
    }
}

impl Target for GrpcTarget {
    fn submit(&self, Request { kind, sector }: Request, completion: Completion) {
        assert_eq!(kind, OperationKind::Update, "GrpcTarget runs only updates");
        self.0.start_update(sector, completion);
    }
}
