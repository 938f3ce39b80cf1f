# An empty `allow:` allowed every key

**Found** by a tester (N21). `allow:` with its items commented out gave credentials for every key, and `key:` made `tail` print all keys. `[]` was refused.

**Cause.** YAML's null never reaches the setting's decoder, so the key had a nil value, and nil also meant "not in the file".

**Fix.** Whether a key is there is asked of the map. For the flags in which leaving out means "all", every spelling of nothing is the same error. Other keys may still be left empty.

**Kin.** `publish:` left empty gives no right, and an empty prefix was already refused.

**Test.** `TestAListInTheConfigurationRepeatsItsFlag` tries seven spellings. **Cost:** a file that relied on this is now refused, and says why.
