//! Both ends of a relay on loopback.

mod sessions;
mod streams;
mod support;
