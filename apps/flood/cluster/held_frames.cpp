#include "cluster/held_frames.hpp"

#include <fmt/format.h>

#include <cstring>
#include <map>

#include "cluster/swap.hpp"
#include "core/parallel.hpp"
#include "core/updates.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;
using polder::Step;

constexpr double kMostBytesOfAMachine = 1 << 30;  // before compression

// Comes before a piece's bytes.
struct Label {
  Index chunk;
  Window cells;
  std::size_t size;
};

using Piece = std::pair<Label, std::string_view>;

void append(std::vector<char>& bytes, const Piece& piece) {
  std::memcpy(&*bytes.insert(bytes.end(), sizeof(Label), 0), &piece.first, sizeof(Label));
  bytes.insert(bytes.end(), piece.second.begin(), piece.second.end());
}

std::vector<Piece> split(std::span<const char> bytes) {
  std::vector<Piece> pieces;
  for (Label label{}; !bytes.empty(); bytes = bytes.subspan(sizeof label + label.size)) {
    std::memcpy(&label, bytes.data(), sizeof label);
    pieces.push_back({label, {bytes.data() + sizeof label, label.size}});
  }
  return pieces;
}

}  // namespace

HeldFrames::HeldFrames(polder::Job& job, const Window& grid, const Window& chunk, FrameStore store)
    : job_(job),
      grid_(grid),
      chunk_(chunk),
      across_((grid.columns() + chunk.columns() - 1) / chunk.columns()),
      in_a_frame_((grid.rows() + chunk.rows() - 1) / chunk.rows() * across_),
      store_(std::move(store)),
      is_shared_(job.state<std::int32_t>("folder is shared")),
      standing_(job.state<Index>("standing frames")),
      times_(job.list<double>("times of held frames")),
      kept_(job.list<char>(kHeldFramesState)),
      waiting_(job.list<char>("waiting held frames")) {}

fs::path HeldFrames::probe() const {
  return store_.folder.parent_path() /
         fmt::format(".polder-partial-probe-{:x}", job_.untyped().job_id());
}

void HeldFrames::offer_folder(const Step& step) const {
  std::error_code the_results_will_say;
  if (step.rank() == kEditor) fs::create_directories(probe(), the_results_will_say);
  step.min(is_shared_, 1);  // so that nobody looks before the editor is done
}

bool HeldFrames::are_needed(double frames) const {
  std::error_code error;
  for (const Step& step : job_.once()) {
    // A host on NFS may remember that the folder was missing, until it tries to make it.
    fs::create_directories(probe().parent_path(), error);
    step.min(is_shared_, step.observe([&] { return fs::exists(probe(), error); }) ? 1 : 0);
  }
  const bool is_shared = job_.get(is_shared_) != 0;
  const double bytes = frames * static_cast<double>(grid_.size() * sizeof(float)) /
                       static_cast<double>(job_.untyped().first_seat_starts().size());
  for (const Step& step : job_.pod().once()) {
    if (step.rank() != kEditor) continue;
    fs::remove(probe(), error);
    if (is_shared) continue;
    const std::string cause = "the machines do not share " + probe().parent_path().string();
    if (bytes > kMostBytesOfAMachine) {
      step.refuse(fmt::format(
          "{}, so each would hold up to {:.1f} GiB of frames in memory, and the limit is 1. Put "
          "--out on a shared file system, or raise frame_every",
          cause, bytes / (1 << 30)));
    }
    tell({cause + ", so the frames appear only with the final results"});
  }
  return !is_shared;
}

Window HeldFrames::chunk_at(Index number) const {
  return chunk_.shifted(number % in_a_frame_ / across_ * chunk_.rows(),
                        number % across_ * chunk_.columns());
}

void HeldFrames::add(const Step& step, double time, const Window& cells, const Fill& fill) const {
  const Index first = std::ssize(step.get(times_)) * in_a_frame_;
  std::vector<Label> labels;
  for (Index chunk = first; chunk < first + in_a_frame_; ++chunk) {
    if (const Window part = chunk_at(chunk) & cells; !part.empty())
      labels.push_back({chunk, part, 0});
  }
  std::vector<std::string> packed(labels.size());
  in_parallel(labels.size(), [&](std::size_t at) {
    std::vector<float> values(labels[at].cells.size());
    fill({values.data(), labels[at].cells});
    labels[at].size = (packed[at] = store_.pack(values)).size();
  });
  std::vector<char> bytes;
  for (std::size_t at = 0; at < labels.size(); ++at) append(bytes, {labels[at], packed[at]});
  step.append(waiting_, bytes);
  step.append(times_, time);
}

void HeldFrames::settle(const Step& step, bool stands) const {
  std::vector<double> times = step.get(times_);
  if (stands) {
    step.append(kept_, step.get(waiting_));
  } else {
    times.resize(step.get(standing_));
  }
  step.set(standing_, std::ssize(times));
  step.set(times_, times);
  step.set(waiting_, {});
}

Index HeldFrames::chunk_count(const polder::Scope& scope) const {
  return scope.get(standing_) * in_a_frame_;
}

std::vector<char> HeldFrames::pieces(const Step& step, Index first, Index end) const {
  const std::vector<char> all = step.get(kept_);
  std::vector<char> bytes;
  for (const Piece& piece : split(all)) {
    if (piece.first.chunk >= first && piece.first.chunk < end) append(bytes, piece);
  }
  return bytes;
}

void HeldFrames::write_chunks(const Draft& draft, std::span<const char> pieces) const {
  std::map<Index, std::vector<Piece>> by_chunk;
  for (const Piece& piece : split(pieces)) by_chunk[piece.first.chunk].push_back(piece);
  const std::vector chunks(by_chunk.begin(), by_chunk.end());
  in_parallel(chunks.size(), [&](std::size_t at) {
    const Index number = chunks[at].first;
    std::vector<float> values(chunk_.size());
    const Plane<float> whole{values.data(), chunk_at(number)};
    for (const auto& [label, bytes] : chunks[at].second) {
      std::vector<float> part(label.cells.size());
      store_.unpack(bytes, part);
      copy_overlap(Plane<float>{part.data(), label.cells}, whole);
    }
    draft.write_in_frames(fmt::format("{}/{}.{}.{}", kFrameLayer, number / in_a_frame_,
                                      number % in_a_frame_ / across_, number % across_),
                          store_.pack(values));
  });
}

// As a Mosaic describes its array.
void HeldFrames::describe(const Draft& draft, std::span<const double> times) const {
  std::map<std::string, std::string> files;
  for (Index frame = 0; frame < std::ssize(times); ++frame) {
    const std::string zarray = fmt::format(
        R"({{"zarr_format": 2, "shape": [{}, {}, {}], "chunks": [1, {}, {}], "dtype": "<f4",
             "order": "C", "filters": null,
             "compressor": {{"id": "blosc", "cname": "lz4", "clevel": 5, "shuffle": 1}}}})",
        frame + 1, grid_.rows(), grid_.columns(), chunk_.rows(), chunk_.columns());
    for (auto& [name, bytes] : store_.describe(frame, times[frame], zarray))
      files[name] = std::move(bytes);
  }
  for (const auto& [name, bytes] : files) draft.write_in_frames(name, bytes);
}

}  // namespace flood
