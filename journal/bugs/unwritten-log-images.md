# A job whose logs cannot be written does not fill its hosts' disks

That was a known issue, and was not reproduced. With home's disk full, a process of 75 MB that read all the time got an image at each twentieth of `image_seconds`. In twelve looks its host held one image or none.

`tests/cases/unwritten-log-images` checks this. Nothing was changed.
