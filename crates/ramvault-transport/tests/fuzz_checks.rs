//! The checks of the fuzz targets, on seeded inputs, so that they need no fuzzer.
//!
//! `RAMVAULT_FUZZ_SEEDS=1000000` runs a longer sweep.

#[path = "../../../fuzz/src/lib.rs"]
mod checks;

use std::collections::HashSet;
use std::mem::discriminant;
use std::panic::{AssertUnwindSafe, catch_unwind};

use ramvault_channel::{FrameKind, Refusal, encode_refusal};
use ramvault_codec::SecretBytes;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checks::frame::check_stream;
use crate::checks::handshake::{Input, Target, check_handshake};
use crate::checks::member::{MAX_STEPS, Step, run_steps};
use crate::checks::message::check_message;

/// The first variants of `message::Body`, which `draw_message` chooses from.
const MESSAGE_KIND_COUNT: usize = 25;
const INTEGER_LIMITS: [u64; 7] = [255, 256, (1 << 32) - 2, (1 << 32) - 1, 1 << 63, u64::MAX - 1, u64::MAX];

fn run_seeds(default_seed_count: u64, mut run_seed: impl FnMut(&mut ChaCha8Rng)) {
    let seed_count =
        std::env::var("RAMVAULT_FUZZ_SEEDS").map_or(default_seed_count, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        catch_unwind(AssertUnwindSafe(|| run_seed(&mut ChaCha8Rng::seed_from_u64(seed))))
            .unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
}

/// Returns `count` integers as postcard encodes them. Most are small, because tags and lengths are, and
/// uniformly random bytes would almost never decode.
fn draw_integers(random: &mut ChaCha8Rng, count: usize) -> Vec<u8> {
    let draw_integer = |_| match random.random_range(0..10) {
        0..4 => random.random_range(0..2),
        4..8 => random.random_range(0..32),
        _ => *INTEGER_LIMITS.choose(random).unwrap(),
    };
    (0..count).map(draw_integer).flat_map(|integer| postcard::to_vec(&integer).unwrap()).collect()
}

/// Returns a message header of an early segment, followed by arbitrary fields.
fn draw_message(random: &mut ChaCha8Rng) -> Vec<u8> {
    let header = vec![random.random_range(0..3), random.random_range(0..=MESSAGE_KIND_COUNT as u8)];
    let field_count = random.random_range(0..6);
    [header, draw_integers(random, field_count)].concat()
}

fn draw_step<'a>(random: &mut ChaCha8Rng, (field, message): &'a (Vec<u8>, Vec<u8>)) -> Step<'a> {
    match random.random_range(0..100) {
        0..25 => Step::Deliver { count: random.random_range(1..40) },
        25..28 => Step::Drop,
        // Most fields are near the start of a message, but a record's are not.
        28..50 => Step::Modify { offset: random.random_range(0..24), removed_bytes: 1, inserted: field },
        50..58 => Step::Modify { offset: random.random(), removed_bytes: 1, inserted: field },
        58..66 => Step::Inject { from: random.random(), to: random.random(), bytes: message },
        66..80 => Step::AdvanceTime { centiseconds: *[1, 5, 60, 255].choose(random).unwrap() },
        80..90 => Step::Write { sector: random.random(), is_discard: random.random_bool(0.2) },
        90..95 => Step::Read { sector: random.random() },
        95..98 => Step::Restart { slot: random.random() },
        98 => Step::Confirm,
        _ => Step::WaitStable,
    }
}

#[test]
fn forged_messages_of_every_kind_panic_no_member_or_writer() {
    let mut delivered_kinds = HashSet::new();
    run_seeds(20_000, |random| {
        let inputs: Vec<_> =
            (0..MAX_STEPS).map(|_| (draw_integers(random, 1), draw_message(random))).collect();
        let steps: Vec<_> = inputs.iter().map(|input| draw_step(random, input)).collect();
        for message in run_steps(&steps) {
            delivered_kinds.insert(discriminant(&message.body));
            let mut bytes = SecretBytes::default();
            message.encode(&mut bytes);
            check_message(&bytes);
            check_message(&bytes[..random.random_range(0..bytes.len())]);
        }
    });
    assert!(delivered_kinds.len() >= MESSAGE_KIND_COUNT, "{delivered_kinds:?}");
}

#[test]
fn arbitrary_bytes_are_refused_or_decode_to_a_message_that_round_trips() {
    run_seeds(100_000, |random| check_message(&draw_message(random)));
}

#[test]
fn any_segmentation_of_any_stream_yields_the_same_frames() {
    let refusal = encode_refusal(&Refusal::RetiredRelease { release: 1, min_release: 2 });
    let prefixes: [&[u8]; 7] =
        [b"", b"\x01RMVT", &[FrameKind::Refusal as u8], &refusal, b"unix:", b"vsock:1:", b"127.0.0.1:"];
    run_seeds(20_000, |random| {
        let mut stream = Vec::new();
        for _ in 0..random.random_range(0..8) {
            let field_count = *[0, 1, 2, 40, 120].choose(random).unwrap();
            let frame = [*prefixes.choose(random).unwrap(), &draw_integers(random, field_count)].concat();
            let length = if random.random_bool(0.95) { frame.len() as u32 } else { random.random() };
            stream.extend(length.to_le_bytes().into_iter().chain(frame));
        }
        stream.truncate(stream.len().saturating_sub(random.random_range(0..3)));
        check_stream(random.random(), &stream);
    });
}

#[test]
fn modified_handshake_frames_authenticate_no_other_peer() {
    run_seeds(2_000, |random| {
        let inserted_count = random.random_range(0..4);
        check_handshake(&Input {
            target: match random.random_range(0..3) {
                0 => Target::Hello,
                1 => Target::Welcome,
                _ => Target::Sealed,
            },
            dialer_index: random.random(),
            offset: random.random(),
            removed_bytes: *[0, 1, 2, u16::MAX].choose(random).unwrap(),
            inserted: &draw_integers(random, inserted_count),
        });
    });
}

#[test]
fn arbitrary_records_panic_no_enclave_and_count_for_no_other_key() {
    use checks::session::{Dialer, Step, check_session};
    let mut message_count = 0;
    run_seeds(2_000, |random| {
        let bodies =
            Vec::from_iter((0..64).map(|_| if random.random() { vec![0, 0] } else { draw_message(random) }));
        let steps = bodies.iter().map(|body| match random.random_range(0..100) {
            0..15 => Step::Open {
                array: random.random(),
                sender: random.random(),
                slot: random.random::<bool>().then(|| random.random()),
                is_test: random.random_bool(0.1),
            },
            15..17 => Step::ToggleMember { array: random.random() },
            17 => Step::RaiseMinRelease { array: random.random() },
            18..20 => Step::AdvanceTime { deciseconds: *[1, 10, 255].choose(random).unwrap() },
            20..60 => Step::Record { kind: 0, receiver: random.random(), sender: random.random(), body },
            _ => Step::Record {
                kind: random.random(),
                receiver: random.random(),
                sender: random.random(),
                body,
            },
        });
        let steps = Vec::from_iter(steps);
        let dialers = [Dialer::Client, Dialer::Enclave, Dialer::ForeignClient, Dialer::ForeignEnclave];
        message_count += check_session(*dialers.choose(random).unwrap(), &steps);
    });
    assert!(message_count > 100, "message_count is {message_count}");
}
