package stream

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// multiples holds [(d+1) * 256^i]P at [i][d].
type multiples [32][128]term

// term is a point (x, y) in the form that takes 7 multiplications to add, where the library's own takes 9.
type term struct{ yPlusX, yMinusX, xy2d field.Element }

// twiceD is twice the curve's constant, -121665/121666.
var twiceD = func() *field.Element {
	one := new(field.Element).One()
	d := new(field.Element).Mult32(one, 121666)
	return d.Invert(d).Mult32(d, 2*121665).Negate(d)
}()

func multiplesOf(p *edwards25519.Point) *multiples {
	m := new(multiples)
	var row [len(m[0])]edwards25519.Point
	for i := range m {
		row[0].Set(p)
		for d := 1; d < len(row); d++ {
			row[d].Add(&row[d-1], &row[0])
		}
		p.Add(&row[127], &row[127])
		setTerms(&m[i], &row)
	}
	return m
}

// setTerms divides each point by its Z. By Montgomery's trick, one inversion serves for all.
func setTerms(terms *[128]term, points *[128]edwards25519.Point) {
	var earlier [len(points)]field.Element // the product of the Zs before each
	product := new(field.Element).One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		earlier[i].Set(product)
		product.Multiply(product, z)
	}
	inverse := product.Invert(product)
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ExtendedCoordinates()
		overZ := new(field.Element).Multiply(inverse, &earlier[i])
		inverse.Multiply(inverse, z)
		x.Multiply(x, overZ)
		y.Multiply(y, overZ)
		t := &terms[i]
		t.yPlusX.Add(y, x)
		t.yMinusX.Subtract(y, x)
		t.xy2d.Multiply(x, y).Multiply(&t.xy2d, twiceD)
	}
}

// addTo adds [s]P to sum, reading s in base 256 with digits from -127 to 128.
// A scalar is below 2^253, so its last digit leaves no carry.
func (m *multiples) addTo(sum *edwards25519.Point, s *edwards25519.Scalar) {
	// The table is seldom in the processor's cache. Fetching all terms before
	// adding any lets those misses overlap.
	var terms [len(m)]term
	var digits [len(m)]int
	carry := 0
	for i, b := range s.Bytes() {
		digit := int(b) + carry
		if carry = 0; digit > 128 {
			digit, carry = digit-256, 1
		}
		digits[i] = digit
	}
	for i, digit := range &digits {
		terms[i] = m[i][max(digit, -digit, 1)-1]
	}
	x, y, z, t := sum.ExtendedCoordinates()
	for i, digit := range &digits {
		if digit != 0 {
			terms[i].addTo(x, y, z, t, digit < 0)
		}
	}
	if _, err := sum.SetExtendedCoordinates(x, y, z, t); err != nil {
		panic("stream: a sum of points is not on the curve")
	}
}

// addTo adds q, or its negative, to a point in extended coordinates. The formulas and their letters
// are those of RFC 8032, section 5.1.4, which hold for any two points.
func (q *term) addTo(x, y, z, t *field.Element, negative bool) {
	yPlusX, yMinusX := &q.yPlusX, &q.yMinusX
	if negative {
		yPlusX, yMinusX = yMinusX, yPlusX
	}
	var a, b, c, d, e, f, g, h field.Element
	a.Subtract(y, x).Multiply(&a, yMinusX)
	b.Add(y, x).Multiply(&b, yPlusX)
	c.Multiply(t, &q.xy2d)
	d.Add(z, z)
	e.Subtract(&b, &a)
	f.Subtract(&d, &c)
	g.Add(&d, &c)
	h.Add(&b, &a)
	if negative { // c has the other sign
		f, g = g, f
	}
	x.Multiply(&e, &f)
	y.Multiply(&g, &h)
	t.Multiply(&e, &h)
	z.Multiply(&f, &g)
}
