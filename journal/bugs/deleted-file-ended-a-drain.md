# Deleting one file ended a drain

A drain lasts until the machine reboots, and was recorded only in `hosts/NAME/drain.json`. An administrator who cleared that directory and restarted the daemon got the members back,
after the command had said that a reboot was safe. The reboot then took them without their arrays' permission.

The daemon now keeps a copy in `/dev/shm`, which also ends with the boot, and reads it when the first file is missing. An abstract socket would end with the daemon.
The other hosts [keep a record too](deleted-files-ended-a-drain.md).

`a_drain_outlasts_the_deletion_of_the_hosts_state` is the test.
