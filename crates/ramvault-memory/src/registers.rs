//! Copies and ciphers leave up to 2 KiB of shards in the vector registers, which an idle thread never overwrites.

#[cfg(target_arch = "x86_64")]
use std::arch::asm;

#[cfg(target_arch = "x86_64")]
#[inline(never)]
pub(crate) fn wipe_vector_registers() {
    // SAFETY: The CPU has each instruction that runs, and they write only registers that `clobber_abi` declares.
    unsafe {
        if is_x86_feature_detected!("avx512vl") {
            asm!(
                ".irp n,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31",
                r"vpxord xmm\n, xmm\n, xmm\n",
                ".endr",
                clobber_abi("C"),
            );
        }
        if is_x86_feature_detected!("avx") {
            asm!("vzeroall", clobber_abi("C"));
        } else {
            asm!(
                ".irp n,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15",
                r"pxor xmm\n, xmm\n",
                ".endr",
                clobber_abi("C")
            );
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn wipe_vector_registers() {}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    /// Runs `$fill`, the wipe of an iteration and `$read`, and returns `rax`. One block keeps the
    /// compiler from using the filled register in between.
    macro_rules! read_after_wipe {
        ($fill:literal, $read:literal) => {{
            let value: u64;
            // SAFETY: The caller has checked the CPU's features, and `clobber_abi` covers the call.
            unsafe { asm!($fill, "call {}", $read, sym run_wipe, lateout("rax") value, clobber_abi("C")) };
            value
        }};
    }

    extern "C" fn run_wipe() {
        crate::wipe_stack();
    }

    #[test]
    fn the_wipe_of_an_iteration_clears_the_vector_registers() {
        assert_eq!(read_after_wipe!("pcmpeqd xmm15, xmm15", "movq rax, xmm15"), 0);
        if is_x86_feature_detected!("avx512vl") {
            assert_eq!(read_after_wipe!("vpternlogd zmm31, zmm31, zmm31, 0xff", "vmovq rax, xmm31"), 0);
        }
    }
}
