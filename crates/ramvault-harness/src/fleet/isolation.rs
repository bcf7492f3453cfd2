//! Private network, mount and PID namespaces. Every process, interface and mount in them ends with them.

use std::ffi::OsStr;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Set only for the program of [`create_isolated_command`] and its descendants.
const ISOLATION_VARIABLE: &str = "RAMVAULT_ISOLATED";
/// The shell stays process 1 and reaps orphans, such as the enclaves of a killed host.
/// `ip netns` keeps its files in `/run`, and hosts keep their drains in `/dev/shm`.
const INIT_SCRIPT: &str =
    r#"mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs /dev/shm && ip link set lo up && "$@"; exit"#;

/// Returns a command that runs `program` in new namespaces, with a loopback interface and an empty `/run`.
pub fn create_isolated_command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("setpriv");
    // Nothing is left behind when the caller is killed.
    command.args(["--pdeathsig", "KILL", "unshare"]);
    command.env("RAMVAULT_RESERVATION_DIR", "/dev/shm");
    command.args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]);
    command.args(["bash", "-c", INIT_SCRIPT, "init"]).arg(program).env(ISOLATION_VARIABLE, "1");
    command
}

pub fn is_isolated() -> bool {
    std::env::var_os(ISOLATION_VARIABLE).is_some()
}

/// Fails, with the cause, if this process cannot create the namespaces.
pub fn check_isolation() -> Result<()> {
    run_program(create_isolated_command("nft").args(["list", "ruleset"]))
        .context("private namespaces need root, iproute2 and nftables")?;
    Ok(())
}

/// Creates the directory `path` and mounts an empty file system of `size_bytes` on it.
pub fn mount_tmpfs(path: &Path, size_bytes: u64) -> Result<()> {
    ensure!(is_isolated(), "mounting {} needs private namespaces", path.display());
    std::fs::create_dir_all(path)?;
    let options = format!("size={size_bytes},mode=0700");
    run_program(Command::new("mount").args(["-t", "tmpfs", "-o", &options, "tmpfs"]).arg(path))?;
    Ok(())
}

/// Returns the standard output, or an error with the command line and the standard error.
pub fn run_program(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("cannot run {command:?}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} ended with {}: {}", output.status, message.trim_end());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Runs `ip` with `arguments`, which are separated by spaces.
pub fn run_ip(arguments: &str) -> Result<String> {
    ensure!(is_isolated(), "`ip {arguments}` needs private namespaces");
    run_program(Command::new("ip").args(arguments.split(' ')))
}
