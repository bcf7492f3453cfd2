//! Key files as people save them.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use ramvault_backup::{Identities, Position, Recipients};

use crate::support::*;

#[test]
#[allow(deprecated, reason = "`age-keygen` creates classic keys by default")]
fn classic_keys_work_with_a_byte_order_mark_crlf_and_comments() {
    use age::secrecy::ExposeSecret;
    let (mut store, identity) = (Store::new(), age::x25519::Identity::generate());
    let write_key = |name: &str, key: &str| {
        let path = store.directory.path().join(name);
        fs::write(&path, format!("\u{feff}# created: today\r\n\r\n  {key} # the safe\r\n\r\n")).unwrap();
        path.into_os_string().into_string().unwrap()
    };
    write_key("identity", identity.to_string().expose_secret());
    let other_key = age::x25519::Identity::generate().to_public().to_string();
    let recipient_path = write_key("recipients", &identity.to_public().to_string());
    store.recipients = Recipients::load(&[recipient_path, format!("{other_key}\r\n"), other_key]).unwrap();
    assert_eq!(store.recipients.list_keys().len(), 2);
    store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 1)]));
}

#[test]
fn a_wrong_key_is_refused_by_its_cause_and_never_quoted() {
    let store = Store::new();
    let get_path = |name| store.directory.path().join(name).into_os_string().into_string().unwrap();
    let secret = fs::read_to_string(get_path("identity")).unwrap().lines().last().unwrap().to_owned();
    fs::write(get_path("empty"), "# nothing\n").unwrap();
    fs::write(get_path("large"), vec![b'#'; 1 << 20]).unwrap();
    let cases = [
        (secret.clone(), "is a secret identity"),
        (get_path("identity"), "line 2 of"),
        ("age1typo".into(), "not an age public key"),
        (get_path("absent"), "No such file"),
        (get_path("empty"), "has no key"),
        (get_path("large"), "exceeds"),
    ];
    for (argument, expected) in cases {
        let message = Recipients::load(&[argument]).unwrap_err().to_string();
        assert!(message.contains(expected) && !message.contains(&secret[20..]), "{message}");
    }
    let message = Identities::load(&[get_path("identity.pub")]).err().unwrap().to_string();
    assert!(message.contains("is a public key, expected an identity"), "{message}");
    let message = Identities::load(&[&secret]).err().unwrap().to_string();
    assert!(message.contains("expected the path") && !message.contains(&secret[20..]), "{message}");
}

#[test]
fn a_new_identity_is_private_and_replaces_no_file() {
    let store = Store::new();
    let path = store.directory.path().join("identity");
    let bytes = fs::read(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    Identities::generate(&path, &path.with_extension("other")).unwrap_err();
    assert!(fs::read(&path).unwrap() == bytes && !path.with_extension("other").exists());
}
