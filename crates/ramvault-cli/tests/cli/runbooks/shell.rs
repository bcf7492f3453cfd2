//! A reader's terminal: one bash process, into which a test pastes the `sh` blocks of the manual.

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use pulldown_cmark::{CodeBlockKind, Event, Parser, Tag, TextMergeStream};
use serde_json::Value;

use crate::support::privileges::run_in_namespaces;
use crate::support::{get_ramvault_path, wait_until};

pub const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

struct Block {
    heading: String,
    script: String,
}

/// Returns the `sh` blocks of the page at `path`, which is relative to the repository.
///
/// A block that only builds or installs the programs is omitted, because the shell has them on its `PATH` already.
fn load_blocks(path: &str) -> Vec<Block> {
    let text = fs::read_to_string(Path::new(REPOSITORY).join(path)).unwrap();
    let events = Vec::from_iter(TextMergeStream::new(Parser::new(&text)));
    let (mut heading, mut blocks) = (String::new(), Vec::new());
    for pair in events.windows(2) {
        match pair {
            [Event::Start(Tag::Heading { .. }), Event::Text(title)] => heading = title.to_string(),
            [Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(language))), Event::Text(script)]
                if &**language == "sh" && !script.lines().all(is_build_command) =>
            {
                blocks.push(Block { heading: heading.clone(), script: script.to_string() });
            }
            _ => {}
        }
    }
    blocks
}

fn is_build_command(line: &str) -> bool {
    line.starts_with("cargo build ") || line.starts_with("pip install ")
}

pub fn has_blocks(path: &str) -> bool {
    !load_blocks(path).is_empty()
}

/// Runs `test` in private namespaces, so that the manual's fixed ports are free and every process ends with it.
/// Fails unless `test` has pasted every block of the page at `path`.
pub fn check_page(path: &'static str, test: impl FnOnce(&mut Shell)) {
    run_in_namespaces(|| {
        let mut shell = Shell::start(path);
        test(&mut shell);
        for Block { heading, script } in load_blocks(path) {
            assert!(shell.scripts.contains(&script), "no test pastes the block under {heading:?} in {path}");
        }
    });
}

pub struct Shell {
    page_path: &'static str,
    process: Child,
    /// Holds the scripts and their output, beside the shell's working directory.
    directory: PathBuf,
    scripts: Vec<String>,
}

impl Shell {
    fn start(page_path: &'static str) -> Self {
        let directory = PathBuf::from("/run/shell");
        let (program_directory, working_directory) = (directory.join("bin"), directory.join("work"));
        fs::create_dir_all(&program_directory).unwrap();
        fs::create_dir(&working_directory).unwrap();
        symlink(get_ramvault_path(), program_directory.join("ramvault")).unwrap();
        symlink(env!("CARGO_BIN_EXE_ramvault-test-signer"), program_directory.join("wallet_signer")).unwrap();
        let process = Command::new("bash")
            .args(["-eu", "-s"])
            .current_dir(working_directory)
            .env("PATH", format!("{}:{}", program_directory.display(), std::env::var("PATH").unwrap()))
            .env_remove("RAMVAULT_DIR")
            .stdin(Stdio::piped())
            .spawn()
            .unwrap();
        Self { page_path, process, directory, scripts: Vec::new() }
    }

    /// Returns the standard output and error of `script`, without zero bytes. Panics if a command of it fails.
    #[track_caller]
    pub fn run(&mut self, script: &str) -> String {
        println!("$ {script}");
        let output = self.run_silently(script);
        println!("{output}");
        output
    }

    #[track_caller]
    fn run_silently(&mut self, script: &str) -> String {
        let path = self.directory.join(self.scripts.len().to_string()).display().to_string();
        self.scripts.push(script.to_owned());
        fs::write(&path, script).unwrap();
        let input = self.process.stdin.as_mut().unwrap();
        writeln!(input, "source {path} </dev/null >{path}.output 2>&1; : >{path}.done").unwrap();
        let is_done = || Path::new(&format!("{path}.done")).exists();
        wait_until("the script has ended", || is_done() || self.process.try_wait().unwrap().is_some());
        assert!(is_done(), "a command has failed in:\n{script}");
        self.read_last_output()
    }

    pub fn get_last_script(&self) -> String {
        self.scripts.last().unwrap().clone()
    }

    fn read_last_output(&self) -> String {
        let path = self.directory.join(format!("{}.output", self.scripts.len().saturating_sub(1)));
        String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).replace('\0', "")
    }

    /// Pastes the blocks under `heading` in the page under test.
    #[track_caller]
    pub fn paste(&mut self, heading: &str) -> String {
        self.paste_from(self.page_path, heading)
    }

    #[track_caller]
    pub fn paste_from(&mut self, path: &str, heading: &str) -> String {
        let blocks = Vec::from_iter(load_blocks(path).into_iter().filter(|block| block.heading == heading));
        assert!(!blocks.is_empty(), "{path} has no `sh` block under {heading:?}");
        blocks.iter().map(|block| self.run(&block.script)).collect()
    }

    /// Returns the first status of the volume in `directory` that meets `condition`. `directory` is a shell word.
    #[track_caller]
    pub fn wait_for_status(&mut self, directory: &str, condition: impl Fn(&Value) -> bool) -> Value {
        let mut status = Value::Null;
        wait_until("the status is as expected", || {
            self.run_silently(&format!("ramvault status --dir {directory} --json >../status.json || true"));
            status = serde_json::from_slice(&fs::read(self.directory.join("status.json")).unwrap()).unwrap();
            condition(&status)
        });
        status
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.read_last_output());
        }
        self.process.kill().ok();
        self.process.wait().ok();
    }
}
