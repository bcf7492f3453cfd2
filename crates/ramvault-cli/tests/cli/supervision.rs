//! The host's supervision of its enclaves, while the host itself or its machine has faults.

mod adoption;
mod control_socket;
mod faulty_hosts;
mod fixture;
mod hung_successors;
mod leaving;
mod listeners;
mod older_enclaves;
mod other_users;
mod repair_budget;
mod restarts;
mod returning_hosts;
mod shared_enclaves;
mod shared_successors;
mod silent_members;
mod unresponsive_enclaves;
mod wrong_layouts;
