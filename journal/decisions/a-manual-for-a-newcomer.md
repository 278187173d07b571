# A manual for a newcomer

The manual had 30,800 words, and the aim was 15,000. It was also too terse: rare cases stood beside common ones, in terms that only the internals explain. The changelog had 6,055 words, and the aim was 3,000.

| step | effect |
| --- | --- |
| Drop the tables of flags and metrics that `--help` and `/metrics` give, and what two pages said | With the next step, the manual fell to about 20,700 words. |
| Move rules that a user can't act on to the internals | Those grew by about 1,900. |
| One page of terms, and each page's common task first | It costs about 300. |
| Give old releases' steps without the change that called for each, and drop rows that asked for none | The changelog fell to about 2,900. |

The manual misses its aim. The rest is promises, limits, formats and recipes that a user acts on, and terser sentences were the fault that was to be mended.

## The guides, followed as written

On a ring of eight with a gateway and a follower, no file had an erased value afterwards. A killed member and a paused gateway were named as away, and a second run cleared the member's journal once it was back.
The Python client was installed by pip from a git URL, and ran both examples. Every query of the dashboard gave data in a real Prometheus. Grafana itself could not be installed.

The guides were wrong in two places:

- The volunteer's example had `max-traffic = "50GB"`. A typical node sends 49 GB, and stops taking ranges at a pace of 80% of its cap, so that node was full from its first week. It is now 100 GB.
- The website's guide said that the last copies answer through an outage. They do only if their range was being read with an age.
