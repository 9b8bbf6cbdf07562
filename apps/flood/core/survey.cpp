#include "core/survey.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/parallel.hpp"
#include "core/scheme.hpp"

namespace flood {
namespace {

constexpr float kFloodedDepth = 0.1F;     // m
constexpr float kShallowestClass = 0.5F;  // m. It holds all that is shallower too
constexpr int kClassShift = 20;           // of a float's bits
constexpr auto kFirstClass = std::bit_cast<std::uint32_t>(kShallowestClass) >> kClassShift;

std::size_t class_of(float depth) {
  const auto bits = std::bit_cast<std::uint32_t>(std::max(depth, kShallowestClass));
  return std::min<std::size_t>((bits >> kClassShift) - kFirstClass, Soundings::kClasses - 1);
}

}  // namespace

void Soundings::add(const Plane<const float>& depth, const Window& cells, float dry_depth) {
  const float least = std::max(kFloodedDepth, dry_depth);
  for_each_cell(cells, [&](Index row, Index column) {
    const float value = *depth.at(row, column);
    if (value >= least) ++counts[class_of(value)];
  });
}

void Soundings::operator+=(const Soundings& other) {
  std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
}

float Soundings::depth_of_all_but(double share) const {
  auto spare =
      static_cast<Index>(share * static_cast<double>(std::reduce(counts.begin(), counts.end())));
  std::uint32_t end = kClasses;
  while (end > 1 && counts[end - 1] <= spare) spare -= counts[--end];
  return std::bit_cast<float>((kFirstClass + end) << kClassShift);
}

Levels::Levels(const Plane<const float>& bed, const Plane<const float>& depth, const Window& cells)
    : Levels() {
  for_each_cell(cells, [&](Index row, Index column) {
    const float value = *depth.at(row, column);
    if (!(value >= kFloodedDepth)) return;
    const float level = *bed.at(row, column) + value;
    if (float& known = highest[class_of(value)]; level > known) known = level;
  });
}

std::optional<float> Levels::highest_beyond(float depth) const {
  const float level = *std::max_element(highest.begin() + class_of(depth), highest.end());
  return std::isfinite(level) ? std::optional(level) : std::nullopt;
}

Survey survey_at_rest(float depth) { return {.speed = scheme::kWaveWeight * std::sqrt(depth)}; }

Survey survey_at_rest(const Plane<const float>& depth, const Window& window) {
  const std::vector<Window> parts = parts_of(window);
  std::vector<Survey> surveys(parts.size());
  in_parallel(parts.size(), [&](std::size_t part) {
    float deepest = 0;
    for_each_cell(parts[part], [&](Index row, Index column) {
      deepest = std::max(deepest, *depth.at(row, column));
    });
    surveys[part] = survey_at_rest(deepest);
  });
  return std::reduce(surveys.begin(), surveys.end(), Survey(), std::bit_or());
}

}  // namespace flood
