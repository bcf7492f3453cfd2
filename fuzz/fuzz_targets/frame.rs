#![no_main]

use libfuzzer_sys::fuzz_target;
use ramvault_fuzz::frame::check_stream;

fuzz_target!(|input: (u8, &[u8])| check_stream(input.0, input.1));
