#include "files/inputs/files/side_files.hpp"

#include <fstream>
#include <regex>

#include "files/inputs/files/digests.hpp"

namespace polder::inputs {

std::uint64_t digest_of_side_files(const std::filesystem::path& raster) {
  static const std::regex meaningful(
      "(Scale|Offset|NoDataValue|UnitType|Description|SRS|GeoTransform)( .*)?|"
      "MDI key=.(units?|long_name|standard_name|positive|nodata_values).",
      std::regex::icase);
  constexpr std::size_t kLongestTag = 200;

  std::uint64_t sum = 0;
  std::string band;
  bool is_comment = false;
  std::ifstream notes(raster.native() + ".aux.xml");
  for (std::string element; std::getline(notes, element, '<');) {
    if (is_comment || element.starts_with("!--")) {
      is_comment = element.find("-->") == std::string::npos;
      continue;
    }
    const std::string tag = element.substr(0, std::min(element.find('>'), kLongestTag));
    if (tag.starts_with("PAMRasterBand")) band = tag;
    if (tag == "/PAMRasterBand") band.clear();
    if (std::regex_match(tag, meaningful)) sum += digest_of_text(band + element);
  }
  // Once these are there, the program can declare them.
  const std::string stem = raster.parent_path() / raster.stem();
  for (const std::string& file :
       {stem + ".prj", stem + ".PRJ", raster.native() + ".msk", raster.native() + ".MSK"}) {
    if (stamp_of(file)) sum += digest_of_text(std::filesystem::path(file).extension().native());
  }
  return sum;
}

}  // namespace polder::inputs
