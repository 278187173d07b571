# Asking the router for a port

`--map-port` spoke only UPnP. Of five mock routers, three gave no working forward: one listed an idle connection first, one refused leases with the general error 402,
and one had given the port away. The log claimed a forward for the first, and told the owners of the other two to turn UPnP on.

| option | verdict |
| --- | --- |
| `portmapper`, which speaks all three protocols | 33 more crates |
| `crab_nat` beside `igd-next` | Chosen. `netdev` finds the router. |
| `crab_nat`'s own mapping, with its renewals | It draws a random nonce, and PCP renews only under the nonce that made a mapping. A node that crashed could lose its port for the rest of the hour. The nonce is now fixed; UPnP has no secret at all. |
| Take another outside port if the router offers it | Peers dial the port that the node listens on. The offer is returned, and the log names `--listen`. |
| Only report an idle connection | That needs no XML, but leaves the volunteer shut out. The node reads the description again, and takes the first connection that has an outside address. |

PCP is asked first. A router without it refuses at once or is given 1.75 s, where a fruitless search for UPnP takes 10 s.

`crates/net/tests/routers.sh` runs four mock habits, and the real miniupnpd with only PCP on. No router's own firmware was tried.
