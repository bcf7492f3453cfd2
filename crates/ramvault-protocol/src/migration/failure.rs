//! Classifies the error of a call on a volume by what a migration can do about it.

use crate::volume::{ArrayName, Corruption, SectorValue, UnavailableCause, UnknownCause, VolumeError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// A repetition can succeed. No array is at fault.
    Overloaded,
    /// A repetition can succeed once the array answers.
    Unavailable(ArrayName),
    /// No attachment can use the array again.
    LostArray(ArrayName),
    Corrupt(Corruption),
    /// The attachment is fenced, refused or closed. Another one can succeed.
    Rejected,
}

impl Failure {
    /// Returns whether the same attachment may repeat the call.
    pub(super) fn is_transient(&self) -> bool {
        matches!(self, Self::Overloaded | Self::Unavailable(_))
    }

    /// Returns whether the sector is unreadable for good, while the volume serves.
    pub(super) fn is_sector_loss(&self) -> bool {
        matches!(self, Self::LostArray(ArrayName::Home(_)) | Self::Corrupt(_))
    }

    /// Returns the value that stands for a lost sector, whose copy fails reads in the same way.
    pub(super) fn get_lost_value(&self) -> Option<SectorValue> {
        let Self::Corrupt(Corruption::LostSector(lost_sector)) = self else { return None };
        Some(lost_sector.to_value())
    }

    /// Orders failures by how much they say about a single sector. 0 says nothing.
    pub(super) fn get_finality(&self) -> u8 {
        match self {
            Self::Unavailable(ArrayName::Home(_)) => 1,
            Self::LostArray(ArrayName::Home(_)) => 2,
            Self::Corrupt(_) => 3,
            _ => 0,
        }
    }
}

impl From<&UnavailableCause> for Failure {
    fn from(cause: &UnavailableCause) -> Self {
        if cause.is_lost() {
            Self::LostArray(cause.get_array())
        } else {
            Self::Unavailable(cause.get_array())
        }
    }
}

impl From<&UnknownCause> for Failure {
    fn from(cause: &UnknownCause) -> Self {
        match cause {
            UnknownCause::Timeout(cause) => cause.into(),
            UnknownCause::FailedAttach(error) => Self::from(&**error),
            _ => Self::Rejected,
        }
    }
}

impl From<&VolumeError> for Failure {
    fn from(error: &VolumeError) -> Self {
        match error {
            VolumeError::Overloaded(_) => Self::Overloaded,
            VolumeError::Unavailable(cause) => cause.into(),
            VolumeError::OutcomeUnknown(cause) => cause.into(),
            VolumeError::Corrupt(cause) => Self::Corrupt(cause.clone()),
            VolumeError::Conflict { .. }
            | VolumeError::Unverified { .. }
            | VolumeError::Fenced { .. }
            | VolumeError::InvalidArgument(_) => Self::Rejected,
        }
    }
}
