//! The server: the volume's service, health checks and reflection.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ramvault::{Error, Volume};
use tokio::net::UnixListener;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tonic::service::Routes;
use tonic::transport::Server;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

use crate::calls::Calls;
use crate::connection::{accept_connections, create_worker_queue};
use crate::proto::DESCRIPTORS;
use crate::proto::volume_server::{SERVICE_NAME, VolumeServer};
use crate::service::{MAX_EXECUTE_STREAMS, Service};

const MAX_CALLS_PER_CONNECTION: u32 = 256;
/// Beyond this many calls that were cancelled before the server read them, it closes their connection, and so fails
/// its other calls. It is more than a socket's buffer holds after a stall.
const MAX_UNREAD_CANCELLED_CALLS: usize = 65_536;
const STREAM_WINDOW_BYTES: u32 = 1 << 19;
/// The protocol's maximum. Only the streams' windows limit a client, so an unread one blocks no other call.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;
/// A read of sector 0 with its gRPC prefix.
const MIN_CALL_BYTES: u64 = 9;
// The HTTP/2 library charges up to 256 bytes for each small unread frame, and closes the connection beyond half its window.
const _: () = assert!(
    MAX_EXECUTE_STREAMS as u64 * (STREAM_WINDOW_BYTES as u64 / MIN_CALL_BYTES) * 256
        <= CONNECTION_WINDOW_BYTES as u64 / 2
);
/// Well above a full batch, so that one with a few sectors too many gets the library's error.
const MAX_REQUEST_BYTES: usize = 4 * ramvault::MAX_BATCH_SECTORS * ramvault::SECTOR_BYTES;
/// The health check fails once the cache array has not confirmed this signer for this long.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves on `listener` until `stop` and the open calls have ended.
///
/// All tasks of a connection run on one of `workers`. Runtimes of one thread each are fastest (`journal/serve.md`).
///
/// Until `attach` has returned, it refuses calls as a standby. A fenced server keeps answering with that error.
pub async fn serve<E: From<tonic::transport::Error>>(
    listener: UnixListener,
    workers: Vec<Handle>,
    attach: impl Future<Output = Result<Volume, E>>,
    stop: impl Future<Output = ()>,
) -> Result<(), E> {
    let volume = Arc::new(OnceLock::new());
    let (reporter, health_service) = tonic_health::server::health_reporter();
    set_health(&reporter, ServingStatus::NotServing).await;
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let service = VolumeServer::new(Service::new(Calls::new(Arc::clone(&volume))));
    let routes = Routes::new(service.max_decoding_message_size(MAX_REQUEST_BYTES))
        .add_service(health_service)
        .add_service(configure_reflection().build_v1().expect("the descriptors are compiled in"))
        .add_service(configure_reflection().build_v1alpha().expect("the descriptors are compiled in"));
    let (mut servers, mut queues) = (JoinSet::new(), Vec::new());
    for (index, worker) in workers.iter().enumerate() {
        let (queue, connections) = create_worker_queue(index, workers.len());
        // With any shutdown signal, the end of `connections` starts a graceful shutdown.
        let server = Server::builder()
            .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
            .http2_max_pending_accept_reset_streams(Some(MAX_UNREAD_CANCELLED_CALLS))
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .add_routes(routes.clone())
            .serve_with_incoming_shutdown(connections, std::future::pending());
        servers.spawn_on(server, worker);
        queues.push(queue);
    }
    let server = async {
        tokio::select! {
            () = stop => {}
            () = accept_connections(listener, queues) => {}
        }
        servers.join_all().await.into_iter().collect::<Result<(), _>>()
    };
    let watch_volume = async {
        let attached = attach.await?;
        report_health(volume.get_or_init(|| attached), &reporter).await;
        std::future::pending().await
    };
    tokio::select! {
        // An `attach` that is ready precedes the first call.
        biased;
        result = watch_volume => result,
        result = server => Ok(result?),
    }
}

async fn set_health(reporter: &HealthReporter, status: ServingStatus) {
    for service_name in ["", SERVICE_NAME] {
        reporter.set_service_status(service_name, status).await;
    }
}

/// Returns once the volume can never serve again.
async fn report_health(volume: &Volume, reporter: &HealthReporter) {
    set_health(reporter, ServingStatus::Serving).await;
    loop {
        // A wait that outlasts its own timeout has had a confirmation.
        let mut fenced = std::pin::pin!(volume.wait_fenced(CONFIRMATION_TIMEOUT));
        let error = match tokio::time::timeout(CONFIRMATION_TIMEOUT.mul_f32(1.5), &mut fenced).await {
            Ok(error) => error,
            Err(_) => {
                set_health(reporter, ServingStatus::Serving).await;
                fenced.await
            }
        };
        set_health(reporter, ServingStatus::NotServing).await;
        tracing::warn!(%error, "not serving");
        if !matches!(error, Error::Unavailable { .. } | Error::Lost { .. } | Error::Overloaded { .. }) {
            return;
        }
        tokio::time::sleep(CONFIRMATION_TIMEOUT / 2).await;
    }
}
