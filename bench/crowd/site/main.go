// Command site runs a part of the crowd's clients. It uses only the public package, so that it also builds in a
// checkout of an earlier release.
//
// It dials all its clients at once, and prints a line when they are in. A line on its input starts the load. At the
// end it prints a line for each command.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"tidewater.example/tidewater"
)

const (
	commandBytes = 200
	// skew makes the busiest of 10,000 clients send 15% of all commands, and the busiest ten 40%.
	skew = 1.1
	// patience bounds the dials, and the wait for the last answers.
	patience = 5 * time.Minute
)

type site struct {
	Credentials string
	Cores       []string
	Place       int           `help:"This site runs the clients whose rank leaves this remainder."`
	Sites       int           `help:"How many sites there are."`
	Clients     int           `help:"How many clients all sites have."`
	Rate        float64       `help:"The commands a second of all sites."`
	Duration    time.Duration `help:"How long the load lasts."`
}

func main() {
	var s site
	kong.Parse(&s).FatalIfErrorf(s.run())
}

func (s *site) run() error {
	clients := make([]*tidewater.Client, s.Clients)
	dialing, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	err := s.forEach(func(rank int) (err error) {
		clients[rank], err = tidewater.Dial(dialing, s.Credentials, s.Cores)
		return err
	})
	if err != nil {
		return err
	}
	fmt.Println("in")
	_, err = bufio.NewReader(os.Stdin).ReadString('\n')
	if err != nil {
		return err
	}
	weights := 0.0
	for rank := range s.Clients {
		weights += weight(rank)
	}
	reports := make([][]byte, s.Clients)
	err = s.forEach(func(rank int) (err error) {
		reports[rank], err = s.offer(clients[rank], rank, s.Rate*weight(rank)/weights)
		return err
	})
	for _, report := range reports {
		fmt.Printf("%s", report)
	}
	return err
}

func weight(rank int) float64 { return math.Pow(float64(rank+1), -skew) }

// forEach runs a function for all of the site's clients at once, and returns one of the errors.
func (s *site) forEach(do func(rank int) error) (failure error) {
	var all sync.WaitGroup
	var once sync.Once
	for rank := s.Place; rank < s.Clients; rank += s.Sites {
		all.Go(func() {
			err := do(rank)
			if err != nil {
				once.Do(func() { failure = fmt.Errorf("client %d: %w", rank, err) })
			}
		})
	}
	all.Wait()
	return failure
}

// offer sends commands at random times, whether or not the earlier ones are answered. Each client sends one at least.
func (s *site) offer(client *tidewater.Client, rank int, rate float64) (report []byte, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), s.Duration+patience)
	defer cancel()
	gap := func() time.Duration { return time.Duration(rand.ExpFloat64() / rate * float64(time.Second)) }
	began := time.Now()
	var failure error
	for due, number := gap()%s.Duration, 1; due < s.Duration; due, number = due+gap(), number+1 {
		time.Sleep(due - time.Since(began))
		data := fmt.Appendf(nil, "%-*s", commandBytes, fmt.Sprint(rank, number))
		err := client.Send(ctx, data, func(r tidewater.Result) {
			failure = errors.Join(failure, r.Err)
			report = fmt.Appendln(report, rank, number, client.ID(), r.Index, int64(due), int64(r.At.Sub(began)-due))
		})
		if err != nil {
			return nil, err
		}
	}
	err := client.Flush(ctx)
	if err != nil {
		return nil, err
	}
	return report, failure
}
