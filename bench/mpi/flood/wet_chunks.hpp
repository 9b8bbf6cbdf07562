#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "core/window.hpp"

namespace bench {

// Which chunks of a window have had water in them, so that dry ground can be skipped. A step can
// change only those and the shore: the chunks next to them.
class WetChunks {
 public:
  using Visit = std::function<void(const flood::Window&)>;
  using Rests = std::function<bool(const flood::Window&)>;

  explicit WetChunks(const flood::Window& window);

  void mark(const flood::Window& cells);

  // Marks the chunks in which these cells do not rest. The second looks at the shore alone.
  void survey(const flood::Window& cells, const Rests& rests);
  void survey_shore(const flood::Window& cells, const Rests& rests);

  // Calls `visit` with boxes that tile the wet chunks and their shore, within `cells`.
  void for_each_active(const flood::Window& cells, const Visit& visit);

 private:
  static constexpr flood::Index kRows = 4;
  static constexpr flood::Index kColumns = 16;

  // One byte for each chunk, since the C library finds a byte quickly.
  using Flags = flood::Plane<std::uint8_t>;

  flood::Window chunks_of(const flood::Window& cells) const;
  flood::Window cells_of(const flood::Window& chunks) const;
  void mark_chunk(flood::Index row, flood::Index column);
  void survey_flagged(const Flags& flags, const flood::Window& cells, const Rests& rests);

  flood::Window window_;
  std::vector<std::uint8_t> memory_;
  Flags dry_;
  Flags shore_;
  Flags active_;
  std::vector<flood::Window> boxes_;  // scratch
};

}  // namespace bench
