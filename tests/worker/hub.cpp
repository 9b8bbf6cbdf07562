#include "hub.hpp"

#include <gtest/gtest.h>

#include <sstream>
#include <thread>

#include "model/codec.hpp"
#include "model/operations.hpp"
#include "model/reserved_results.hpp"
#include "model/spaces.hpp"
#include "worker/saves/chain_builder.hpp"

namespace polder::testing {
namespace {

struct Killed {};

class HeapPort : public Port {
 public:
  std::shared_ptr<Buffer> allocate(std::size_t size) override { return heap().allocate(size); }
};

// Everything that must be the same in a replay. A publication's segments may differ, and so may
// whether it is withheld, and which cells are pushed.
auto essence(from_worker::Send send, const from_worker::Send& other) {
  send.tally.collectives.by_result.erase(kPushedCells);
  std::map<std::pair<SpaceId, std::uint64_t>, Digest> pages;
  for (const auto& [space, version] : std::exchange(send.publication, {})) {
    if (other.withheld_bytes > 0 && may_be_withheld(space)) continue;
    std::set<std::uint64_t> used;
    for (const Segment& segment : version.chain) {
      for (const PageRef& page : pages_of(segment)) used.insert(page.number);
    }
    for (const Patch& patch : version.patches) {
      const std::vector<std::byte> words = to_bytes(patch.words);
      for (std::size_t at = 0; at < words.size(); at += sizeof(Word)) {
        used.insert(load_unaligned<Word>(&words[at]).number * kWordBytes / kPageBytes);
      }
    }
    for (const std::uint64_t number : used) {
      std::array<std::byte, kPageBytes> page;
      read_version(version, number * kPageBytes, page);
      pages[{space, number}] = digest_of(page);
    }
  }
  const Digest zeros = digest_of(std::array<std::byte, kPageBytes>{});
  std::erase_if(pages, [&](const auto& page) { return page.second == zeros; });
  send.withheld_bytes = 0;
  const Frame frame = encode(send);
  return std::tuple(frame.header, to_bytes(frame.attachments), pages);
}

}  // namespace

class Hub::Line : public HeapPort {
 public:
  Line(Hub& hub, Rank rank) : hub_(hub), rank_(rank) {}

  void send(FromWorker message) override {
    const std::scoped_lock lock(hub_.mutex_);
    hub_.take(rank_, std::move(message));
    hub_.changed_.notify_all();
  }

  ToWorker receive() override {
    std::unique_lock lock(hub_.mutex_);
    auto& inbox = hub_.workers[index(rank_)].inbox;
    const auto ready = [&] { return !inbox.empty() || !hub_.failure_.empty(); };
    if (!hub_.changed_.wait_for(lock, std::chrono::minutes(2), ready)) hub_.fail("the job hangs");
    if (inbox.empty()) throw Killed{};
    ToWorker message = std::move(inbox.front());
    inbox.pop_front();
    return message;
  }

 private:
  Hub& hub_;
  Rank rank_;
};

class Hub::ReplayLine : public HeapPort {
 public:
  ReplayLine(Hub& hub, Rank rank, const from_worker::Saved& save)
      : hub_(hub), past_(hub.workers[index(rank)]) {
    inbox_.push_back(
        to_worker::Start{.shape = hub.shape,
                         .rank = rank,
                         .state = save.state,
                         .seat_starts = hub.seat_starts,
                         .first_seat_starts = hub.first_seat_starts.value_or(hub.seat_starts),
                         .footprints = past_.footprints,
                         .keeps_observed = true,
                         .observed = past_.observed});
    for (const Level level : hub.shape.levels()) {
      const Progress& at = save.position[level];
      if (at.sent != at.passed) inbox_.push_back(past_.delivered.at({level, at.sent}));
    }
  }

  void send(FromWorker message) override {
    if (const auto* send = std::get_if<from_worker::Send>(&message)) {
      const std::pair key(send->level, send->position[send->level].sent);
      if (!past_.sent.contains(key) ||
          essence(past_.sent.at(key), *send) != essence(*send, past_.sent.at(key))) {
        failure = "the replay differs in " + send->tally.claim.doing;
        throw Killed{};
      }
      inbox_.push_back(past_.delivered.at(key));
    } else if (const auto* read = std::get_if<from_worker::Read>(&message)) {
      inbox_.push_back(hub_.answer(*read));
    } else if (const auto* fail = std::get_if<from_worker::Fail>(&message)) {
      failure = fail->message;
    }
  }

  ToWorker receive() override {
    ToWorker message = std::move(inbox_.at(0));
    inbox_.pop_front();
    return message;
  }

  std::string failure;

