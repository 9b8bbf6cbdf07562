#include "agent/inputs/side_files.hpp"

#include <fstream>
#include <regex>

#include "agent/inputs/stamps.hpp"

namespace polder::inputs {

std::uint64_t digest_of_side_files(const std::filesystem::path& raster) {
  static const std::regex meaningful(
      "(Scale|Offset|NoDataValue|UnitType|Description|SRS|GeoTransform)( .*)?|"
      "MDI key=.(units?|long_name|standard_name|positive).",
      std::regex::icase);
  constexpr std::size_t kLongestTag = 200;

  std::uint64_t sum = 0;
  std::ifstream notes(raster.native() + ".aux.xml");
  for (std::string element; std::getline(notes, element, '<');) {
    const std::size_t end = element.find('>');
    if (end < kLongestTag && std::regex_match(element.substr(0, end), meaningful))
      sum += digest_of_text(element);
  }
  // Once these are there, the program can declare them.
  const std::string stem = raster.parent_path() / raster.stem();
  for (const std::string& file : {stem + ".prj", raster.native() + ".msk"}) {
    if (stamp_of(file)) sum += digest_of_text(std::filesystem::path(file).extension().native());
  }
  return sum;
}

}  // namespace polder::inputs
