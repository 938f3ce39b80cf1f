package main

import (
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/process/processtest"
)

func TestDataOfFormat4OpensWhole(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	stored := tidewater.Position{Index: 13, Epoch: 260897509370093, Proof: "AQwB9Y_zxYCRmQOCgOqgy_FNCQ"}
	goOnFromRelease(t, "format-4", 260897526487278, stored)
}

func TestBackupOfFormat4IsRestoredWhole(t *testing.T) { restoreReleased(t, "format-4") }
