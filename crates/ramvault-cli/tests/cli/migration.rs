//! `ramvault migrate`, online migration and `Volume::retire` on real processes. The simulator's schedules cover every step.

use std::io::{BufRead, BufReader, PipeReader, Read, Write};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use crate::support::updates::UpdateLoad;
use crate::support::{
    HOSTILE_RATES, LITERAL, Signal, TIMEOUT, TestCluster, assert_refusal, assert_success, create_command,
    send_signal, wait_until,
};
use ramvault::{
    Error, InvalidArgument, Lifecycle, MigrationError, MigrationSpec, OnlineMigrationSpec, Options, Sector,
    SectorState, Volume, block_on, migrate_unused_volume,
};

const CAPACITY: u64 = 600;

/// What `migrate` prints when it begins each step.
const STEPS: [&str; 7] = [
    "probing the source",
    "attaching the target",
    "attaching the source",
    "copying",
    "verifying",
    "retiring the source",
    "activating the target",
];

fn create_migration(source: &TestCluster, target: &TestCluster) -> Command {
    let mut command = source.command("migrate");
    command.arg("--to").arg(target.directory());
    command
}

/// Returns once the command has begun `step`, or has exited.
fn run_migration_until(source: &TestCluster, target: &TestCluster, step: &str) -> Child {
    let mut command = create_migration(source, target);
    let mut child = command.arg("--force").stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(child.stderr.as_mut().unwrap()).lines().find(|line| line.as_ref().unwrap() == step);
    child
}

/// Returns the command and its standard error, once it has probed the source. That pipe is full then, so the
/// command attaches nothing until the caller reads.
fn run_migration_until_blocked(source: &TestCluster, target: &TestCluster) -> (Child, BufReader<PipeReader>) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    let capacity = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    writer.write_all(&vec![b'\n'; capacity - "probing the source\nprobing the target\n".len()]).unwrap();
    let mut command = create_migration(source, target);
    let child = command.arg("--force").stdout(Stdio::piped()).stderr(writer).spawn().unwrap();
    wait_until("the pipe is full", || rustix::io::ioctl_fionread(&reader).unwrap() == capacity as u64);
    (child, BufReader::new(reader))
}

fn try_attach(cluster: &TestCluster) -> Result<Volume, Error> {
    cluster.attach_with_options(Options {
        attach_timeout: TIMEOUT,
        operation_timeout: TIMEOUT,
        ..Options::default()
    })
}

/// Attaches again if the last request of a killed command fences the signer.
fn run_signer<T>(cluster: &TestCluster, run: impl Fn(&Volume) -> Result<T, Error>) -> Result<T, Error> {
    match try_attach(cluster).and_then(|signer| run(&signer)) {
        Err(error) if error.is_fenced() => try_attach(cluster).and_then(|signer| run(&signer)),
        result => result,
    }
}

fn read_sectors(volume: &Volume) -> Result<Vec<Sector>, Error> {
    let reads: Vec<_> = (0..CAPACITY).map(|sector| volume.read(sector)).collect();
    reads.into_iter().map(|read| read.wait()).collect()
}

/// Writes a third of the sectors, discards a third, and returns all.
fn fill_volume(volume: &Volume, generation: u64) -> Result<Vec<Sector>, Error> {
    let writes = (0..CAPACITY).step_by(3).flat_map(|sector| {
        [volume.write(sector, &(generation * CAPACITY + sector).to_le_bytes()), volume.discard(sector + 1)]
    });
    writes.collect::<Vec<_>>().into_iter().try_for_each(|write| write.wait().map(drop))?;
    read_sectors(volume)
}

#[track_caller]
fn assert_copy(volume: &Volume, expected: &[Sector]) {
    for (index, (actual, expected)) in read_sectors(volume).unwrap().iter().zip(expected).enumerate() {
        assert_eq!(actual, expected, "sector {index}");
    }
}

