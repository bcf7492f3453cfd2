//! The service on a real socket, over a volume in this process.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::{TryStreamExt, stream};
use ramvault::testing::TestVolume;
use ramvault::{Options, Volume};
use ramvault_grpc::proto::error::Kind;
use ramvault_grpc::proto::read_request::Mode;
use ramvault_grpc::proto::sector_write::{Condition, Content};
use ramvault_grpc::proto::volume_client::VolumeClient;
use ramvault_grpc::proto::{self, Ticket, call, reply, scan_item};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1 as reflection;

const CAPACITY: u64 = 1000;

struct TestServer {
    channel: Channel,
    directory: tempfile::TempDir,
}

impl TestServer {
    async fn start(cluster: &TestVolume) -> Self {
        Self::start_with(std::future::ready(cluster.attach())).await
    }

    async fn start_with(attach: impl Future<Output = Volume> + Send + 'static) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let attach = async { Ok::<_, tonic::transport::Error>(attach.await) };
        let workers = vec![tokio::runtime::Handle::current(); 2];
        tokio::spawn(ramvault_grpc::serve(UnixListener::bind(&path).unwrap(), workers, attach, pending()));
        let channel =
            Endpoint::try_from(format!("unix:{}", path.display())).unwrap().connect().await.unwrap();
        Self { channel, directory }
    }

    fn get_client(&self) -> VolumeClient<Channel> {
        VolumeClient::new(self.channel.clone())
    }

    async fn read_with(
        &self,
        sector: u64,
        mode: Mode,
        revoked_tickets: &[Ticket],
    ) -> Result<proto::Sector, Status> {
        let request = proto::ReadRequest {
            sector: Some(sector),
            mode: mode.into(),
            revoked_tickets: revoked_tickets.into(),
        };
        Ok(self.get_client().read(request).await?.into_inner().sector.unwrap())
    }

    async fn read(&self, sector: u64) -> proto::Sector {
        self.read_with(sector, Mode::Current, &[]).await.unwrap()
    }

    async fn issue_tickets(&self, count: u32) -> Vec<Ticket> {
        self.get_client()
            .issue_tickets(proto::IssueTicketsRequest { count })
            .await
            .unwrap()
            .into_inner()
            .tickets
    }

    async fn write_with(
        &self,
        ticket: Ticket,
        writes: &[proto::SectorWrite],
    ) -> Result<proto::Version, Status> {
        let request = create_request(Some(ticket), writes.into());
        Ok(self.get_client().write(request).await?.into_inner().version.unwrap())
    }

    async fn write(&self, writes: &[proto::SectorWrite]) -> Result<proto::Version, Status> {
        self.write_with(self.issue_tickets(1).await[0], writes).await
    }

    async fn scan(&self, since: Option<proto::Version>) -> (proto::Version, BTreeMap<u64, proto::Sector>) {
        let responses = self
            .get_client()
            .scan(proto::ScanRequest { since, extra_sectors: Vec::new() })
            .await
            .unwrap()
            .into_inner();
        let responses: Vec<_> = responses.try_collect().await.unwrap();
        let get_entry = |item: &proto::ScanItem| match item.value.clone() {
            Some(scan_item::Value::Stored(sector)) => (item.sector, sector),
            other => panic!("sector {} is {other:?}", item.sector),
        };
        let items = responses.iter().flat_map(|response| &response.items);
        (responses[0].snapshot_version.unwrap(), items.map(get_entry).collect())
    }

    async fn wait_for_health(&self, expected: ServingStatus) {
        let request = HealthCheckRequest { service: "ramvault.v1.Volume".into() };
        let mut statuses = HealthClient::new(self.channel.clone()).watch(request).await.unwrap().into_inner();
        while statuses.message().await.unwrap().unwrap().status() != expected {}
    }
}

fn create_request(ticket: Option<Ticket>, writes: Vec<proto::SectorWrite>) -> proto::WriteRequest {
    proto::WriteRequest { ticket, writes, retry_reservation_us: 0 }
}

fn create_write(sector: u64, expected: Option<proto::Version>, data: &[u8]) -> proto::SectorWrite {
    proto::SectorWrite {
        sector: Some(sector),
        condition: Some(expected.map_or(Condition::Unconditional(true), Condition::ExpectedVersion)),
        content: Some(Content::Data(data.to_vec().into())),
    }
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T, Status>, code: Code, kind: Kind) -> proto::Error {
    let status = result.unwrap_err();
    let error = ramvault_grpc::extract_error(&status).unwrap_or_else(|| panic!("no trailer in {status:?}"));
    assert_eq!((status.code(), error.kind()), (code, kind), "{error:?}");
    error
}

