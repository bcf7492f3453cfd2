//! Prints the CPU time of each side of a handshake, and of sealing and opening a frame.

use std::time::{Duration, Instant};

use ramvault_channel::testing::TestKeys;
use ramvault_channel::{ArrayPolicy, Initiator, LENGTH_BYTES, LocalNode, accept_hello};
use ramvault_codec::SecretBytes;

const HANDSHAKE_COUNT: u32 = 2000;
const FRAME_COUNT: u32 = 20_000;

fn add_elapsed<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    *total += start.elapsed();
    result
}

fn main() {
    let keys = TestKeys::generate();
    let (genesis, members) = keys.create_array();
    let (client, mut policy) = (LocalNode::client(&keys.credential_key), ArrayPolicy::new(&genesis));
    let (mut dialer_time, mut listener_time, mut sessions) = (Duration::ZERO, Duration::ZERO, None);
    for _ in 0..HANDSHAKE_COUNT {
        let mut initiator = add_elapsed(&mut dialer_time, || Initiator::new(&client, &policy, b""));
        let (accepted, welcome) = add_elapsed(&mut listener_time, || {
            accept_hello(&members[0], &mut policy, b"", initiator.get_hello())
        })
        .unwrap();
        let dialed =
            add_elapsed(&mut dialer_time, || initiator.accept_welcome(&client, &mut policy, &welcome))
                .unwrap();
        sessions = Some((dialed, accepted));
    }
    println!(
        "handshake: dialer {:?}, listener {:?}",
        dialer_time / HANDSHAKE_COUNT,
        listener_time / HANDSHAKE_COUNT
    );

    let (mut dialed, mut accepted) = sessions.unwrap();
    let mut buffer = SecretBytes::default();
    for payload_bytes in [32, 900, 65_536] {
        let (payload, mut seal_time, mut open_time) =
            (vec![1; payload_bytes], Duration::ZERO, Duration::ZERO);
        for _ in 0..FRAME_COUNT {
            buffer.clear();
            add_elapsed(&mut seal_time, || {
                dialed.session.sealer.seal_frame(&mut buffer, |output| output.extend_from_slice(&payload))
            });
            add_elapsed(&mut open_time, || {
                accepted.session.opener.open_frame(&mut buffer[LENGTH_BYTES..]).map(drop)
            })
            .unwrap();
        }
        println!(
            "{payload_bytes} bytes: seal {:?}, open {:?}",
            seal_time / FRAME_COUNT,
            open_time / FRAME_COUNT
        );
    }
}
