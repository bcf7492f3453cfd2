# A failed drain left its host drained without a word

**Found by** `operations_under_faults_lose_nothing_and_converge`, once, on a loaded machine.

**How it showed.** A daemon was killed during `restart-host --drain`, which failed with a connection error. The next daemon was drained, and the run never converged.

**Cause**, inferred from the run's timeline and the code. The daemon had saved the drain, and died before it answered the last request. A saved drain must last, because an operator may have been told to reboot. But the error did not say that the host might stay drained.

**Fix.** If the last request gets no answer, the error says so and names `--undrain`. Without a terminal the command also prints its steps, so the log of a killed one shows whether it had reached `holding the drain`. The chaos run undrains the host in those two cases. After any earlier end, the host must still return by itself.

**Test.** `a_drain_whose_last_request_gets_no_answer_says_that_the_host_may_stay_drained`.
