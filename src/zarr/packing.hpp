// What a stored array's attributes say of its values, by the CF conventions that xarray follows.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace polder::zarr {

inline constexpr std::string_view kHalfFloat = "<f2";

// A number of a store's metadata, where "NaN" and "Infinity" are strings.
double number_in(const nlohmann::json& value);

class Packing {
 public:
  // The contents of .zarray and .zattrs. With empty attributes, values mean what is stored.
  Packing(const nlohmann::json& array, const nlohmann::json& attributes);

  // Whether a stored value stands for another number.
  bool changes_numbers() const { return scale_ != 1 || offset_ != 0 || flips_sign_; }
  bool is_packed() const { return has_factor_ || flips_sign_; }  // if only by a factor of 1
  bool marks_missing() const { return !missing_.empty(); }
  std::size_t stored_size() const { return std::stoul(dtype_.substr(2)); }

  // The stored cells as floats of `size` bytes, with NaN for those that are marked as missing.
  std::string unpack(std::string_view stored, std::size_t size) const;

 private:
  template <class Stored, class Meant, class Float>
  std::string unpack_as(std::string_view stored) const;
  template <class Float>
  std::string unpack_to(std::string_view stored) const;
  std::string unpack_halves(std::string_view stored) const;

  std::string dtype_;
  double scale_;
  double offset_;
  bool has_factor_;
  bool flips_sign_;  // `_Unsigned` contradicts the type
  std::vector<double> missing_;
};

}  // namespace polder::zarr
