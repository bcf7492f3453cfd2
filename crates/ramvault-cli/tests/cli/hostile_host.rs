//! The promises against a hostile host, on real processes behind the fault-injecting proxy.
//!
//! The ignored tests are the full sizes: `cargo test --test hostile_host -- --ignored --nocapture`.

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
