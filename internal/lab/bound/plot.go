package bound

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	panelWidth, panelHeight    = 400, 420
	plotLeft, plotTop          = 62, 48
	plotWidth, plotHeight      = 320, 250
	legendTop, legendRowSize   = plotTop + plotHeight + 56, 15
	minRateLog10, minTailLog10 = -5, -20
)

var seriesColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#8a6d00"}

// panel draws one chart. Its coordinates are already logarithms where the axis is logarithmic.
type panel struct {
	svg                    *strings.Builder
	left                   float64
	minX, maxX, minY, maxY float64
	legendCount            int
}

func (p *panel) mapX(x float64) float64 {
	return p.left + plotLeft + (x-p.minX)/(p.maxX-p.minX)*plotWidth
}

func (p *panel) mapY(y float64) float64 {
	return plotTop + (p.maxY-max(y, p.minY))/(p.maxY-p.minY)*plotHeight
}

func (p *panel) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(p.svg, "<text x=\"%.0f\" y=\"%.0f\" %s>%s</text>\n", x, y, attributes, text)
}

func (p *panel) drawLine(color string, isDashed bool, points ...[2]float64) {
	fmt.Fprintf(p.svg, `<polyline fill="none" stroke="%s"`, color)
	if isDashed {
		p.svg.WriteString(` stroke-dasharray="5 3"`)
	}
	p.svg.WriteString(` points="`)
	for _, point := range points {
		fmt.Fprintf(p.svg, "%.1f,%.1f ", p.mapX(point[0]), p.mapY(point[1]))
	}
	p.svg.WriteString("\"/>\n")
}

func (p *panel) drawMarker(x, y float64, color string, isFilled bool) {
	fill := "white"
	if isFilled {
		fill = color
	}
	fmt.Fprintf(p.svg, "<circle cx=\"%.1f\" cy=\"%.1f\" r=\"3\" stroke=\"%s\" fill=\"%s\"/>\n", x, y, color, fill)
}

// drawRate draws the observed rate of a point, or an open marker at 1/TrialCount if it is zero.
func (p *panel) drawRate(x float64, point Point, color string) {
	rate := max(point.GetRate(), 1/float64(point.TrialCount))
	p.drawMarker(p.mapX(x), p.mapY(math.Log10(rate)), color, point.Violations.Any > 0)
}

// addSeries adds a row to the legend and returns its color.
func (p *panel) addSeries(name string) string {
	color, y := seriesColors[p.legendCount%len(seriesColors)], float64(legendTop+p.legendCount*legendRowSize)
	p.legendCount++
	p.drawMarker(p.left+plotLeft, y-4, color, true)
	p.drawText(p.left+plotLeft+10, y, "", name)
	return color
}

// axis is the label and the ticks of one axis.
type axis struct {
	label, tickFormat string
	tickStep          float64
}

func (p *panel) drawFrame(title, subtitle string, x, y axis) {
	const centered = `text-anchor="middle"`
	middleX, middleY := p.left+plotLeft+plotWidth/2, float64(plotTop+plotHeight/2)
	p.drawText(middleX, 18, centered+` font-weight="bold" font-size="13"`, title)
	p.drawText(middleX, 34, centered+` fill="#555"`, subtitle)
	for tick := p.minX; tick <= p.maxX; tick += x.tickStep {
		p.drawLine("#e2e2e2", false, [2]float64{tick, p.minY}, [2]float64{tick, p.maxY})
		p.drawText(p.mapX(tick), plotTop+plotHeight+16, centered, fmt.Sprintf(x.tickFormat, tick))
	}
	for tick := p.minY; tick <= p.maxY; tick += y.tickStep {
		p.drawLine("#e2e2e2", false, [2]float64{p.minX, tick}, [2]float64{p.maxX, tick})
		p.drawText(p.left+plotLeft-6, p.mapY(tick)+4, `text-anchor="end"`, fmt.Sprintf(y.tickFormat, tick))
	}
	p.drawText(middleX, plotTop+plotHeight+34, centered, x.label)
	p.drawText(p.left+16, middleY, fmt.Sprintf(`%s transform="rotate(-90 %.0f %.0f)"`, centered, p.left+16, middleY), y.label)
}

