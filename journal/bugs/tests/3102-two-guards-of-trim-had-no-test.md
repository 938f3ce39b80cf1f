# Two guards of `trim` had no test

An independent review of [2910](../snapshots-and-trims/2910-trim-went-past-a-lack-that-it-had-found.md)'s fix, by a model, removed its guards one at a time. The tests passed without two.

Each now has a test with a stand-in for the cores, which fails without it. The product is unchanged.

| guard | test |
| --- | --- |
| No core is asked while a look is stale | `TestNoCoreIsAskedForATrimOnceAStoreHasStoppedAnswering` |
| A lack calls off the call under way | `TestALookThatFindsALackCallsOffATrimThatIsUnderWay` |
