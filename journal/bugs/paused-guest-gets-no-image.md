# A paused guest gets no new image when its holders go

**Found by** a model checking a record against the promises.

**How it showed.** Under `--recover` a guest lay on the disk of a closed host. The two holders of its image were rebooted cleanly, one after the other. One crash of its host then ended it: "both copies of its image are lost too". A guest that runs, or is stopped by SIGSTOP, is recovered.

**Cause.** `consider_image` in `crates/home/src/process/later_images.rs` returns for `report.is_paused` even if `lacks_a_copy` holds. A lost copy is replaced only by a new image, and never from the copy that is left.

**State.** Open. `tests/cases/paused-guest-gets-no-image` shows it, and passes with `CONTROL=1`.
