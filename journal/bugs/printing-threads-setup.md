# The set-up of `printing-threads-lost` could wait for words that never came

**Found by** a run of `make test`, in which that case was broken once.

**Cause.** It waited for `step 50` in the output of two threads. Python writes each word by itself, so the threads' words are mixed, natively too. In one run most numbers from 10 to 60 never followed their own word.

**Fix.** It waits for the word `step` to have come 101 times, which is the same moment. The program and the verdict are unchanged.
