# The first result of every scenario

One run each, of `tidewater lab run scenarios/NAME.yaml`, on one virtual machine of 32 AMD EPYC cores that was doing other
work too. They are the starting point of the tuning, not today's figures. From fleet-night on, the drain was cut to 20 or
30 s. Times are in ms.

| scenario | commit | submit to delivery: p50, p99, max | longest commit gap | copies | machine busy | promises |
| --- | --- | --- | --- | --- | --- | --- |
| smoke | 4c54667 | 57, 100, 210 | 120 | 1.000 | 79% | held |
| storm | 66ebc77 | endless | 575 | 1.001 | 77% | **third broken** |
| fleet-night | e66c2db | endless | endless | 0.939 | 80% | **third broken**, 123,099 commands unanswered |
| lost-disks | e66c2db | 61, 1,630, 2,720 | 1,332 | 1.025 | 60% | held |
| forced-tuning | e66c2db | 68, 2,474, 5,817 | 796 | 3.573 | 71% | held |
| leader-faults-lan | e66c2db | 7.5, 305, 851 | 55 | 1.000 | 66% | held |
| shifting-links | e66c2db | 87, 428, 832 | 85 | 1.000 | 76% | held |
| herd | e66c2db | 872, 15,794, 19,168 | 204 | 1.011 | 90% | **third broken** |
| leader-faults | 724db3b | 100, 639, 1,043 | 135 | 1.002 | 87% | held |
| peak | 724db3b | 18,874, endless | 132 | 1.004 | 96% | **third broken** |
| backlog | 724db3b | 4,915, endless | 382 | 1.014 | 94% | **third broken**, two cores left behind |
| dawn | 724db3b | 19,661, endless | endless | 1.035 | 96% | **third broken**, 75,192 commands unanswered |

No run lost, reordered or repeated a command. What the failures showed:

- **storm:** from the first second, all 100 receivers got about a fifth of the stream, in step with each other and with no
  switch of pusher.
- **fleet-night:** a receiver cost 12.4 CPU-s/GB at the night rate, 5% of a processor, so 993 needed 50 processors. The
  starved cores stopped committing too.
- **peak, dawn, backlog, herd:** the machine was saturated, and a fleet that had fallen behind did not recover.
- **leader-faults-lan** held, but receivers fed by the paused core waited out its whole pause, though commits went on after
  55 ms.
- An earlier run of lost-disks without receivers (480f9d6) had cores catching up at 8,000 commands a second, so that commits
  stood still for about 40 s.
