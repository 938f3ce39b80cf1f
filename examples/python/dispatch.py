"""Usage: dispatch.py CREDENTIALS RECEIVER claim ROUTE DRIVER | rotate ROUTE... | show ROUTE..."""

import sys

from client import Tidewater

tidewater = Tidewater(sys.argv[1], sys.argv[2])

match sys.argv[3:]:
    case ["claim", route, driver]:  # Of all who race for a free route, one wins.
        print("won" if tidewater.change([route], lambda now: {} if route in now else {route: driver}) else "taken")
    case ["rotate", *routes]:  # Each route gets the next one's driver, all at once.
        tidewater.change(routes, lambda now: {to: now.get(of, "") for to, of in zip(routes, routes[1:] + routes[:1])})
    case ["show", *routes]:
        for route, driver in tidewater.get(routes)[0].items():
            print(route, driver)
    case _:
        sys.exit(__doc__)