 private:
  Hub& hub_;
  const Worker& past_;
  std::deque<ToWorker> inbox_;
};

Hub::Hub(std::string_view text) : shape(Shape::parse(text)), workers(shape.rank_count()) {
  for (const Level level : shape.levels()) save_every[level] = 1;
  for (const Rank rank : shape.group(kJobLevel, {})) seat_starts.push_back(rank);
}

std::string Hub::run(const Program& program) {
  const auto ranks = shape.group(kJobLevel, {});
  for (const Rank rank : ranks) {
    auto& inbox = workers[index(rank)].inbox;
    inbox.push_back(to_worker::Start{.shape = shape,
                                     .rank = rank,
                                     .save_every = save_every,
                                     .seat_starts = seat_starts,
                                     .first_seat_starts = first_seat_starts.value_or(seat_starts),
                                     .keeps_observed = true,
                                     .circumstances = circumstances,
                                     .wants_addenda = wants_addenda});
    std::get<to_worker::Start>(inbox.back()).edition = edition;
    if (!origins.empty()) std::get<to_worker::Start>(inbox.back()).state = origins[index(rank)];
    inbox.insert(inbox.end(), orders.begin(), orders.end());
  }
  std::vector<std::jthread> threads;
  for (const Rank rank : ranks) {
    threads.emplace_back([&, rank] {
      Line line(*this, rank);
      try {
        polder::run(line, program);
      } catch (const Killed&) {
        // Another worker has failed.
      }
    });
  }
  threads.clear();
  return failure_;
}

void Hub::resume_from(const Hub& other, std::size_t number) {
  first_seat_starts = other.first_seat_starts.value_or(other.seat_starts);
  for (std::size_t rank = 0; rank < workers.size(); ++rank) {
    std::size_t passed = 0;
    for (const from_worker::Saved& save : other.workers[rank].saves) {
      if (save.point.level != kJobLevel || passed++ != number) continue;
      origins.push_back(save.state);
      for (const Level level : shape.levels()) {
        const std::pair key(level, save.position[level].passed);
        workers[rank].sent[key] = other.workers[rank].sent.at(key);
      }
    }
  }
}

std::string Hub::replay(Rank rank, const from_worker::Saved& save, const Program& program) {
  ReplayLine line(*this, rank, save);
  try {
    polder::run(line, program);
  } catch (const Killed&) {
    // The line has noted why.
  }
  return line.failure;
}

void Hub::fail(const std::string& message) {
  if (failure_.empty()) failure_ = message;
}

void Hub::take(Rank rank, FromWorker message) {
  Worker& worker = workers[index(rank)];
  if (auto* send = std::get_if<from_worker::Send>(&message)) {
    const Level level = send->level;
    const Round round = send->position[level].sent;
    worker.sent[{level, round}] = std::move(*send);
    for (const Rank member : shape.group(level, rank)) try_delivery(member, level, round);
    answer_readers();
  } else if (const auto* read = std::get_if<from_worker::Read>(&message)) {
    ++worker.reads;
    worker.reading = *read;
    worker.first_ticket = next_ticket_;
    for (const Lookup& lookup : read->lookups) {
      to_worker::Demand demand{lookup.round, lookup.space, next_ticket_++, lookup.spans};
      if (!may_be_withheld(lookup.space)) demand.ticket = 0;
      const bool is_from_owner = demand.ticket != 0 || lookup.level == shape.pod_level();
      if (is_from_owner && find(lookup) == nullptr)
        workers[index(lookup.owner)].inbox.push_back(std::move(demand));
    }
    answer_readers();
  } else if (auto* reveal = std::get_if<from_worker::Reveal>(&message)) {
    for (Worker& reader : workers) {
      const std::uint64_t lookup = reveal->ticket - reader.first_ticket;
      if (reader.reading && lookup < reader.reading->lookups.size())
        reader.cells[lookup] = reveal->cells;
    }
    worker.revealed[reveal->round].merge(reveal->versions);
    answer_readers();
  } else if (auto* saved = std::get_if<from_worker::Saved>(&message)) {
    worker.saves.push_back(std::move(*saved));
  } else if (auto* addendum = std::get_if<from_worker::Addendum>(&message)) {
    worker.saves.back().state.merge(addendum->spaces);
  } else if (auto* footprint = std::get_if<from_worker::Footprint>(&message)) {
    worker.footprints.push_back(std::move(*footprint));
  } else if (std::holds_alternative<from_worker::AwaitCauses>(message)) {
    worker.inbox.emplace_back(to_worker::CausesSynced{});
  } else if (auto* observed = std::get_if<from_worker::Observed>(&message)) {
    worker.observed.push_back(std::move(*observed));
  } else if (const auto* hint = std::get_if<from_worker::Hint>(&message)) {
    worker.hints.push_back(hint->text);
  } else if (const auto* failure = std::get_if<from_worker::Fail>(&message)) {
    fail(failure->message);
  }
}

void Hub::try_delivery(Rank rank, Level level, Round round) {
  const std::pair key(level, round);
  Worker& worker = workers[index(rank)];
  if (!worker.sent.contains(key) || worker.delivered.contains(key)) return;
  const from_worker::Send& own = worker.sent.at(key);

  to_worker::Deliver delivery{level, round};
  Tally total{own.tally.claim};
  bool complete = true;
  for (const Rank member : shape.group(level, rank)) {
    const bool awaited = !own.sources || std::ranges::count(*own.sources, member) > 0;
    const auto found = workers[index(member)].sent.find(key);
    if (found == workers[index(member)].sent.end()) {
      complete = complete && !awaited;
      continue;
    }
    const from_worker::Send& send = found->second;
    if (const auto message = mismatch(own.tally.claim, send.tally.claim)) return fail(*message);
    EXPECT_EQ(own.sources.has_value(), send.sources.has_value());
    const auto parcel = std::ranges::find(send.parcels, rank, &Parcel::to);
    if (own.sources) {
      EXPECT_EQ(parcel != send.parcels.end(), awaited);
    }
    if (parcel != send.parcels.end()) delivery.parcels.push_back(*parcel);
    merge(total, send.tally);
  }
  if (!complete) return;
  for (const Printout& printout : std::exchange(total.lines, {})) {
    std::istringstream text(printout.rank == rank ? text_of({printout}) : "");
    for (std::string line; std::getline(text, line);) lines.push_back(line);
  }
  if (!own.sources) delivery.total = std::move(total);
  worker.delivered[key] = delivery;
  worker.inbox.push_back(std::move(delivery));
}

const Version* Hub::find(const Lookup& lookup) const {
  const Worker& owner = workers[index(lookup.owner)];
  if (!owner.sent.contains({lookup.level, lookup.round})) return nullptr;  // it is behind
  const Versions& sent = owner.sent.at({lookup.level, lookup.round}).publication;
  if (sent.contains(lookup.space)) return &sent.at(lookup.space);
  EXPECT_TRUE(lookup.level == shape.pod_level() || may_be_withheld(lookup.space));
  const auto revealed = owner.revealed.find(lookup.round);
  if (revealed == owner.revealed.end() || !revealed->second.contains(lookup.space)) return nullptr;
  return &revealed->second.at(lookup.space);
}

// A replay may read what the first run did not. Its pod-mates would then reveal that, but here they
// are not replayed with it. A stencil's legs change no array, so they go by the save that follows.
Version Hub::saved(const Lookup& lookup) const {
  const auto& saves = workers[index(lookup.owner)].saves;
  const auto save = std::ranges::find_if(saves, [&](const from_worker::Saved& one) {
    return one.position[lookup.level].passed >= lookup.round;
  });
  return {saves.at(save - saves.begin()).state.at(lookup.space)};
}

void Hub::answer_readers() {
  for (Worker& worker : workers) {
    if (!worker.reading) continue;
    const std::vector<Lookup>& lookups = worker.reading->lookups;
    for (std::size_t at = 0; at < lookups.size(); ++at) {
      if (const Version* const version = find(lookups[at]))
        worker.cells[at] = read_spans(*version, lookups[at].spans, heap());
    }
    if (worker.cells.size() < lookups.size()) continue;
    to_worker::Found found;
    for (auto& [lookup, cells] : std::exchange(worker.cells, {})) found.add(std::move(cells));
    worker.inbox.push_back(std::move(found));
    worker.reading.reset();
  }
}

to_worker::Found Hub::answer(const from_worker::Read& read) {
  to_worker::Found found;
  for (const Lookup& lookup : read.lookups) {
    const Version* version = find(lookup);
    found.add(read_spans(version ? *version : saved(lookup), lookup.spans, heap()));
  }
  return found;
}

std::unique_ptr<Hub> run_and_replay(std::string_view shape, const Program& program) {
  SCOPED_TRACE(shape);
  auto hub = std::make_unique<Hub>(shape);
  EXPECT_EQ(hub->run(program), "");
  for (const Rank rank : hub->shape.group(kJobLevel, {})) {
    for (const auto& save : hub->workers[index(rank)].saves) {
      if (::testing::Test::HasFailure()) return hub;
      EXPECT_EQ(hub->replay(rank, save, program), "")
          << "rank " << index(rank) << " from superstep " << index(save.point.superstep)
          << " of level " << index(save.point.level);
    }
  }
  return hub;
}

}  // namespace polder::testing