// groupSeries returns the runs of selected points that share a series.
func groupSeries(points []Point, isSelected func(Point) bool) (groups [][]Point) {
	for _, point := range points {
		if !isSelected(point) {
			continue
		}
		if len(groups) == 0 || groups[len(groups)-1][0].Series != point.Series {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], point)
	}
	return groups
}

func isSingleStep(point Point) bool { return point.Experiment == Alpha && point.Parameters.Beta == 2 }

func drawRatePanel(svg *strings.Builder, points []Point) {
	p := &panel{svg: svg, minX: minRateLog10, minY: minRateLog10}
	p.drawFrame("Weakened parameters", "a point above the dashed line would refute the bound",
		axis{"bound per epoch", "1e%.0f", 1}, axis{"observed rate of violations", "1e%.0f", 1})
	p.drawLine("#333", true, [2]float64{minRateLog10, minRateLog10}, [2]float64{0, 0})
	for _, group := range groupSeries(points, func(point Point) bool { return point.Experiment == Thresholds || isSingleStep(point) }) {
		color := p.addSeries(group[0].Series)
		for _, point := range group {
			p.drawRate(max(math.Log10(point.Bound), minRateLog10), point, color)
		}
	}
}

func drawAlphaPanel(svg *strings.Builder, points []Point) {
	p := &panel{svg: svg, left: panelWidth, minX: 54, maxX: 70, minY: minTailLog10}
	p.drawFrame("Decision by a minority of honest votes", "dashed: bound; open marker: none in 1/y trials",
		axis{"alpha, % of the sample (production: 70 to 71)", "%.0f", 2}, axis{"probability per epoch", "1e%.0f", 4})
	for _, group := range groupSeries(points, func(point Point) bool { return point.Experiment == Alpha && !isSingleStep(point) }) {
		color := p.addSeries(group[0].Series)
		var bounds [][2]float64
		for _, point := range group {
			x := 100 * float64(point.Parameters.Alpha) / float64(point.Parameters.SampleSize)
			if len(bounds) == 0 || bounds[len(bounds)-1][1] > minTailLog10 {
				bounds = append(bounds, [2]float64{x, math.Log10(point.Bound)})
			}
			p.drawRate(x, point, color)
		}
		p.drawLine(color, true, bounds...)
	}
}

func drawFaultyPanel(svg *strings.Builder, points []Point) {
	p := &panel{svg: svg, left: 2 * panelWidth, minX: 20, maxX: 48, maxY: 100}
	p.drawFrame("More than a fifth faulty", "production parameters, n=2000",
		axis{"faulty validators, %", "%.0f", 4}, axis{"epochs with a violation, %", "%.0f", 25})
	points = slices.DeleteFunc(slices.Clone(points), func(point Point) bool { return point.Experiment != FaultyShare })
	for _, attack := range []struct {
		name     string
		getCount func(Violations) int
	}{
		{"rival eligible by locks", func(v Violations) int { return v.RivalLocks }},
		{"decided entry excluded", func(v Violations) int { return v.Exclusion }},
		{"rival eligible by votes", func(v Violations) int { return v.RivalVotes }},
		{"false adoption", func(v Violations) int { return v.FalseAdoption }},
		{"both rivals decided by rounds", func(v Violations) int { return v.DoubleDecision }},
	} {
		color := p.addSeries(attack.name)
		var line [][2]float64
		for _, point := range points {
			x := 100 * float64(point.Parameters.FaultyCount) / float64(point.Parameters.ValidatorCount)
			y := 100 * float64(attack.getCount(point.Violations)) / float64(point.TrialCount)
			line = append(line, [2]float64{x, y})
			p.drawMarker(p.mapX(x), p.mapY(y), color, true)
		}
		p.drawLine(color, false, line...)
	}
}

// RenderSVG returns a chart of the measured points of Plan.
func RenderSVG(points []Point) string {
	var svg strings.Builder
	fmt.Fprintf(&svg, "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 %d %d\" font-family=\"sans-serif\" font-size=\"11\">\n", 3*panelWidth, panelHeight)
	svg.WriteString("<rect width=\"100%\" height=\"100%\" fill=\"white\"/>\n")
	drawRatePanel(&svg, points)
	drawAlphaPanel(&svg, points)
	drawFaultyPanel(&svg, points)
	svg.WriteString("</svg>\n")
	return svg.String()
}
