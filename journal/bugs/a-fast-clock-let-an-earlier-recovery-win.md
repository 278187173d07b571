# A fast clock let an earlier recovery win

A review by reading found it, and an independent test showed it on real processes. A ring was recovered by an operator whose clock was an hour fast, and again from other nodes with a right one. When the first nodes returned, 200 acknowledged puts went back to old values.

A recovery's epoch came from the operator's clock alone. Each status now tells its node's wall clock, and the order is dated by the middle one of the hosts' clocks and the operator's.
If the operator's is over a minute from that, `recover` refuses, as either side may be wrong. Taking the hosts' word unasked would have let a ring of machines with no battery clock overrule a right operator.

So a wrong date now takes the operator's clock and half of the hosts' wrong alike. Nodes of 0.4.0 tell no clock, and among only those nothing is checked.
The test is `an_order_is_dated_by_the_hosts_and_not_at_all_if_the_operator_is_far_from_them`.

**A miss.** The first fix checked the clock, but still dated the order by it. An independent test of the change undid 200 puts with two operators 55 s off, one each way. The order now takes the checked date. Only that script tests it through the command.
