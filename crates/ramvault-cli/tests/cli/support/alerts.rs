//! Evaluates `deploy/alerts.yml` on real scrapes, with `promtool`.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::process::Command;

use serde_json::{Value, json};

use super::run_with_input;

pub fn scrape_address(address: impl ToSocketAddrs) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response.split_once("\r\n\r\n").unwrap().1.to_owned()
}

fn parse_samples(metrics: &str) -> BTreeMap<&str, f64> {
    let samples =
        metrics.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
    samples.map(|(series, value)| (series, value.parse().unwrap())).collect()
}

/// Returns whether `expression` yields `expected` after a target has served `before` for 2 minutes, and then `after`
/// for 7. A histogram gains the difference each minute.
fn evaluate_rules(before: &str, after: &str, expression: &str, expected: Value) -> bool {
    let before = parse_samples(before);
    let create_series = |(series, value): (&str, f64)| {
        let first = before.get(series).copied().unwrap_or(0.0);
        let step = if series.contains("_bucket{") { value - first } else { 0.0 };
        json!({"series": series, "values": format!("{first} {first} {value}+{step}x7")})
    };
    let input_series = Vec::from_iter(parse_samples(after).into_iter().map(create_series));
    let check = json!({"expr": expression, "eval_time": "9m", "exp_samples": expected});
    let test = json!({
        "rule_files": [concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml")],
        "tests": [{"interval": "1m", "input_series": input_series, "promql_expr_test": [check]}],
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), test.to_string()).unwrap();
    run_with_input(Command::new("promtool").args(["test", "rules"]).arg(file.path()), b"").status.success()
}

pub fn is_alert_firing(before: &str, after: &str, name: &str) -> bool {
    let expression = format!("group(ALERTS{{alertstate=\"firing\", alertname=\"{name}\"}})");
    evaluate_rules(before, after, &expression, json!([{"labels": "{}", "value": 1}]))
}

pub fn is_no_alert_firing(before: &str, after: &str) -> bool {
    evaluate_rules(before, after, "ALERTS", json!([]))
}
