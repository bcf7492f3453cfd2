//! What hosts decide together: which slots run on standbys, and when they return. Nothing here does I/O, and time is
//! an input, so the simulator runs the same code as a daemon (`journal/controller.md`).
//!
//! Each host has a [`HostAgent`], which sends a [`Report`] to [`HostAgent::get_controllers`]. Their [`Controller`]s
//! answer with [`Orders`], and the agent follows one of them. An order can only start a candidate at a standby of the
//! agent's own plan, or ask a member on a standby to hand over, and the array decides both. So controllers need neither
//! agreement nor stored state. The plans themselves come from layouts, which hosts decide by [`agreement`].

mod agent;
pub mod agreement;
mod controller;
mod messages;
mod plan;

use std::time::Duration;

pub use agent::{Activation, ActivationState, Activations, HostAgent, RepairShare};
pub use controller::Controller;
pub use messages::{
    FillProgress, Orders, Report, SlotActivity, Stage, StallReport, StandbyOrder, SurveyAnswer,
};
pub use plan::{
    ArrayPlan, CONTROLLER_COUNT, Group, Location, MAX_CONTROLLER_COUNT, Plan, SlotId, select_controllers,
};

/// A report or an order counts for this long. It covers a round and the round trip of a slow link.
pub const MESSAGE_LIFETIME: Duration = Duration::from_secs(3);
