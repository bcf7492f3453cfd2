#![no_main]

use libfuzzer_sys::fuzz_target;
use ramvault_fuzz::session::{Dialer, Step, check_session};

fuzz_target!(|input: (Dialer, Vec<Step<'_>>)| {
    check_session(input.0, &input.1);
});
