#![no_main]

use libfuzzer_sys::fuzz_target;
use ramvault_fuzz::handshake::{Input, check_handshake};

fuzz_target!(|input: Input<'_>| check_handshake(&input));
