#include "input/member_axis.hpp"

#include <regex>
#include <set>

#include "input/refuse.hpp"
#include "input/table_lines.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

using Array = LabelledArray::Array;
using Labels = std::vector<std::string>;

constexpr std::size_t kMostMembers = 100'000;

bool is_name_of_members(const std::string& name) {
  static const std::regex names(
      "(reali[sz]ation|number|perturbation|ens(emble)?|(ens(emble)?_?)?mem(ber)?)s?_?(id|number|"
      "name|label|\\d)?",
      std::regex::icase);
  return std::regex_match(name, names);
}

bool is_realization(const Array& variable) {
  return attribute(*variable, "standard_name") == "realization";
}

Labels labels_of(const GDALMDArray& variable) {
  Labels labels;
  if (variable.GetDataType().GetClass() != GEDTC_STRING) {
    for (const double number : numbers_of(variable)) labels.push_back(fmt::to_string(number));
    return labels;
  }
  std::vector<char*> texts(variable.GetTotalElementsCount());
  read_whole(variable, variable.GetDataType(), texts.data());
  for (char* text : texts) {
    labels.emplace_back(trimmed(text != nullptr ? text : "", " "));
    CPLFree(text);
  }
  return labels;
}

// The labels "1", "01" and "m01" are all of member 1.
void add_places(const Labels& labels, const std::string& member, std::set<Index>& places) {
  static const std::regex numbered(R"((?:[A-Za-z#]\D*)?(\d+)\D*)");
  for (Index place = 0; place < std::ssize(labels); ++place) {
    std::smatch parts;
    if (labels[place] == member ||
        (labels[place].size() < 200 && std::regex_match(labels[place], parts, numbered) &&
         parse_number(parts.str(1)) == parse_number(member)))
      places.insert(place);
  }
}

}  // namespace

bool counts_members(const LabelledArray& cube, std::size_t dimension) {
  return is_name_of_members(cube.dimension(dimension).GetName()) ||
         std::ranges::any_of(cube.variables_along(dimension), is_realization);
}

Index place_of_member(const LabelledArray& cube, std::size_t dimension, const RasterFile& file) {
  const GDALDimension& along = cube.dimension(dimension);
  if (along.GetSize() > kMostMembers) refuse(file.path, "it has over {} members", kMostMembers);
  std::optional<Labels> labels;
  std::set<Index> places;
  std::set<Index> by_others;  // which may or may not number the members
  for (const Array& variable : cube.variables_along(dimension)) {
    const bool numbers_them = is_realization(variable) || variable->GetName() == along.GetName() ||
                              is_name_of_members(variable->GetName());
    const Labels own = labels_of(*variable);
    add_places(own, file.member, numbers_them ? places : by_others);
    if (numbers_them) labels = own;
  }
  if (!labels) {
    labels.emplace();
    while (labels->size() < along.GetSize()) labels->push_back(std::to_string(labels->size()));
    add_places(*labels, file.member, places);
    if (!places.empty()) places.merge(by_others);
  }
  if (places.size() == 1) return *places.begin();
  refuse(file.path, "it has no one member {}. Its members are {:.300}.{}", file.member,
         fmt::to_string(fmt::join(*labels, ", ")),
         places.empty() ? ""
                        : fmt::format(" Several have that number. Give member a whole label, or "
                                      "number them only in a variable \"{}\".",
                                      along.GetName()));
}

}  // namespace flood
