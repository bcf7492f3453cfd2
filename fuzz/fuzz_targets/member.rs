#![no_main]

use libfuzzer_sys::fuzz_target;
use ramvault_fuzz::member::{Step, run_steps};

fuzz_target!(|steps: Vec<Step<'_>>| drop(run_steps(&steps)));
