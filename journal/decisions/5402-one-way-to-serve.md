# One way to serve feeds

Journal 4640 kept two, since parked feeds had made one seed of `TestMostOfARegionReturnsAndNobodyIsLate` late. The scan does that
too: after a redraw it was late on one seed of ten, and parked feeds on none of fifteen. The cause was neither (journal 5401).

Of 300 ordinary draws, 17 were late with the scan. With parked feeds on every node, and early forms of that entry's first two changes, 16 were.
The others' median p99 was 102 ms with both. So the scan is gone.
