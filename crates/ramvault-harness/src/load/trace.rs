//! Request traces in CSV, with the header `time_us,op,sector`.

use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use super::Request;

const COLUMN_NAMES: [&str; 3] = ["time_us", "op", "sector"];
/// From here on, a spreadsheet writes a number with an exponent and rounds it, which would merge Unix times.
const EXPONENT_FORM_LIMIT: f64 = 1e11;

#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    #[error("{0}; expected CSV in UTF-8")]
    Csv(#[from] csv::Error),
    #[error("line {line}: the header {header:?} must have one column {column}; expected time_us,op,sector")]
    InvalidHeader { line: u64, header: String, column: &'static str },
    #[error("line {line}: the row has {actual} fields, but the header has {expected}")]
    TooManyFields { line: u64, expected: usize, actual: usize },
    #[error("line {line}: invalid {column} {value:?}: {cause}")]
    InvalidField { line: u64, column: &'static str, value: String, cause: String },
    #[error("line {line}: sector {sector} is out of range: the capacity is {capacity} sectors")]
    SectorOutOfRange { line: u64, sector: u64, capacity: u64 },
    #[error("line {line}: {value:?} is a spreadsheet error; expected a value, or a comment")]
    SpreadsheetError { line: u64, value: String },
    #[error("the trace has no requests")]
    Empty,
}

/// At least one request, sorted by time. The first is at time zero.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trace {
    rows: Vec<(Duration, Request)>,
}

impl Trace {
    /// Columns may be in any order. Other columns, empty rows and `#` comments are ignored, and rows
    /// with equal times keep their order.
    pub fn parse(bytes: &[u8], capacity: u64) -> Result<Self, TraceError> {
        let delimiter = find_delimiter(bytes);
        check_comments(bytes, delimiter)?;
        let reader = csv::ReaderBuilder::new()
            .delimiter(delimiter)
            .comment(Some(b'#'))
            .has_headers(false)
            .flexible(true)
            .trim(csv::Trim::All)
            .from_reader(bytes);
        let is_empty = |record: &csv::StringRecord| record.iter().all(str::is_empty);
        let mut records = reader.into_records().filter(|record| !record.as_ref().is_ok_and(is_empty));
        let header = records.next().ok_or(TraceError::Empty)??;
        let [time_column, kind_column, sector_column] = COLUMN_NAMES.map(|name| Column::find(&header, name));
        let (time_column, kind_column, sector_column) = (time_column?, kind_column?, sector_column?);

        let mut rows = Vec::new();
        for record in records {
            let record = record?;
            let line = get_line(&record);
            // A decimal comma or a thousands separator would otherwise shift the fields silently.
            if record.iter().skip(header.len()).any(|field| !field.is_empty()) {
                return Err(TraceError::TooManyFields { line, expected: header.len(), actual: record.len() });
            }
            let time = Duration::from_micros(time_column.parse::<WholeNumber>(&record)?.0);
            let WholeNumber(sector) = sector_column.parse(&record)?;
            let request = Request { kind: kind_column.parse(&record)?, sector };
            if request.sector >= capacity {
                return Err(TraceError::SectorOutOfRange { line, sector: request.sector, capacity });
            }
            rows.push((time, request));
        }
        rows.sort_by_key(|&(time, _)| time);
        let (origin, _) = *rows.first().ok_or(TraceError::Empty)?;
        rows.iter_mut().for_each(|(time, _)| *time -= origin);
        Ok(Self { rows })
    }

    pub fn rows(&self) -> &[(Duration, Request)] {
        &self.rows
    }

    /// Removes the requests later than `duration`.
    pub fn truncate(&mut self, duration: Duration) {
        self.rows.truncate(self.rows.partition_point(|&(time, _)| time <= duration));
    }

    pub fn get_duration(&self) -> Duration {
        self.rows.last().map_or(Duration::ZERO, |&(time, _)| time)
    }

    /// The request rate per second in the busiest 100 ms.
    pub(super) fn get_peak_rate(&self) -> u64 {
        let windows = self.rows.chunk_by(|left, right| left.0.as_millis() / 100 == right.0.as_millis() / 100);
        windows.map(|window| 10 * window.len() as u64).max().unwrap_or(0)
    }
}

struct Column {
    name: &'static str,
    index: usize,
}

impl Column {
    fn find(header: &csv::StringRecord, name: &'static str) -> Result<Self, TraceError> {
        let mut matches = header.iter().enumerate().filter(|(_, field)| field.eq_ignore_ascii_case(name));
        match (matches.next(), matches.next()) {
            (Some((index, _)), None) => Ok(Self { name, index }),
            _ => Err(TraceError::InvalidHeader {
                line: get_line(header),
                header: header.iter().collect::<Vec<_>>().join(","),
                column: name,
            }),
        }
    }

    fn parse<T: FromStr<Err: Display>>(&self, record: &csv::StringRecord) -> Result<T, TraceError> {
        let value = record.get(self.index).unwrap_or_default();
        value.parse().map_err(|cause: T::Err| TraceError::InvalidField {
            line: get_line(record),
            column: self.name,
            value: value.to_owned(),
            cause: cause.to_string(),
        })
    }
}

struct WholeNumber(u64);

impl FromStr for WholeNumber {
    type Err = &'static str;

    /// Data frames export `7` as `7.0`, and `100000` as `1e+05`. Any other fraction could be a thousands separator.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.contains(['e', 'E'])
            && let Ok(number) = text.parse::<f64>()
        {
            let is_exact = number.fract() == 0.0 && (0.0..EXPONENT_FORM_LIMIT).contains(&number);
            let cause =
                "a number with an exponent must be whole and below 1e11; export it with all its digits";
            return is_exact.then_some(Self(number as u64)).ok_or(cause);
        }
        let digits = text.strip_suffix(".0").unwrap_or(text);
        digits.parse().map(Self).map_err(|_| "expected a non-negative whole number without separators")
    }
}

