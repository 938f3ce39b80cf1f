# Checking the clock for leases

**The problem.** The simulator held the time of commands to the truth only in a calm cluster with one wrong clock. Every
fault of [127](0127-a-clock-for-leases.md) lay outside that.

It now treats every command as a grant of every length. At each new block, the clock of leases may have counted no more since
any command than has passed since it was sent. The only allowance is what the run's monotonic clocks have gained meanwhile. The
mended cluster then goes through a scene: five leaders are restarted in turn, or all cores pause under load. In a
quarter of the runs all wall clocks first jump a century ahead and back. The clock may lose about a commit's time for each election.

| planted defect | first seed to catch it |
| --- | --- |
| Leases run on the wall clocks | 4 |
| A step counts after any values | 5 |
| A new leader's step overlaps those that it proposes again | 3 |
| A new leader counts from its election | 3 |
| A status that was long under way is a fresh reading | 127 |

**The pause scene first asked too much.** Two of 3,000 seeds dated a command early. Both had three cores, one with a slow
wall clock, and only two were in touch at first. docs/state.md says that the date then follows the slow one. So the scene checks the
date only if a bare majority outvotes the wrong clock. Lease time is checked in every run. 4,000 other seeds then passed.

## Real processes

Pausing all cores together does not show the fault: no status is under way. Pausing them 50 ms apart did not either. With the
leader 15 to 40 ms ahead of the rest, f31d17d dates the grant 2.75 s early. The test in cmd/tidewater fails there in 2 of 4 runs
on a busy machine, with two holders at work.

With the leader of five cores restarted every 0.7 s, 17 times, a waiter got a 12 s lease 0.0 s after its end. So it did
with 50 restarts, every 0.2 s.

## Separate machines

Three cores on three virtual machines, and a client on a fourth. The client takes a 10 s lease, and 4 s later `date -s` moves some cores'
clocks. The table has the real time until the client saw the lease end, in one run of each, in this order.

| clocks | f31d17d | with lease time |
| --- | --- | --- |
| None jumps | 10.02 s | 10.01 s |
| One goes an hour ahead | 10.01 s | 10.01 s |
| It comes back | 10.02 s | 10.02 s |
| Two go 2 minutes back | not in 22 s | 10.01 s |
| They come forward | 4.02 s | 10.02 s |
| All go an hour ahead | 4.01 s | 10.01 s |
| They come back | not in 22 s | 10.02 s |
| None jumps, after that | not in 22 s | 10.02 s |
