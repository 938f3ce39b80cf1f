# A test of the spacing left its draw to chance

`TestALargeCommandWaitsAfterOneThatAnotherCoreTook` failed in CI, and then in 8 runs of 200, with waits of 370 to 483 ms for a least of 500.

The product was right. A core draws its turn from half to one and a half of the gap of 3.2 s, and may go 0.25 s early. The test slept for a second
between the block and the command, which left as little as 0.35 s. The block now comes 0.1 s before the command, and the test asks for a wait of
1 s, where the rule gives at least 1.25.
