//! Pastes the manual's `sh` blocks, unchanged, into a shell, and checks what they did.

mod shell;

use std::path::Path;

use serde_json::Value;

use self::shell::{REPOSITORY, Shell, check_page, has_blocks};
use crate::support::ENCLAVE;

const README: &str = "README.md";
const SIZING: &str = "docs/guides/sizing.md";
const THREE_ZONES: &str = "docs/guides/three-zones.md";
const FAILOVER: &str = "docs/guides/failover.md";
const BACKUP: &str = "docs/guides/backup.md";
const FOURTH_LOSS: &str = "docs/guides/fourth-loss.md";
const POWER_CUT: &str = "docs/guides/power-cut.md";
const DEFAULT_DIRECTORY: &str = "\"$RAMVAULT_DIR\"";

#[track_caller]
fn assert_contains(output: &str, expected: &str) {
    assert!(output.contains(expected), "expected {expected:?} in:\n{output}");
}

fn iter_arrays(status: &Value) -> impl Iterator<Item = &Value> {
    status["arrays"].as_array().unwrap().iter()
}

fn iter_members(status: &Value) -> impl Iterator<Item = &Value> {
    iter_arrays(status).flat_map(|array| array["members"].as_array().unwrap())
}

fn has_loss_tolerance(status: &Value, expected: u64) -> bool {
    iter_arrays(status).all(|array| array["loss_tolerance"] == expected)
}

fn has_members_on(status: &Value, host: &str) -> bool {
    iter_members(status).any(|member| member["host"] == host)
}

#[track_caller]
fn assert_no_enclave_runs(shell: &mut Shell) {
    shell.run("while grep -sqx ramvault-enclav /proc/*/comm; do sleep 0.1; done");
}

/// Kills the daemon and the enclaves of `host`, as the loss of its machine would.
fn kill_machine(shell: &mut Shell, host: &str) {
    let status = shell.wait_for_status(DEFAULT_DIRECTORY, |status| {
        status["hosts"].as_array().unwrap().iter().all(|entry| entry["name"] != host || entry["pid"].is_u64())
    });
    let daemons = status["hosts"].as_array().unwrap().iter().filter(|entry| entry["name"] == host);
    let members = iter_members(&status).filter(|member| member["host"] == host);
    let pids = Vec::from_iter(daemons.chain(members).filter_map(|entry| entry["pid"].as_u64()));
    let pids = Vec::from_iter(pids.iter().map(u64::to_string)).join(" ");
    shell.run(&format!("kill -STOP {pids}; kill -KILL {pids}; wait {pids} 2>/dev/null || true"));
}

/// Copies the enclave with a suffix, which behaves the same and has another measurement.
fn create_second_build(shell: &mut Shell) {
    shell.run(&format!("cp '{ENCLAVE}' ramvault-enclave; echo second >>ramvault-enclave"));
}

#[test]
fn every_guide_has_a_test() {
    let tested_paths = [SIZING, THREE_ZONES, FAILOVER, BACKUP, FOURTH_LOSS, POWER_CUT];
    for entry in Path::new(REPOSITORY).join("docs/guides").read_dir().unwrap() {
        let path = format!("docs/guides/{}", entry.unwrap().file_name().display());
        assert!(tested_paths.contains(&path.as_str()) && has_blocks(&path), "{path} has no test");
    }
}

#[test]
fn the_readme_stores_and_erases_a_sector() {
    check_page(README, |shell| {
        let output = shell.paste("Run it");
        assert_contains(&output, "\nhello\n");
        assert_contains(&output, "the volume is erased");
        assert_no_enclave_runs(shell);
    });
}

#[test]
fn the_sizing_trial_verifies_a_load_and_reports_memory() {
    check_page(SIZING, |shell| {
        let output = shell.paste("Check an estimate");
        assert_contains(&output, "wrong answers  0");
        assert_contains(&output, "MiB resident");
        assert_no_enclave_runs(shell);
    });
}

#[test]
fn three_zones_serve_without_one_and_heal_when_it_returns() {
    check_page(THREE_ZONES, |shell| {
        assert_contains(&shell.paste("Rehearse"), "75 of 75 members vote");
        assert_contains(&shell.paste("Lose a zone"), "counter=7");
        shell.wait_for_status(DEFAULT_DIRECTORY, |status| has_loss_tolerance(status, 0));
        shell.run("echo counter=8 | ramvault write 7");
        assert_contains(&shell.paste("Bring it back"), "healthy: ");
        assert_contains(&shell.run("ramvault read 7"), "counter=8");
        shell.paste("Clean up");
        shell.run("wait");
        assert_no_enclave_runs(shell);
    });
}

