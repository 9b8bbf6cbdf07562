// Moves many words in one call, and checks each: bulky KIND WORDS [SUPERSTEPS]
#include "polder/polder.hpp"

namespace {

using polder::Index;
using Words = std::vector<std::uint64_t>;

// Like noise, so that no link can squeeze it.
std::uint64_t word_at(Index place) {
  const std::uint64_t mixed = static_cast<std::uint64_t>(place + 1) * 0x9e3779b97f4a7c15;
  return (mixed ^ (mixed >> 29)) * 0xbf58476d1ce4e5b9;
}

Words words_from(Index first, Index count) {
  Words words(count);
  for (Index at = 0; at < count; ++at) words[at] = word_at(first + at);
  return words;
}

void require(const polder::Scope& scope, bool is_right) {
  if (!is_right) scope.fail("a word is wrong");
}

}  // namespace

int main(int count, char** arguments) {
  polder::Job job;
  const std::string kind = arguments[1];
  const Index size = std::stoll(arguments[2]);
  const Index first = job.rank() * size;
  const auto list = job.list<std::uint64_t>("list");
  const auto mailbox = job.mailbox<std::uint64_t>("mailbox");
  const auto array = job.array<std::uint64_t>("array", {job.ranks() * size});

  for (auto& step : job.supersteps(count > 3 ? std::stoll(arguments[3]) : 1)) {
    if (kind == "gather") {
      step.all_gather(list, words_from(first, size));
      step.wait();
      require(step, step.get(list) == words_from(0, job.ranks() * size));
    } else if (kind == "broadcast") {
      step.broadcast(list, words_from(0, job.rank() == 1 ? size : 0), 1);
      step.wait();
      require(step, step.get(list) == words_from(0, size));
    } else if (kind == "messages") {
      step.send(mailbox, 0, words_from(first, size));
      step.wait();
      const auto messages = step.receive(mailbox);
      require(step, std::ssize(messages) == (job.rank() == 0 ? job.ranks() * size : 0));
      for (Index at = 0; const auto& one : messages) require(step, one.value == word_at(at++));
    } else if (kind == "lines") {
      for (Index line = 0; line < size; ++line) step.print(std::to_string(first + line));
    } else {
      // All read what rank 0 owns, shifted by a cell so that the owner must copy it.
      if (job.rank() == 0) step.put(array, polder::Box<1>{0, size}, words_from(0, size));
      step.wait();
      if (kind == "box") {
        require(step, step.get_box(array, {1, size}) == words_from(1, size - 1));
        continue;
      }
      std::vector<polder::Point<1>> points;
      for (Index at = 0; at < size; ++at) points.push_back({Index(word_at(at) % size)});
      const Words found = step.gather(array, points);
      for (Index at = 0; at < size; ++at) require(step, found[at] == word_at(points[at][0]));
    }
  }
}