/// Spreadsheets separate fields with a semicolon or a tab in some locales.
fn find_delimiter(bytes: &[u8]) -> u8 {
    let lines = bytes.split(|&byte| byte == b'\n').filter(|line| !line.starts_with(b"#"));
    lines.flatten().copied().find(|byte| b",;\t".contains(byte)).unwrap_or(b',')
}

/// A row whose first cell is an error, such as `#N/A` or `#REF!`, would otherwise be skipped as a comment.
fn check_comments(bytes: &[u8], delimiter: u8) -> Result<(), TraceError> {
    for (line, text) in (1..).zip(bytes.split(|&byte| byte == b'\n')) {
        let Some(end) = text.iter().position(|&byte| byte == delimiter) else { continue };
        let is_error = match &text[..end] {
            [b'#', name @ .., b'!' | b'?'] => {
                !name.iter().any(|&byte| byte == b' ' || byte.is_ascii_lowercase())
            }
            cell => cell == b"#N/A",
        };
        if is_error {
            return Err(TraceError::SpreadsheetError {
                line,
                value: String::from_utf8_lossy(&text[..end]).into(),
            });
        }
    }
    Ok(())
}

fn get_line(record: &csv::StringRecord) -> u64 {
    record.position().map_or(0, csv::Position::line)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::OperationKind;

    fn parse_trace(text: &str) -> Result<Trace, TraceError> {
        Trace::parse(text.as_bytes(), 100)
    }

    #[test]
    fn equivalent_spellings_parse_to_the_same_requests() {
        let expected = [
            (Duration::ZERO, Request { kind: OperationKind::Write, sector: 7 }),
            (Duration::from_micros(1500), Request { kind: OperationKind::Discard, sector: 99 }),
        ];
        for text in [
            "time_us,op,sector\n0,write,7\n1500,discard,99",
            "\u{feff}Time_US,OP,Sector\r\n\r\n0,WRITE,7\r\n,,\r\n1500,Discard,99\r\n\r\n",
            "sector, note, op, time_us\n 99 ,\"a, b\",discard,1500\n7,,write,0.0,\n",
            "# host a, run 2\ntime_us;op;sector\n0;write;7.0\n1500;discard;99\n",
            "#NOTE, run 2!\ntime_us,op,sector\n0,write,7\n#100,read,1\n1500,discard,99\n",
            "time_us,op,sector\n1e+05,write,7.000e+00\n1.015E+05,discard,99\n",
            "time_us\top\tsector\n0\twrite\t7\n1500\tdiscard\t99\n",
            "time_us,op,sector\n1799325000000001,write,7\n1799325000001501,discard,99\n",
        ] {
            assert_eq!(parse_trace(text).unwrap().rows(), expected, "{text:?}");
        }
    }

    #[test]
    fn errors_name_the_line_and_the_value() {
        for (text, expected) in [
            ("", "the trace has no requests"),
            ("time_us,op,sector\n", "the trace has no requests"),
            ("0,read,1\n", "line 1: the header \"0,read,1\" must have one column time_us"),
            ("time_us,op,sector,op\n0,read,1,read\n", "must have one column op"),
            ("time_us,op,sector\n0,read,1\n-5,read,1\n", "line 3: invalid time_us \"-5\""),
            ("time_us;op;sector\n1.500;read;1\n", "line 2: invalid time_us \"1.500\""),
            ("time_us,op,sector\n1.79933E+15,read,1\n", "export it with all its digits"),
            ("time_us,op,sector\n0,read,1.5e0\n", "line 2: invalid sector \"1.5e0\""),
            ("time_us,op,sector\n0,erase,1\n", "line 2: invalid op \"erase\""),
            ("time_us,op,sector\n0,read\n", "line 2: invalid sector \"\""),
            ("time_us,op,sector\n0,read,1,000\n", "line 2: the row has 4 fields"),
            ("time_us,op,sector\n0,read,1\n#N/A,read,2\n", "line 3: \"#N/A\" is a spreadsheet error"),
            (
                "op;time_us;sector\r\n#DIV/0!;0;1\r\nread;0;1\r\n",
                "line 2: \"#DIV/0!\" is a spreadsheet error",
            ),
            ("time_us,op,sector\n0,read,100\n", "line 2: sector 100 is out of range"),
        ] {
            let message = parse_trace(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{text:?} gave {message:?}");
        }
    }
}