#[track_caller]
fn get_refusing_lifecycle(error: &Error) -> Lifecycle {
    assert!(!error.is_retryable());
    match error {
        Error::InvalidArgument(InvalidArgument::InactiveVolume { lifecycle }) => *lifecycle,
        error => panic!("expected an inactive volume: {error}"),
    }
}

fn get_retirement(target: &TestCluster) -> Lifecycle {
    Lifecycle::Retired { successor: Some(target.cluster().load_credential().unwrap().compute_volume_id()) }
}

#[test]
fn a_migration_refuses_bad_arguments_and_then_moves_every_sector() {
    let source = TestCluster::start(2, CAPACITY);
    let target = source.start_target(1, 2 * CAPACITY);
    let other = TestCluster::start(1, CAPACITY - 1);
    let signer = source.attach();
    let expected = fill_volume(&signer, 1).unwrap();
    let run_forced = |source, target| create_migration(source, target).arg("--force").output().unwrap();
    assert_refusal(create_migration(&source, &target).output().unwrap(), "a signer is connected");
    assert_refusal(run_forced(&source, &source), "the same volume");
    assert_refusal(run_forced(&source, &other), "599 sectors, expected at least the source's 600");
    assert_refusal(run_forced(&other, &source), "ramvault up --import-from OLD");
    let directory = tempfile::tempdir().unwrap();
    let run_up = |old: &Path| {
        create_command("up", directory.path())
            .args(["--sectors=599", "--import-from"])
            .arg(old)
            .output()
            .unwrap()
    };
    assert_refusal(run_up(source.directory()), "--sectors is 599, expected at least the 600");
    assert_refusal(run_up(&directory.path().join("missing")), "--import-from");
    assert_refusal(target.run(&["read", "0"]), "importing from volume");
    let list_path = target.directory().join("sectors.txt");
    for (list, cause) in
        [("1\nseven\n", "line 2 is not a sector index"), ("600\n", "sector 600 cannot be given up")]
    {
        std::fs::write(&list_path, list).unwrap();
        let output = create_migration(&source, &target)
            .args(["--force", "--discard-sectors"])
            .arg(&list_path)
            .output();
        assert_refusal(output.unwrap(), cause);
    }
    assert_eq!(read_sectors(&signer).unwrap(), expected, "a refusal fenced the signer");

    let summary = String::from_utf8(assert_success(run_forced(&source, &target))).unwrap();
    assert!(summary.contains("200 written, 200 discarded and 200 never written"), "{summary}");
    assert!(signer.write(0, b"spent twice").wait().unwrap_err().is_fenced());
    assert_eq!(get_refusing_lifecycle(&try_attach(&source).unwrap_err()), get_retirement(&target));
    assert_refusal(source.run(&["read", "0", "--force"]), "retired in favor of volume");
    let status = String::from_utf8(source.run(&["status"]).stdout).unwrap();
    assert!(status.contains(&get_retirement(&target).to_string()), "{status}");

    let signer = target.attach();
    assert_copy(&signer, &expected);
    assert_eq!(signer.read(CAPACITY).wait().unwrap().state(), SectorState::Unwritten);
    let expected = fill_volume(&signer, 2).unwrap();
    assert_success(run_forced(&source, &target));
    assert_success(create_migration(&source, &target).output().unwrap());
    assert_eq!(read_sectors(&signer).unwrap(), expected, "a repetition changed or fenced the target");
}

