# A withdrawn release was still installed

**Found by** an independent test of the packages, with the real apt and its daily scripts.

**How it showed.** A machine fetched its lists, the archive withdrew the release, and hours later the machine installed it. Debian fetches at a random hour and installs at six, so that was the usual case.

**Cause.** The choice was made at the fetch. The project's tests always fetched just before they upgraded.

**Fix.** The source package has a timer of its own, which fetches this one list and installs in one go. `unattended-upgrades` leaves Ringkeep's package alone.
The timer runs every 20 to 24 hours from the machine's start, so a time zone's nodes no longer restart in one hour either.

| option | why not |
| --- | --- |
| Withdrawing moves the package out of the pool. | A failed download ends that night's whole run of `unattended-upgrades`, security fixes included. |
| A hook before dpkg refuses the package. | The same, and it would need the network while apt holds its lock. |
| A drop-in has Debian's unit fetch first. | It changes the system's own upgrades, and keeps the shared hour. |

**Mended with it,** from the same test's reading: a package that was removed but not purged passed for an installed one, and so came back a release at a time. Removing it also took the unit out of the boot.

**Tests.** `test_a_release_that_is_withdrawn_after_the_lists_were_fetched_is_not_installed`, and the end of `test_a_machine_that_is_behind_takes_one_release_a_night`.
A night in those tests now runs the new script too. So an old subscriber gets the next release in the night in which it gets the script, where it took the one after.

An independent test of this change found those as strict, but for a first install, which I had dropped and have put back. It also upgraded from 0.5.0's source package.

**Not tested.** The timer passes `systemd-analyze verify`, and its script runs in the tests. It has not been seen to fire under a booted systemd.