#[tokio::test]
async fn a_batch_commits_whole_or_not_at_all() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    let unwritten = server.read(1).await;
    assert_eq!((unwritten.state(), unwritten.data.len()), (proto::sector::State::Unwritten, 0));
    let writes = [create_write(1, unwritten.version, b"one"), create_write(2, None, b"two")];
    let version = server.write(&writes).await.unwrap();

    let writes = [create_write(2, Some(version), b"lost"), create_write(1, unwritten.version, b"lost")];
    let conflict = assert_error(server.write(&writes).await, Code::Aborted, Kind::Conflict);
    assert_eq!((conflict.sector, conflict.actual_version), (1, Some(version)));
    for mode in [Mode::Current, Mode::Tentative, Mode::Inspect] {
        let sector = server.read_with(2, mode, &[]).await.unwrap();
        assert_eq!(
            (&sector.data[..4], sector.data.len(), sector.version),
            (&b"two\0"[..], 4096, Some(version))
        );
    }

    let discard = proto::SectorWrite { content: Some(Content::Discard(true)), ..writes[0].clone() };
    let version = Some(server.write(&[discard]).await.unwrap());
    server.get_client().wait_erased(proto::WaitErasedRequest { sector: Some(2), version }).await.unwrap();
    assert_eq!(server.read(2).await.state(), proto::sector::State::Discarded);
}

#[tokio::test]
async fn a_repeated_write_neither_applies_again_nor_passes_for_a_refused_one() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    let writes = [create_write(1, None, b"old"), create_write(2, Some(proto::Version::default()), b"old")];
    let attempts = Vec::from_iter(server.issue_tickets(2).await.into_iter().zip(writes.chunks(1)));
    for &(ticket, writes) in &attempts {
        server.write_with(ticket, writes).await.unwrap();
    }
    let version = server.write(&[create_write(1, None, b"new")]).await.unwrap();

    // The first server is then fenced, which would also claim that the write had no effect.
    let successor = TestServer::start(&cluster).await;
    successor.issue_tickets(2).await;
    for (server, &(ticket, writes)) in [&server, &successor]
        .into_iter()
        .flat_map(|server| attempts.iter().map(move |attempt| (server, attempt)))
    {
        assert_error(server.write_with(ticket, writes).await, Code::Unknown, Kind::OutcomeUnknown);
    }
    assert_eq!(successor.read(1).await.version, Some(version));
}

#[tokio::test]
async fn a_write_that_arrives_after_the_read_that_revoked_it_has_no_effect() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    let tickets = server.issue_tickets(1).await;
    let sector = server.read_with(1, Mode::Current, &tickets).await.unwrap();
    let result = server.write_with(tickets[0], &[create_write(1, sector.version, b"late")]).await;
    assert_error(result, Code::Unknown, Kind::OutcomeUnknown);
    assert_eq!(server.read(1).await, sector);
}

/// The first write's caller has given up, and its cancellation has not arrived.
#[tokio::test]
async fn a_late_unconditional_write_replaces_no_write_with_a_newer_ticket() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    let discard = proto::SectorWrite { content: Some(Content::Discard(true)), ..create_write(2, None, b"") };
    let conditional_write = create_write(3, Some(proto::Version::default()), b"new");
    for later_write in [create_write(1, None, b"new"), discard, conditional_write] {
        let (sector, tickets) = (later_write.sector(), server.issue_tickets(3).await);
        let version = server.write_with(tickets[2], &[later_write]).await.unwrap();
        let late_writes = [create_write(0, None, b"old"), create_write(sector, None, b"old")];
        let result = server.write_with(tickets[1], &late_writes).await;
        assert!(assert_error(result, Code::Unavailable, Kind::Unavailable).is_overtaken);
        assert_eq!(server.read(sector).await.version, Some(version));
        assert_eq!(server.read(0).await.state(), proto::sector::State::Unwritten);
        server.write_with(tickets[0], &[create_write(sector, Some(version), b"current")]).await.unwrap();
    }
}

