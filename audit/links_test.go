package main

import "testing"

func TestOnlyCoresThatReachEachOtherAreAMajority(t *testing.T) {
	cores := numbered("core", 7)
	s, err := newSwitchboard(t.Context(), nil, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, core := range cores {
		s.listens[core] = "somewhere"
	}
	hub, spokes := cores[:1], cores[1:]
	s.cut(between(spokes, spokes))
	s.cut(between(spokes[:3], hub))
	if !s.hasMajority(cores) {
		t.Error("a hub and three spokes are no majority")
	}
	heal := s.cut(between(hub, spokes[3:4]))
	if s.hasMajority(cores) {
		t.Error("a spoke that is deaf completes a majority")
	}
	heal()
	if delete(s.listens, spokes[3]); s.hasMajority(cores) {
		t.Error("a spoke that is down completes a majority")
	}
}
