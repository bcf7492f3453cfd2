use std::net::TcpListener;

use ramvault_channel::ControlKey;

use super::*;
use crate::control::{HostClient, KeySet, PublicKey};
use crate::supervisor::EnclaveLifetime;
use crate::{KeyKind, LOCAL_HOST_NAME};

fn create_service(directory: ClusterDirectory, address: std::net::SocketAddr) -> Service {
    let deployment = Deployment::new_local(address, address);
    let host = deployment.hosts[0].clone();
    let supervisor =
        Supervisor::new(&directory, &host, address.ip(), None, EnclaveLifetime::EndsWithHost, false).unwrap();
    let keyring = Keyring::load_for_host(&directory, &host.name).unwrap();
    Service::new(directory, deployment, host, address.ip(), keyring, supervisor).unwrap()
}

#[test]
fn a_request_that_waits_for_the_lock_during_the_rotation_of_its_key_is_refused() {
    let (root, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (directory, address) = (ClusterDirectory::new(root.path()), listener.local_addr().unwrap());
    KeyKind::ALL.iter().for_each(|&kind| assert!(directory.generate_key(kind).unwrap()));
    let (keyring, service) =
        (Keyring::load_for_operator(&directory).unwrap(), create_service(directory, address));
    let host = service.config.clone();
    let control_key = PublicKey::from_secret(&ControlKey::generate());
    let key_set = KeySet { generation: 1, control_key, ..keyring.get_current_keys() }
        .sign_with(&keyring.select_key(Access::Change).unwrap());

    let client = HostClient { host, keyring, volume_id: None };
    std::thread::spawn(move || client.send_request::<()>(Request::EraseVolume));
    let stream = listener.accept().unwrap().0.into();
    let (_channel, caller, envelope) =
        accept_request(stream, LOCAL_HOST_NAME, &service.keyring, &|| true).unwrap();
    let result = std::thread::scope(|scope| {
        let guard = service.change_lock.lock();
        let request = scope.spawn(|| service.handle_request(&caller, envelope, None, &mut None));
        service.keyring.append_key_sets(&[key_set]);
        drop(guard);
        request.join().unwrap()
    });
    service.supervisor.shut_down();
    assert!(result.unwrap_err().to_string().contains("retired during the request"));
}

#[test]
fn a_host_that_was_cut_off_asks_a_peer_before_it_obeys_a_key() {
    let [listener, peer_listener] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let root = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(root.path());
    KeyKind::ALL.iter().for_each(|&kind| assert!(directory.generate_key(kind).unwrap()));
    let keyring = Keyring::load_for_operator(&directory).unwrap();
    let peer_keyring = Keyring::load_for_host(&directory, "peer").unwrap();
    let control_key = PublicKey::from_secret(&ControlKey::generate());
    let key_set = KeySet { generation: 1, control_key, ..keyring.get_current_keys() };
    peer_keyring.append_key_sets(&[key_set.sign_with(&keyring.select_key(Access::Change).unwrap())]);

    let mut service = create_service(directory, listener.local_addr().unwrap());
    let address = peer_listener.local_addr().unwrap().to_string();
    service.deployment.hosts.push(HostConfig { name: "peer".to_owned(), address, ..service.config.clone() });
    let [layout, ..] = crate::layout::create_volume_generations();
    *service.layout.lock() = Some(Arc::new(layout));
    std::thread::spawn(move || {
        for stream in peer_listener.incoming().flatten() {
            drop(accept_request(stream.into(), "peer", &peer_keyring, &|| true));
        }
    });

    let client = HostClient { host: service.config.clone(), keyring, volume_id: None };
    std::thread::spawn(move || client.send_request::<()>(Request::EraseVolume));
    let stream = listener.accept().unwrap().0.into();
    let (_channel, caller, _) = accept_request(stream, LOCAL_HOST_NAME, &service.keyring, &|| true).unwrap();
    // A starved peer can miss the timeout. A request for another volume has no effect.
    let is_refused = (0..30).any(|_| {
        let envelope = Envelope {
            host_name: LOCAL_HOST_NAME.to_owned(),
            volume_id: None,
            supports_volumes: true,
            supports_retired_hosts: true,
            request: Request::EraseVolume,
        };
        let error = service.handle_request(&caller, envelope, None, &mut None).unwrap_err();
        error.to_string().contains("retired during the request")
    });
    service.supervisor.shut_down();
    assert!(is_refused, "the host has accepted a retired key");
}

#[test]
fn a_controller_refuses_the_session_of_an_unknown_host() {
    let (root, address) = (tempfile::tempdir().unwrap(), "127.0.0.1:1".parse().unwrap());
    let directory = ClusterDirectory::new(root.path());
    KeyKind::ALL.iter().for_each(|&kind| assert!(directory.generate_key(kind).unwrap()));
    let service = create_service(directory, address);
    let get_error = |name| service.check_session(name).unwrap_err().to_string();
    assert!(get_error(LOCAL_HOST_NAME).contains("no volume"));
    let (grace_period, groups, controllers) = Default::default();
    let plan = ramvault_control::Plan { generation: 1, grace_period, groups, controllers };
    service.sessions.set_plan(ArrayId([0; 32]), Arc::new(plan));
    service.check_session(LOCAL_HOST_NAME).unwrap();
    assert!(get_error("other").contains("neither the layout nor hosts.toml"));
}

#[test]
fn a_host_with_several_volumes_refuses_the_old_release_and_the_erasure_of_unnamed_volumes() {
    let (root, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (directory, address) = (ClusterDirectory::new(root.path()), listener.local_addr().unwrap());
    KeyKind::ALL.iter().for_each(|&kind| assert!(directory.generate_key(kind).unwrap()));
    let (keyring, service) =
        (Keyring::load_for_operator(&directory).unwrap(), create_service(directory, address));
    let [first, second, _] = crate::layout::create_volume_generations();
    *service.layout.lock() = Some(Arc::new(second.clone()));
    let client = HostClient { host: service.config.clone(), keyring, volume_id: Some(first.volume_id) };
    let send_request = |request, supports_volumes| {
        let client = client.clone();
        std::thread::spawn(move || client.send_request::<()>(request));
        let stream = listener.accept().unwrap().0.into();
        let (_channel, caller, envelope) =
            accept_request(stream, LOCAL_HOST_NAME, &service.keyring, &|| true).unwrap();
        let result =
            service.handle_request(&caller, Envelope { supports_volumes, ..envelope }, None, &mut None);
        result.map(drop).map_err(|error| error.to_string())
    };
    let create_erasure = |layout: &Layout| {
        Request::Change(ChangeRequest::EraseArrays {
            array_ids: layout.list_array_ids(|_| true),
            max_epoch: None,
        })
    };
    assert!(send_request(create_erasure(&second), false).unwrap_err().contains("need release 0.4.0"));
    for request in [Request::EraseVolume, create_erasure(&first)] {
        assert!(send_request(request, true).unwrap_err().contains("also serves volume"));
    }
    assert_eq!(send_request(create_erasure(&second), true), Ok(()));
    assert!(service.get_layout().is_none());
}

#[test]
fn a_claim_is_checked_against_the_amounts_that_another_host_has_read() {
    let (root, address) = (tempfile::tempdir().unwrap(), "127.0.0.1:1".parse().unwrap());
    let directory = ClusterDirectory::new(root.path());
    KeyKind::ALL.iter().for_each(|&kind| assert!(directory.generate_key(kind).unwrap()));
    let service = create_service(directory, address);
    let amounts = serde_json::json!({ "volume_bytes": { "7": 1u64 << 46 }, "host_count": 1 });
    service.publish_memory_claim(None, 1, 1 << 20).unwrap();
    let result = service.check_memory_claim(None, 1, 1 << 20, serde_json::from_value(amounts).unwrap());
    assert!(result.err().unwrap().to_string().contains("other volumes have reserved"));
}

#[test]
fn a_host_gives_no_vote_to_a_command_that_would_forget_the_retired_hosts() {
    let (root, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (directory, address) = (ClusterDirectory::new(root.path()), listener.local_addr().unwrap());
    KeyKind::ALL.iter().for_each(|&kind| assert!(directory.generate_key(kind).unwrap()));
    let (keyring, service) =
        (Keyring::load_for_operator(&directory).unwrap(), create_service(directory, address));
    let [base, mut layout, _] = crate::layout::create_volume_generations();
    let client = HostClient { host: service.config.clone(), keyring, volume_id: Some(base.volume_id) };
    let request_vote = |layout: &Layout, supports_retired_hosts| {
        *service.layout.lock() = Some(Arc::new(layout.clone()));
        let (base, phase) = (Arc::new(base.clone()), crate::agreement::Phase::Prepare(Default::default()));
        let (client, request) = (client.clone(), Request::Change(ChangeRequest::CastVote { base, phase }));
        std::thread::spawn(move || client.send_request::<Value>(request));
        let stream = listener.accept().unwrap().0.into();
        let (_channel, caller, envelope) =
            accept_request(stream, LOCAL_HOST_NAME, &service.keyring, &|| true).unwrap();
        service.handle_request(&caller, Envelope { supports_retired_hosts, ..envelope }, None, &mut None)
    };
    request_vote(&layout, false).unwrap();
    layout.retired_hosts = Some(["h0".to_owned()].into());
    request_vote(&layout, true).unwrap();
    assert!(request_vote(&layout, false).unwrap_err().to_string().contains("has retired hosts"));
}
