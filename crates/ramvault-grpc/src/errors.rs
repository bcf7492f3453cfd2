//! The library's errors as messages and as gRPC statuses.

use prost::Message;
use ramvault::Error;
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::proto;
use crate::proto::error::Kind;

const ERROR_TRAILER: &str = "ramvault-error-bin";

impl proto::Error {
    pub(crate) fn new(kind: Kind, message: String) -> Self {
        Self { kind: kind.into(), message, ..Self::default() }
    }

    pub(crate) fn from_invalid_argument(cause: &str) -> Self {
        Self::new(Kind::InvalidArgument, format!("invalid argument: {cause}"))
    }
}

impl From<Error> for proto::Error {
    fn from(error: Error) -> Self {
        let create = |kind| Self { is_fenced: error.is_fenced(), ..Self::new(kind, error.to_string()) };
        match error {
            Error::Conflict { sector, actual, .. } => {
                Self { sector, actual_version: Some(actual.into()), ..create(Kind::Conflict) }
            }
            Error::Unverified { sector } => Self { sector, ..create(Kind::Unverified) },
            Error::Fenced { .. } => create(Kind::Fenced),
            Error::Unavailable { .. } | Error::Closed => create(Kind::Unavailable),
            Error::Overloaded { .. } => create(Kind::Overloaded),
            Error::OutcomeUnknown { .. } => create(Kind::OutcomeUnknown),
            Error::Lost { .. } => create(Kind::Lost),
            Error::Corrupt { .. } => create(Kind::Corrupt),
            Error::InvalidArgument(_) => create(Kind::InvalidArgument),
            Error::InvalidConfiguration(_) | Error::System(_) => create(Kind::System),
        }
    }
}

impl From<proto::Error> for Status {
    fn from(error: proto::Error) -> Self {
        let code = match error.kind() {
            Kind::Conflict => Code::Aborted,
            Kind::Fenced | Kind::Unverified => Code::FailedPrecondition,
            Kind::Unavailable => Code::Unavailable,
            Kind::Overloaded => Code::ResourceExhausted,
            Kind::OutcomeUnknown | Kind::Unspecified => Code::Unknown,
            Kind::Lost | Kind::Corrupt => Code::DataLoss,
            Kind::InvalidArgument => Code::InvalidArgument,
            Kind::System => Code::Internal,
        };
        let mut status = Self::new(code, &error.message);
        status.metadata_mut().insert_bin(ERROR_TRAILER, MetadataValue::from_bytes(&error.encode_to_vec()));
        status
    }
}

/// Returns the server's own error. A write that fails without one has an unknown outcome.
pub fn extract_error(status: &Status) -> Option<proto::Error> {
    proto::Error::decode(status.metadata().get_bin(ERROR_TRAILER)?.to_bytes().ok()?).ok()
}
