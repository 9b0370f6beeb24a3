# A clean shutdown takes the last image of a process that is being replayed

**Found by** a model checking a record against the promises.

**How it showed.** Under `--recover` n1 crashed. During the replay n2 and n3, which had the image, were rebooted one after the other, each after `roam drain --shutdown` had succeeded. The replay was sent away, began again at home and ended there: "both copies of its image are lost too".

**Cause.** `Daemon::vacate` waits for guests, and not for images or a fetch of one. A replay that is sent away ends its body at once, so the host is empty before the next node has the image. No image is taken or copied while a process is recovering (`next_image_check`).

**Fix.** The shutdown waits for images as for guests. Home has each copied to another host, or to itself, whatever its process is doing (`home/src/placement/holders.rs`). If that fails, the shutdown waits only for an image's last copy. A replay on the host now always begins again elsewhere, where one that was nearly over used to stay.

**Cost.** The shutdown takes as long as the copies do.

**Test.** `tests/cases/shutdown-takes-last-image`.
