package tidewater_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater"
)

const someProof = "AgOBgICACOG1o6iLjZkDefh7Pl-qUNjOrKCTxpY7AAEATpi6Qw"

func TestAPositionsTextReadsBack(t *testing.T) {
	for text, want := range map[string]tidewater.Position{
		"0.0.":                           {},
		"7.12.":                          {Index: 7, Epoch: 12},
		"4.260259489257038." + someProof: {Index: 4, Epoch: 260259489257038, Proof: someProof},
	} {
		if got, err := tidewater.ParsePosition(text); got != want || err != nil || want.String() != text {
			t.Errorf("%s reads as %#v, %v, and %#v prints as %s", text, got, err, want, want)
		}
	}
}

func TestATextThatIsNoPositionIsRefused(t *testing.T) {
	for _, text := range []string{"", "7", "7.", ".7", "-1.2.", "1.x.", " 1.2.", "null", "18446744073709551616.1.", "1.2.3.4"} {
		if got, err := tidewater.ParsePosition(text); err == nil {
			t.Errorf("%q reads as %#v", text, got)
		}
	}
	if _, err := tidewater.ParsePosition("4.2." + someProof[:30]); !errors.Is(err, tidewater.ErrBadProof) {
		t.Errorf("a proof that is cut short: %v", err)
	}
}
