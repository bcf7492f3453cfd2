//! What the proxy does to frames: random fault rates, and rules for partitions and holds.

use std::fmt;
use std::str::FromStr;

/// The probability of each fault, applied to every frame independently.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FaultRates {
    /// The frame is never delivered.
    pub drop: f64,
    /// The frame is delivered 1 to 50 ms late, and later frames pass it.
    pub delay: f64,
    /// The frame is delivered, and again 1 ms to 2 s later.
    pub replay: f64,
    /// The frame is delivered after its successor, or after 5 ms if it has none.
    pub reorder: f64,
    /// One bit of the frame's body is inverted.
    pub tamper: f64,
}

impl FaultRates {
    pub const NONE: Self = Self { drop: 0.0, delay: 0.0, replay: 0.0, reorder: 0.0, tamper: 0.0 };
    /// The highest rates at which a cluster is required to keep serving.
    pub const HEAVY: Self = Self { drop: 0.05, delay: 0.05, replay: 0.05, reorder: 0.05, tamper: 0.01 };
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum FaultRatesError {
    #[error("expected NAME=PROBABILITY, found {0:?}")]
    MissingValue(String),
    #[error("unknown fault {0:?}: expected drop, delay, replay, reorder or tamper")]
    UnknownFault(String),
    #[error("fault {0:?} is given twice")]
    DuplicateFault(String),
    #[error("the probability of {name} must be a number from 0 to 1, such as 0.05, found {value:?}")]
    InvalidProbability { name: String, value: String },
}

impl FromStr for FaultRates {
    type Err = FaultRatesError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut rates = Self::NONE;
        let mut seen_names = Vec::new();
        for item in text.split(',').map(str::trim) {
            let (name, value) =
                item.split_once('=').ok_or_else(|| FaultRatesError::MissingValue(item.to_owned()))?;
            let name = name.trim().to_ascii_lowercase();
            let rate = match name.as_str() {
                "drop" => &mut rates.drop,
                "delay" => &mut rates.delay,
                "replay" => &mut rates.replay,
                "reorder" => &mut rates.reorder,
                "tamper" => &mut rates.tamper,
                _ => return Err(FaultRatesError::UnknownFault(name)),
            };
            if seen_names.contains(&name) {
                return Err(FaultRatesError::DuplicateFault(name));
            }
            match value.trim().parse() {
                Ok(probability) if (0.0..=1.0).contains(&probability) => *rate = probability,
                _ => return Err(FaultRatesError::InvalidProbability { name, value: value.to_owned() }),
            }
            seen_names.push(name);
        }
        Ok(rates)
    }
}

impl fmt::Display for FaultRates {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { drop, delay, replay, reorder, tamper } = self;
        write!(formatter, "drop={drop},delay={delay},replay={replay},reorder={reorder},tamper={tamper}")
    }
}

/// A set of parties of one array: any of its slots, and its clients as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parties(u32);

impl Parties {
    pub const CLIENTS: Self = Self(1 << 16);
    pub const MEMBERS: Self = Self(0xffff);
    pub const ALL: Self = Self(Self::CLIENTS.0 | Self::MEMBERS.0);

    /// Slots above 15 exist in no geometry and are ignored.
    pub fn from_slots(slots: impl IntoIterator<Item = u8>) -> Self {
        Self(slots.into_iter().filter(|&slot| slot < 16).fold(0, |bits, slot| bits | 1 << slot))
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

/// Ordered by precedence: where rules overlap, `Drop` wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Action {
    /// Keeps frames, also those of a sender that exits, and delivers them in order when the rule ends.
    Hold,
    /// Discards frames, held ones included, and leaves the connection open.
    Drop,
}

/// Applies `action` to the frames of one direction. A two-way partition is two rules.
#[derive(Clone, Copy, Debug)]
pub struct Rule {
    pub array: usize,
    pub senders: Parties,
    pub receivers: Parties,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleId(pub(super) u64);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_rates_in_any_case_and_round_trips() {
        let rates: FaultRates = "Drop=0.05, tamper = 1".parse().unwrap();
        assert_eq!(rates, FaultRates { drop: 0.05, tamper: 1.0, ..FaultRates::NONE });
        assert_eq!(FaultRates::HEAVY.to_string().parse(), Ok(FaultRates::HEAVY));
    }

    #[test]
    fn refuses_malformed_rates() {
        let parse = |text: &str| text.parse::<FaultRates>().unwrap_err();
        assert!(matches!(parse(""), FaultRatesError::MissingValue(_)));
        assert!(matches!(parse("lose=0.1"), FaultRatesError::UnknownFault(_)));
        assert!(matches!(parse("drop=0.1,drop=0.2"), FaultRatesError::DuplicateFault(_)));
        for text in ["drop=5", "drop=-0.1", "drop=NaN", "drop=5%"] {
            assert!(matches!(parse(text), FaultRatesError::InvalidProbability { .. }), "{text}");
        }
    }
}
