# The cores, with logs that are restored from the claim "backup". Apply it once, and ../cores from then on.
resources: [../cores]
patches: [{path: restore.yaml}]
