# A name with silent addresses

K145, found by an independent tester who tried other systems' faults. One host name listed two machines that were off, and then a working majority. No client or new receiver got through.

**Cause.** Go tries a name's addresses in turn, for 2 s each at least and always from the first. A dial lasts 4 s.

**Fix.** Each address is dialled 250 ms after the one before, or as soon as that has failed, and the first connection is kept. On a round trip over 250 ms that costs a spare connection.

**Test.** `TestSilentAddressesOfAHostHideNoOther`.
