#pragma once

#include <functional>
#include <memory>
#include <polder/input.hpp>
#include <string>
#include <vector>

#include "input/kept_blocks.hpp"

namespace flood {

// Reads a raster in fixed blocks, each of which the job checks against the first time that any of
// its workers read it. So windows may move, and a worker pays only for what lies around its own.
class CheckedBlocks {
 public:
  using Decode = std::function<std::vector<double>(const Window&)>;

  // `reading` tells apart the ways in which one file can be decoded.
  CheckedBlocks(const std::string& path, std::string_view reading);

  // Older saves may hold digests of other values for such cells, which must not count.
  void number_anew(std::function<bool(const Window&)> is_new) { is_new_ = std::move(is_new); }

  static Index block_rows(const Window& grid);
  static Window blocks_over(const Window& window, const Window& grid);
  std::vector<double> read(const Window& window, const Window& grid, const Decode& decode);

  // Where blocks are large, it checks the window as a part of its own. It must not depend on the
  // layout.
  std::vector<double> sample(const Window& window, const Window& grid, const Decode& decode);

 private:
  void check(const Plane<const double>& blocks, const Window& grid, const Window& asked) const;

  std::uint64_t first_number(const Window& cells) const;

  polder::InputInParts input_;
  std::function<bool(const Window&)> is_new_;
  std::uint64_t first_number_;
  std::shared_ptr<const KeptBlocks> kept_ = std::make_shared<KeptBlocks>();  // with its copies
};

}  // namespace flood
