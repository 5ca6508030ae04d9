# The large targets on machines with room to spare

## Questions
One machine cannot hold either large scenario, and the [earlier runs](large-scenarios.md) had saturated machines.

1. Do `large_agents.json` and `large_chat.json` meet their targets when no machine is short of CPU time, now that recovery has a budget?
2. Where does the time go at that size, and how much of it is ours, the fake engines' and the test network's?
3. How many packets can one machine's tunnel carry? That decides the number of gateways, and whether load generators can have machines of their own.
4. After the first runs: does the agents fleet hold when the gateways' tunnels are not saturated, and what breaks next?
5. On the final code: both targets again, and where does the chat fleet begin to refuse, and what does it deliver at twice that load?
