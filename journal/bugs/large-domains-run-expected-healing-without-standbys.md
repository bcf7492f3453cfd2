# The operations run expected healing without standbys

**Found by** the first long run of `chaos --operations --large-domains`, with seed 9102.

**How it showed.** After 293 s a domain was destroyed, and one of its slots stayed down.

**Cause.** The check was wrong. While the previous domain was destroyed, `move --dead` had placed the standbys on the other five, which have room for 2. One of them was in the next destroyed domain, with 2 members.
The reinstalled hosts had none, because only a command adds standbys. That is a documented limit, and `status` warns of it.

**Fix.** With large domains only, the run calls `assign-standbys` once, as the manual tells an operator to, if the layout has fewer standbys on live hosts than members on destroyed ones. Every check then applies as before.
The default topology, which CI runs, still gets no command.

**Test.** The same seed, for 600 s.
