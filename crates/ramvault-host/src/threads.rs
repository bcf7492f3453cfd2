//! The host's long-running threads.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};

/// The status of 845 enclaves takes about 30 ms of CPU. At their priority, it outlasts the command's
/// timeout while hundreds of them are runnable.
pub(crate) const STATUS_NICE_OFFSET: i32 = -15;
const PANIC_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs `task` until it returns. After a panic, it runs again on the same thread.
pub(crate) fn spawn_restarting_thread(
    name: &str,
    task: impl Fn() + Send + 'static,
) -> Result<JoinHandle<()>> {
    let run_task = move || {
        while catch_unwind(AssertUnwindSafe(&task)).is_err() {
            thread::sleep(PANIC_RETRY_DELAY);
        }
    };
    let builder = thread::Builder::new().name(name.to_owned());
    builder.spawn(run_task).with_context(|| format!("cannot start the {name} thread"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    #[test]
    fn a_task_runs_again_after_each_panic() {
        let run_count = Arc::new(AtomicU32::new(0));
        let task_run_count = run_count.clone();
        let task = move || assert_eq!(task_run_count.fetch_add(1, Ordering::Relaxed), 2);
        spawn_restarting_thread("test", task).unwrap().join().unwrap();
        assert_eq!(run_count.load(Ordering::Relaxed), 3);
    }
}
