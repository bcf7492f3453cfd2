//! Progress bars on standard error, hidden unless it is a terminal.

use std::cell::RefCell;
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Creates a bar of `length` steps that clears itself when dropped.
pub fn create_progress_bar(message: &str, length: u64) -> ProgressBar {
    let template = "{spinner} {msg:24} [{bar:30}] {human_pos}/{human_len} {elapsed}";
    let style = ProgressStyle::with_template(template).expect("the template is a valid constant");
    let bar = ProgressBar::new(length)
        .with_style(style.progress_chars("=> "))
        .with_message(message.to_owned())
        .with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}

/// Returns a callback that shows the steps of a cluster operation on one bar.
pub fn create_step_reporter() -> impl Fn(&str, u64, u64) {
    let bar = create_progress_bar("", 1);
    move |step, completed_count, total_count| {
        bar.set_message(step.to_owned());
        bar.set_length(total_count);
        bar.set_position(completed_count);
    }
}

/// Creates a spinner, for work of unknown length, that clears itself when dropped.
pub fn create_spinner(message: &str) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(message.to_owned());
    spinner.enable_steady_tick(Duration::from_millis(100));
    spinner.with_finish(ProgressFinish::AndClear)
}

/// Like [`create_step_reporter`]. Without a terminal, it prints a line at each step, and then every 10 s.
pub fn create_logging_reporter() -> impl Fn(&str, u64, u64) {
    const LOG_INTERVAL: Duration = Duration::from_secs(10);
    let (update_bar, last_line) = (create_step_reporter(), RefCell::new((String::new(), Instant::now())));
    let is_terminal = std::io::stderr().is_terminal();
    move |step, completed_count, total_count| {
        update_bar(step, completed_count, total_count);
        let mut last_line = last_line.borrow_mut();
        match (is_terminal, last_line.0 == step) {
            (false, false) => eprintln!("{step}"),
            (false, true) if last_line.1.elapsed() >= LOG_INTERVAL => {
                eprintln!("{step}: {completed_count} of {total_count}")
            }
            _ => return,
        }
        *last_line = (step.to_owned(), Instant::now());
    }
}
