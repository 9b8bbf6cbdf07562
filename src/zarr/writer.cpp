#include "zarr/writer.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "polder/field_holder.hpp"
#include "zarr/files.hpp"

namespace polder::zarr {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr Index kMaxChunkBytes = 8 << 20;

}  // namespace

Writer::Writer(Progress progress, const Grid& grid, std::vector<Box<3>> tiles, int member,
               std::size_t element_size)
    : progress_(std::move(progress)),
      grid_(grid),
      tiles_(std::move(tiles)),
      member_(member),
      element_size_(element_size) {}

void Writer::write_tile(const Block& cells) const {
  write_tile([&](const Block& part) { copy_cells(cells, part); }, one_by_one);
}

void Writer::write_tile(const std::function<void(const Block&)>& fill,
                        const ForEach& for_each) const {
  if (progress_.is_past()) return;
  std::vector<Box<3>> boxes;
  std::vector<fs::path> paths;
  for (const Box<3>& chunk : own_chunks()) {
    boxes.push_back(shared(chunk) ? intersection(chunk, tiles_[member_]) : chunk);
    paths.push_back(shared(chunk) ? piece_path(chunk, member_) : path_of(chunk));
  }
  const auto packed = [&](std::size_t at) {
    std::string bytes(boxes[at].size() * element_size_, '\0');
    fill({bytes, boxes[at], element_size_});
    return blosc_lz4(bytes, element_size_);
  };
  progress_.replace(paths, packed, for_each);
}

void Writer::join_pieces() const {
  if (progress_.is_past()) return;
  for (const Box<3>& chunk : own_chunks()) {
    if (shared(chunk) && tiles_[member_].contains(chunk.begin)) join(chunk);
  }
}

void Writer::remove_pieces() const {
  if (!grid_.frame && progress_.is_overtaken()) return;  // a later write's have the same names
  for (const Box<3>& chunk : own_chunks()) {
    if (shared(chunk)) fs::remove(piece_path(chunk, member_));
  }
}

std::vector<fs::path> Writer::own_files() const {
  std::vector<fs::path> files;
  for (const Box<3>& chunk : own_chunks()) {
    if (tiles_[member_].contains(chunk.begin)) files.push_back(path_of(chunk));
  }
  return files;
}

std::string Writer::description(const std::string& dtype) const {
  std::vector<Index> shape = grid_.extents_of(grid_.bounds);
  std::vector<Index> chunks = grid_.extents_of({{}, grid_.chunk});
  if (grid_.frame) {
    shape.insert(shape.begin(), *grid_.frame + 1);
    chunks.insert(chunks.begin(), 1);
  }
  const Json compressor{{"id", "blosc"}, {"cname", "lz4"}, {"clevel", kBloscLevel}, {"shuffle", 1}};
  const Json array{{"zarr_format", 2},   {"shape", shape},       {"chunks", chunks},
                   {"dtype", dtype},     {"order", "C"},         {"compressor", compressor},
                   {"filters", nullptr}, {"fill_value", nullptr}};
  return array.dump(2);
}

Point<3> chunk_for(std::span<const Box<3>> tiles, std::size_t element_size) {
  const Box<3> largest = std::ranges::max(tiles, {}, &Box<3>::size);
  Box<3> chunk;
  for (int d = 0; d < 3; ++d) chunk.end[d] = std::max<Index>(largest.extent(d), 1);
  while (chunk.size() > 1 && chunk.size() * static_cast<Index>(element_size) > kMaxChunkBytes) {
    Index& longest = *std::ranges::max_element(chunk.end.at);
    longest = (longest + 1) / 2;
  }
  return chunk.end;
}

bool Writer::shared(const Box<3>& chunk) const {
  return !tiles_[member_].covers(intersection(chunk, grid_.bounds));
}

fs::path Writer::piece_path(const Box<3>& chunk, int member) const {
  return progress_.folder() / fmt::format(".piece-{}-{}", grid_.file_of(chunk), member);
}

fs::path Writer::path_of(const Box<3>& chunk) const {
  return progress_.folder() / grid_.file_of(chunk);
}

void Writer::join(const Box<3>& chunk) const {
  const fs::path path = path_of(chunk);
  std::string bytes(chunk.size() * element_size_, '\0');
  for (int member = 0; member < std::ssize(tiles_); ++member) {
    const Box<3> box = intersection(chunk, tiles_[member]);
    if (box.empty()) continue;
    const fs::path source = piece_path(chunk, member);
    auto piece = read_file(source);
    // A replay: pieces go only once they are joined. A draft may have gone since.
    if (!piece && (grid_.is_draft || fs::exists(path) || progress_.does_without_lost_files()))
      return;
    if (piece) piece = decompress("blosc", std::move(*piece), box.size() * element_size_);
    if (!piece) {
      throw std::runtime_error(fmt::format(
          "'{}' is missing or damaged. All workers must share this folder", source.string()));
    }
    copy_cells({*piece, box, element_size_}, {bytes, chunk, element_size_});
  }
  progress_.replace(path, blosc_lz4(bytes, element_size_));
}

void run_phases(const Group& group, const Step* within, Index count,
                const std::function<void(const Step&, Index phase)>& run) {
  if (within == nullptr) {
    for (const Step& step : group.supersteps(count)) run(step, step.number());
    return;
  }
  core::Worker& worker = within->untyped();
  for (Index phase = 0; phase < count; ++phase) {
    core::go_on_after_swap(worker, within->step_id());
    run(*within, phase);
    worker.begin_swap(within->step_id(), {}, {});
    worker.end_swap(within->step_id());
  }
}

void write_in_phases(const Group& group, State<Index> written, const fs::path& folder,
                     const Phases& phases, const Step* within) {
  enum Phase { kWithdraw, kWrite, kJoin, kPublish, kPhases };
  const bool leads = group.member() == 0;
  run_phases(group, within, kPhases, [&](const Step& step, Index phase) {
    const Index earlier = step.get(written);
    try {
      const Writer writer = phases.writer(earlier);
      const Progress& progress = writer.progress();
      if (leads) progress.require_earlier_writes(phase != kWithdraw);
      if (phase == kWithdraw) {
        if (leads) progress.begin([&] { phases.check(writer); });
      } else if (phase == kWrite) {
        if (!leads) progress.require_shared_folder();
        phases.write_tile(step, writer);
      } else if (phase == kJoin) {
        writer.join_pieces();
      } else {
        writer.remove_pieces();
        if (leads) {
          progress.await_causes();
          phases.publish(writer);
          progress.end();
        }
        progress.tidy();
      }
    } catch (const std::runtime_error& error) {
      give_up(step, cannot_write(folder, error));
    }
    // A collective makes the boundary wait for everybody, even if all arrays are closed.
    step.max(written, phase == kPublish ? earlier + 1 : earlier);
  });
}

}  // namespace polder::zarr