#[test]
fn each_takeover_attaches_with_a_higher_epoch() {
    check_page(FAILOVER, |shell| {
        for (heading, expected_epoch) in [("Rehearse", 2), ("Force a takeover", 3)] {
            shell.paste(heading);
            shell.wait_for_status("failover", |status| {
                iter_members(status)
                    .all(|member| member["epoch"] == expected_epoch && member["is_signer_connected"] == true)
            });
        }
        shell.paste("Clean up");
        assert_no_enclave_runs(shell);
    });
}

#[test]
fn a_signer_and_export_write_one_intact_chain_of_backups() {
    check_page(BACKUP, |shell| {
        shell.run("ramvault up; echo counter=7 | ramvault write 7");
        shell.paste("Create the keys");
        assert_contains(&shell.paste("Write backups"), "-incremental");
        assert_contains(&shell.paste("Test them"), "The backup is intact, with 1 written");
    });
}

#[test]
fn a_fourth_loss_costs_no_sector_and_a_lost_home_returns_as_unverified() {
    check_page(FOURTH_LOSS, |shell| {
        shell.paste("Rehearse");
        assert_contains(&shell.paste("Read the state"), "recoverable: ");
        shell.paste("Recover");
        assert_contains(
            &shell.run("ramvault list-lost >lost.txt; head -n 1 lost.txt >sector.txt"),
            " of 4096",
        );
        assert_contains(&shell.run("ramvault read $(<sector.txt) || true"), "error: corrupt");
        assert_contains(&shell.paste("Restore lost sectors"), "\n0 of 4096 sectors are lost");
        shell.run("ramvault read $(<sector.txt) >expected.bin");

        shell.wait_for_status(DEFAULT_DIRECTORY, |status| has_loss_tolerance(status, 3));
        shell.run("pids=$(ramvault status --json | jq '.arrays[0].members[:7][].pid')");
        shell.run("kill -STOP $pids; kill -KILL $pids");
        shell.wait_for_status(DEFAULT_DIRECTORY, |status| status["arrays"][0]["state"] == "lost");
        assert_contains(&shell.paste("Replace a volume with a lost home"), "and 0 lost ones");
        assert_contains(&shell.run("ramvault read --dir new $(<sector.txt) || true"), "error: unverified");
        shell.run("ramvault read --dir new --unverified $(<sector.txt) | cmp - expected.bin");
        shell.paste("Clean up");
        assert_no_enclave_runs(shell);
    });
}

#[test]
fn a_sector_from_before_a_power_cut_refuses_until_it_is_accepted() {
    check_page(POWER_CUT, |shell| {
        shell.paste_from(THREE_ZONES, "Rehearse");
        shell.paste("Rehearse");
        shell.wait_for_status(DEFAULT_DIRECTORY, |status| {
            iter_members(status).all(|member| member["state"] != "voter")
        });
        // A first attempt has ended before its restore.
        shell.run("ramvault volume-key >old-volume.pub; ramvault down --lost old-volume.pub --yes");
        shell.run("ramvault create --restore-from old-volume.pub --arrays 1 --sectors 4096");
        assert_contains(&shell.paste("Replace the volume"), "4,096 unverified sectors, and 0 lost ones");
        let block = shell.get_last_script();
        assert_contains(&shell.run("ramvault read 7 || true"), "error: unverified");
        shell.paste("Verify the sectors");
        assert_contains(&shell.run(&format!("{{\n{block}}} || true")), "has already activated");
        assert_contains(&shell.run("ramvault read 7"), "counter=7");
        assert_contains(&shell.run("ramvault read 8 || true"), "error: unverified");
        shell.paste_from(THREE_ZONES, "Clean up");
    });
}

