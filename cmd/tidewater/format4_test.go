package main

import (
	"testing"

	"tidewater.example/tidewater"
)

func TestDataOfFormat4OpensWhole(t *testing.T) {
	stored := tidewater.Position{Index: 13, Epoch: 260897509370093, Proof: "AQwB9Y_zxYCRmQOCgOqgy_FNCQ"}
	goOnFromRelease(t, "format-4", 260897526487278, stored)
}

func TestBackupOfFormat4IsRestoredWhole(t *testing.T) { restoreReleased(t, "format-4") }
