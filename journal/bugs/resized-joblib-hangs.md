# A joblib script hangs after its pool has shrunk and grown

**Found by** a model trying to break the fix for [renewed pools](renewed-pool-stays-home.md), which caused it.

**How it showed.** A script used 3, 2 and then 24 workers. It printed its result after 4 s and did not end. Before that fix, or with only
the last call, it ended within 25 s.

**Cause.** That of [second-pool-out-of-step](second-pool-out-of-step.md): once one worker has ended, all 22 new ones pass for replacements.

**Fix.** The same too. The script ends within 27 s.

**Test.** `tests/cases/resized-joblib-hangs`. It keeps its mark for the reason that [joblib-exit-hangs](joblib-exit-hangs.md) does: a busy machine needs over 25 s for the starts.