#[test]
fn a_deployment_is_created_signed_and_gets_new_keys() {
    check_page("docs/deployment.md", |shell| {
        shell.paste("1. Generate the keys");
        // Steps 2 and 3, with a directory in place of each machine.
        shell.run(
            r#"echo 'format_version = 1' >cluster/hosts.toml
            for index in 1 2 3 4 5; do
              printf '[[host]]\nname = "a%d"\ndomain = "rack-%d"\naddress = "127.0.1.%d:7400"\nports = [7401, 7700]\n' \
                $index $index $index >>cluster/hosts.toml
            done
            for index in 1 2 3 4 5; do
              mkdir a$index
              (cd cluster && cp --parents hosts.toml keys/platform.key keys/control.pub ../a$index)
              ramvault host --dir a$index --name a$index &
              until (: </dev/tcp/127.0.1.$index/7400) 2>/dev/null; do sleep 0.1; done
            done"#,
        );
        assert_contains(&shell.paste("4. Create the volume"), "65 of 65 members vote");
        create_second_build(shell);
        shell.paste("Sign a build");
        shell.run("test -s ramvault-enclave.sig; cp -a cluster old");
        shell.paste("Rotate the control or status key");
        shell.wait_for_status("cluster", |status| has_loss_tolerance(status, 3));
        shell.run("if ramvault restart-host --dir old a1; then false; fi");
    });
}

#[test]
fn planned_work_and_a_dead_host_cost_no_sector() {
    check_page("docs/operations.md", |shell| {
        shell.paste_from(THREE_ZONES, "Rehearse");
        shell.paste("Healing");
        shell.wait_for_status(DEFAULT_DIRECTORY, |status| status["standby_policy"]["grace_seconds"] == 60);
        shell.paste("Restart a host");

        assert_contains(&shell.paste("Reboot a machine"), "a1 is drained");
        // Stands in for the reboot, which would have to change the boot id that all these hosts share.
        shell.run("ramvault restart-host a1 --undrain");
        shell.paste("After the reboot");

        shell.paste("Add or retire a host");
        shell.wait_for_status(DEFAULT_DIRECTORY, |status| {
            has_loss_tolerance(status, 5) && has_members_on(status, "a1") && !has_members_on(status, "b1")
        });
        kill_machine(shell, "c1");
        shell.paste("Dead host");
        shell.wait_for_status(DEFAULT_DIRECTORY, |status| {
            has_loss_tolerance(status, 5) && !has_members_on(status, "c1")
        });
        assert_contains(&shell.run("ramvault read 7"), "counter=7");
    });
}

#[test]
fn an_upgrade_retires_the_first_release() {
    check_page("docs/upgrade.md", |shell| {
        shell.run("export RAMVAULT_DIR=cluster; ramvault up --arrays 1; echo counter=7 | ramvault write 7");
        create_second_build(shell);
        shell.paste_from("docs/deployment.md", "Sign a build");
        shell.paste("Steps");
        shell.wait_for_status("cluster", |status| {
            iter_members(status).all(|member| member["min_release"] == 2)
        });
        assert_contains(&shell.run("ramvault read 7"), "counter=7");
    });
}

#[test]
fn a_volume_is_added_and_another_is_migrated() {
    check_page("docs/volumes.md", |shell| {
        assert_contains(&shell.paste("Add a volume"), "the hosts still serve 1 volume");
        let output = shell.paste("Migrate a volume");
        assert_contains(&output, "1 written, 1 discarded");
        assert_contains(&output, "\ncounter=7\n");
        assert_no_enclave_runs(shell);
    });
}

#[test]
fn the_example_signer_debits_a_repeated_payment_once() {
    check_page("docs/example-signer.md", |shell| {
        let output = shell.paste("Run it");
        let answers = Vec::from_iter(output.lines().filter(|line| line.starts_with(r#"{"ok":"#)));
        assert_eq!(answers.len(), 7, "{output}");
        assert_eq!(answers[2], answers[3]);
        assert_contains(answers[6], r#""balance":70"#);
    });
}

#[test]
fn the_example_signers_finish_an_interrupted_transfer() {
    check_page("crates/ramvault/examples/wallet_signer/README.md", |shell| {
        let output = shell.paste("Run it");
        for expected in [r#""pending_amount":30"#, r#""signature":"#, r#""balance":30"#] {
            assert_contains(&output, expected);
        }
    });
}

#[test]
fn an_image_survives_a_copy_to_the_block_device() {
    check_page("docs/nbd.md", |shell| {
        assert_contains(&shell.paste("Network Block Device"), "Images are identical");
    });
}
