# Sector cipher, shard tag and erasure code

All times are from one core of a shared 32-vCPU Zen 5 VM, Rust 1.95, release build, warm caches. The
machine's speed varies by up to 2 times between runs, so only figures in one table are comparable.

## Sector cipher: AEGIS-256X2

Versions repeat after a rollback and across arrays, so the nonce must be random, and 96 random bits are too
few: at 20,000 writes/s, GCM's limit of 2^32 random nonces per key is reached in 2.5 days.

| Encrypting 4,112 bytes | Median | Note |
|---|--:|---|
| AEGIS-128L | 485 ns | 128-bit nonce, too short |
| AEGIS-128X2 | 316 ns | 128-bit nonce, too short |
| AEGIS-256 | 628 ns | One AES lane |
| **AEGIS-256X2** | 449 ns | Its state fits the AVX2 registers |
| AEGIS-256X4 | 270 ns | 24 AES blocks of state: needs AVX-512 to stay in registers |

The 192-bit nonce is padded with zeros to 256 bits. The variant is part of the stored format, so one must
serve every CPU; 256X4 would save 0.18 us here and spill registers elsewhere. That last claim is from the
state size: no CPU without AVX-512 was measured. A key derivation plus GCM was not built. A separate run timed
its parts at 224 ns for key setup and 642 ns for sealing, before the derivation itself.

## Shard tag: AEGIS-128L over associated data

Each write costs 26 tags, and a refill verifies 10 per sector.

| Tag over 440 bytes | Median |
|---|--:|
| GMAC (`aws-lc-rs`, key already expanded) | 182 ns |
| AEGISMAC-128L / 128X2 | 118 / 123 ns |
| AEGISMAC-256 / 256X2 / 256X4 | 143 / 141 / 145 ns |
| **AEGIS-128L, empty plaintext** | 86 ns |
| AEGIS-128X2 / 256 / 256X2 / 256X4, empty plaintext | 94 / 118 / 124 / 107 ns |

We expected the wider variants to win. At this length initialization and finalization dominate, and they do not.
The AEAD with an empty plaintext is a MAC as long as no nonce repeats, which GMAC requires too. It needs
only AES-NI. The key has 128 bits, lives as long as one enclave, and protects integrity only.

## Checksum: XXH3-64

| Over 4,112 bytes | Median |
|---|--:|
| `xxhash-rust`, seeded (SSE2 unless built for the target CPU) | 245 ns |
| `crc-fast`, CRC-64 | 162 ns |
| **`twox-hash`, seeded (selects AVX2 at run time)** | 143 ns |

It lets a member without the data key reject a wrong decode. It need not resist forgery, because shards
arrive only from attested peers that have checked their tags, and the writer checks the AEAD tag.

## Erasure code: `rusty_erasure` kernels with a Cauchy matrix

ISA-L's `gf_gen_rs_matrix` has 19,722 singular choices of 10 rows among 26, and none among the first 13, so a
10+3 test would not find them. A test decodes all 5,311,735 choices of the Cauchy matrix (7 s on 4 threads).

The code calls the library's kernels directly, not its `Coder`, so that it can write to the caller's message
buffers and compute a single row. Shard lengths are multiples of 32 because the remainder takes a scalar path:
410 bytes cost about 50 times as much as 416. Each kernel call increments one global counter, which
contends between threads (225 ns alone, 367 ns with 4 threads, for 3 rows); that is not yet worth a fork.

After a checksum mismatch, `decode` searches breadth-first over excluded slots. Only slots among the sources
of a failed attempt are candidates, so one corrupt slot costs at most 10 retries.

## Result

`cargo run --release -p ramvault-codec --example time_codec`, including allocation and wiping:

| Operation | Median |
|---|--:|
| Encrypt and checksum | 918 ns |
| Encode 26 shards | 1,722 ns |
| Encode 1 parity shard | 132 ns |
| Decode from the data shards | 550 ns |
| Decode without 3 data shards | 824 ns |
| Copy and decrypt | 749 ns |
| Tag 440 bytes | 98 ns |

A write costs the writer 2.6 us and the 13 members together 2.5 us of arithmetic. One process wakeup costs 35 us or more.

`SecretBytes` wipes with `memset` and an optimization barrier, because `zeroize`'s byte-wise volatile
writes do not vectorize. Copies in registers and on the stack are not wiped.
