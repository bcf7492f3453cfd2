use super::*;
use crate::chunk::{ChunkEvent, ChunkReader};

const COMMIT_WINDOW: usize = LIMITS[0].window;
const BACKGROUND_BYTES: usize = LIMITS[2].packet_bytes;

struct Packet {
    /// The stream id and length of each chunk with bytes.
    chunks: Vec<(u32, usize)>,
    marker: u32,
}

fn create_outbox() -> Outbox {
    let mut outbox = Outbox { next_marker: MARKER_BIT - 2, ..Outbox::default() };
    (1..=3).for_each(|id| outbox.open_stream(id, 7000));
    outbox
}

fn take_due_packets(outbox: &mut Outbox) -> Vec<Packet> {
    let take_packet = || {
        let mut output = Vec::new();
        outbox.is_packet_due().then(|| outbox.build_packet(Instant::now(), 1, &mut output))?;
        let (mut input, mut reader, mut chunks) = (&output[..], ChunkReader::default(), Vec::new());
        loop {
            match reader.read_event(&mut input).expect("a packet ends with a marker") {
                (id, ChunkEvent::Data(bytes)) => chunks.push((id, bytes.len())),
                (marker, ChunkEvent::Marker) => return Some(Packet { chunks, marker }),
                _ => {}
            }
        }
    };
    std::iter::from_fn(take_packet).collect()
}

/// Returns the markers.
fn fill_window(outbox: &mut Outbox) -> Vec<u32> {
    let send_commit = |_| {
        outbox.queue_bytes(1, &[0], Priority::Commit);
        take_due_packets(outbox)[0].marker
    };
    (0..COMMIT_WINDOW).map(send_commit).collect()
}

#[test]
fn an_idle_link_sends_every_priority_at_once() {
    let mut outbox = create_outbox();
    for priority in [Priority::Commit, Priority::Request, Priority::Background] {
        outbox.queue_bytes(1, &[0; 10], priority);
        let packets = take_due_packets(&mut outbox);
        assert_eq!((packets.len(), &packets[0].chunks[..]), (1, &[(1, 10)][..]));
        outbox.acknowledge_packet(packets[0].marker);
        assert_eq!(outbox.get_oldest_packet_time(), None);
    }
}

#[test]
fn bytes_that_wait_for_an_answer_share_a_packet_in_order_of_priority() {
    let mut outbox = create_outbox();
    let markers = fill_window(&mut outbox);
    outbox.queue_bytes(3, &vec![0; 4 * BACKGROUND_BYTES], Priority::Background);
    outbox.queue_bytes(2, &[0; 20], Priority::Request);
    outbox.queue_bytes(1, &[0; 10], Priority::Commit);
    outbox.queue_bytes(1, &[0; 10], Priority::Commit);
    assert!(!outbox.is_packet_due());
    outbox.acknowledge_packet(markers[0]);
    let packets = take_due_packets(&mut outbox);
    let (awaited, background) = packets[0].chunks.split_at(2);
    assert_eq!((packets.len(), awaited), (1, &[(1, 20), (2, 20)][..]));
    assert_eq!(background.iter().map(|(_, length)| length).sum::<usize>(), BACKGROUND_BYTES);
}

#[test]
fn a_background_backlog_leaves_a_packet_of_the_window_to_commits() {
    let mut outbox = create_outbox();
    outbox.queue_bytes(3, &vec![0; 100 * BACKGROUND_BYTES], Priority::Background);
    assert_eq!(take_due_packets(&mut outbox).len(), COMMIT_WINDOW - 1);
    outbox.queue_bytes(1, &[0; 10], Priority::Commit);
    assert_eq!(take_due_packets(&mut outbox)[0].chunks[0], (1, 10));
}

#[test]
fn a_request_raises_the_earlier_bytes_of_its_stream() {
    let mut outbox = create_outbox();
    outbox.queue_bytes(3, &[0; 30], Priority::Background);
    outbox.queue_bytes(2, &[0; 15], Priority::Background);
    outbox.queue_bytes(2, &[0; 5], Priority::Request);
    assert_eq!(take_due_packets(&mut outbox)[0].chunks, [(2, 20), (3, 30)]);
    assert!(outbox.queues.iter().all(|queue| queue.byte_count == 0 && queue.ids.is_empty()));
}

#[test]
fn an_answer_covers_earlier_markers_and_a_stale_or_unsent_one_covers_none() {
    let mut outbox = create_outbox();
    let markers = fill_window(&mut outbox);
    for marker in [markers[1], markers[0], markers[COMMIT_WINDOW - 1].wrapping_add(1) | MARKER_BIT] {
        outbox.acknowledge_packet(marker);
        assert_eq!(outbox.packet_times.len(), COMMIT_WINDOW - 2);
    }
}
