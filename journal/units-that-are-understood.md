# Units and zones are accepted only where they are understood

## The problem

The reader of series assumed SI unless it recognised a danger. Five rounds of testing each found spellings that it did not
([1](bugs/unit-in-a-label-is-misread.md), [2](bugs/units-without-a-slash-are-passed-over.md), [3](bugs/two-spellings-of-units-make-millimetres.md),
[4](bugs/more-run-together-units-are-passed-over.md), [5](bugs/numbered-and-capital-unit-labels-are-passed-over.md)), and one fix
[refused sound labels](bugs/labels-in-the-right-unit-are-now-refused.md). Of 22 further labels, eight passed as SI with status 0, among them
`nivel_pies`, `Abfluss_Liter`, `uren` and the USGS code `00060_Mean`. Twenty feet became twenty metres. Time zones had the same history.

## Options

| option | verdict |
|---|---|
| More spellings | No list of the world's words for units is whole, and each addition met a river or a gauge of that name. |
| Always demand `unit` | Safe, but `time,discharge` is most files, and a line that everybody pastes unread protects nobody. |
| A plain word followed by any capitalised name, as in `Abfluss Mühlbach` | `Abfluss Sekundenliter` has the same form. |
| Trust a label that the scenario names in `column` | `column = "00060_Mean"` is the usual way to read a USGS file, in ft³/s. |
| Convert a unit at a label's end, as in `flow_cfs` | `level_in` may be an inlet. Such a label is refused, and the unit is offered in the line to paste. One that ends in the default unit passes, since both readings agree. |
| **A short list of words that are known to be harmless** | Chosen. A word that is missing costs one line in the scenario, and never a wrong answer. |

## What stayed, and why

- Beside a unit in brackets, names and titles are free text, or `caudal (m3/s)` would be refused. Two patterns from earlier bugs still guard that
  case: a factor (`in thousands`), and a label that means something else (`depth to water (m)`). They only add refusals, and nothing rests on their being whole.
- Remarks in rows are free text too, since loggers' files are full of them. One that names another unit is refused.
- The long name of a raster is still searched for a unit. Rasters have a proper place for one, and nearly all have prose in their names.

## Wrong guesses

- The first version refused for the values and then, on the next run, for the times. A title puts both in doubt, so the line now settles both.
- It offered the unit that a comment seemed to name: `"2 m3/s"` for `# peak = 2 m3/s`. Pasted, that doubles the river. It now offers the unit that the file
  states, and ignores amounts.
- A unit in brackets could be followed by any words, for the sake of `m a.s.l.`. So `m unter GOK` and `mm/h acumulado` passed. Only the names of datums may follow now.
- Every title was prose, and so a Campbell logger's file needed its own `time_zone`. Its first line has a fixed form that names no zone, and is let through.

## The cost

Files with a title, or with a gauge's name for a label, now need a `unit`, and a `time_unit` or `time_zone`. A saved forecast takes those with
`--accept-changed-inputs`. The examples and the published benchmarks need none. Bare numbers cannot show that they are feet, so that default stays.