#[tokio::test]
async fn only_the_same_stream_may_write_a_sector_with_an_older_ticket() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    let execute_writes = async |tickets: Vec<Ticket>| {
        let calls = tickets.into_iter().map(|ticket| {
            let request = create_request(Some(ticket), vec![create_write(1, None, b"x")]);
            proto::Call { id: 0, timeout_us: 0, request: Some(call::Request::Write(request)) }
        });
        let replies = server.get_client().execute(stream::iter(calls)).await.unwrap().into_inner();
        let is_written = |reply: proto::Reply| matches!(reply.result, Some(reply::Result::Write(_)));
        replies.map_ok(is_written).try_collect::<Vec<_>>().await.unwrap()
    };
    let tickets = server.issue_tickets(3).await;
    assert_eq!(execute_writes(vec![tickets[2], tickets[1]]).await, [true, true]);
    assert_eq!(execute_writes(vec![tickets[0]]).await, [false]);
}

/// Returns an unconditional write of sector 1 that has been overtaken, with its `retry_ticket`.
async fn create_retry(server: &TestServer, retry_reservation_us: u32) -> proto::WriteRequest {
    let ticket = server.issue_tickets(1).await[0];
    server.write(&[create_write(1, None, b"other")]).await.unwrap();
    let request = proto::WriteRequest {
        retry_reservation_us,
        ..create_request(Some(ticket), vec![create_write(1, None, b"old")])
    };
    let error =
        assert_error(server.get_client().write(request.clone()).await, Code::Unavailable, Kind::Unavailable);
    proto::WriteRequest { ticket: error.retry_ticket, ..request }
}

/// The retry has no deadline, and its caller has given it up and written again. A proxy delivers the retry, and delays
/// its cancellation.
#[tokio::test]
async fn a_retry_whose_cancellation_is_late_undoes_no_later_write() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    for reservation_us in [0, 50_000, u32::MAX] {
        let retry = create_retry(&server, reservation_us).await;
        let version = server.write(&[create_write(1, None, b"new")]).await.unwrap();
        let result = server.get_client().write(retry).await;
        assert_eq!(
            server.read(1).await.version,
            Some(version),
            "the abandoned retry has undone a later write"
        );
        assert!(assert_error(result, Code::Unavailable, Kind::Unavailable).is_overtaken);
    }
}

/// Each retry is slower than the other client's write, which would overtake it without a reservation.
#[tokio::test]
async fn a_newer_write_waits_for_a_reserved_retry() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    // An attempt fails only if the test stalls for the whole reservation.
    for _ in 0..20 {
        let (retry, ticket) = (create_retry(&server, u32::MAX).await, server.issue_tickets(1).await[0]);
        let send_retry = async {
            server.write(&[create_write(2, None, b"another sector")]).await.unwrap();
            server.get_client().write(retry).await
        };
        let writes = [create_write(1, None, b"new")];
        if let (Ok(version), Ok(_)) = tokio::join!(biased; server.write_with(ticket, &writes), send_retry) {
            return assert_eq!(server.read(1).await.version, Some(version));
        }
    }
    panic!("the newer write overtook every retry");
}

/// Returns the frames of a new HTTP/2 connection with one whole call of `method`.
fn encode_call(method: &str, message: &impl prost::Message) -> Vec<u8> {
    let path = format!("/ramvault.v1.Volume/{method}");
    let fields =
        [(":method", "POST"), (":scheme", "http"), (":path", &path), ("content-type", "application/grpc")];
    let encode_text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let headers =
        fields.map(|(name, value)| [vec![0], encode_text(name), encode_text(value)].concat()).concat();
    let data = [&[0][..], &(message.encoded_len() as u32).to_be_bytes(), &message.encode_to_vec()].concat();
    let (settings, headers, data) =
        (encode_frame(4, 0, 0, &[]), encode_frame(1, 4, 1, &headers), encode_frame(0, 1, 1, &data));
    [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &settings, &headers, &data].concat()
}

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
}