#[test]
fn a_migration_that_is_killed_in_each_step_under_a_hostile_host_never_lets_both_volumes_serve() {
    let arguments = ["--arrays", "1", "--sectors", "600", "--hostile", HOSTILE_RATES];
    let source = TestCluster::start_with(&arguments);
    let target = source.start_target_with(&arguments);
    let mut expected = fill_volume(&source.attach(), 0).unwrap();
    for (generation, step) in (1..).zip(STEPS) {
        let mut child = run_migration_until(&source, &target, step);
        let random_bytes = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), step);
        let delay = Duration::from_micros(random_bytes % 20_000);
        println!("killing the command {delay:?} after it began {step}");
        std::thread::sleep(delay);
        child.kill().unwrap();
        child.wait().unwrap();

        match run_signer(&source, |signer| fill_volume(signer, generation)) {
            Ok(sectors) => {
                expected = sectors;
                let error = run_signer(&target, read_sectors).unwrap_err();
                assert!(matches!(get_refusing_lifecycle(&error), Lifecycle::Importing { .. }));
            }
            Err(error) => assert_eq!(get_refusing_lifecycle(&error), get_retirement(&target)),
        }
    }
    assert_success(create_migration(&source, &target).arg("--force").output().unwrap());
    assert_copy(&target.attach(), &expected);
    assert_eq!(get_refusing_lifecycle(&try_attach(&source).unwrap_err()), get_retirement(&target));
}

#[test]
fn a_stopped_migration_cannot_activate_its_target_after_another_one_has_finished() {
    let source = TestCluster::start(1, CAPACITY);
    let [target, stale_target] = [(); 2].map(|()| source.start_target(1, CAPACITY));
    fill_volume(&source.attach(), 1).unwrap();
    let members = [0, 1, 2, 3].map(|slot| source.get_pid(1, slot));
    // The command waits for its output to be read, and then for four stopped members, so no signal can be late.
    let (stale, mut output) = run_migration_until_blocked(&source, &stale_target);
    members.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    (&mut output).lines().find(|line| line.as_ref().unwrap() == "attaching the source").unwrap().unwrap();
    send_signal(stale.id(), Signal::STOP);
    members.iter().for_each(|&pid| send_signal(pid, Signal::CONT));

    let expected = fill_volume(&source.attach(), 2).unwrap();
    assert_success(create_migration(&source, &target).arg("--force").output().unwrap());
    send_signal(stale.id(), Signal::CONT);
    // If the pause outlasted its attach timeout, it fails with that instead of the retirement.
    let mut stderr = Vec::new();
    output.read_to_end(&mut stderr).unwrap();
    assert_refusal(Output { stderr, ..stale.wait_with_output().unwrap() }, "the source");
    assert!(matches!(
        get_refusing_lifecycle(&try_attach(&stale_target).unwrap_err()),
        Lifecycle::Importing { .. }
    ));
    assert_refusal(
        create_migration(&source, &stale_target).arg("--force").output().unwrap(),
        "the source is retired",
    );
    assert_refusal(stale_target.run(&["down", "--yes"]), "the migration may be unfinished");
    assert_copy(&target.attach(), &expected);
}

#[test]
fn the_sectors_of_a_lost_home_are_listed_and_given_up_only_on_request() {
    let source = TestCluster::start_with(&["--arrays=2", &format!("--sectors={CAPACITY}"), LITERAL]);
    let target = source.start_target(1, CAPACITY);
    let attach_with_routing =
        |write_routing| source.attach_with_options(Options { write_routing, ..Options::default() }).unwrap();
    let layout = source.cluster().load_credential().unwrap().create_layout();
    let home_sectors =
        (0..CAPACITY as usize).filter(|&sector| layout.locate_sector(sector as u64).unwrap().home == 1);
    let (cached_sectors, expected_lost_sectors): (Vec<_>, Vec<_>) =
        home_sectors.partition(|sector| sector % 30 == 0);
    let signer = attach_with_routing(ramvault::WriteRouting::AlwaysDirect);
    fill_volume(&signer, 1).unwrap();
    block_on(signer.close()).unwrap();
    let signer = attach_with_routing(ramvault::WriteRouting::AlwaysCache);
    for &sector in &cached_sectors {
        signer.write(sector as u64, b"cached").wait().unwrap();
    }
    let expected = read_sectors(&signer).unwrap();
    block_on(signer.close()).unwrap();
    lose_array(&source, 1);
    let run_migration =
        |arguments: &[&Path]| create_migration(&source, &target).arg("--force").args(arguments).output();
    // The lost home's sectors that have a cache line stay readable.
    let signer = source.attach();
    let unreadable_sectors =
        Vec::from_iter((0..expected.len()).filter(|&sector| signer.read(sector as u64).wait().is_err()));
    block_on(signer.close()).unwrap();
    assert_eq!(unreadable_sectors, expected_lost_sectors);
    assert_refusal(run_migration(&[]).unwrap(), &format!("and {} more: lost", unreadable_sectors.len() - 20));

    let list_path = target.directory().join("uncopied-sectors.txt");
    assert_success(run_migration(&[Path::new("--discard-sectors"), &list_path]).unwrap());
    let list = std::fs::read_to_string(list_path).unwrap();
    let lost_sectors: Vec<usize> = list.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(lost_sectors, unreadable_sectors);
    let signer = target.attach();
    for (index, expected) in expected.iter().enumerate() {
        let result = signer.read(index as u64).wait();
        match lost_sectors.contains(&index) {
            true => assert!(
                matches!(result, Err(Error::Corrupt { cause: ramvault::Corruption::LostSector(_) })),
                "{result:?}"
            ),
            false => assert_eq!(result.as_ref(), Ok(expected)),
        }
    }
}

