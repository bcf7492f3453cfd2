//! The seeded stream of operations: skewed updates, and one other operation for every 5 of them.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::history::{ACCOUNT_GROUP_SIZE, Operation};

/// The last account group of each block takes unconditional writes and discards instead of spends,
/// because those would reset a balance.
pub const BLOCK_SECTORS: u64 = 8 * ACCOUNT_GROUP_SIZE;
const ACCOUNTS_PER_BLOCK: u64 = BLOCK_SECTORS - ACCOUNT_GROUP_SIZE;
pub(super) const UPDATES_PER_OTHER_OPERATION: u64 = 5;

pub(super) struct Workload {
    random: ChaCha8Rng,
    block_count: u64,
}

impl Workload {
    /// `sector_count` is a positive multiple of `BLOCK_SECTORS`.
    pub fn new(seed: u64, sector_count: u64) -> Self {
        Self { random: ChaCha8Rng::seed_from_u64(seed), block_count: sector_count / BLOCK_SECTORS }
    }

    pub fn draw_update(&mut self) -> Operation {
        Operation::Update {
            sector: self.draw_block_start() + self.random.random_range(0..ACCOUNTS_PER_BLOCK),
        }
    }

    pub fn draw_other_operation(&mut self) -> Operation {
        let block_start = self.draw_block_start();
        let account = block_start + self.random.random_range(0..ACCOUNTS_PER_BLOCK);
        let register = block_start + self.random.random_range(ACCOUNTS_PER_BLOCK..BLOCK_SECTORS);
        let first_sector = account - account % ACCOUNT_GROUP_SIZE;
        match self.random.random_range(0..100) {
            0..20 => Operation::Read { sector: account },
            20..35 => Operation::Read { sector: register },
            35..50 => Operation::Write { sector: register },
            50..55 => Operation::Discard { sector: register },
            55..70 => Operation::WriteIf { sector: account },
            70..95 => {
                let offset = (account + self.random.random_range(1..ACCOUNT_GROUP_SIZE)) % ACCOUNT_GROUP_SIZE;
                let amount = self.random.random_range(1..1_000_000);
                Operation::Transfer { source: account, destination: first_sector + offset, amount }
            }
            _ => Operation::Audit { first_sector },
        }
    }

    /// Puts 90% of operations on 1% of the blocks, and 2% on one block so that operations collide.
    fn draw_block_start(&mut self) -> u64 {
        let block_limit = match self.random.random_range(0..100) {
            0..2 => 1,
            2..90 => self.block_count.div_ceil(100),
            _ => self.block_count,
        };
        self.random.random_range(0..block_limit) * BLOCK_SECTORS
    }

    pub fn draw_signer_index(&mut self, signer_count: usize) -> usize {
        self.random.random_range(0..signer_count)
    }
}