#[tokio::test]
async fn a_request_without_a_sector_is_refused() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    let version = Some(server.write(&[create_write(0, None, b"key")]).await.unwrap());
    let (mut client, ticket) = (server.get_client(), Some(server.issue_tickets(1).await[0]));
    let accept = proto::AcceptRequest { ticket, expected_version: version, ..Default::default() };
    let results = [
        server.write(&[proto::SectorWrite { sector: None, ..create_write(0, None, b"") }]).await.map(drop),
        client.read(proto::ReadRequest::default()).await.map(drop),
        client.accept(accept).await.map(drop),
        client.wait_erased(proto::WaitErasedRequest { sector: None, version }).await.map(drop),
    ];
    for result in results {
        let error = assert_error(result, Code::InvalidArgument, Kind::InvalidArgument);
        assert!(error.message.contains("has no sector"), "{error:?}");
    }
    assert_eq!(server.read(0).await.version, version);
}

/// The write waits for its sector's lock, as it does behind a batch that loads from a slow home.
#[tokio::test]
async fn a_read_that_revokes_a_queued_write_waits_for_its_outcome() {
    let cluster = TestVolume::start(CAPACITY);
    let volume = cluster.attach();
    let server = TestServer::start_with(std::future::ready(volume.clone())).await;
    let tickets = server.issue_tickets(1).await;
    let (unlock_sender, unlock_receiver) = std::sync::mpsc::channel::<()>();
    let (lock_sender, lock_receiver) = tokio::sync::oneshot::channel();
    let hold_lock = move |_: &ramvault::Sector| {
        lock_sender.send(()).unwrap();
        unlock_receiver.recv().unwrap();
        None::<Vec<u8>>
    };
    let update = std::thread::spawn(move || ramvault::block_on(volume.update(1, hold_lock)).is_ok());
    lock_receiver.await.unwrap();

    // A proxy repeats the write. The repetition fails at once, and the first attempt stays queued.
    let writes = vec![create_write(1, None, b"late")];
    let write = call::Request::Write(create_request(Some(tickets[0]), writes));
    let create_read = |revoked_tickets| {
        call::Request::Read(proto::ReadRequest {
            sector: Some(1),
            mode: Mode::Current.into(),
            revoked_tickets,
        })
    };
    let requests = [write.clone(), write, create_read(tickets), create_read(Vec::new())];
    let calls =
        (0..).zip(requests).map(|(id, request)| proto::Call { id, timeout_us: 0, request: Some(request) });
    let mut replies = server.get_client().execute(stream::iter(calls)).await.unwrap().into_inner();
    let mut results = BTreeMap::new();
    while let Some(reply) = replies.message().await.unwrap() {
        results.insert(reply.id, reply.result.unwrap());
        if reply.id == 3 {
            unlock_sender.send(()).unwrap();
        }
    }
    assert!(update.join().unwrap());
    assert!(matches!(&results[&1], reply::Result::Error(error) if error.kind() == Kind::OutcomeUnknown));
    let reply::Result::Read(response) = &results[&2] else { panic!("{:?}", results[&2]) };
    assert_eq!(response.sector.as_ref().unwrap().version, server.read(1).await.version);
}

#[tokio::test]
async fn an_incomplete_or_invalid_write_is_refused_with_its_cause() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    let valid = create_write(1, None, b"key");
    let version = server.write(std::slice::from_ref(&valid)).await.unwrap();
    let cases = [
        (vec![proto::SectorWrite { condition: None, ..valid.clone() }], "needs expected_version"),
        (
            vec![proto::SectorWrite { condition: Some(Condition::Unconditional(false)), ..valid.clone() }],
            "needs expected_version",
        ),
        (vec![proto::SectorWrite { content: None, ..valid.clone() }], "needs data"),
        (vec![proto::SectorWrite { content: Some(Content::Discard(false)), ..valid.clone() }], "needs data"),
        (vec![create_write(1, None, &[1; 4097])], "4097 bytes"),
        (vec![create_write(CAPACITY, None, b"")], "out of range"),
        (vec![valid.clone(), valid.clone()], "twice"),
        (Vec::from_iter((0..65).map(|sector| create_write(sector, None, &[1; 4096]))), "65 sectors"),
        (vec![], "0 sectors"),
    ];
    for (writes, cause) in cases {
        let error = assert_error(server.write(&writes).await, Code::InvalidArgument, Kind::InvalidArgument);
        assert!(error.message.contains(cause), "expected {cause:?} in {error:?}");
    }
    let result = server.get_client().write(create_request(None, vec![valid])).await;
    assert_error(result, Code::InvalidArgument, Kind::InvalidArgument);
    assert_error(
        server.read_with(CAPACITY, Mode::Tentative, &[]).await,
        Code::InvalidArgument,
        Kind::InvalidArgument,
    );
    assert_eq!(server.read(1).await.version, Some(version));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_refuses_until_it_takes_over_and_a_fenced_server_says_so() {
    let cluster = TestVolume::start(CAPACITY);
    let signer = cluster.attach();
    let (credential, addresses) = (cluster.credential.clone(), cluster.addresses.clone());
    let server = TestServer::start_with(async move {
        Volume::wait_for_takeover(&credential, &addresses, Options::default()).await.unwrap()
    })
    .await;
    server.wait_for_health(ServingStatus::NotServing).await;
    assert_error(server.read_with(1, Mode::Current, &[]).await, Code::Unavailable, Kind::Unavailable);
    signer.write(1, b"key").await.unwrap();
    drop(signer);
    server.wait_for_health(ServingStatus::Serving).await;
    assert!(server.read(1).await.data.starts_with(b"key"));

    let _successor = cluster.attach();
    server.wait_for_health(ServingStatus::NotServing).await;
    let error = assert_error(
        server.write(&[create_write(1, None, b"")]).await,
        Code::FailedPrecondition,
        Kind::Fenced,
    );
    assert!(error.is_fenced);
    assert_error(server.read_with(1, Mode::Current, &[]).await, Code::FailedPrecondition, Kind::Fenced);
}

