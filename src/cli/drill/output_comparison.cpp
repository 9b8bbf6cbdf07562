#include "cli/drill/output_comparison.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <sstream>

namespace polder {
namespace {

using Numbers = std::vector<std::string>;

// Lines are alike if only their numbers differ. Any word with a digit counts as a number.
using Wording = std::string;
using Lines = std::map<std::pair<Rank, Numbers>, std::string>;  // of one wording, with their text
using SortedOutput = std::map<Wording, Lines>;

SortedOutput sort_by_wording(const OwnOutput& output) {
  SortedOutput sorted;
  for (const auto& [rank, text] : output) {
    std::string spaced = text;
    std::ranges::replace_if(
        spaced, [](char letter) { return std::string_view(",;=").find(letter) != Wording::npos; },
        ' ');
    std::istringstream words(spaced);
    Wording wording;
    Numbers numbers;
    for (std::string word; words >> word;) {
      const bool is_number = word.find_first_of("0123456789") != std::string::npos;
      wording += is_number ? "0 " : word + ' ';
      if (is_number) numbers.push_back(word);
    }
    sorted[wording].try_emplace({rank, std::move(numbers)}, text);
  }
  return sorted;
}

// Blanks all numbers but those in these places.
Lines with_only(const std::set<std::size_t>& places, const Lines& lines) {
  Lines blanked;
  for (const auto& [key, text] : lines) {
    Numbers numbers;
    for (const std::size_t place : places) numbers.push_back(key.second[place]);
    blanked.try_emplace({key.first, std::move(numbers)}, text);
  }
  return blanked;
}

const Lines::value_type* find_missing(const Lines& lines, const Lines& from) {
  const auto found =
      std::ranges::find_if(lines, [&](const auto& line) { return !from.contains(line.first); });
  return found == lines.end() ? nullptr : &*found;
}

class CalmRuns {
 public:
  explicit CalmRuns(std::span<const OwnOutput> outputs) {
    std::ranges::transform(outputs, std::back_inserter(runs_), sort_by_wording);
  }

  std::set<Wording> wordings() const {
    std::set<Wording> all;
    for (const SortedOutput& run : runs_) {
      for (const auto& [wording, lines] : run) all.insert(wording);
    }
    return all;
  }

  const Lines& lines(const Wording& wording) { return runs_.front()[wording]; }

  // The places of the numbers in which all runs agree. None if they differ even without numbers.
  std::optional<std::set<std::size_t>> steady_places(const Wording& wording) {
    if (!agree(wording, {})) return std::nullopt;
    std::set<std::size_t> places;
    for (std::size_t place = 0; place < lines(wording).begin()->first.second.size(); ++place) {
      places.insert(place);
      if (!agree(wording, places)) places.erase(place);
    }
    return places;
  }

 private:
  bool agree(const Wording& wording, const std::set<std::size_t>& places) {
    const Lines first = with_only(places, lines(wording));
    return std::ranges::all_of(runs_, [&](SortedOutput& run) {
      const Lines other = with_only(places, run[wording]);
      return !find_missing(first, other) && !find_missing(other, first);
    });
  }

  std::vector<SortedOutput> runs_;
};

std::string describe_extra(const Lines::value_type& line) {
  return fmt::format("rank {} wrote '{}', which it did not without rollbacks",
                     index(line.first.first), line.second);
}

}  // namespace

std::optional<std::string> difference(std::span<const OwnOutput> calm, const OwnOutput& forced) {
  CalmRuns runs(calm);
  SortedOutput rest = sort_by_wording(forced);
  bool do_wordings_vary = false;
  for (const Wording& wording : runs.wordings()) {
    const Lines written = std::move(rest[wording]);
    rest.erase(wording);
    const auto places = runs.steady_places(wording);
    do_wordings_vary = do_wordings_vary || !places;
    if (!places) continue;
    const Lines expected = with_only(*places, runs.lines(wording));
    const Lines found = with_only(*places, written);
    if (const auto* extra = find_missing(found, expected)) return describe_extra(*extra);
    if (const auto* missing = find_missing(expected, found)) {
      return fmt::format("rank {} did not write '{}'", index(missing->first.first),
                         missing->second);
    }
  }
  if (rest.empty() || do_wordings_vary) return std::nullopt;
  return describe_extra(*rest.begin()->second.begin());
}

}  // namespace polder
