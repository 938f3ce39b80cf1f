# Cores that were short of processor time drowned in handshakes

**Found by** a run of all tests on two processors, which others used too. The audit's proxies ran out of file descriptors. With three such audits on two processors that repeated in all three.

**A wrong guess.** That the audit's own clients opened the 20,000 connections. They were the cores': each had up to 36 dials under way to one peer.

**Cause.** A core that lacks a majority dials eight times as often, to make up for lost packets, and gives those dials 400 ms. On a starved machine a handshake takes longer. So seven cores began some thousand a second, finished few, and starved each other further.

**Fix.** The extra dials stop once one has reached the other machine. A lost first packet is made up for as before.

**Test.** `TestACoreThatLacksAMajorityDoesNotFloodASlowOneWithHandshakes`: 286 dials in 4 s without the fix.

**What is left.** Three audits on two processors still do not pass. They pile up connections about a third as fast: with two thirds of a processor for 23 processes, commits stop for minutes, and a cut lasts until one comes.
