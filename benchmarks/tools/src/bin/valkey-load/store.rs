//! The operations of `ramvault bench` on Valkey shards, with every answer verified.

use ramvault_harness::load::{HEADER_BYTES, OperationKind, Outcome, Stamp, build_content, parse_content};
use tokio::sync::Mutex;

use crate::connection::Reply;
use crate::pool::{Pool, TIMEOUT};

/// Compares only the header, which names the write. `SET ... IFEQ` would send the old 4 KiB as well.
const CONDITIONAL_SET_SCRIPT: &[u8] = b"if redis.call('GETRANGE',KEYS[1],0,#ARGV[1]-1)==ARGV[1] then \
    return redis.call('SET',KEYS[1],ARGV[2]) end";

pub struct Shard {
    pub reads: Pool,
    pub writes: Pool,
}

/// What a read of one key may return.
#[derive(Default)]
struct KeyHistory {
    /// The last value that was read or acknowledged.
    known: Option<Stamp>,
    /// The sequence number of the last submitted write.
    last_sequence: u32,
}

impl KeyHistory {
    /// A write after `known` had an unknown outcome, so it may have taken effect.
    fn is_possible(&self, run_id: u32, stamp: Stamp) -> bool {
        let known_sequence =
            self.known.filter(|known| known.run_id == run_id).map_or(0, |known| known.sequence);
        if stamp.run_id == run_id {
            (known_sequence..=self.last_sequence).contains(&stamp.sequence)
        } else {
            self.known.is_none_or(|known| known == stamp)
        }
    }
}

pub struct Store {
    shards: Vec<Shard>,
    run_id: u32,
    /// The lock runs a key's updates one at a time and in order, as `Volume::update` does.
    histories: Vec<Mutex<KeyHistory>>,
}

impl Store {
    pub fn new(shards: Vec<Shard>, key_count: u64, run_id: u32) -> Self {
        Self { shards, run_id, histories: (0..key_count).map(|_| Mutex::default()).collect() }
    }

    /// Sectors beyond the key count share the keys.
    pub async fn run_operation(&self, kind: OperationKind, sector: u64) -> Outcome {
        let key = sector % self.histories.len() as u64;
        let operation = async {
            if kind == OperationKind::Update { self.update_key(key).await } else { self.write_key(key).await }
        };
        let result = tokio::time::timeout(TIMEOUT, operation).await.unwrap_or(Err("timeout"));
        result.unwrap_or_else(Outcome::Error)
    }

    fn get_shard(&self, key: u64) -> &Shard {
        &self.shards[key as usize % self.shards.len()]
    }

    async fn write_key(&self, key: u64) -> Result<Outcome, &'static str> {
        let value =
            Vec::from(build_content(key, Stamp { run_id: self.run_id, sequence: 0, ..Stamp::default() }));
        let reply = self.get_shard(key).writes.call(&[b"SET", key.to_string().as_bytes(), &value]).await?;
        Ok(if reply == Reply::Ok { Outcome::Success } else { Outcome::Mismatch })
    }

    async fn update_key(&self, key: u64) -> Result<Outcome, &'static str> {
        let (shard, name) = (self.get_shard(key), key.to_string());
        let mut history = self.histories[key as usize].lock().await;
        let Reply::Value(old_value) = shard.reads.call(&[b"GET", name.as_bytes()]).await? else {
            return Ok(Outcome::Mismatch);
        };
        let old_stamp =
            parse_content(key, &old_value).filter(|&stamp| history.is_possible(self.run_id, stamp));
        if old_stamp.is_none() {
            return Ok(Outcome::Mismatch);
        }
        *history = KeyHistory { known: old_stamp, last_sequence: history.last_sequence + 1 };
        let stamp = Stamp { run_id: self.run_id, sequence: history.last_sequence, ..Stamp::default() };
        let value = Vec::from(build_content(key, stamp));
        let command =
            [b"EVAL", CONDITIONAL_SET_SCRIPT, b"1", name.as_bytes(), &old_value[..HEADER_BYTES], &value];
        if shard.writes.call(&command).await? != Reply::Ok {
            return Err("conflict");
        }
        history.known = Some(stamp);
        Ok(Outcome::Success)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_may_return_the_known_value_or_a_later_unacknowledged_one() {
        let create_stamp = |run_id, sequence| Stamp { run_id, sequence, ..Stamp::default() };
        let history = KeyHistory { known: Some(create_stamp(1, 2)), last_sequence: 3 };
        let verdicts = [(1, 1), (1, 2), (1, 3), (1, 4), (7, 2)]
            .map(|(run_id, sequence)| history.is_possible(1, create_stamp(run_id, sequence)));
        assert_eq!(verdicts, [false, true, true, false, false]);
        assert!(KeyHistory::default().is_possible(1, create_stamp(7, 2)));
    }
}
