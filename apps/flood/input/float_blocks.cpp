#include "input/float_blocks.hpp"

#include <cpl_conv.h>
#include <fmt/core.h>

#include <cstring>
#include <utility>

namespace flood {
namespace {

constexpr Index kMostBlockCells = 1 << 20;  // so that a strip's blocks fit the cache

using Bytes = std::uint8_t __attribute__((vector_size(16)));

template <int kBy, int... kAt>
Bytes moved_up(Bytes bytes, std::integer_sequence<int, kAt...> /*places*/) {
  return __builtin_shufflevector(Bytes{}, bytes, (16 + kAt - kBy)...);
}

// As std::partial_sum, in vectors.
void add_up(std::uint8_t* bytes, Index count) {
  constexpr std::make_integer_sequence<int, sizeof(Bytes)> kPlaces;
  std::uint8_t sum = 0;
  for (; count >= Index{sizeof(Bytes)}; count -= sizeof(Bytes), bytes += sizeof(Bytes)) {
    Bytes some;
    std::memcpy(&some, bytes, sizeof some);
    some += moved_up<1>(some, kPlaces);
    some += moved_up<2>(some, kPlaces);
    some += moved_up<4>(some, kPlaces);
    some += moved_up<8>(some, kPlaces);
    const Bytes sums = some + sum;
    std::memcpy(bytes, &sums, sizeof sums);
    sum += some[sizeof some - 1];
  }
  for (Index at = 0; at < count; ++at) bytes[at] = sum += bytes[at];
}

// A row has the highest bytes of all its floats, then the next, each less the byte before it.
void undo_predictor(std::uint8_t* __restrict bytes, std::uint32_t* __restrict floats, Index count) {
  add_up(bytes, 4 * count);
  for (Index at = 0; at < count; ++at) {
    floats[at] = std::uint32_t{bytes[at]} << 24 | bytes[count + at] << 16 |
                 bytes[2 * count + at] << 8 | bytes[3 * count + at];
  }
}

}  // namespace

FloatBlocks::FloatBlocks(GDALDataset& tiff) : band_(*tiff.GetRasterBand(1)) {
  const auto has = [&](const char* key, std::string_view value) {
    const char* found = tiff.GetMetadataItem(key, "IMAGE_STRUCTURE");
    return found != nullptr && found == value;
  };
  band_.GetBlockSize(&columns_, &rows_);
  if (tiff.GetRasterCount() == 1 && band_.GetRasterDataType() == GDT_Float32 &&
      Index{rows_} * columns_ <= kMostBlockCells && has("COMPRESSION", "DEFLATE") &&
      has("PREDICTOR", "3") && band_.GetMetadataItem("NBITS", "IMAGE_STRUCTURE") == nullptr)
    file_.reset(VSIFOpenL(tiff.GetDescription(), "rb"));
}

Window FloatBlocks::blocks_over(const Window& cells) const {
  return {cells.top / rows_, cells.left / columns_, (cells.bottom - 1) / rows_ + 1,
          (cells.right - 1) / columns_ + 1};
}

void FloatBlocks::release(const Window& cells) {
  if (!file_) return;
  const Window ended{0, (cells.left + columns_ - 1) / columns_, cells.bottom / rows_,
                     cells.right / columns_};
  for_each_cell(blocks_over(cells) & ended, [&](Index down, Index across) {
    band_.FlushBlock(static_cast<int>(across), static_cast<int>(down));
  });
}

void FloatBlocks::preload(const Window& cells) {
  if (!file_) return;
  for_each_cell(blocks_over(cells), [&](Index down, Index across) {
    const auto [row, column] = std::pair(static_cast<int>(down), static_cast<int>(across));
    if (GDALRasterBlock* known = band_.TryGetLockedBlockRef(column, row)) return known->DropLock();
    auto bytes = inflated(row, column);
    GDALRasterBlock* block = bytes ? band_.GetLockedBlockRef(column, row, TRUE) : nullptr;
    if (block == nullptr) return 0;
    auto* const floats = static_cast<std::uint32_t*>(block->GetDataRef());
    for (Index first = 0; first < Index{rows_} * columns_; first += columns_)
      undo_predictor(&(*bytes)[4 * first], floats + first, columns_);
    return block->DropLock();
  });
}

std::optional<std::vector<std::uint8_t>> FloatBlocks::inflated(int row, int column) {
  const auto number = [&](const char* what) -> std::uint64_t {
    const std::string key = fmt::format("BLOCK_{}_{}_{}", what, column, row);
    const char* text = band_.GetMetadataItem(key.c_str(), "TIFF");
    return text != nullptr ? std::strtoull(text, nullptr, 10) : 0;
  };
  std::vector<std::uint8_t> plain(sizeof(float) * rows_ * columns_);
  const std::uint64_t size = number("SIZE");
  if (size == 0 || size > 2 * plain.size()) return std::nullopt;
  std::vector<char> packed(size);
  std::size_t length = 0;
  const GdalErrors ignored;
  const bool is_whole =
      VSIFSeekL(file_.get(), number("OFFSET"), SEEK_SET) == 0 &&
      VSIFReadL(packed.data(), 1, size, file_.get()) == size &&
      CPLZLibInflate(packed.data(), size, plain.data(), plain.size(), &length) != nullptr &&
      length == plain.size();
  return is_whole ? std::optional(std::move(plain)) : std::nullopt;
}

}  // namespace flood