/// Migrates online, and panics between the retirement and the activation.
pub fn crash_before_activation(signer: Volume, target: &TestCluster) {
    let (credential, addresses) =
        (target.cluster().load_credential().unwrap(), target.cluster().get_addresses());
    let report_progress = |step, _, _| assert!(step != ramvault::MigrationStep::Activate);
    let spec = OnlineMigrationSpec {
        report_progress: &report_progress,
        ..OnlineMigrationSpec::new(&credential, &addresses)
    };
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| signer.migrate_to(&spec).unwrap())).unwrap_err();
}

#[test]
fn the_source_of_a_later_migration_does_not_pass_for_a_failed_target() {
    let first = TestCluster::start(1, 64);
    let second = first.start_target(1, 64);
    let third = second.start_target(1, 64);
    assert_success(create_migration(&first, &second).arg("--force").output().unwrap());
    crash_before_activation(second.attach(), &third);
    let mut command = create_migration(&first, &third);
    let output = command.args(["--force", "--failed-target"]).arg(second.directory()).output().unwrap();
    assert_refusal(output, "only a target that still imports from the source can be replaced");
    assert_refusal(second.run(&["down", "--yes"]), "nothing was erased");
}

#[test]
fn a_replaced_target_does_not_pass_for_the_source_of_its_replacement() {
    let source = TestCluster::start(1, 64);
    let [failed, target] = [(); 2].map(|()| source.start_target(1, 64));
    crash_before_activation(source.attach(), &failed);
    let [old, first, second] = [&source, &failed, &target]
        .map(|volume| (volume.cluster().load_credential().unwrap(), volume.cluster().get_addresses()));
    let spec = MigrationSpec {
        source: (&old.0, &old.1),
        target: (&second.0, &second.1),
        discarded_sectors: Default::default(),
        attach_timeout: TIMEOUT,
        report_progress: &|step, _, _| assert!(step != ramvault::MigrationStep::Activate),
    };
    let wait_for_no_signer = || {
        let volumes = [&source, &failed, &target];
        wait_until("no signer is connected", || {
            volumes.iter().all(|volume| !volume.get_status().is_signer_connected())
        })
    };
    wait_for_no_signer();
    let replace_target = || ramvault::replace_migration_target(&spec, &[(&first.0, &first.1)]);
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(replace_target)).unwrap_err();
    wait_for_no_signer();
    assert_refusal(create_migration(&failed, &target).output().unwrap(), "the source is importing");
    assert_refusal(failed.run(&["down", "--yes"]), "nothing was erased");
}

#[test]
fn a_target_that_loses_a_home_after_the_retirement_is_replaced() {
    check_replacement_after_loss(1);
}

#[test]
fn a_target_that_loses_its_cache_array_after_the_retirement_is_replaced() {
    check_replacement_after_loss(2);
}

