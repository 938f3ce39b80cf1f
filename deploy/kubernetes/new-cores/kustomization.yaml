# The cores of a new cluster, which format their disks. Apply it once, and ../cores from then on.
resources: [../cores]
patches: [{path: format.yaml}]