#[tokio::test]
async fn a_deadline_ends_a_call_with_the_servers_own_error() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    drop(cluster);
    let mut request = tonic::Request::new(proto::ReadRequest { sector: Some(0), ..Default::default() });
    // Below the library's own timeout.
    request.set_timeout(Duration::from_secs(4));
    assert_error(server.get_client().read(request).await, Code::Unavailable, Kind::Unavailable);
    server.wait_for_health(ServingStatus::NotServing).await;
}

#[tokio::test]
async fn a_stream_starts_its_calls_in_order_and_outlives_their_errors() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    let create_request = |(ticket, index): (Ticket, u64)| {
        let writes = vec![create_write(1, None, &index.to_le_bytes())];
        Some(call::Request::Write(create_request(Some(ticket), writes)))
    };
    let writes = server.issue_tickets(200).await.into_iter().zip(1..).map(create_request);
    let calls = [None].into_iter().chain(writes).zip(0..).map(|(request, id)| proto::Call {
        id,
        timeout_us: 60_000_000,
        request,
    });
    let replies = server.get_client().execute(stream::iter(calls)).await.unwrap().into_inner();
    let mut replies: Vec<_> = replies.try_collect().await.unwrap();
    replies.sort_by_key(|reply| reply.id);
    assert!(
        matches!(&replies[0].result, Some(reply::Result::Error(error)) if error.kind() == Kind::InvalidArgument)
    );
    let get_counter = |reply: &proto::Reply| match &reply.result {
        Some(reply::Result::Write(response)) => response.version.unwrap().counter,
        other => panic!("call {} ended with {other:?}", reply.id),
    };
    assert!(replies.len() == 201 && replies[1..].iter().map(get_counter).is_sorted());
    assert!(server.read(1).await.data.starts_with(&200u64.to_le_bytes()));
}

#[tokio::test]
async fn a_scan_has_every_sector_and_the_next_only_the_changed_ones() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    server.write(&[create_write(1, None, b"one")]).await.unwrap();
    let (first_version, sectors) = server.scan(None).await;
    assert!(sectors.keys().copied().eq(0..CAPACITY) && sectors[&1].data.starts_with(b"one"));
    server.write(&[create_write(2, None, b"two")]).await.unwrap();
    let (second_version, sectors) = server.scan(Some(first_version)).await;
    assert_eq!(sectors, BTreeMap::from([(2, server.read(2).await)]));
    assert!(server.scan(Some(second_version)).await.1.is_empty());
}

#[tokio::test]
async fn a_scan_that_a_fence_interrupts_does_not_pass_for_a_complete_one() {
    let cluster = TestVolume::start(200_000);
    let server = TestServer::start(&cluster).await;
    // With so small a window, the scan waits for this client.
    let endpoint = Endpoint::try_from(format!("unix:{}/socket", server.directory.path().display())).unwrap();
    let mut client = VolumeClient::connect(endpoint.initial_stream_window_size(1024)).await.unwrap();
    let mut scans = Vec::new();
    for _ in 0..2 {
        scans.push(client.scan(proto::ScanRequest::default()).await.unwrap().into_inner());
    }
    assert_error(client.scan(proto::ScanRequest::default()).await, Code::ResourceExhausted, Kind::Overloaded);
    let _successor = cluster.attach();
    server.wait_for_health(ServingStatus::NotServing).await;
    assert_error(
        scans.remove(0).try_for_each(async |_| Ok(())).await,
        Code::FailedPrecondition,
        Kind::Fenced,
    );
}