fn check_replacement_after_loss(lost_array: usize) {
    let source = TestCluster::start(1, CAPACITY);
    let [failed, target] = [2, 1].map(|array_count| source.start_target(array_count, CAPACITY));
    let signer = source.attach();
    let expected = fill_volume(&signer, 1).unwrap();
    crash_before_activation(signer, &failed);
    lose_array(&failed, lost_array);
    assert_refusal(create_migration(&source, &failed).arg("--force").output().unwrap(), "--failed-target");
    assert_refusal(
        create_migration(&source, &target).arg("--force").output().unwrap(),
        "the source is retired",
    );

    let mut command = create_migration(&source, &target);
    assert_success(command.args(["--force", "--failed-target"]).arg(failed.directory()).output().unwrap());
    assert_eq!(get_refusing_lifecycle(&try_attach(&source).unwrap_err()), get_retirement(&target));
    let error = failed.attach_with_options(Options::default()).unwrap_err();
    if lost_array < failed.cluster().get_addresses().homes.len() {
        assert!(matches!(get_refusing_lifecycle(&error), Lifecycle::Importing { .. }));
    }
    for cluster in [&source, &failed] {
        assert_success(cluster.run(&["down", "--yes"]));
    }
    assert_copy(&target.attach(), &expected);
}

fn lose_array(cluster: &TestCluster, array: usize) {
    cluster.kill_members(&[0, 1, 2, 3, 4, 5, 6].map(|slot| (array, slot)));
    cluster.wait_for_status(|status| status.arrays[array].state == ramvault_host::ArrayState::Lost);
}

#[test]
fn migrate_names_the_replacement_if_that_has_lost_an_array() {
    let source = TestCluster::start(1, 64);
    let [failed, target] = [(); 2].map(|()| source.start_target(1, 64));
    crash_before_activation(source.attach(), &failed);
    let mut command = create_migration(&source, &target);
    command.args(["--force", "--failed-target"]).arg(failed.directory());
    let (source_path, target_path) = (source.directory().display(), target.directory().display());
    lose_array(&target, 0);
    let expected = format!("If {source_path} is retired, add --failed-target {target_path}");
    assert_refusal(command.output().unwrap(), &expected);
    lose_array(&target, 1);
    assert_refusal(command.output().unwrap(), &expected);
}

#[test]
fn a_forced_replacement_fences_the_signer_that_hangs_in_its_migration() {
    let source = TestCluster::start(1, 64);
    let [failed, target] = [(); 2].map(|()| source.start_target(1, 64));
    let signer = source.attach();
    crash_before_activation(signer.clone(), &failed);
    let mut command = create_migration(&source, &target);
    assert_refusal(
        command.arg("--failed-target").arg(failed.directory()).output().unwrap(),
        "a signer is connected",
    );
    assert_success(command.arg("--force").output().unwrap());
}

#[test]
fn only_the_current_signer_can_retire_a_volume_and_restarts_do_not_undo_it() {
    let cluster = TestCluster::start(1, CAPACITY);
    let (stale, signer) = (cluster.attach(), cluster.attach());
    assert!(block_on(stale.retire()).unwrap_err().is_fenced());
    signer.write(0, b"still serving").wait().unwrap();
    block_on(signer.retire()).unwrap();
    let retired = Lifecycle::Retired { successor: None };
    assert_eq!(get_refusing_lifecycle(&signer.read(0).wait().unwrap_err()), retired);
    cluster.wait_until_healthy();
    cluster.kill_slots(&[0, 1, 2]);
    cluster.wait_until_healthy();
    assert_eq!(get_refusing_lifecycle(&try_attach(&cluster).unwrap_err()), retired);
    wait_until("status shows the retirement", || {
        let status: serde_json::Value =
            serde_json::from_slice(&cluster.run(&["status", "--json"]).stdout).unwrap();
        status["arrays"].as_array().unwrap().iter().all(|array| array["lifecycle"]["state"] == "retired")
    });
}

