# The sessions' cipher

**Problem.** A refill moves 4.2 KB per sector through a session, and so does a signer's background load. On a Zen 3 VM, AES-256-GCM had 4,608 of the lanes' 24,853 samples during both, which was four times any other function.
[An earlier attempt](refill.md#the-changes-by-themselves) had found too little gain in another cipher. It ran on Zen 5, where AWS-LC uses 512-bit AES. Without that it falls back to 128-bit AES, although Zen 3 has the 256-bit instructions.

| option | verdict |
|---|---|
| AES-256-GCM, Noise's own cipher | Stays for sessions of protocol version 5 |
| AEGIS-128X2 | Faster still, but halves the key |
| AEGIS-256X4 | Twice the state to set up for each small message, and no faster without 512-bit AES. Not timed again |
| **AEGIS-256X2** | Chosen. The `aegis` crate already computes the cells' tags, and selects the CPU's instructions at run time |
| A choice per session, by both CPUs | A negotiation, and a third path to test |

**Result.** With the same load on another Zen 3 VM, the cipher had 1,487 of 25,196 samples: 6% instead of 19%. Each figure is one profile of 2 s.

**Cost.** AEGIS is not a FIPS algorithm, and its parallel variants are younger than GCM. The handshake is unchanged, and authenticates the version that selects the cipher.
Each call copies the key to the stack. An enclave wipes its stack after each iteration, and a signer does not, so a closed session's key can stay there until it is overwritten.
