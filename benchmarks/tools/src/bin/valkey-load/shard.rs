//! Group commit on one Valkey primary. `WAIT` blocks its connection, so each connection has one batch
//! in flight, and writes queue while all are busy. The submitting thread sends, as in ramvault's client.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Write};
use std::sync::Arc;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use ramvault_harness::load::{Completion, Outcome, Stamp, build_content};

use crate::connection::Connection;

const MAX_BATCH_WRITES: usize = 64;
const MAX_QUEUED_WRITES: usize = 16_384;

struct PendingWrite {
    key: u64,
    completion: Completion,
}

/// What one connection has in flight.
#[derive(Default)]
struct Batch {
    writes: Vec<PendingWrite>,
    /// Reused, because allocating 260 KB per batch costs page faults.
    request: Vec<u8>,
}

struct Dispatcher {
    idle_connections: Vec<usize>,
    queue: VecDeque<PendingWrite>,
}

pub struct Shard {
    connections: Vec<Connection>,
    batches: Vec<Mutex<Batch>>,
    dispatcher: Mutex<Dispatcher>,
    replica_count: u32,
}

impl Shard {
    pub fn connect(
        port: u16,
        tls_config: Option<&Arc<rustls::ClientConfig>>,
        connection_count: usize,
        replica_count: u32,
    ) -> anyhow::Result<Arc<Self>> {
        let connections: Result<_, _> =
            (0..connection_count).map(|_| Connection::connect(port, tls_config)).collect();
        let shard = Arc::new(Self {
            connections: connections.with_context(|| format!("cannot connect to port {port}"))?,
            batches: (0..connection_count).map(|_| Mutex::default()).collect(),
            dispatcher: Mutex::new(Dispatcher {
                idle_connections: (0..connection_count).collect(),
                queue: VecDeque::new(),
            }),
            replica_count,
        });
        for index in 0..connection_count {
            let shard = Arc::clone(&shard);
            std::thread::spawn(move || {
                let Err(error) = shard.receive_replies(index);
                exit_with_error(error.context(format!("port {port}")));
            });
        }
        Ok(shard)
    }

    pub fn get_queue_length(&self) -> usize {
        self.dispatcher.lock().queue.len()
    }

    pub fn submit_write(&self, key: u64, completion: Completion) {
        let mut dispatcher = self.dispatcher.lock();
        if let Some(index) = dispatcher.idle_connections.pop() {
            drop(dispatcher);
            self.send_batch(index, vec![PendingWrite { key, completion }]);
        } else if dispatcher.queue.len() < MAX_QUEUED_WRITES {
            dispatcher.queue.push_back(PendingWrite { key, completion });
        } else {
            completion.finish(Outcome::Error("overloaded"));
        }
    }

    fn send_batch(&self, index: usize, writes: Vec<PendingWrite>) {
        let mut batch = self.batches[index].lock();
        batch.request.clear();
        for &PendingWrite { key, .. } in &writes {
            let value = build_content(key, Stamp { run_id: 0, sequence: 1 });
            append_command(&mut batch.request, &[b"SET", key.to_string().as_bytes(), &value]);
        }
        append_command(&mut batch.request, &[b"WAIT", self.replica_count.to_string().as_bytes(), b"0"]);
        batch.writes = writes;
        self.connections[index].send(&batch.request).unwrap_or_else(|error| exit_with_error(error.into()));
    }

    fn receive_replies(&self, index: usize) -> anyhow::Result<std::convert::Infallible> {
        let mut replies = BufReader::new(&self.connections[index]).lines();
        let mut set_count = 0;
        loop {
            let reply = replies.next().context("the server closed the connection")??;
            if reply == "+OK" {
                set_count += 1;
                continue;
            }
            let batch = std::mem::take(&mut self.batches[index].lock().writes);
            let acknowledged_count = reply.strip_prefix(':').and_then(|count| count.parse().ok());
            ensure!(
                acknowledged_count >= Some(self.replica_count) && set_count == batch.len(),
                "unexpected reply {reply:?} after {set_count} of {} SET replies",
                batch.len()
            );
            set_count = 0;
            batch.into_iter().for_each(|write| write.completion.finish(Outcome::Success));
            self.send_queued_writes(index);
        }
    }

    fn send_queued_writes(&self, index: usize) {
        let mut dispatcher = self.dispatcher.lock();
        let write_count = dispatcher.queue.len().min(MAX_BATCH_WRITES);
        if write_count == 0 {
            dispatcher.idle_connections.push(index);
            return;
        }
        let batch = dispatcher.queue.drain(..write_count).collect();
        drop(dispatcher);
        self.send_batch(index, batch);
    }
}

/// Appends a RESP array of bulk strings.
fn append_command(request: &mut Vec<u8>, arguments: &[&[u8]]) {
    write!(request, "*{}\r\n", arguments.len()).expect("writing to a Vec cannot fail");
    for argument in arguments {
        write!(request, "${}\r\n", argument.len()).expect("writing to a Vec cannot fail");
        request.extend_from_slice(argument);
        request.extend_from_slice(b"\r\n");
    }
}

/// A measurement with a broken connection is void.
fn exit_with_error(error: anyhow::Error) -> ! {
    eprintln!("error: {error:#}");
    std::process::exit(1);
}
