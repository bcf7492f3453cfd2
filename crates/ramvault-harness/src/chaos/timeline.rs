//! Draws a run as a self-contained timeline of faults, latency and redundancy.

use std::collections::BTreeSet;
use std::fmt::Write;

use super::{ChaosReport, FaultRecord, LatencySample};

const WIDTH: f64 = 1200.0;
const PLOT_LEFT: f64 = 130.0;
const PLOT_RIGHT: f64 = WIDTH - 20.0;
const LANE_HEIGHT: f64 = 16.0;
/// Room above each panel for its title and legend.
const PANEL_GAP: f64 = 42.0;
const BLUE: &str = "#0072b2";
const ORANGE: &str = "#d55e00";
const GREEN: &str = "#009e73";
const GRAY: &str = "#a8a8a8";

/// A name, a color and points of (seconds, value). A `None` value interrupts the line.
type Series<'a> = (&'a str, &'a str, Vec<(f64, Option<f64>)>);

impl ChaosReport {
    /// Returns a page with the summary, the timeline and the list of faults. It loads nothing.
    pub fn render_html(&self) -> String {
        let render_row = |fault: &FaultRecord| {
            let array = fault.array.map(|array| array.to_string()).unwrap_or_default();
            let (name, description) = (&fault.kind, escape_markup(&fault.description));
            format!(
                "<tr><td>{:.1}<td>{:.1}<td>{name}<td>{array}<td>{description}\n",
                fault.start_s, fault.end_s
            )
        };
        format!(
            "<!doctype html>\n<html lang=en><meta charset=utf-8><title>ramvault chaos, seed {}</title>\n\
             <style>body{{font:14px sans-serif;max-width:{WIDTH}px;margin:2em auto}}pre{{white-space:pre-wrap}}\
             td,th{{padding:1px 12px;text-align:left}}svg{{width:100%;height:auto}}</style>\n\
             <h1>ramvault chaos</h1><pre>{}</pre>\n{}\n\
             <table><tr><th>start (s)<th>recovered (s)<th>fault<th>array<th>details\n{}</table></html>\n",
            self.seed,
            escape_markup(&self.to_string()),
            self.render_svg(),
            self.faults.iter().map(render_row).collect::<String>()
        )
    }

    pub fn render_svg(&self) -> String {
        let mut chart = Chart { markup: String::new(), seconds: self.seconds, top: 24.0 };
        let title =
            format!("Seed {}, {} enclaves: {}", self.seed, self.enclave_count, self.describe_result());
        let color = if self.violation_count == 0 { GREEN } else { ORANGE };
        chart.add_text(PLOT_LEFT, 22.0, &format!("font-size='16' font-weight='bold' fill='{color}'"), &title);
        self.draw_faults(&mut chart);

        let samples = &self.load.samples;
        let get_latencies = |index: usize| {
            let get_decade = |latencies: [u64; 3]| (latencies[index] as f64).log10();
            samples
                .iter()
                .map(|sample| (sample.time.as_secs_f64(), sample.latencies_us.map(get_decade)))
                .collect()
        };
        let ticks = (2..).zip(["0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s"]);
        chart.draw_panel(
            "Latency of successful updates",
            &ticks.map(|(decade, label)| (f64::from(decade), label.to_owned())).collect::<Vec<_>>(),
            &[
                ("max", GRAY, get_latencies(2)),
                ("p99", ORANGE, get_latencies(1)),
                ("p50", BLUE, get_latencies(0)),
            ],
        );
        let get_rates = |get_rate: fn(&LatencySample) -> f64| {
            samples.iter().map(|sample| (sample.time.as_secs_f64(), Some(get_rate(sample)))).collect()
        };
        chart.draw_panel(
            "Updates per second",
            &[0, 1, 2].map(|factor| factor * self.rate).map(|rate| (rate as f64, rate.to_string())),
            &[
                ("succeeded", BLUE, get_rates(|sample| sample.succeeded_per_s)),
                ("failed or not sent", ORANGE, get_rates(|sample| sample.failed_per_s)),
            ],
        );
        let voter_counts = || self.redundancy.iter().map(|sample| sample.min_voter_count);
        let (lowest, highest) = (voter_counts().min().unwrap_or(0), voter_counts().max().unwrap_or(0) + 1);
        let tick_counts = lowest.min(highest.saturating_sub(5))..=highest;
        // Each sample holds until the next one.
        let steps = self.redundancy.windows(2).flat_map(|pair| {
            [0, 1].map(|index| (pair[index].time.as_secs_f64(), Some(pair[0].min_voter_count as f64)))
        });
        chart.draw_panel(
            "Reachable voters of the weakest array",
            &tick_counts.map(|count| (count as f64, count.to_string())).collect::<Vec<_>>(),
            &[("voters", GREEN, steps.collect())],
        );
        chart.finish()
    }