#[test]
fn down_does_not_erase_the_source_of_an_unfinished_migration() {
    let source = TestCluster::start(1, CAPACITY);
    let target = source.start_target(1, CAPACITY);
    let expected = fill_volume(&source.attach(), 1).unwrap();
    assert_success(create_migration(&source, &target).arg("--force").output().unwrap());
    // Like a command that is killed right after the retirement.
    std::fs::remove_file(source.directory().join("migrated.json")).unwrap();
    assert_refusal(source.run(&["down", "--yes"]), "the migration may be unfinished");
    assert_success(create_migration(&source, &target).output().unwrap());
    assert_success(source.run(&["down", "--yes"]));
    assert_copy(&target.attach(), &expected);
}

#[test]
fn down_does_not_erase_a_source_that_a_failed_migration_left_active() {
    let (source, target) = (TestCluster::start(1, CAPACITY), TestCluster::start(1, CAPACITY - 1));
    let expected = fill_volume(&source.attach(), 1).unwrap();
    assert_refusal(create_migration(&source, &target).arg("--force").output().unwrap(), "599 sectors");
    assert_refusal(source.run(&["down", "--yes"]), "the migration may be unfinished");
    assert_copy(&source.attach(), &expected);
}

/// Members hear of a migration only from their owner, and this one fails before it attaches.
#[test]
fn down_without_the_marker_file_does_not_erase_the_source_of_a_refused_migration() {
    let (source, target) = (TestCluster::start(1, CAPACITY), TestCluster::start(1, CAPACITY - 1));
    assert_refusal(create_migration(&source, &target).output().unwrap(), "599 sectors");
    std::fs::remove_file(source.directory().join("migrating.json")).unwrap();
    assert!(!source.run(&["down", "--yes"]).status.success(), "down erased the source");
}

#[test]
fn down_does_not_erase_the_source_of_an_unfinished_online_migration() {
    let source = TestCluster::start(1, CAPACITY);
    let target = source.start_target(1, CAPACITY);
    let volume = source.attach();
    let expected = fill_volume(&volume, 1).unwrap();
    let (credential, addresses) =
        (target.cluster().load_credential().unwrap(), target.cluster().get_addresses());
    let report_progress = |step, _, _| {
        if step == ramvault::MigrationStep::Copy {
            block_on(volume.close()).unwrap();
        }
    };
    let spec = OnlineMigrationSpec {
        report_progress: &report_progress,
        ..OnlineMigrationSpec::new(&credential, &addresses)
    };
    volume.migrate_to(&spec).unwrap_err();
    block_on(source.attach().close()).unwrap();
    assert_refusal(source.run(&["down", "--yes"]), "the migration may be unfinished");
    assert_success(create_migration(&source, &target).arg("--force").output().unwrap());
    assert_success(source.run(&["down", "--yes"]));
    assert_copy(&target.attach(), &expected);
}

#[test]
fn a_failed_migration_keeps_its_discard_list_and_extends_it_in_a_new_file() {
    let source = TestCluster::start_with(&["--arrays=3", &format!("--sectors={CAPACITY}"), LITERAL]);
    let target = source.start_target(1, CAPACITY);
    block_on(source.attach().close()).unwrap();
    let run_migration = |list_path: Option<&Path>| {
        let arguments = list_path.into_iter().flat_map(|path| [Path::new("--discard-sectors"), path]);
        create_migration(&source, &target).arg("--force").args(arguments).output().unwrap()
    };
    let [first_path, second_path] =
        ["uncopied-sectors.txt", "uncopied-sectors.2.txt"].map(|name| target.directory().join(name));
    lose_array(&source, 0);
    assert_refusal(run_migration(None), "uncopied-sectors.txt lists them");
    let approved_list = std::fs::read_to_string(&first_path).unwrap();

    lose_array(&source, 1);
    let output = run_migration(Some(&first_path));
    assert!(std::fs::read_to_string(&first_path).unwrap() == approved_list, "the input was overwritten");
    assert_refusal(output, "uncopied-sectors.2.txt lists them");
    let summary = String::from_utf8(assert_success(run_migration(Some(&second_path)))).unwrap();
    assert!(
        summary.contains(" 0 discarded and 200 never written") && summary.contains("Lost sectors: 400"),
        "{summary}"
    );

    // The next volume of either directory inherits no file.
    for cluster in [source, target] {
        assert_success(cluster.run(&["down", "--yes"]));
        for entry in cluster.directory().read_dir().unwrap() {
            let name = entry.unwrap().file_name();
            assert!(
                ["builds", "hosts", "hosts.toml", "keys", "lock"].contains(&name.to_str().unwrap()),
                "{name:?}"
            );
        }
    }
}

