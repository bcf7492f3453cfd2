//! Decodes any bytes as a message. A decoded message must survive a round trip.

use ramvault_codec::SecretBytes;
use ramvault_protocol::Message;

pub fn check_message(bytes: &[u8]) {
    if let Ok(message) = Message::decode(bytes) {
        let mut encoded = SecretBytes::default();
        message.encode(&mut encoded);
        assert!(encoded.len() <= bytes.len());
        assert_eq!(Message::decode(&encoded), Ok(message));
    }
}
