#include "input/wide_vrt.hpp"

#include <vrtdataset.h>

#include <array>
#include <charconv>
#include <cmath>
#include <filesystem>
#include <fstream>

#include "input/refuse.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kLeastSources = 500;
constexpr std::size_t kNowhere = std::string_view::npos;

// With a margin, as a tile that is resampled may end within a cell.
std::optional<Window> destination_of(std::string_view source) {
  const std::size_t start = source.find("<DstRect");
  if (start == kNowhere || source.find("<VRTDataset") != kNowhere) return std::nullopt;
  source.remove_prefix(start);
  std::array<Index, 4> numbers{};
  Index* next = numbers.data();
  for (const std::string_view before :
       {"<DstRect xOff=\"", "\" yOff=\"", "\" xSize=\"", "\" ySize=\""}) {
    if (!source.starts_with(before)) return std::nullopt;
    double number = 0;
    source = {std::from_chars(source.begin() + before.size(), source.end(), number).ptr,
              source.end()};
    *next++ = std::llround(number);
  }
  const auto [left, top, columns, rows] = numbers;
  if (columns <= 0 || rows <= 0) return std::nullopt;
  return Window{top, left, top + rows, left + columns}.grown(2);
}

// Of the source that the text begins with. Zero if it does not.
std::size_t source_length(std::string_view text) {
  const bool is_simple = text.starts_with("<SimpleSource");
  if (!is_simple && !text.starts_with("<ComplexSource")) return 0;
  const std::string_view closing = is_simple ? "</SimpleSource>" : "</ComplexSource>";
  const std::size_t end = text.find(closing);
  return end == kNowhere ? 0 : end + closing.size();
}

}  // namespace

fs::path folder_of_vrt(const fs::path& path) {
  std::error_code no_file;
  return (fs::is_symlink(path, no_file) ? fs::weakly_canonical(path) : path).parent_path();
}

std::optional<WideVrt> WideVrt::read(const std::string& path) {
  std::error_code missing;
  const std::uintmax_t size = fs::file_size(path, missing);
  if (!path.ends_with(".vrt") || missing) return std::nullopt;
  WideVrt vrt;
  vrt.path_ = path;
  vrt.text_.resize(size);
  if (!std::ifstream(path).read(vrt.text_.data(), std::ssize(vrt.text_))) return std::nullopt;
  const std::string_view text = vrt.text_;
  if (text.find('!') != kNowhere) return std::nullopt;  // a comment may hide anything

  std::size_t at = text.rfind('<', text.rfind("Source", text.find("<SourceFilename")));
  while (at != kNowhere) {
    const std::size_t length = source_length(text.substr(at));
    if (length == 0) break;
    const std::optional<Window> cells = destination_of(text.substr(at, length));
    if (!cells) return std::nullopt;
    vrt.sources_.push_back({*cells, at, at + length});
    at = text.find('<', at + length);
  }
  // The cells of a derived band may depend on any of its sources.
  const bool is_wide = vrt.sources_.size() >= kLeastSources &&
                       text.find("Source", at) == kNowhere &&
                       text.rfind("subClass", vrt.sources_.front().begin) == kNowhere;
  return is_wide ? std::optional(std::move(vrt)) : std::nullopt;
}

GDALDatasetUniquePtr WideVrt::open(const Window& cells) const {
  std::string text = text_.substr(0, sources_.front().begin);
  for (const Source& source : sources_) {
    if (!(source.cells & cells).empty())
      text.append(text_, source.begin, source.end - source.begin);
  }
  text.append(text_, sources_.back().end);

  const GdalErrors errors;
  CPLStringList options;
  options.SetNameValue("ROOT_PATH", folder_of_vrt(path_).c_str());
  GDALDatasetUniquePtr dataset(GDALDataset::Open(
      text.c_str(), GDAL_OF_RASTER | GDAL_OF_VERBOSE_ERROR, nullptr, options.List()));
  auto* const vrt = dynamic_cast<VRTDataset*>(dataset.get());
  if (vrt == nullptr) refuse(path_, "cannot read this as a raster: {:.200}", errors.first());
  vrt->SetWritable(FALSE);  // or GDAL might put the part in the file's place
  vrt->SetDescription(path_.c_str());
  return dataset;
}

}  // namespace flood
