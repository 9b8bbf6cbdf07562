#include <fmt/core.h>

#include "polder/local_path.hpp"
#include "polder/zarr.hpp"
#include "zarr/files.hpp"
#include "zarr/writer.hpp"

namespace polder::zarr {

namespace {

namespace fs = std::filesystem;

Block block_of(std::span<float> values, const Box<3>& box) {
  return {std::span(reinterpret_cast<char*>(values.data()), values.size_bytes()), box,
          sizeof(float)};
}

}  // namespace

Mosaic::Mosaic(Job& job, const Point<2>& extents, const std::vector<Box<2>>& tiles,
               const fs::path& folder)
    : Mosaic(job, extents, folder, {1, 1}) {
  set_tiles(job, tiles);
  chunk_ = chunk_for(tiles_, sizeof(float));
}

Mosaic::Mosaic(Job& job, const Point<2>& extents, const fs::path& folder, const Point<2>& chunk)
    : worker_(&job.untyped()),
      group_(job.group(0)),
      bounds_{{}, {1, extents[0], extents[1]}},
      chunk_{1, chunk[0], chunk[1]},
      folder_(fs::absolute(folder)),
      written_(job.state<Index>(fmt::format("writes of '{}'", folder.filename().string()))),
      threads_(one_by_one) {
  if (const std::string why = refusal_of_address(folder); !why.empty()) job.fail(why);
  frames().settle(group_);
}

void Mosaic::set_tiles(Job& job, const std::vector<Box<2>>& tiles) {
  tiles_.clear();
  Index cells = 0;
  for (const Box<2>& tile : tiles) {
    tiles_.push_back({{0, tile.begin[0], tile.begin[1]}, {1, tile.end[0], tile.end[1]}});
    cells += intersection(tiles_.back(), bounds_).size();
  }
  // Each worker checks its own tile against the others.
  const auto is_apart = [&](const Box<3>& own) {
    const auto meets = [&](const Box<3>& other) { return !intersection(own, other).empty(); };
    return own.empty() || (bounds_.covers(own) && std::ranges::count_if(tiles_, meets) == 1);
  };
  if (std::ssize(tiles) != job.ranks() || cells != bounds_.size() ||
      !is_apart(tiles_[job.rank()])) {
    job.fail("a mosaic needs one tile for each rank, and the tiles must hold each cell once");
  }
}

Series Mosaic::frames() const { return {worker_, folder_, written_, Series::kMosaicFrames}; }

Grid Mosaic::grid(const Series& series, Index frame) const {
  return {.bounds = bounds_,
          .chunk = chunk_,
          .dimensions = 2,
          .frame = frame,
          .is_draft = series.kind == Series::kDrafts};
}

Writer Mosaic::writer(const Series& series, Index frame) const {
  return {{series, frame, group_.member()},
          grid(series, frame),
          tiles_,
          group_.member(),
          sizeof(float)};
}

Mosaic::Parts Mosaic::parts_of(const Cells& cells) const {
  return [&](const Step& step) -> Fill {
    const Box<3>& tile = tiles_[group_.member()];
    std::vector<float> all(tile.size());
    cells(step, all);
    return [tile, all = std::move(all)](const Box<2>& box, std::span<float> values) mutable {
      copy_cells(block_of(all, tile), block_of(values, core::widen(box)));
    };
  };
}

void Mosaic::write_tile(const Step& step, const Writer& writer, const Parts& parts) const {
  const Box<3>& tile = tiles_[group_.member()];
  if (tile.empty()) return;
  const auto fill = [&, fill_box = parts(step)](const Block& chunk) {
    const Box<3> box = intersection(chunk.box, tile);
    std::vector<float> values(box.size());
    fill_box({{box.begin[1], box.begin[2]}, {box.end[1], box.end[2]}}, values);
    copy_cells(block_of(values, box), chunk);
  };
  writer.write_tile(std::cref(fill), threads_);
}

void Mosaic::publish(const Writer& to, const Describe& describe) const {
  const Progress& progress = to.progress();
  for (const auto& [name, bytes] : describe(progress.write(), to.description(dtype_of<float>()))) {
    progress.replace(folder_.parent_path() / name, bytes);
  }
}

void Mosaic::write(const Cells& cells, const Describe& describe) const {
  write(parts_of(cells), describe);
}

void Mosaic::write(const Parts& parts, const Describe& describe, const Step* within) const {
  write_in_phases(group_, written_, folder_,
                  {[&](Index frame) { return writer(frames(), frame); },
                   [&](const Step& step, const Writer& to) { write_tile(step, to, parts); },
                   [&](const Writer& to) { publish(to, describe); }},
                  within);
}

Drafts::Drafts(Job& job, const Mosaic& mosaic)
    : mosaic_(mosaic),
      added_(job.state<Index>(fmt::format("drafts of '{}'", mosaic.folder_.filename().string()))),
      waiting_(job.list<Draft>(
          fmt::format("waiting drafts of '{}'", mosaic.folder_.filename().string()))) {
  series().settle(mosaic.group_);
}

Series Drafts::series() const {
  return {mosaic_.worker_, mosaic_.folder_, added_, Series::kDrafts};
}

std::vector<fs::path> Drafts::files_of(const Series& series, Index number,
                                       const Draft& draft) const {
  return Writer({series, number, 0}, mosaic_.grid(series, number), {draft.tile}, 0, sizeof(float))
      .own_files();
}

void Drafts::show(const Draft& draft, Index number, Index frame) const {
  const Progress progress(mosaic_.frames(), frame, mosaic_.group_.member());
  if (progress.is_carried_off()) return;
  std::vector<fs::path> drafts = files_of(series(), number, draft);
  std::vector<fs::path> chunks = files_of(mosaic_.frames(), frame, draft);
  for (auto at = progress.does_without_lost_files() ? std::ssize(drafts) : 0; at-- > 0;) {
    if (fs::exists(drafts[at])) continue;
    drafts.erase(drafts.begin() + at);
    chunks.erase(chunks.begin() + at);
  }
  const auto bytes_of = [&](std::size_t at) {
    std::optional<std::string> bytes = read_file(drafts[at]);
    if (!bytes) bytes = read_file(chunks[at]);  // this is a replay
    if (!bytes) throw std::runtime_error(fmt::format("'{}' is missing", drafts[at].string()));
    return std::move(*bytes);
  };
  progress.put(chunks, bytes_of, mosaic_.threads_);
  progress.tidy();
}

void Drafts::retire(std::span<const Draft> drafts, Index first) const {
  const core::Saves saves = mosaic_.worker_->saves();
  for (const Draft& draft : drafts) {
    for (fs::path& file : files_of(series(), first++, draft)) {
      retired_.emplace(saves.has_any ? saves.superstep : -1, std::move(file));
    }
  }
  while (!retired_.empty() && retired_.begin()->first < saves.on_disks) {
    fs::remove(retired_.extract(retired_.begin()).mapped());
  }
}

void Drafts::add(const Mosaic::Cells& cells, double label) const {
  add(mosaic_.parts_of(cells), label);
}

void Drafts::add(const Mosaic::Parts& parts, double label, const Step* within) const {
  const auto write_tile = [&](const Step& step, const Writer& writer) {
    mosaic_.write_tile(step, writer, parts);
    step.append(waiting_, Draft{label, mosaic_.tiles_[step.rank()]});
  };
  write_in_phases(mosaic_.group_, added_, mosaic_.folder_,
                  {[&](Index draft) { return mosaic_.writer(series(), draft); }, write_tile,
                   [](const Writer&) {}},
                  within);
}

void Drafts::publish(const Describe& describe, const Step* within) const {
  enum Phase { kCopy, kShow, kPhases };
  run_phases(mosaic_.group_, within, kPhases, [&](const Step& step, Index phase) {
    const std::vector<Draft> drafts = step.get(waiting_);
    const Index first_draft = step.get(added_) - std::ssize(drafts);
    const Index first_frame = step.get(mosaic_.written_);
    try {
      const bool describes = describe && step.rank() == 0 && !drafts.empty();
      const Progress first(mosaic_.frames(), first_frame, 0);
      if (describes) first.require_earlier_writes(phase != kCopy);
      if (describes && phase == kCopy) first.begin();
      for (Index at = 0; describe && at < std::ssize(drafts); ++at) {
        if (phase == kCopy) {
          show(drafts[at], first_draft + at, first_frame + at);
        } else if (describes) {
          const Writer to = mosaic_.writer(mosaic_.frames(), first_frame + at);
          to.progress().await_causes();
          mosaic_.publish(to, [&](Index frame, const std::string& zarray) {
            return describe(frame, drafts[at].label, zarray);
          });
          to.progress().end();
          to.progress().tidy();
        }
      }
      if (phase == kShow) retire(drafts, first_draft);
    } catch (const std::runtime_error& error) {
      give_up(step, cannot_write(mosaic_.folder_, error));
    }
    if (phase == kShow) step.set(waiting_, {});
    // As a collective, this also makes the boundary wait for everybody.
    const bool shown = phase == kShow && describe;
    step.max(mosaic_.written_, first_frame + (shown ? std::ssize(drafts) : 0));
  });
}

}  // namespace polder::zarr
