#include "zarr/packing.hpp"

#include <fmt/core.h>

#include <cmath>
#include <cstring>
#include <limits>

#include "polder/zarr.hpp"

namespace polder::zarr {
namespace {

using Json = nlohmann::json;

// An attribute is a number or a list of them.
std::vector<double> numbers_in(const Json& attributes, const std::string& name) {
  std::vector<double> numbers;
  for (const Json& value : attributes.value(name, Json())) {
    if (!value.is_null()) numbers.push_back(number_in(value));
  }
  return numbers;
}

double factor_in(const Json& attributes, const std::string& name, double usual) {
  const std::vector<double> numbers = numbers_in(attributes, name);
  if (numbers.size() > 1) throw std::runtime_error(fmt::format("its {} is no single number", name));
  return numbers.empty() ? usual : numbers[0];
}

// The bits of the nearest half float. C++20 has no such type.
std::uint16_t half_of(double number) {
  constexpr int kInfinity = 0x7c00;
  const double size = std::min(std::abs(number), 0x1p16);
  const int exponent = std::max(std::ilogb(size), -14);
  const auto bits = (exponent + 14) * 1024 + std::lrint(std::ldexp(size, 10 - exponent));
  return (std::signbit(number) ? 0x8000 : 0) | std::min<long>(bits, kInfinity);
}

}  // namespace

double number_in(const Json& value) {
  return value.is_string() ? std::stod(value.get<std::string>()) : value.get<double>();
}

Packing::Packing(const Json& array, const Json& attributes)
    : dtype_(array.at("dtype").is_string() ? array.at("dtype") : Json("|V0")),
      scale_(factor_in(attributes, "scale_factor", 1)),
      offset_(factor_in(attributes, "add_offset", 0)),
      has_factor_(attributes.contains("scale_factor") || attributes.contains("add_offset")),
      flips_sign_(attributes.value("_Unsigned", Json()) == (dtype_[1] == 'u' ? "false" : "true")) {
  if (std::string_view("iuf").find(dtype_[1]) == std::string_view::npos) return;
  for (const char* name : {"missing_value", "_FillValue"}) {
    std::ranges::copy(numbers_in(attributes, name), std::back_inserter(missing_));
  }
  // xarray and GDAL keep their mark as the fill value. zarr-python's default of 0 marks nothing.
  for (const double fill : numbers_in(array, "fill_value")) {
    const bool is_mark = fill != 0 || is_packed();
    if (is_mark && attributes.contains("_ARRAY_DIMENSIONS")) missing_.push_back(fill);
  }
  std::erase_if(missing_, [](double mark) { return std::isnan(mark); });
}

template <class Stored, class Meant, class Float>
std::string Packing::unpack_as(std::string_view stored) const {
  std::string cells(stored.size() / sizeof(Stored) * sizeof(Float), '\0');
  for (std::size_t at = 0; at < stored.size() / sizeof(Stored); ++at) {
    Stored raw;
    std::memcpy(&raw, &stored[at * sizeof raw], sizeof raw);
    const auto number = static_cast<double>(static_cast<Meant>(raw));
    const auto is_raw = [&](double mark) {
      if constexpr (std::is_floating_point_v<Stored>) return static_cast<Stored>(mark) == raw;
      return mark == static_cast<double>(raw) || mark == number;
    };
    const Float cell =
        std::ranges::any_of(missing_, is_raw)
            ? std::numeric_limits<Float>::quiet_NaN()
            : static_cast<Float>(changes_numbers() ? number * scale_ + offset_ : number);
    std::memcpy(&cells[at * sizeof cell], &cell, sizeof cell);
  }
  return cells;
}

template <class Float>
std::string Packing::unpack_to(std::string_view stored) const {
  if (dtype_ == dtype_of<float>()) return unpack_as<float, float, Float>(stored);
  if (dtype_ == dtype_of<double>()) return unpack_as<double, double, Float>(stored);
  std::optional<std::string> cells;
  const auto try_integer = [&]<class Stored>(Stored) {
    using Flipped = std::conditional_t<std::is_signed_v<Stored>, std::make_unsigned_t<Stored>,
                                       std::make_signed_t<Stored>>;
    if (dtype_ != dtype_of<Stored>()) return;
    cells = flips_sign_ ? unpack_as<Stored, Flipped, Float>(stored)
                        : unpack_as<Stored, Stored, Float>(stored);
  };
  std::apply([&](auto... each) { (try_integer(each), ...); },
             std::tuple<std::int8_t, std::uint8_t, std::int16_t, std::uint16_t, std::int32_t,
                        std::uint32_t, std::int64_t, std::uint64_t>{});
  if (cells) return std::move(*cells);
  throw std::runtime_error(fmt::format("values of type \"{}\" cannot be unpacked", dtype_));
}

std::string Packing::unpack_halves(std::string_view stored) const {
  constexpr std::uint16_t kNaN = 0x7e00;
  std::string cells(stored);
  for (const double mark : missing_) {
    const std::uint16_t bits = half_of(mark);
    for (std::size_t at = 0; at < cells.size(); at += sizeof bits) {
      if (std::memcmp(&cells[at], &bits, sizeof bits) == 0)
        std::memcpy(&cells[at], &kNaN, sizeof kNaN);
    }
  }
  return cells;
}

std::string Packing::unpack(std::string_view stored, std::size_t size) const {
  if (size == sizeof(std::uint16_t)) return unpack_halves(stored);
  return size == sizeof(float) ? unpack_to<float>(stored) : unpack_to<double>(stored);
}

}  // namespace polder::zarr
