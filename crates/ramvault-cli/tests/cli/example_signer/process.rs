//! One running instance of the example signer.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Output, Stdio};
use std::time::Instant;

use aho_corasick::AhoCorasick;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use serde_json::Value;

use crate::support::{Signal, TIMEOUT, TestCluster, send_signal};

const PANIC_EXIT_STATUS: i32 = 101;
pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_ramvault-test-signer");

fn list_volume_files(cluster: &TestCluster) -> [PathBuf; 2] {
    ["credential", "addresses.json"].map(|name| cluster.directory().join(name))
}

pub fn link_volumes<'a>(clusters: impl IntoIterator<Item = &'a TestCluster>) -> Output {
    Command::new(EXECUTABLE)
        .arg("link")
        .args(clusters.into_iter().flat_map(list_volume_files))
        .output()
        .unwrap()
}

pub fn create_signer_command(cluster: &TestCluster) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(list_volume_files(cluster)).stdin(Stdio::piped()).stdout(Stdio::piped());
    command
}

pub struct SignerProcess {
    child: Child,
    answers: BufReader<ChildStdout>,
    open_requests: VecDeque<Value>,
}

impl SignerProcess {
    pub fn start(cluster: &TestCluster) -> Self {
        Self::spawn(&mut create_signer_command(cluster))
    }

    pub fn start_standby(cluster: &TestCluster) -> Self {
        Self::spawn(Command::new(EXECUTABLE).arg("standby").args(list_volume_files(cluster)))
    }

    pub fn spawn(command: &mut Command) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let answers = BufReader::new(child.stdout.take().unwrap());
        Self { child, answers, open_requests: VecDeque::new() }
    }

    pub fn send_request(&mut self, request: &Value) {
        // The process may have exited. Its request then gets no answer.
        let _ = self.child.stdin.as_mut().unwrap().write_all(format!("{request}\n").as_bytes());
        self.open_requests.push_back(request.clone());
    }

    /// Returns the oldest open request and its answer, which is null if the process exited first.
    pub fn receive_answer(&mut self) -> Option<(Value, Value)> {
        let request = self.open_requests.pop_front()?;
        let mut line = String::new();
        self.answers.read_line(&mut line).unwrap();
        if line.ends_with('\n') {
            return Some((request, serde_json::from_str(&line).unwrap()));
        }
        // This does not reap the process, so `send_signal` cannot reach another one under its pid.
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let status = waitid(WaitId::Pid(Pid::from_child(&self.child)), options).unwrap().unwrap();
        assert_ne!(
            status.exit_status(),
            Some(PANIC_EXIT_STATUS),
            "the signer panicked before it answered {request}"
        );
        Some((request, Value::Null))
    }

    /// Makes one attempt.
    pub fn call_once(&mut self, request: &Value) -> Value {
        self.send_request(request);
        self.receive_answer().unwrap().1
    }

    /// Returns how often `pattern` occurs in the process's writable memory, stacks and free blocks included.
    pub fn count_copies(&self, pattern: &[u8]) -> usize {
        let pid = self.child.id();
        let memory = File::open(format!("/proc/{pid}/mem")).unwrap();
        let searcher = AhoCorasick::new([pattern]).unwrap();
        let count_in_mapping = |line: &str| {
            let mut bounds = line.split(['-', ' ']).map(|bound| u64::from_str_radix(bound, 16).unwrap());
            let (start, end) = (bounds.next().unwrap(), bounds.next().unwrap());
            let mut bytes = vec![0; (end - start) as usize];
            memory.read_exact_at(&mut bytes, start).unwrap();
            searcher.find_iter(&bytes).count()
        };
        // A stopped process keeps its mappings.
        self.send_signal(Signal::STOP);
        waitid(WaitId::Pid(Pid::from_child(&self.child)), WaitIdOptions::STOPPED).unwrap();
        let mappings = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
        let copy_count = mappings.lines().filter(|line| line.contains(" rw-p ")).map(count_in_mapping).sum();
        self.send_signal(Signal::CONT);
        copy_count
    }

    /// Repeats `request`, at a standby if this signer has exited, until the answer is final.
    pub fn call(&mut self, cluster: &TestCluster, request: &Value) -> Value {
        let start = Instant::now();
        loop {
            self.send_request(request);
            let (_, answer) = self.receive_answer().unwrap();
            if answer.is_null() {
                *self = Self::start(cluster);
            } else if answer.get("retry").is_none() {
                return answer;
            }
            assert!(start.elapsed() < TIMEOUT, "{request} still gets {answer}");
        }
    }

    pub fn wait_for_exit(&mut self) -> std::process::ExitStatus {
        crate::support::wait_until("the signer exits", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }

    pub fn send_signal(&self, signal: Signal) {
        send_signal(self.child.id(), signal);
    }
}

impl Drop for SignerProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
