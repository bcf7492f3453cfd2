//! The promises against a hostile host, on real processes behind the fault-injecting proxy.
//!
//! `scripts/test-full-size` runs the ignored tests.

mod command;
mod confidentiality;
mod erasure;
mod fixture;
mod integrity;
mod load;
mod loss;
mod membership;
mod orphans;
mod search;
mod shared_enclaves;
