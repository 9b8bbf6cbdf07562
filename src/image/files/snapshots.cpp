#include "image/files/snapshots.hpp"

#include <fmt/core.h>

#include <filesystem>
#include <thread>

namespace polder::image {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollPeriod = 10ms;
// A rank may now be on a host that does not see the folder.
constexpr auto kPatience = 60s;

}  // namespace

void SnapshotWatch::prepare_save() {
  for (const auto& [identity, book] : books_.reachable()) {
    State& state = saved_[identity];
    const std::uint64_t turn = book->last_turn();
    if (std::exchange(state.turn, turn) == turn) continue;
    state.ranks.clear();
    for (const std::string& file : book->files_of_ranks())
      state.ranks.push_back(std::stoi(std::filesystem::path(file).stem()));
  }
}

void SnapshotWatch::restore(const std::function<void()>& mend) {
  const Author& author = books_.author();
  const std::string behind = fmt::format("{:016x}.behind", author.run);
  const auto mended = [&](int rank) { return fmt::format("{:016x}-{}.mended", author.run, rank); };
  NotebookSet books = saved_.empty() ? NotebookSet() : books_.reachable();
  // Mending takes turns, so the first rank leaves a mark for the others.
  std::erase_if(books, [&](const auto& book) {
    return book.second->last_turn() >= saved_[book.first].turn &&
           !stat_unseen(book.second->file(behind));
  });
  for (const auto& [identity, book] : books) create_unseen(book->file(behind));
  mend();
  for (const auto& [identity, book] : books) create_unseen(book->file(mended(author.rank)));
  auto waited = 0ms;
  for (const auto& [identity, book] : books) {
    for (const int rank : saved_[identity].ranks) {
      for (; !open_unseen(book->file(mended(rank))) && waited < kPatience; waited += kPollPeriod)
        std::this_thread::sleep_for(kPollPeriod);
    }
  }
}

}  // namespace polder::image
