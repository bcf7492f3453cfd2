//! The two programs under test, both built from the current source.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Once;

pub const ENCLAVE: &str = env!("CARGO_BIN_EXE_ramvault-test-enclave");
const RAMVAULT: &str = env!("CARGO_BIN_EXE_ramvault");

/// `ramvault` starts the `ramvault-enclave` beside it, which `cargo test` does not rebuild. So this first
/// links that name to [`ENCLAVE`]. The next `cargo build` restores its own file.
pub fn get_ramvault_path() -> &'static str {
    static LINK: Once = Once::new();
    LINK.call_once(|| {
        let path = Path::new(RAMVAULT).with_file_name("ramvault-enclave");
        let get_inode = |path: &Path| fs::metadata(path).ok().map(|metadata| metadata.ino());
        if get_inode(&path) != get_inode(Path::new(ENCLAVE)) {
            // A rename, because other test processes may be reading the file or linking it too.
            let directory = tempfile::tempdir_in(path.parent().unwrap()).unwrap();
            let link_path = directory.path().join("enclave");
            fs::hard_link(ENCLAVE, &link_path).unwrap();
            fs::rename(link_path, path).unwrap();
        }
    });
    RAMVAULT
}
