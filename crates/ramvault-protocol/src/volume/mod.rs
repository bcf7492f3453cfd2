//! The volume: sectors `0..capacity` with one exclusive writer, built from arrays.
//!
//! `docs/volume.md` is the specification. The code relies on these invariants:
//!
//! 1. The value of a sector is its line if it has one, and otherwise its home copy.
//! 2. A sector's uncommitted caller writes are all in one array. Arrays commit in order, so a
//!    write may depend on an uncommitted one: if it commits, so did its predecessor.
//! 3. A sector keeps its entry while it has a line, an uncommitted write or release, or a read in
//!    flight. So the home copy of a sector that is not in memory is its newest value.
//! 4. A result that reveals a sector's value or version waits for that value's commit, and for
//!    proof that this writer owned the cache array after the operation began.

mod admission;
mod array;
mod attach;
mod backup_record;
mod barrier;
mod bulk;
mod change_log;
mod config;
mod copy_targets;
mod deadline;
mod delay_estimate;
mod entry_index;
mod erase;
mod error;
mod export;
mod fenced_values;
mod header;
mod header_scan;
mod labels;
mod layout;
mod lifecycle;
mod lines;
mod listing;
mod load;
mod location_set;
mod lock;
mod lock_scan;
mod majority_seal;
mod migrated_values;
mod offer;
mod old_value;
mod only_copy;
mod operation;
mod pool;
mod prefetch;
mod preload;
mod probe;
mod read;
mod read_cache;
mod read_token;
mod recovery;
mod resident;
mod retirement;
mod routing;
mod scheduler;
mod sectors;
mod snapshot;
mod snapshot_scan;
mod stalled_homes;
mod standby;
mod state;
mod survey;
mod table_job;
mod timeout;
mod unverified;
mod update_many;
mod version_proof;
mod weight;
mod write;
mod write_back;
mod write_back_queue;
mod write_window;

pub use backup_record::{BackupPolicy, BackupRecord, BackupState, RecipientId};
pub use config::{VolumeConfig, WriteRouting};
pub use copy_targets::CopyTargetRecord;
pub use delay_estimate::DelayEstimate;
pub use error::{
    Corruption, InvalidArgument, LostSector, Overload, UnavailableCause, UnknownCause, VolumeError,
};
pub use export::{ExportCommand, ExportPhase, ExportStatus};
pub use header::MAX_EPOCH;
pub use layout::{
    ArrayName, HomeLocation, LayoutError, MAX_HOME_COUNT, VolumeLayout, compute_default_line_count,
    compute_home_sector_count,
};
pub use lifecycle::AttachCondition;
pub use lines::Backlog;
pub use listing::LISTING_PAGE_SECTORS;
pub use migrated_values::MigratedValues;
pub use offer::{CopyOutcome, MAX_OFFERED_COPIES, OfferMode};
pub use operation::{
    Body, Completion, MAX_BATCH_SECTORS, Operation, OperationId, Outcome, SectorContent, SectorValue,
    SectorWrite, UpdateDecision, UpdateStart, VolumeVersion,
};
pub use probe::ProbeReport;
pub use snapshot::{MAX_SCAN_BATCH_ITEMS, MAX_SNAPSHOTS, ScanItem, ScanValue, SnapshotCommand, SnapshotId};
pub use state::{VolumeCounters, VolumeState, VolumeStatus};
pub use survey::ArraySurvey;
pub use table_job::TableJob;
pub use unverified::Acceptance;
pub use weight::compute_call_weight;