#[tokio::test]
async fn reflection_lists_the_services() {
    let server = TestServer::start_with(pending()).await;
    let request = reflection::ServerReflectionRequest {
        host: String::new(),
        message_request: Some(reflection::server_reflection_request::MessageRequest::ListServices(
            String::new(),
        )),
    };
    let mut client =
        reflection::server_reflection_client::ServerReflectionClient::new(server.channel.clone());
    let mut responses = client.server_reflection_info(stream::iter([request])).await.unwrap().into_inner();
    let text = format!("{:?}", responses.message().await.unwrap().unwrap());
    assert!(text.contains("ramvault.v1.Volume") && text.contains("grpc.health.v1.Health"), "{text}");
}

#[tokio::test]
async fn streams_whose_replies_are_unread_block_no_other_call_of_their_connection() {
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    server.write(&[create_write(1, None, b"key")]).await.unwrap();
    let (call_count, mut streams) = (Arc::new(AtomicUsize::new(0)), Vec::new());
    for _ in 0..2 {
        let call_count = Arc::clone(&call_count);
        let calls = stream::repeat_with(move || {
            call_count.fetch_add(1, Ordering::Relaxed);
            let revoked_tickets = vec![Ticket { server_id: 1, number: 1 }; 64];
            let read = proto::ReadRequest { sector: Some(1), revoked_tickets, ..Default::default() };
            proto::Call { id: 0, timeout_us: 0, request: Some(call::Request::Read(read)) }
        });
        streams.push(server.get_client().execute(calls).await.unwrap());
    }
    // Until the streams have stood still for 100 reads.
    let mut idle_read_count = 0;
    while idle_read_count < 100 {
        let previous_count = call_count.load(Ordering::Relaxed);
        tokio::time::timeout(Duration::from_secs(60), server.read(2)).await.expect("the read is blocked");
        let is_idle = call_count.load(Ordering::Relaxed) == previous_count;
        idle_read_count = if is_idle { idle_read_count + 1 } else { 0 };
    }
}

/// The client opens no window for the replies, so the server stops reading each stream after its first calls.
#[tokio::test]
async fn unread_small_calls_do_not_close_their_connection() {
    const STREAM_COUNT: u32 = 8;
    let cluster = TestVolume::start(CAPACITY);
    let server = TestServer::start(&cluster).await;
    let request = call::Request::IssueTickets(proto::IssueTicketsRequest { count: 1 });
    let first_stream = encode_call("Execute", &proto::Call { id: 0, timeout_us: 0, request: Some(request) });
    // The preface and the settings have 33 bytes, and a frame's header has 9.
    let (headers, message) = first_stream[42..].split_at(usize::from(first_stream[35]));
    let zero_window = encode_frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]);
    let mut socket = UnixStream::connect(server.directory.path().join("socket")).await.unwrap();
    socket.write_all(&[&first_stream[..24], &zero_window].concat()).await.unwrap();
    let (mut reader, mut writer) = socket.split();
    let mut read_frame_kind = async || {
        let mut header = [0; 9];
        reader.read_exact(&mut header).await.expect("the server closed the connection");
        let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
        reader.read_exact(&mut vec![0; length as usize]).await.unwrap();
        assert_ne!(header[3], 7, "the server closed the connection");
        header[3]
    };
    // The server's window update, which follows its settings.
    while read_frame_kind().await != 8 {}
    let mut bytes = encode_frame(4, 1, 0, &[]);
    for stream_id in (0..STREAM_COUNT).map(|index| 2 * index + 1) {
        bytes.extend(encode_frame(1, 4, stream_id, headers));
        bytes.extend(encode_frame(0, 0, stream_id, &message[9..]).repeat(50_000));
    }
    bytes.extend(encode_frame(6, 0, 0, &[0; 8]));
    let wait_for_pong = async { while read_frame_kind().await != 6 {} };
    tokio::join!(writer.write_all(&bytes), wait_for_pong).0.unwrap();
}
