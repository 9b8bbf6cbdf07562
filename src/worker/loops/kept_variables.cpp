#include "worker/loops/kept_variables.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "model/environment.hpp"
#include "polder/variables.hpp"
#include "worker/loops/kept_values.hpp"

namespace polder::worker {
namespace {

constexpr std::size_t kChanges = 2;  // in a source, in place of a Moment
constexpr std::size_t kMostPieces = 10'000;

// A machine takes up to five times its workers' state. Schedulers tell of their limit in
// RLIMIT_RSS.
bool can_memory_hold(std::uint64_t state_bytes) {
  rlimit limit{RLIM_INFINITY};
  ::getrlimit(RLIMIT_RSS, &limit);
  return 5 * state_bytes <=
         std::min<std::uint64_t>(limit.rlim_cur, ::sysconf(_SC_PHYS_PAGES) * ::getpagesize());
}

[[noreturn]] void refuse_save() {
  throw UsageError(
      "the save does not have the variables that the program names in keep() here. It must keep "
      "the same ones in the same order as the program that saved");
}

[[noreturn]] void refuse_former_pieces() {
  throw UsageError(
      "an earlier release took this save, and has missed it if a loop swapped a kept allocatable "
      "of "
      "a derived type or of texts, or filled one that was empty at polder_keep. If no loop does "
      "that, resume with --accept-incomplete-save. Otherwise start the job anew");
}

}  // namespace

// A struct has the address of its first member, and covers it.
void KeptVariables::add(core::Variable variable, std::optional<std::size_t> former_bytes) {
  const void* const address = variable.address;
  Kept added{std::move(variable), {}, depth(), Lifetime(address)};
  added.former_bytes = former_bytes;
  if (const auto known = find_last(address); known != kept_.end()) {
    if (known->variable.unit_bytes > added.variable.unit_bytes) {
      added.variable = known->variable;
      added.lifetime = known->lifetime;
      added.former_bytes = known->former_bytes;
    }
    known->is_hidden = true;
    if (known->depth == added.depth) {
      added.calls += known->calls;
      kept_.erase(known);
    }
  }
  kept_.push_back(std::move(added));
  checked_.clear();
}

KeptVariables::Place KeptVariables::find_last(const void* address) {
  const auto found = std::ranges::find(kept_ | std::views::reverse, address,
                                       [](const Kept& one) { return one.variable.address; });
  return address == nullptr || found == kept_.rend() ? kept_.end() : std::prev(found.base());
}

void KeptVariables::erase(Place one) {
  const void* const address = one->variable.address;
  kept_.erase(one);
  if (const auto outer = find_last(address); outer != kept_.end()) outer->is_hidden = false;
}

void KeptVariables::remove(const void* address) {
  if (const auto known = find_last(address); known != kept_.end() && --known->calls == 0)
    erase(known);
}

void KeptVariables::remove_wholly(const void* address) {
  while (find_last(address) != kept_.end()) erase(find_last(address));
}

std::shared_ptr<void>& KeptVariables::add_piece(Piece piece) {
  cut_out(piece, depth());
  if (!kept_.empty() && kept_.back().depth == depth()) {
    if (Piece& last = kept_.back().piece; std::to_address(last.end()) == piece.data()) {
      last = {last.data(), last.size() + piece.size()};
      return kept_.back().companion;
    }
  }
  if (kept_.size() >= kMostPieces) {
    throw UsageError(
        "polder_keep needs a contiguous variable, if it has thousands of elements. Keep the whole "
        "array in place of a section or a component");
  }
  kept_.push_back({{}, piece, depth(), Lifetime(piece.data())});
  checked_.clear();
  return kept_.back().companion;
}

void KeptVariables::remove_pieces_of(const void* companion) {
  std::erase_if(kept_, [&](const Kept& one) { return one.companion.get() == companion; });
}

void KeptVariables::cut_out(Piece gone, std::size_t least_depth) {
  for (std::size_t at = kept_.size(); at-- > 0 && kept_[at].depth >= least_depth;) {
    const Piece whole = kept_[at].piece;
    std::byte* const end = std::to_address(whole.end());
    std::byte* const from = std::max(whole.data(), gone.data());
    std::byte* const to = std::min(end, std::to_address(gone.end()));
    if (from >= to) continue;
    const auto one = kept_.begin() + static_cast<std::ptrdiff_t>(at);
    one->piece = to < end ? Piece(to, end) : Piece(whole.data(), from);
    if (one->piece.empty()) {
      kept_.erase(one);
    } else if (to < end && whole.data() < from) {
      kept_.insert(one, {{}, {whole.data(), from}, one->depth, one->lifetime, one->companion});
    }
  }
}

void KeptVariables::end_superstep() {
  while (!kept_.empty() && kept_.back().depth >= depth()) erase(std::prev(kept_.end()));
  if (depth() >= ended_loops_.size()) return;
  ended_loops_[depth()].last_record.clear();
  ended_loops_[depth()].budget = {};
}

void KeptVariables::refuse_dead_ones(const void* site, std::uint32_t line) {
  if (kept_.empty() || !checked_.insert({site, line, __builtin_frame_address(0)}).second) return;
  const auto is_dead = [&](const Kept& one) {
    return one.lifetime.has_ended() ||
           (one.depth == depth() && one.lifetime.has_got_addresses(one.place()));
  };
  if (std::ranges::none_of(kept_, is_dead)) return;
  throw UsageError(
      "a variable was named in keep() by a function that has returned, or has come to hold "
      "pointers. In such a function, use "
      "`const polder::Keeping keeping(job, variable);`, or in C and Fortran call polder_release()");
}

Bytes KeptVariables::Kept::place() const {
  return !piece.empty() || variable.can_grow ? piece : variable.read();
}

void KeptVariables::note_loop_end() {
  for (Kept& one : kept_) {
    if (one.depth == depth()) one.lifetime.note_value(one.place());
  }
}

std::uint64_t KeptVariables::source_of(std::size_t number) const {
  return source_of_value(ValueKind::kVariables, number, loops_.loops_opened());
}

KeptVariables::EndedLoops& KeptVariables::ended_loops() {
  if (depth() >= ended_loops_.size()) ended_loops_.resize(depth() + 1);
  return ended_loops_[depth()];
}

std::size_t KeptVariables::bytes_of_pieces(Place first) {
  std::size_t bytes = 0;
  for (; first != kept_.end() && !first->piece.empty(); ++first) bytes += first->piece.size();
  return bytes;
}

// Pieces in a row make one value, as only the compiler decides which of them touch.
void KeptVariables::read_all() {
  record_.clear();
  for (auto one = kept_.begin(); one != kept_.end(); ++one) {
    if (one->is_hidden) continue;
    const Bytes value = one->piece.empty() ? one->variable.read() : one->piece;
    if (one->piece.empty()) {
      begin_kept_value(record_, one->variable.unit_bytes, value.size());
    } else if (one == kept_.begin() || std::prev(one)->piece.empty()) {
      begin_kept_value(record_, bytes_of_pieces(one), bytes_of_pieces(one));
    }
    record_ += chars_in(value);
  }
}

void KeptVariables::record(Moment moment) {
  if (kept_.empty()) return;
  read_all();
  Journal& journal = loops_.journal();
  if (moment == Moment::kStart) return journal.record(source_of(index(moment)), bytes_in(record_));
  note_loop_end();
  auto& [last_record, budget] = ended_loops();
  if (last_record.empty()) {
    journal.record(source_of(index(moment)), bytes_in(record_));
  } else {
    const std::string changes = changes_between(bytes_in(last_record), bytes_in(record_));
    journal.record(source_of(kChanges), bytes_in(changes));
    budget.add(changes.size());
  }
  last_record.swap(record_);
  if (!budget.is_overdrawn() || can_memory_hold(budget.bytes())) return;
  throw UsageError(
      "so many loops have changed the variables named in keep(), with no superstep ending around "
      "them, that saves cannot hold their values after each. Call these loops from the supersteps "
      "of an outer loop, or put large data in an array");
}

void KeptVariables::replay(Moment moment) {
  const std::optional<Bytes> whole = loops_.replay_if_next(source_of(index(moment)));
  if (moment == Moment::kStart) return write_all(whole.value_or(Bytes{}));
  auto& [last_record, budget] = ended_loops();
  if (whole) {
    last_record = chars_in(*whole);
  } else if (const std::optional<Bytes> changes = loops_.replay_if_next(source_of(kChanges))) {
    last_record = with_changes(bytes_in(last_record), *changes);
    budget.add(changes->size());
  } else {
    return write_all({});
  }
  write_all(bytes_in(last_record));
  note_loop_end();
}

void KeptVariables::write_all(Bytes record) {
  std::vector<const Kept*> targets;
  for (const Kept& one : kept_) {
    if (!one.is_hidden) targets.push_back(&one);
  }
  if (write_if_fitting(record, targets)) return;
  if (write_if_fitting(record, targets, true)) return;
  // 0.4.0 knew a Fortran allocatable by its cells, and so had only the last keep of those.
  std::vector<const Kept*> of_0_4;
  std::set<const std::byte*> cells;
  for (const Kept* one : targets | std::views::reverse) {
    const Bytes value = one->piece.empty() ? one->variable.read() : one->piece;
    if (value.empty() || cells.insert(value.data()).second) of_0_4.push_back(one);
  }
  std::ranges::reverse(of_0_4);
  if (!write_if_fitting(record, of_0_4) && !write_if_fitting(record, of_0_4, true)) refuse_save();
}

// 0.4.0 saved a value for each variable among pieces in a row.
bool KeptVariables::write_if_fitting(Bytes record, const std::vector<const Kept*>& targets,
                                     bool has_former_pieces) {
  std::vector<std::pair<const core::Variable*, Bytes>> values;
  std::string of_pieces;
  std::size_t wanted = 0;
  const auto is_former = [&](const Kept* one) { return has_former_pieces && one->former_bytes; };
  const auto bytes_among_pieces = [&](const Kept* one) {
    return is_former(one) ? one->former_bytes.value_or(0) : one->piece.size();
  };
  for (const Kept* one : targets) {
    wanted += bytes_among_pieces(one);
    while (of_pieces.size() < wanted && !record.empty())
      of_pieces += chars_in(take_kept_value(record).bytes);
    if (!one->piece.empty() || is_former(one)) continue;
    if (of_pieces.size() != wanted || record.empty()) return false;
    const core::Variable& variable = one->variable;
    const auto [unit_bytes, value] = take_kept_value(record);
    if (unit_bytes != variable.unit_bytes || (value.size() != unit_bytes && !variable.can_grow))
      return false;
    values.emplace_back(&variable, value);
  }
  if (of_pieces.size() != wanted || !record.empty()) return false;
  if (std::ranges::any_of(targets, is_former) && !is_set(kAcceptOldSaveVariable))
    refuse_former_pieces();
  // Pieces first: one may be the cells of an allocatable, which a loop has swapped for others.
  Bytes rest = bytes_in(of_pieces);
  for (const Kept* one : targets) {
    const Bytes value = rest.first(bytes_among_pieces(one));
    if (is_former(one)) {
      values.emplace_back(&one->variable, value);
    } else {
      std::ranges::copy(value, one->piece.begin());
    }
    rest = rest.subspan(value.size());
  }
  for (const auto& [variable, value] : values) variable->write(value);
  return true;
}

}  // namespace polder::worker
