//! The methods of the gRPC service.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, ready};
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status, Streaming};

use crate::calls::{Answer, Calls};
use crate::messages::require_field;
use crate::proto::error::Kind;
use crate::proto::{self, call, reply, volume_server};
use crate::scan::start_scan;
use crate::scan_slots::{MAX_SCANS, ScanSlots};
use crate::write_order::StreamId;

pub(crate) const MAX_EXECUTE_STREAMS: usize = 64;
/// With this many unanswered calls, a stream is not read.
const MAX_OPEN_CALLS: usize = 4096;

pub(crate) struct Service {
    calls: Arc<Calls>,
    scan_slots: ScanSlots,
    stream_permits: Arc<Semaphore>,
    next_stream_id: AtomicU64,
}

impl Service {
    pub fn new(calls: Calls) -> Self {
        Self {
            calls: Arc::new(calls),
            scan_slots: ScanSlots::default(),
            stream_permits: Arc::new(Semaphore::new(MAX_EXECUTE_STREAMS)),
            next_stream_id: AtomicU64::new(1),
        }
    }
}

fn create_limit_error(limit: usize, name: &str) -> proto::Error {
    proto::Error::new(Kind::Overloaded, format!("overloaded: {limit} {name} are open"))
}

/// Parses a `grpc-timeout` header.
fn parse_timeout(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(number.parse().ok()?)
}

/// The operation ends before the call's deadline, so that its error, which may prove that it had no effect, arrives.
fn split_request<T>(request: Request<T>) -> (T, Option<Duration>) {
    let timeout =
        request.metadata().get("grpc-timeout").and_then(|value| parse_timeout(value.to_str().ok()?));
    (request.into_inner(), timeout.map(|timeout| timeout - timeout / 10))
}

async fn start_call(
    calls: &Calls,
    call: proto::Call,
    stream: StreamId,
) -> Answer<BoxFuture<'static, Answer<reply::Result>>> {
    use reply::Result as Reply;
    let timeout = (call.timeout_us > 0).then(|| Duration::from_micros(call.timeout_us));
    Ok(match require_field(call.request, "call that this server knows")? {
        call::Request::Read(request) => calls.start_read(request, timeout)?.map_ok(Reply::Read).boxed(),
        call::Request::Write(request) => {
            calls.start_write(request, timeout, stream).await?.wait_for_commit().map_ok(Reply::Write).boxed()
        }
        call::Request::Accept(request) => {
            calls.start_accept(request, timeout, stream)?.wait_for_commit().map_ok(Reply::Write).boxed()
        }
        call::Request::WaitErased(request) => {
            calls.start_wait_erased(request, timeout)?.map_ok(Reply::WaitErased).boxed()
        }
        call::Request::IssueTickets(request) => {
            ready(Ok(Reply::IssueTickets(calls.issue_tickets(request)?))).boxed()
        }
    })
}

type Unary<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl volume_server::Volume for Service {
    type ScanStream = BoxStream<'static, Result<proto::ScanResponse, Status>>;
    type ExecuteStream = BoxStream<'static, Result<proto::Reply, Status>>;

    async fn describe(&self, _: Request<proto::DescribeRequest>) -> Unary<proto::DescribeResponse> {
        let volume = self.calls.get_volume(None)?;
        Ok(Response::new(proto::DescribeResponse {
            capacity: volume.capacity(),
            epoch: volume.epoch(),
            sector_bytes: ramvault::SECTOR_BYTES as u32,
            max_batch_sectors: ramvault::MAX_BATCH_SECTORS as u32,
        }))
    }

    async fn read(&self, request: Request<proto::ReadRequest>) -> Unary<proto::ReadResponse> {
        let (request, timeout) = split_request(request);
        Ok(Response::new(self.calls.start_read(request, timeout)?.await?))
    }

    async fn write(&self, request: Request<proto::WriteRequest>) -> Unary<proto::WriteResponse> {
        let (request, timeout) = split_request(request);
        Ok(Response::new(self.calls.start_write(request, timeout, None).await?.wait_for_commit().await?))
    }

    async fn accept(&self, request: Request<proto::AcceptRequest>) -> Unary<proto::WriteResponse> {
        let (request, timeout) = split_request(request);
        Ok(Response::new(self.calls.start_accept(request, timeout, None)?.wait_for_commit().await?))
    }

    async fn wait_erased(
        &self,
        request: Request<proto::WaitErasedRequest>,
    ) -> Unary<proto::WaitErasedResponse> {
        let (request, timeout) = split_request(request);
        Ok(Response::new(self.calls.start_wait_erased(request, timeout)?.await?))
    }

    async fn issue_tickets(
        &self,
        request: Request<proto::IssueTicketsRequest>,
    ) -> Unary<proto::IssueTicketsResponse> {
        Ok(Response::new(self.calls.issue_tickets(request.into_inner())?))
    }

    async fn scan(&self, request: Request<proto::ScanRequest>) -> Unary<Self::ScanStream> {
        let slot = self
            .scan_slots
            .acquire_slot(Instant::now())
            .ok_or_else(|| create_limit_error(MAX_SCANS, "scans"))?;
        let responses = start_scan(self.calls.get_volume(None)?, request.into_inner(), slot).await?;
        Ok(Response::new(responses.map_err(Status::from).boxed()))
    }

    async fn execute(&self, request: Request<Streaming<proto::Call>>) -> Unary<Self::ExecuteStream> {
        let permit = Arc::clone(&self.stream_permits)
            .try_acquire_owned()
            .map_err(|_| create_limit_error(MAX_EXECUTE_STREAMS, "Execute streams"))?;
        let calls = Arc::clone(&self.calls);
        let stream = NonZeroU64::new(self.next_stream_id.fetch_add(1, Ordering::Relaxed));
        let context = Arc::new((calls, permit));
        let start_reply = move |call: proto::Call| {
            let (context, id) = (Arc::clone(&context), call.id);
            let create_reply = move |result: Answer<_>| {
                Ok(proto::Reply { id, result: Some(result.unwrap_or_else(reply::Result::Error)) })
            };
            async move {
                let (calls, _permit) = &*context;
                Ok(ready(start_call(calls, call, stream).await).try_flatten().map(create_reply))
            }
        };
        Ok(Response::new(
            request.into_inner().and_then(start_reply).try_buffer_unordered(MAX_OPEN_CALLS).boxed(),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_are_parsed_in_every_unit() {
        let timeouts = ["2H", "120M", "7200S", "7200000m"].map(parse_timeout);
        assert_eq!(timeouts, [Some(Duration::from_secs(7200)); 4]);
        assert_eq!(["5u", "5000n"].map(parse_timeout), [Some(Duration::from_micros(5)); 2]);
        assert_eq!(["", "S", "5", "5x", "-5S", "5é"].map(parse_timeout), [None; 6]);
    }
}
