#include "model/exact_row.hpp"

#include <utility>

#include "model/fixed_point.hpp"
#include "model/operations.hpp"

namespace polder::exact_row {
namespace {

using namespace fixed_point;

constexpr int kSpareBits = 40;  // for the sign, and for the carries of 2^39 terms

// After it come the limbs of each sum, and then the Infinities of each.
struct Header {
  std::uint32_t width = 0;
  std::uint16_t first_limb = kMostLimbs;
  std::uint16_t end_limb = 0;

  int limbs() const { return std::max(end_limb - first_limb, 0); }
  std::size_t sum_at(std::size_t column) const {
    return sizeof(Header) + column * limbs() * sizeof(Limb);
  }
  std::size_t infinities_at(std::size_t column) const { return sum_at(width) + column; }
  void cover(int first, int end) {
    first_limb = std::min<int>(first_limb, first);
    end_limb = std::max<int>(end_limb, end);
  }
};

Header header_of(std::string_view row) {
  if (row.size() >= sizeof(Header)) {
    const auto header = load_unaligned<Header>(bytes_in(row).data());
    if (header.end_limb <= kMostLimbs && row.size() == header.infinities_at(header.width))
      return header;
  }
  throw Malformed("a row of sums has the wrong size");
}

std::string zeros(const Header& header) {
  std::string row(chars_in(core::bytes_of(header)));
  row.resize(header.infinities_at(header.width));
  return row;
}

Limb limb_at(const char* limbs, int at) {
  return load_unaligned<Limb>(reinterpret_cast<const std::byte*>(limbs) + at * sizeof(Limb));
}

// Adds a signed term of `count` limbs to a sum of `end` limbs, from its limb `first` on.
void add(char* sum, int first, int end, const char* term, int count) {
  const Limb extension = static_cast<std::int64_t>(limb_at(term, count - 1)) >> (kLimbBits - 1);
  __uint128_t carry = 0;
  for (int at = first; at < end; ++at, carry >>= kLimbBits) {
    carry += limb_at(sum, at);
    carry += at - first < count ? limb_at(term, at - first) : extension;
    const auto limb = static_cast<Limb>(carry);
    std::memcpy(sum + at * sizeof limb, &limb, sizeof limb);
  }
}

template <class T>
Header header_for(std::size_t width, Bytes values) {
  Header header{static_cast<std::uint32_t>(width)};
  for (std::size_t at = 0; at < values.size(); at += sizeof(T)) {
    const double value = load_unaligned<T>(&values[at]);
    if (value == 0 || !std::isfinite(value)) continue;
    const int position = Magnitude(value).position;
    header.cover(position / kLimbBits, (position + kFractionBits + kSpareBits) / kLimbBits + 1);
  }
  return header;
}

template <class T>
std::string sum_of(std::size_t width, Bytes rows) {
  const Header header = header_for<T>(width, rows);
  std::string row = zeros(header);
  for (; !rows.empty(); rows = rows.subspan(width * sizeof(T))) {
    for (std::size_t column = 0; column < width; ++column) {
      const double value = load_unaligned<T>(&rows[column * sizeof(T)]);
      if (!std::isfinite(value)) {
        char& infinities = row[header.infinities_at(column)];
        infinities = static_cast<char>(infinities | infinities_of(value));
      } else if (value != 0) {
        const Magnitude magnitude(value);
        const auto significand = static_cast<std::int64_t>(magnitude.significand);
        const __int128_t term = __int128_t{value < 0 ? -significand : significand}
                                << magnitude.position % kLimbBits;
        add(&row[header.sum_at(column)], magnitude.position / kLimbBits - header.first_limb,
            header.limbs(), reinterpret_cast<const char*>(&term), 2);
      }
    }
  }
  return row;
}

void add_row(std::string& into, std::string_view row) {
  const Header ours = header_of(into);
  const Header theirs = header_of(row);
  if (ours.width != theirs.width) throw Malformed("two rows of sums differ in width");
  for (std::size_t column = 0; column < ours.width; ++column) {
    char& infinities = into[ours.infinities_at(column)];
    infinities = static_cast<char>(infinities | row[theirs.infinities_at(column)]);
    if (theirs.limbs() == 0) continue;
    add(&into[ours.sum_at(column)], theirs.first_limb - ours.first_limb, ours.limbs(),
        &row[theirs.sum_at(column)], theirs.limbs());
  }
}

template <class T>
std::string rounded_to(std::string_view row) {
  const Header header = header_of(row);
  std::string values(header.width * sizeof(T), '\0');
  std::array<Limb, kMostLimbs> limbs{};
  for (std::size_t column = 0; column < header.width; ++column) {
    for (int at = 0; at < header.limbs(); ++at)
      limbs[at] = limb_at(&row[header.sum_at(column)], at);
    const T value = fixed_point::rounded<T>(std::span(limbs).first(header.limbs()),
                                            header.first_limb, row[header.infinities_at(column)]);
    std::memcpy(&values[column * sizeof value], &value, sizeof value);
  }
  return values;
}

}  // namespace

std::string sum(core::Type type, std::size_t width, Bytes rows) {
  return type == core::Type::kFloat ? sum_of<float>(width, rows) : sum_of<double>(width, rows);
}

void merge(std::string& into, std::string_view row) {
  Header header = header_of(into);
  header.cover(header_of(row).first_limb, header_of(row).end_limb);
  if (header.limbs() > header_of(into).limbs()) add_row(into, std::exchange(into, zeros(header)));
  add_row(into, row);
}

std::string rounded(core::Type type, std::string_view row) {
  return type == core::Type::kFloat ? rounded_to<float>(row) : rounded_to<double>(row);
}

}  // namespace polder::exact_row
