#include "input/classic_netcdf.hpp"

#include <array>
#include <cmath>
#include <fstream>
#include <functional>
#include <vector>

#include "input/refuse.hpp"

namespace flood {
namespace {

std::string magic_of(const std::filesystem::path& path) {
  std::string magic(4, ' ');
  if (std::error_code error; std::filesystem::is_regular_file(path, error))
    std::ifstream(path).read(magic.data(), 4);
  return magic;
}

bool is_classic(const std::string& magic) { return magic.starts_with("CDF") && magic[3] <= 5; }

// The library allocates whatever a header asks for, and does not tell where an array ends. Sizes
// are doubles here, so that no product wraps round.
class Header {
 public:
  Header(const std::filesystem::path& path, int version)
      : path_(path),
        file_(path),
        size_(static_cast<double>(std::filesystem::file_size(path))),
        count_bytes_(version == 5 ? 8 : 4),
        offset_bytes_(version == 1 ? 4 : 8) {}

  void check() {
    skip(4);
    const double records = number(count_bytes_);
    for_each_entry([&] { dimensions_.push_back(number(count_bytes_)); });
    skip_attributes();
    for_each_entry([&] { read_array(); });
    if (records == 0 || slices_.empty()) return;
    double record = 0;
    for (const double slice : slices_) record += slices_.size() == 1 ? slice : padded(slice);
    require(end_of_first_record_ + (records - 1) * record <= size_);
  }

 private:
  static double padded(double bytes) { return 4 * std::ceil(bytes / 4); }

  void require(bool holds) const {
    if (!holds) refuse(path_, "it is cut short, at {} bytes, or damaged. Copy it again.", size_);
  }

  double number(int bytes) {
    double value = 0;
    while (bytes-- > 0) value = value * 256 + file_.get();
    require(file_.good());
    return value;
  }

  std::size_t number_below(int bytes, double limit) {
    const double value = number(bytes);
    require(value < limit);
    return static_cast<std::size_t>(value);
  }

  void skip(double bytes) {
    require(bytes <= size_);
    file_.seekg(static_cast<std::streamoff>(padded(bytes)), std::ios::cur);
  }

  double size_of_type() {
    constexpr std::array kSizes{0, 1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8};
    const int size = kSizes[number_below(4, kSizes.size())];
    require(size > 0);
    return size;
  }

  // Each begins with its name.
  void for_each_entry(const std::function<void()>& read_rest) {
    skip(4);
    for (std::size_t left = number_below(count_bytes_, size_); left > 0; --left) {
      const std::size_t letters = number_below(count_bytes_, 257);
      require(letters > 0);
      skip(static_cast<double>(letters));
      read_rest();
    }
  }

  void skip_attributes() {
    for_each_entry([&] {
      const double each = size_of_type();
      skip(each * number(count_bytes_));
    });
  }

  void read_array() {
    double bytes = 1;
    bool has_records = false;
    for (std::size_t left = number_below(count_bytes_, 1025); left > 0; --left) {
      const double length = dimensions_[number_below(count_bytes_, double(dimensions_.size()))];
      has_records |= length == 0;
      bytes *= std::max(length, 1.0);
    }
    skip_attributes();
    bytes *= size_of_type();
    skip(count_bytes_);
    const double end = number(offset_bytes_) + bytes;
    if (!has_records) return require(end <= size_);
    slices_.push_back(bytes);
    end_of_first_record_ = std::max(end_of_first_record_, end);
  }

  std::string path_;
  std::ifstream file_;
  double size_;
  int count_bytes_;
  int offset_bytes_;
  std::vector<double> dimensions_;
  std::vector<double> slices_;  // the bytes that each array has in a record
  double end_of_first_record_ = 0;
};

}  // namespace

bool begins_as_netcdf(const std::filesystem::path& path) {
  const std::string magic = magic_of(path);
  return is_classic(magic) || magic == "\x89HDF";
}

void refuse_if_cut_short(const std::filesystem::path& path) {
  if (const std::string magic = magic_of(path); is_classic(magic)) Header(path, magic[3]).check();
}

}  // namespace flood
