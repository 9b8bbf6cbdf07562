// Tiles need not line up with chunks, and a closed array cannot be read by others. So the parts of
// a shared chunk meet on disk: each owner leaves a piece, and the first owner joins them.
#pragma once

#include <filesystem>
#include <functional>

#include "polder/job.hpp"
#include "zarr/grid.hpp"
#include "zarr/progress.hpp"

namespace polder::zarr {

// A chunk's extents. Where tiles are even, these divide them, and no chunk is shared.
Point<3> chunk_for(std::span<const Box<3>> tiles, std::size_t element_size);

// One member's part in bringing an array or frame to disk.
class Writer {
 public:
  // `tiles` are those of all members.
  Writer(Progress progress, const Grid& grid, std::vector<Box<3>> tiles, int member,
         std::size_t element_size);

  void write_tile(const Block& cells) const;
  // `fill` sets the cells of the tile that a block has.
  void write_tile(const std::function<void(const Block&)>& fill, const ForEach& for_each) const;
  void join_pieces() const;
  void remove_pieces() const;

  const Progress& progress() const { return progress_; }

  // The chunks that this member joins or writes whole.
  std::vector<std::filesystem::path> own_files() const;

  // The text of .zarray, up to this frame.
  std::string description(const std::string& dtype) const;

 private:
  std::vector<Box<3>> own_chunks() const { return grid_.chunks_in(tiles_[member_]); }
  bool shared(const Box<3>& chunk) const;
  std::filesystem::path piece_path(const Box<3>& chunk, int member) const;
  std::filesystem::path path_of(const Box<3>& chunk) const;
  void join(const Box<3>& chunk) const;

  Progress progress_;
  Grid grid_;
  std::vector<Box<3>> tiles_;
  int member_;
  std::size_t element_size_;
};

// What differs between kinds of output. Only the first member checks and publishes.
struct Phases {
  std::function<Writer(Index written)> writer;  // given the number of earlier writes
  std::function<void(const Step& step, const Writer& writer)> write_tile;
  std::function<void(const Writer& writer)> publish;
  std::function<void(const Writer& writer)> check = [](const Writer&) {};  // before any change
};

// Runs each phase in a superstep of `group`, or else up to a boundary of its own `within` one.
void run_phases(const Group& group, const Step* within, Index count,
                const std::function<void(const Step&, Index phase)>& run);

// Runs one write so, and counts it in `written`.
void write_in_phases(const Group& group, State<Index> written, const std::filesystem::path& folder,
                     const Phases& phases, const Step* within = nullptr);

}  // namespace polder::zarr
