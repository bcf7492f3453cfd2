//! An executor without threads: a task runs on whichever thread wakes it.
//!
//! A thread pool would add a wakeup of 35 us or more to every measured operation.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use async_task::Runnable;

thread_local! {
    static IS_RUNNING: Cell<bool> = const { Cell::new(false) };
    /// Tasks that the running task has woken. Running them at once could recurse without bound.
    static WOKEN_TASKS: RefCell<VecDeque<Runnable>> = const { RefCell::new(VecDeque::new()) };
}

/// Polls `future` now, and again inside each call of its waker.
pub(super) fn spawn_inline(future: impl Future<Output = ()> + Send + 'static) {
    let (runnable, task) = async_task::spawn(future, run_task);
    task.detach();
    run_task(runnable);
}

fn run_task(runnable: Runnable) {
    if IS_RUNNING.replace(true) {
        WOKEN_TASKS.with_borrow_mut(|tasks| tasks.push_back(runnable));
        return;
    }
    runnable.run();
    while let Some(runnable) = WOKEN_TASKS.with_borrow_mut(VecDeque::pop_front) {
        runnable.run();
    }
    IS_RUNNING.set(false);
}
