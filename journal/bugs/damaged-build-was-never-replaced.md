# A damaged build was never replaced

Found by truncating `builds/MEASUREMENT/ramvault-enclave`. Storing and downloading a build only checked that its path existed, so the host's slots crashed in a loop, and an upload of the same build changed nothing.

The host now checks the hash and the execute permission whenever the file's inode or change time differs. It restores the file from a descriptor that it keeps open,
from the installed binary, or from another host, whose copy it hashes too.

The tests are `a_damaged_build_is_downloaded_again` and `deleted_files_do_not_end_restarts`.
