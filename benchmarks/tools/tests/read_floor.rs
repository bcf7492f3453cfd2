//! `read-floor` as `benchmarks/run` starts it.

use std::process::Command;

#[test]
fn runs_with_more_sockets_than_the_soft_descriptor_limit() {
    let script = r#"ulimit -Sn 16 && exec "$0" --arrays 1 --seconds 1"#;
    let output = Command::new("sh").args(["-c", script, env!("CARGO_BIN_EXE_read-floor")]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["p50_us"].is_u64(), "{report}");
}
