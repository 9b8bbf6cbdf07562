#include "agent/drill/evidence.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iomanip>

#include "model/codec.hpp"
#include "model/reserved_results.hpp"
#include "model/spaces.hpp"
#include "os/files/frame_file.hpp"

namespace polder {
namespace {

std::uint64_t chain_on(std::uint64_t sum, std::span<const std::byte> bytes) {
  const std::array words{sum, digest_of(bytes).front()};
  return digest_of(std::as_bytes(std::span(words))).front();
}

std::uint64_t digest_of_round(const from_worker::Send& send) {
  Tally tally = send.tally;
  tally.collectives.by_result.erase(kPushedCells);
  const Frame frame = encode(tally);
  std::uint64_t sum = chain_on(0, std::as_bytes(std::span(frame.header)));
  sum = chain_on(sum, to_bytes(frame.attachments));
  for (const Parcel& parcel : send.parcels) {
    sum = chain_on(sum + index(parcel.to), to_bytes(parcel.body));
  }
  return sum;
}

// Of the content alone: how it is split into segments depends on when saves were taken.
std::uint64_t digest_of_space(const Chain& chain) {
  std::set<std::uint64_t> pages;
  for (const Segment& segment : chain) {
    for (const PageRun& run : segment.runs) {
      for (std::uint64_t page = 0; page < run.count; ++page) pages.insert(run.first + page);
    }
  }
  std::uint64_t sum = 0;
  for (const std::uint64_t page : pages) {
    const std::span<const std::byte> bytes = find_page(chain, page);
    const auto is_zero = [](std::byte byte) { return byte == std::byte{}; };
    if (!std::ranges::all_of(bytes, is_zero)) sum = chain_on(sum + page, bytes);
  }
  return sum;
}

}  // namespace

std::vector<Evidence> read_evidence(const std::filesystem::path& folder) {
  std::vector<Evidence> all;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(folder)) {
    std::ifstream file(path);
    Evidence one;
    for (std::size_t rank = 0; file >> one.ordinal >> rank >> std::quoted(one.subject) >>
                               std::quoted(one.doing) >> one.digest;) {
      one.rank = static_cast<Rank>(rank);
      all.push_back(one);
    }
  }
  std::ranges::stable_sort(all, {},
                           [](const auto& one) { return std::pair(one.ordinal, one.rank); });
  return all;
}

EvidenceRecorder::EvidenceRecorder(const std::filesystem::path& file, Shape shape,
                                   std::uint64_t rollback_gap)
    : runs_(file.parent_path().parent_path()), shape_(std::move(shape)) {
  for (std::size_t pod = 0; rollback_gap > 0 && pod < shape_.pod_count(); ++pod) {
    std::uint64_t last_save = 0;
    std::ifstream(last_save_file(static_cast<Pod>(pod))) >> last_save;
    pickers_.emplace_back(rollback_gap, shape_.group_size(shape_.pod_level()), last_save);
  }
  file_.exceptions(std::ios::failbit | std::ios::badbit);
  file_.open(file, std::ios::app);
}

void EvidenceRecorder::note(const Evidence& one) {
  file_ << one.ordinal << ' ' << index(one.rank) << ' ' << std::quoted(one.subject) << ' '
        << std::quoted(one.doing) << ' ' << one.digest << std::endl;
}

// A run with saves leaves it for the run with rollbacks.
std::filesystem::path EvidenceRecorder::last_save_file(Pod pod) const {
  return runs_ / fmt::format("last-save-of-pod-{}", index(pod));
}

std::filesystem::path EvidenceRecorder::observed_file(Rank rank, std::size_t number) const {
  return runs_ / "observed" / fmt::format("rank-{}-value-{}", index(rank), number);
}

void EvidenceRecorder::amend(to_worker::Start& start) {
  if (!pickers_.empty())
    start.stands_still_at = pickers_[index(shape_.pod_of(start.rank))].last_save();
  start.keeps_observed = true;
  start.observed.clear();
  std::size_t& count = observed_[start.rank];
  for (count = 0; exists(observed_file(start.rank, count)); ++count) {
    start.observed.push_back(
        decode<from_worker::Observed>(read_frame_file(observed_file(start.rank, count))));
  }
}

// Footprints leave out states that may have padding.
std::optional<RollbackPicker::Kill> EvidenceRecorder::note_save(Rank rank,
                                                                const from_worker::Saved& saved) {
  const std::uint64_t ordinal = saved.position.ordinal();
  for (const auto& [space, chain] : saved.state) {
    if (kind_of(space) != SpaceKind::kState) continue;
    note({ordinal, rank, fmt::format("its state number {}", number_of(space) + 1),
          doing_[rank].claim, digest_of_space(chain)});
  }
  last_saves_[shape_.pod_of(rank)] = ordinal;
  if (pickers_.empty()) return std::nullopt;
  return pickers_[index(shape_.pod_of(rank))].note_save(ordinal, doing_[rank]);
}

std::optional<RollbackPicker::Kill> EvidenceRecorder::examine(Rank rank,
                                                              const FromWorker& message) {
  if (const auto* observed = std::get_if<from_worker::Observed>(&message)) {
    const std::filesystem::path path = observed_file(rank, observed_[rank]++);
    create_directories(path.parent_path());
    write_frame_file(path, "observed", encode(*observed));
  }
  if (const auto* saved = std::get_if<from_worker::Saved>(&message)) return note_save(rank, *saved);
  if (std::holds_alternative<from_worker::Done>(message) && pickers_.empty())
    std::ofstream(last_save_file(shape_.pod_of(rank))) << last_saves_[shape_.pod_of(rank)];
  if (const auto* footprint = std::get_if<from_worker::Footprint>(&message)) {
    for (std::size_t at = 0; at < footprint->names.size(); ++at) {
      note({footprint->ordinal, rank, "its " + footprint->names[at], doing_[rank].claim,
            footprint->digests.at(at)});
    }
  }
  const auto* send = std::get_if<from_worker::Send>(&message);
  if (send == nullptr) return std::nullopt;
  const std::uint64_t ordinal = send->position.ordinal();
  doing_[rank].loop_mark = send->loop_mark;
  doing_[rank].claim =
      fmt::format("in superstep {} of the job, when {}", index(send->position[kJobLevel].superstep),
                  send->tally.claim.doing);
  note({ordinal, rank, "what it wrote, sent or printed", doing_[rank].claim,
        digest_of_round(*send)});
  if (pickers_.empty()) return std::nullopt;
  return pickers_[index(shape_.pod_of(rank))].kills_at(ordinal, doing_[rank]);
}

}  // namespace polder
