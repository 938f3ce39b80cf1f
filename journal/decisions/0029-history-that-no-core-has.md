# History that no core has

A block that was damaged on every core left a receiver's readers waiting for ever, which `Read` shows as empty pages.

| option | against |
| --- | --- |
| A reader that has waited long asks the cores itself | In a jam, every depot would do so at once |
| A core calls a block lost when no repair has come for a while | A slow link looks the same, and the error is final |
| A core asks each other core outright, and names the loss in its ticks | It cannot tell while a core is down |

The third was built. Its weakness is also right: the core that is down may have the block. The word is signed, so no receiver can
end another's subscription with it, and it lapses after 2 s unless a reader asks again.

The search for an index gave up at any damaged header on its way, so one lost block hid good ones all over its segment. It
now steps to the nearest good headers on either side.
