//! Serves `GET /metrics` on one thread, within fixed limits of memory, connections and time.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use super::listener::ACCEPT_RETRY_DELAY;

/// One more closes the oldest, so idle connections cannot keep a scrape out.
const MAX_CONNECTIONS: usize = 16;
/// A longer request head gets status 431.
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// For the request and its response together. It equals Prometheus's default `scrape_timeout`.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

pub struct MetricsServer {
    listener: tokio::net::TcpListener,
    /// The same socket. Shutting it down wakes `serve_requests`.
    shutdown_handle: Arc<TcpListener>,
    runtime: Runtime,
}

impl MetricsServer {
    pub fn bind(address: &str) -> Result<Self> {
        let create_server = || -> std::io::Result<Self> {
            let listener = crate::system::bind_listener(address)?;
            listener.set_nonblocking(true)?;
            let shutdown_handle = Arc::new(listener.try_clone()?);
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
            Ok(Self { listener, shutdown_handle, runtime })
        };
        create_server().with_context(|| format!("cannot listen on {address}"))
    }

    pub fn get_listener(&self) -> Arc<TcpListener> {
        self.shutdown_handle.clone()
    }

    pub fn serve_requests(
        &self,
        is_stopping: &AtomicBool,
        encode_metrics: impl Fn() -> String + Clone + Send + 'static,
    ) {
        self.runtime.block_on(async {
            let mut connections = VecDeque::<JoinHandle<_>>::new();
            while !is_stopping.load(Ordering::Relaxed) {
                let Ok((stream, _)) = self.listener.accept().await else {
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                };
                connections.retain(|connection| !connection.is_finished());
                if connections.len() == MAX_CONNECTIONS {
                    connections.drain(..1).for_each(|oldest| oldest.abort());
                }
                let encode_metrics = encode_metrics.clone();
                let service = service_fn(move |request| {
                    let response = create_response(request.uri().path(), &encode_metrics);
                    std::future::ready(Ok::<_, Infallible>(response))
                });
                let connection = http1::Builder::new()
                    .max_buf_size(MAX_REQUEST_BYTES)
                    .keep_alive(false)
                    .half_close(true)
                    .serve_connection(TokioIo::new(stream), service);
                connections.push_back(tokio::spawn(tokio::time::timeout(CONNECTION_TIMEOUT, connection)));
                // Lets the aborted connection close, and the new one read its request.
                tokio::task::yield_now().await;
            }
        });
    }
}

fn create_response(path: &str, encode_metrics: impl Fn() -> String) -> Response<String> {
    let (status, body) = match path {
        "/metrics" => (StatusCode::OK, encode_metrics()),
        _ => (StatusCode::NOT_FOUND, "expected GET /metrics\n".to_owned()),
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; version=0.0.4"));
    response
}
