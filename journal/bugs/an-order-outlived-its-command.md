# An order outlived its command

An independent test of the operator's tools saw `recover` exit 0, and its order take effect 3 s later. The command ended as soon as one walk showed the range served, or its patience ran out.
No status showed an agent that was still calling its roll. And calls are counted, not timed, so an agent that slept went on with an order of any age.

An agent now lists its orders in its status, and gives one up unless its first roll call ends within the order's 90 s. The command remembers whom it has ordered, and asks each until it is idle, after an error too.
It waits 110 s for an agent that is silent, or whose order got no answer. Then it walks once more, and reports that walk.

That costs one more walk, and up to 110 s if an agent dies. An agent of 0.4.0 shows an order only once it has a draft.
One that is cut off from the operator, together with all of its parties, may go on for longer. A lease that the command renews would end that, but a recovery is promised to go on if the command is stopped.

The tests are `the_command_outlasts_its_orders_when_the_quorum_comes_back` and `an_order_whose_agent_sleeps_through_its_life_does_nothing`.