#[test]
fn updates_continue_through_an_online_migration_under_a_hostile_host() {
    let get_arguments =
        |sector_count| ["--arrays", "2", "--sectors", sector_count, "--hostile", HOSTILE_RATES];
    let source = TestCluster::start_with(&get_arguments("600"));
    let target = source.start_target_with(&get_arguments("1200"));
    let signer = try_attach(&source).unwrap();
    let load = UpdateLoad::start(signer.clone());
    load.wait_for_progress();
    let (credential, addresses) =
        (target.cluster().load_credential().unwrap(), target.cluster().get_addresses());
    let report = signer.migrate_to(&OnlineMigrationSpec::new(&credential, &addresses)).unwrap();
    assert!(report.copied_count >= CAPACITY && signer.capacity() == 2 * CAPACITY, "{report:?}");
    assert_eq!(get_refusing_lifecycle(&try_attach(&source).unwrap_err()), get_retirement(&target));
    assert_success(create_migration(&source, &target).arg("--force").output().unwrap());
    assert_success(source.run(&["down", "--yes"]));
    load.verify_with(|| target.attach());
}

#[test]
fn a_target_with_fewer_cache_lines_than_a_batch_or_a_connected_signer_is_refused() {
    let source = TestCluster::start(1, CAPACITY);
    let target = source.start_target_with(&["--arrays", "1", "--cache-lines", "32"]);
    let [old, new] = [&source, &target]
        .map(|volume| (volume.cluster().load_credential().unwrap(), volume.cluster().get_addresses()));
    let signer = source.attach();
    let result = signer.migrate_to(&OnlineMigrationSpec::new(&new.0, &new.1));
    assert!(
        matches!(result, Err(MigrationError::TargetCacheTooSmall { expected: 64, actual: 32 })),
        "{result:?}"
    );
    let result = migrate_unused_volume(&MigrationSpec {
        source: (&old.0, &old.1),
        target: (&new.0, &new.1),
        discarded_sectors: Default::default(),
        attach_timeout: TIMEOUT,
        report_progress: &|_, _, _| (),
    });
    assert!(matches!(result, Err(MigrationError::SignerConnected { .. })), "{result:?}");
    let options = Options { attach_timeout: Duration::from_secs(1), ..Options::default() };
    assert!(block_on(Volume::attach_if_unused(&old.0, &old.1, options)).is_err());
    signer.write(0, b"still serving").wait().unwrap();
}

#[test]
fn an_online_migration_checks_more_homes_than_max_open_operations() {
    let source = TestCluster::start(1, 64);
    let target = source.start_target(3, 64);
    let options = Options {
        attach_timeout: TIMEOUT,
        operation_timeout: TIMEOUT,
        max_open_operations: 2,
        ..Options::default()
    };
    let (credential, addresses) =
        (target.cluster().load_credential().unwrap(), target.cluster().get_addresses());
    source
        .attach_with_options(options)
        .unwrap()
        .migrate_to(&OnlineMigrationSpec::new(&credential, &addresses))
        .unwrap();
}

