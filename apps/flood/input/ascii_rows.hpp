#pragma once

#include <cpl_vsi.h>

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/window.hpp"

namespace flood {

// The text of an ESRI or GRASS ASCII grid. Opening it only finds where the rows begin, and a row is
// parsed and checked when it is read. Both throw InputError.
class AsciiRows {
 public:
  static bool begins_one(std::string_view start);

  explicit AsciiRows(std::string path);

  Index rows() const { return rows_; }
  Index columns() const { return columns_; }
  const std::array<double, 6>& transform() const { return transform_; }  // as GDAL's
  const std::optional<double>& nodata() const { return nodata_; }
  bool is_grass() const { return header_.contains("north"); }

  void read(Index row, double* values) const;

 private:
  struct Position {
    Index offset = 0;
    Index line = 1;
  };

  std::string text_between(Index from, Index to) const;
  Position read_header();
  void obey_header();
  bool index_lines(Position first);
  void index_words(Position first);
  std::string place(Index line) const;

  std::string path_;
  std::unique_ptr<VSILFILE, decltype(&VSIFCloseL)> file_;
  char line_end_ = '\n';
  std::map<std::string, std::string> header_;
  Index rows_ = 0;
  Index columns_ = 0;
  std::array<double, 6> transform_{};
  std::optional<double> nodata_;
  std::vector<Position> starts_;  // of each row, and then the end of the file
};

}  // namespace flood
