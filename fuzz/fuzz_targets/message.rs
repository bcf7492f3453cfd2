#![no_main]

use libfuzzer_sys::fuzz_target;
use ramvault_fuzz::message::check_message;

fuzz_target!(|bytes: &[u8]| check_message(bytes));
