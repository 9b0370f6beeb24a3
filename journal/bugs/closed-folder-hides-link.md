# A closed subfolder hides a link from the check of a confined job

**Found by** a model testing the commands.

**How it showed.** A subfolder of mode 000 or 200 held a link to a file outside. The confined job started, changed that mode and renamed the folder to `results`. A later `>results/log` by the user overwrote the file. With the modes 300, 400, 600, 700 and 755 the job was refused.

**Cause.** `each_below` in `crates/os/src/confine/links.rs` skips an unlistable folder of the user unless it can be passed through now. But the job owns it, and can change its mode.

**Fix.** A folder that cannot be listed is refused if it is the user's, or if the nearest one above it that can be seen is. That covers a second form: a folder of mode 400 can be listed, but hid what its subfolders held.

**Cost.** Such a folder has to be opened or moved out first, even if it holds no link.

**Test.** [`closed-folder-hides-link`](../../tests/cases/closed-folder-hides-link).
