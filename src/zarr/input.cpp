#include <fmt/format.h>
#include <fmt/ranges.h>

#include <limits>
#include <nlohmann/json.hpp>

#include "polder/zarr.hpp"
#include "zarr/files.hpp"
#include "zarr/grid.hpp"
#include "zarr/packing.hpp"
#include "zarr/progress.hpp"

namespace polder::zarr {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr double kMaxChunkBytes = 0x1p31 - 1;  // what Blosc and zlib take in one call

template <class... Arguments>
void require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (condition) return;
  throw std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

Json read_metadata(const fs::path& path) {
  const auto text = read_file(path / ".zarray");
  require(text.has_value(), "it has no .zarray. Name one array of a format 2 store: STORE/NAME");
  Json stored = Json::parse(*text);
  require(stored.at("order") == "C", "it is in Fortran order. Store it with order='C'");
  require(stored.value("filters", Json()).empty(), "it has filters. Store it without them");
  return stored;
}

// Python writes NaN and Infinity as bare words, which are no JSON.
std::string without_bare_words(std::string_view text) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 3> kWords{
      {{"NaN", "null"}, {"Infinity", R"("Infinity")"}, {"-Infinity", R"("-Infinity")"}}};
  std::string json;
  for (bool is_quoted = false; !text.empty();) {
    const auto word = std::ranges::find_if(
        kWords, [&](const auto& each) { return !is_quoted && text.starts_with(each.first); });
    const std::string_view next = text.substr(0, text[0] == '\\' ? 2 : 1);
    is_quoted ^= next == "\"";
    json += word == kWords.end() ? next : word->second;
    text.remove_prefix((word == kWords.end() ? next : word->first).size());
  }
  return json;
}

Json read_attributes(const fs::path& path) {
  return Json::parse(without_bare_words(read_file(path / ".zattrs").value_or("{}")));
}

// How stored values become those of an array of `dtype`. Nothing if they are the same.
std::optional<Packing> packing_for(const fs::path& path, const Json& stored,
                                   const std::string& dtype, bool as_stored) {
  const Packing packing(stored, as_stored ? Json::object() : read_attributes(path));
  const bool takes_floats = dtype == dtype_of<float>() || dtype == dtype_of<double>();
  require(
      takes_floats || !packing.changes_numbers(),
      "its values are packed by scale_factor, add_offset or _Unsigned. Read it into an array of "
      "floats, or set as_stored");
  if (takes_floats && packing.is_packed()) return packing;
  require(stored.at("dtype") == dtype, "it holds {}, but the array holds \"{}\"",
          stored.at("dtype").dump(), dtype);
  const bool has_nan = takes_floats || dtype == kHalfFloat;
  return has_nan && packing.marks_missing() ? std::optional(packing) : std::nullopt;
}

// One cell of the fill value.
std::string fill_of(const Json& fill, const std::string& dtype, std::size_t size) {
  const auto low_bytes = [&](auto value) {
    return std::string(reinterpret_cast<const char*>(&value), size);
  };
  const char kind = dtype[1];
  if (kind == 'f' && (size == 4 || size == 8) && !fill.is_null()) {
    const double value = number_in(fill);
    return size == 4 ? low_bytes(static_cast<float>(value)) : low_bytes(value);
  }
  if (kind == 'b' && fill.is_boolean()) return low_bytes(fill.get<bool>());
  require((kind == 'i' || kind == 'u') && size <= 8 && fill.is_number(),
          "a chunk is missing, and the fill value {} cannot stand for it", fill.dump());
  return low_bytes(fill.get<std::int64_t>());
}

class Reader {
 public:
  Reader(const core::ArrayInfo& info, const Box<3>& bounds, const std::string& dtype, fs::path path,
         const ReadOptions& options)
      : path_(std::move(path)),
        stored_(read_metadata(path_)),
        packing_(packing_for(path_, stored_, dtype, options.as_stored)),
        element_size_(info.element.size),
        stored_size_(packing_ ? packing_->stored_size() : element_size_),
        fill_missing_(options.fill_missing),
        grid_{.bounds = bounds,
              .dimensions = info.dimensions,
              .separator = stored_.value("dimension_separator", ".")} {
    std::vector<Index> shape = stored_.at("shape");
    std::vector<Index> chunks = stored_.at("chunks");
    require(chunks.size() == shape.size() && !chunks.empty() && std::ranges::min(chunks) > 0,
            "its chunks do not fit its shape");
    auto bytes = static_cast<double>(stored_size_);
    for (const Index extent : chunks) bytes *= static_cast<double>(extent);
    require(bytes <= kMaxChunkBytes, "its chunks are over 2 GiB. Store it with smaller ones");
    if (const auto frame = options.frame) {
      require(*frame >= 0 && *frame < shape[0], "it has no frame {}, only {}", *frame, shape[0]);
      frames_per_chunk_ = chunks[0];
      frame_in_chunk_ = *frame % frames_per_chunk_;
      grid_.frame = *frame / frames_per_chunk_;
      shape.erase(shape.begin());
    }
    const std::vector<Index> extents = grid_.extents_of(bounds);
    require(shape == extents, "it is {}, but array '{}' is {}", fmt::join(shape, " x "), info.name,
            fmt::join(extents, " x "));
    std::copy_n(chunks.end() - info.dimensions, info.dimensions,
                grid_.chunk.at.end() - info.dimensions);
  }

  void read_tile(const core::RawView& view) const {
    for (const Box<3>& chunk : grid_.chunks_in(view.tile)) {
      std::string bytes = read_chunk(chunk);
      if (packing_) bytes = packing_->unpack(bytes, element_size_);
      Block frame(bytes, chunk, element_size_);
      frame.origin += frame_in_chunk_ * chunk.size() * element_size_;
      copy_cells(frame, {view, element_size_});
    }
  }

 private:
  std::string read_chunk(const Box<3>& chunk) const {
    const std::string name = grid_.file_of(chunk);
    const std::size_t size = frames_per_chunk_ * chunk.size() * stored_size_;
    if (auto packed = read_file(path_ / name)) {
      const Json& compressor = stored_.at("compressor");
      const std::string codec = compressor.is_null() ? "" : compressor.at("id");
      auto bytes = decompress(codec, std::move(*packed), size);
      require(bytes.has_value(), "chunk {} is damaged", name);
      return std::move(*bytes);
    }
    require(fill_missing_,
            "chunk {} is missing. If the store leaves out empty chunks, set fill_missing", name);
    const std::string cell = fill_of(stored_.at("fill_value"), stored_.at("dtype"), stored_size_);
    std::string bytes;
    while (bytes.size() < size) bytes += cell;
    return bytes;
  }

  fs::path path_;
  Json stored_;
  std::optional<Packing> packing_;
  std::size_t element_size_;
  std::size_t stored_size_;
  bool fill_missing_;
  Grid grid_;
  Index frames_per_chunk_ = 1;
  Index frame_in_chunk_ = 0;
};

}  // namespace

void read(Job& job, core::ArrayId array, const std::string& dtype, const fs::path& path,
          const ReadOptions& options) {
  core::Worker& worker = job.untyped();
  job.input(path);
  for (auto& step : job.once()) {
    const Box<3> tile = worker.tile(array, job.rank());
    const auto view = worker.view(step.step_id(), array, core::ViewMode::kUpdate, {&tile, 1});
    try {
      Reader(worker.info(array), worker.bounds(array), dtype, path, options).read_tile(view);
    } catch (const std::exception& error) {
      give_up(step, fmt::format("cannot read Zarr array '{}': {}", path.string(), error.what()));
    }
  }
}

}  // namespace polder::zarr
