resources: [cores.yaml]
