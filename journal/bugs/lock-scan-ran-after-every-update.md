# A burst of large updates hung the signer

Found by a model tester. With no fault, 16,000 `update_many` calls of 64 sectors on a 500 Mbit/s link kept the volume's thread busy. A read with a deadline of 500 ms returned after up to 30 s.

**Cause.** Once a home has been silent for 1 s, a scan visits every sector of every open call, four times a second. With a million sectors it took over 250 ms, so it was due again when it ended. The driver passes a new time with each update's decision, so the scan ran after every single update. The thread read no answer meanwhile, so the home stayed silent.

**Fix.** Two rules:

- Time that passes between two decisions starts no scan. The driver reads its sockets first.
- The interval grows by 2 us per locked sector, so a home that really is silent cannot make scans take most of the thread.

**Cost.** With over 125,000 locked sectors, a call that is queued behind one to a silent home is freed later: after 2 s with a million.

**Tests.** `slow_decisions_do_not_make_a_home_look_silent` and `the_interval_of_lock_scans_grows_with_the_locked_sectors`.
