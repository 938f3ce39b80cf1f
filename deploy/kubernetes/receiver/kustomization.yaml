resources: [receiver.yaml]