#[test]
fn a_cutover_outlasts_an_outage_of_more_than_a_minute() {
    let source = TestCluster::start(1, 64);
    let target = source.start_target(1, 64);
    let options = Options {
        attach_timeout: TIMEOUT,
        operation_timeout: Duration::from_secs(60),
        polling: false,
        ..Options::default()
    };
    let signer = source.attach_with_options(options).unwrap();
    let pids = [0, 1, 2, 3].map(|slot| source.get_pid(1, slot));
    let report_progress = |step, _, _| {
        if step == ramvault::MigrationStep::Retire {
            pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
            std::thread::spawn(move || {
                std::thread::sleep(Duration::from_secs(61));
                pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
            });
        }
    };
    let (credential, addresses) =
        (target.cluster().load_credential().unwrap(), target.cluster().get_addresses());
    let spec = OnlineMigrationSpec {
        report_progress: &report_progress,
        ..OnlineMigrationSpec::new(&credential, &addresses)
    };
    signer.migrate_to(&spec).unwrap();
    signer.write(0, b"still serving").wait().unwrap();
}

fn create_bench(source: &TestCluster, target: &TestCluster, arguments: &[&str]) -> Command {
    let mut command = source.command("bench");
    command
        .args(["--json", "--rate=500", "--migrate-at=0", "--migrate-to"])
        .arg(target.directory())
        .args(arguments);
    command
}

#[test]
fn bench_verifies_every_answer_across_an_online_migration() {
    let source = TestCluster::start(2, CAPACITY);
    let target = source.start_target(1, 2 * CAPACITY);
    assert_eq!(create_bench(&source, &target, &["--history=file"]).output().unwrap().status.code(), Some(2));
    let output = create_bench(&source, &source, &["--seconds=0.5"]).output().unwrap();
    assert!(
        !output.status.success() && String::from_utf8(output.stderr).unwrap().contains("the same volume")
    );

    let output =
        create_bench(&source, &target, &["--seconds=3", "--op=transfer", "--verify"]).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&assert_success(output)).unwrap();
    assert!(
        report["error_count"] == 0 && report["mismatch_count"] == 0 && report["balance_sum"] == 0,
        "{report}"
    );
    assert!(report["migration"]["copied_sector_count"].as_u64().unwrap() >= CAPACITY, "{report}");
    assert_eq!(report["verified_sector_count"], CAPACITY);
    assert_success(source.run(&["down", "--yes"]));
}

#[test]
fn migrate_finishes_the_online_migration_of_a_killed_signer() {
    let source = TestCluster::start(1, CAPACITY);
    let target = source.start_target(1, CAPACITY);
    let mut bench = create_bench(&source, &target, &["--seconds=600", "--migrate-rate=20"]).spawn().unwrap();
    target.wait_for_status(|status| status.is_signer_connected());
    bench.kill().unwrap();
    bench.wait().unwrap();
    let expected = run_signer(&source, read_sectors).unwrap();
    assert_success(create_migration(&source, &target).arg("--force").output().unwrap());
    assert_copy(&target.attach(), &expected);
}

#[test]
fn wait_erased_fails_after_a_failed_migration_until_a_command_abandons_its_target() {
    let source = TestCluster::start(1, CAPACITY);
    let target = source.start_target(1, CAPACITY);
    let target_id = target.cluster().load_credential().unwrap().compute_volume_id().to_string();
    let erase_sector = |volume: &Volume| {
        let result = volume.wait_erased(1, volume.discard(1).wait()?).wait();
        block_on(volume.close())?;
        result
    };
    let (credential, addresses) =
        (target.cluster().load_credential().unwrap(), target.cluster().get_addresses());
    let report_progress = |step, _, _| assert_ne!(step, ramvault::MigrationStep::Verify);
    let spec = OnlineMigrationSpec {
        report_progress: &report_progress,
        ..OnlineMigrationSpec::new(&credential, &addresses)
    };
    let signer = source.attach();
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| signer.migrate_to(&spec).is_ok())).unwrap_err();
    block_on(signer.close()).unwrap();
    let error = run_signer(&source, erase_sector).expect_err("the target has a copy");
    assert!(error.to_string().contains(&target_id), "{error}");
    assert_refusal(source.run(&["abandon-migration", "0123456789abcdef"]), &target_id);
    assert_success(source.run(&["abandon-migration", &target_id]));
    run_signer(&source, erase_sector).unwrap();
}
