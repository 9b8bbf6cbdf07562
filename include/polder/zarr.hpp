// Arrays as Zarr (format 2), in a folder that all workers reach. Link to polder::zarr.
// Reading and writing run supersteps of their own, so all workers make these calls together.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "polder/job.hpp"

namespace polder::zarr {

// NumPy's name for a type. A struct is stored as raw bytes.
template <Plain T>
std::string dtype_of() {
  const char kind = std::is_same_v<T, bool>       ? 'b'
                    : std::is_floating_point_v<T> ? 'f'
                    : std::is_unsigned_v<T>       ? 'u'
                    : std::is_integral_v<T>       ? 'i'
                                                  : 'V';
  return std::string{sizeof(T) == 1 || kind == 'V' ? '|' : '<', kind} + std::to_string(sizeof(T));
}

struct ReadOptions {
  std::optional<Index> frame;  // which frame, if the stored array has one more dimension
  // A missing chunk stands for the fill value. It is off because the store could be half of a copy.
  // Turn it on if its writer leaves out empty chunks (journal/assumptions.md).
  bool fill_missing = false;
  // Passes over a scale, an offset and marks of missing values. It is off so that the values are
  // those that xarray shows. Turn it on to unpack them yourself
  // (journal/bugs/zarr-input-ignores-scale-factor.md).
  bool as_stored = false;
};

// Fills an array from the stored one at `path`, of the same extents, and declares that an input.
// The types must be the same too, unless packed values are unpacked into floats. Call it outside
// all loops.
void read(Job& job, core::ArrayId array, const std::string& dtype,
          const std::filesystem::path& path, const ReadOptions& options);
template <class T, std::size_t N>
void read(Job& job, Array<T, N> array, const std::filesystem::path& path,
          const ReadOptions& options = {}) {
  read(job, array.id, dtype_of<T>(), path, options);
}

struct Grid;
struct Series;
class Writer;

// An array's place in a store: STORE/NAME, or STORE/NAME_podP for each copy of a pod array.
class Output {
 public:
  // A declaration. Give a name for each dimension. With one more in front, such as "time", each
  // write() adds a frame.
  template <class T, std::size_t N>
  Output(Job& job, Array<T, N> array, const std::filesystem::path& store,
         std::vector<std::string> dimensions)
      : Output(job, array.id, dtype_of<T>(), store, std::move(dimensions)) {}
  Output(Job& job, core::ArrayId array, std::string dtype, const std::filesystem::path& store,
         std::vector<std::string> dimensions);

  // Stores the current values, wherever a loop of the array's group may stand. Readers see the
  // array or the frame only once all of it is on disk.
  void write() const;

 private:
  Series series() const;
  Writer writer(Index written) const;
  void check(const Writer& to) const;
  void publish(const Writer& to) const;

  core::Worker* worker_;
  core::ArrayId array_;
  std::string dtype_;
  std::vector<std::string> dimensions_;
  bool framed_ = false;
  Point<3> frame_chunk_;  // all frames have one size of chunk, however the tiles move
  Group group_;
  std::filesystem::path folder_;
  State<Index> written_;
};

// Frames of a raster of floats that is no single array, in a store that the program describes.
class Mosaic {
 public:
  // Fills this worker's tile, row by row.
  using Cells = std::function<void(const Step& step, std::span<float> values)>;
  // Or gives a function that fills any box in the tile, which saves a copy of the whole. Where the
  // mosaic has threads, they all call that.
  using Fill = std::function<void(const Box<2>& box, std::span<float> values)>;
  using Parts = std::function<Fill(const Step& step)>;
  // Runs a task for each number below a count.
  using Threads = std::function<void(std::size_t, const std::function<void(std::size_t)>&)>;
  // Names within the store, and contents. They are written in this order.
  using Files = std::vector<std::pair<std::string, std::string>>;
  // Called on rank 0 once a frame is wholly on disk, with the text for the raster's .zarray.
  using Describe = std::function<Files(Index frame, const std::string& zarray)>;

  // A declaration. `tiles` are by rank, and hold each cell once. `folder` is STORE/NAME.
  Mosaic(Job& job, const Point<2>& extents, const std::vector<Box<2>>& tiles,
         const std::filesystem::path& folder);

  // For tiles that move: chunks have the given extents, and set_tiles() comes before each frame.
  Mosaic(Job& job, const Point<2>& extents, const std::filesystem::path& folder,
         const Point<2>& chunk);
  void set_tiles(Job& job, const std::vector<Box<2>>& tiles);

  // As Job::inherit. Returns how many frames the predecessor had added.
  Index inherit(Job& job) const { return job.get(job.inherit(written_)); }

  // Adds a frame, wherever a loop of the job may stand. Or `within` a stencil's review, where none
  // may: it then passes its boundaries in that superstep.
  void write(const Cells& cells, const Describe& describe) const;
  void write(const Parts& parts, const Describe& describe, const Step* within = nullptr) const;

  void use_threads(Threads threads) { threads_ = std::move(threads); }  // to pack and write chunks

 private:
  friend class Drafts;

  Series frames() const;
  Grid grid(const Series& series, Index frame) const;
  Writer writer(const Series& series, Index frame) const;
  void write_tile(const Step& step, const Writer& writer, const Parts& parts) const;
  Parts parts_of(const Cells& cells) const;
  void publish(const Writer& to, const Describe& describe) const;

  core::Worker* worker_;
  Group group_;
  Box<3> bounds_;
  Point<3> chunk_;
  std::vector<Box<3>> tiles_;
  std::filesystem::path folder_;
  State<Index> written_;
  Threads threads_;
};

// Frames that may yet be taken back. They wait on disk, where no reader sees them.
class Drafts {
 public:
  using Describe =
      std::function<Mosaic::Files(Index frame, double label, const std::string& zarray)>;

  // A declaration. The mosaic must outlive this, and have a frame before the first draft.
  Drafts(Job& job, const Mosaic& mosaic);

  // Each stands where Mosaic::write may. `label` is the program's own, such as a time.
  void add(const Mosaic::Cells& cells, double label) const;
  void add(const Mosaic::Parts& parts, double label, const Step* within = nullptr) const;
  // Makes all drafts the mosaic's next frames.
  void publish(const Describe& describe, const Step* within = nullptr) const;
  void discard() const { publish({}); }

  // As Job::inherit.
  void inherit(Job& job) const {
    job.inherit(added_);
    job.inherit(waiting_);
  }

  bool empty(const Step& step) const { return step.get(waiting_).empty(); }

 private:
  struct Draft {
    double label = 0;
    Box<3> tile;  // whose chunks this worker wrote
  };

  Series series() const;
  std::vector<std::filesystem::path> files_of(const Series& series, Index number,
                                              const Draft& draft) const;
  void show(const Draft& draft, Index number, Index frame) const;
  void retire(std::span<const Draft> drafts, Index first) const;

  const Mosaic& mosaic_;
  State<Index> added_;  // ever, so that a replay cannot write an old draft over a newer one
  List<Draft> waiting_;
  // Chunks that a resume from that superstep or before may yet want.
  mutable std::multimap<Index, std::filesystem::path> retired_;
};

}  // namespace polder::zarr
