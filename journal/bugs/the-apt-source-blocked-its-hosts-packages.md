# The apt source blocked every package from its host

**Found by** an independent test of the packages, with the real apt.

**How it showed.** The archive's repository shared a server with a Debian mirror. After subscribing, `apt upgrade` found nothing to do while fixes waited, and nothing named Ringkeep.

**Cause.** The pin that keeps the archive from replacing other packages went by `origin`, which to apt is the host's name alone.

**Fix.** It goes by the `Origin` of the signed index. apt refuses a later change of that.

**Test.** `test_another_repository_on_the_same_host_keeps_its_upgrades`.