    fn draw_faults(&self, chart: &mut Chart) {
        let kinds: BTreeSet<_> = self.faults.iter().map(|fault| &fault.kind).collect();
        if kinds.is_empty() {
            return;
        }
        chart.start_panel("Faults, from injection to full redundancy", kinds.len() as f64 * LANE_HEIGHT);
        for kind in kinds {
            chart.add_row_label(chart.top + LANE_HEIGHT / 2.0, kind);
            for fault in self.faults.iter().filter(|fault| fault.kind == *kind) {
                let (x, y) = (chart.get_x(fault.start_s), chart.top + 3.0);
                let width = (chart.get_x(fault.end_s) - x).max(1.5);
                let array = fault.array.map(|array| format!("array {array}: ")).unwrap_or_default();
                let _ = writeln!(
                    chart.markup,
                    "<rect x='{x:.1}' y='{y}' width='{width:.1}' height='10' fill='{BLUE}' opacity='.7'>\
                     <title>{array}{}</title></rect>",
                    escape_markup(&fault.description)
                );
            }
            chart.top += LANE_HEIGHT;
        }
    }
}

/// Panels stacked on one time axis.
struct Chart {
    markup: String,
    seconds: f64,
    /// The y coordinate of the next element.
    top: f64,
}

impl Chart {
    fn get_x(&self, time_s: f64) -> f64 {
        PLOT_LEFT + (PLOT_RIGHT - PLOT_LEFT) * (time_s / self.seconds).min(1.0)
    }

    fn list_time_ticks(&self) -> Vec<f64> {
        let steps = [1.0, 2.0, 5.0, 10.0, 30.0, 60.0, 120.0, 300.0, 600.0, 1800.0];
        let step = steps.into_iter().find(|step| self.seconds / step <= 16.0).unwrap_or(self.seconds / 8.0);
        (0..=(self.seconds / step) as u32).map(|index| (f64::from(index) * step).round()).collect()
    }

    fn add_text(&mut self, x: f64, y: f64, attributes: &str, text: &str) {
        let _ =
            writeln!(self.markup, "<text x='{x:.1}' y='{y:.1}' {attributes}>{}</text>", escape_markup(text));
    }

    fn add_path(&mut self, color: &str, commands: &str) {
        let _ =
            writeln!(self.markup, "<path fill='none' stroke='{color}' stroke-width='1.2' d='{commands}'/>");
    }

    fn add_row_label(&mut self, y: f64, label: &str) {
        self.add_path("#eee", &format!("M{PLOT_LEFT} {y:.1}H{PLOT_RIGHT}"));
        self.add_text(PLOT_LEFT - 8.0, y + 4.0, "text-anchor='end'", label);
    }

    fn start_panel(&mut self, title: &str, height: f64) {
        self.top += PANEL_GAP;
        self.add_text(PLOT_LEFT, self.top - 10.0, "font-weight='bold'", title);
        for time_s in self.list_time_ticks() {
            self.add_path("#eee", &format!("M{:.1} {}v{height}", self.get_x(time_s), self.top));
        }
    }

    /// `ticks` are at least two ascending values with labels. Values beyond them are clipped.
    fn draw_panel(&mut self, title: &str, ticks: &[(f64, String)], series: &[Series]) {
        let height = (ticks.len() as f64 * 14.0).max(130.0);
        self.start_panel(title, height);
        let (top, low, high) = (self.top, ticks[0].0, ticks[ticks.len() - 1].0);
        let get_y = |value: f64| top + height * (high - value.clamp(low, high)) / (high - low);
        ticks.iter().for_each(|(value, label)| self.add_row_label(get_y(*value), label));
        let mut legend_x = PLOT_RIGHT;
        for (name, color, points) in series {
            self.add_text(
                legend_x,
                top - 10.0,
                &format!("text-anchor='end' font-weight='bold' fill='{color}'"),
                name,
            );
            legend_x -= 8.0 * name.len() as f64 + 16.0;
            let (mut commands, mut command) = (String::new(), 'M');
            for &(time_s, value) in points {
                if let Some(value) = value {
                    let _ = write!(commands, "{command}{:.1} {:.1}", self.get_x(time_s), get_y(value));
                }
                command = if value.is_some() { 'L' } else { 'M' };
            }
            self.add_path(color, &commands);
        }
        self.top += height;
    }

    fn finish(mut self) -> String {
        for time_s in self.list_time_ticks() {
            self.add_text(
                self.get_x(time_s),
                self.top + 18.0,
                "text-anchor='middle'",
                &format!("{time_s} s"),
            );
        }
        let height = self.top + 30.0;
        format!(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {height}' width='{WIDTH}' \
             height='{height}' font-family='sans-serif' font-size='12'>\n\
             <rect width='100%' height='100%' fill='white'/>\n{}</svg>",
            self.markup
        )
    }
}

fn escape_markup(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
