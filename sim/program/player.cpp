#include "program/player.hpp"

#include <fmt/core.h>

#include "program/array_player.hpp"
#include "program/sightings.hpp"

namespace polder::sim {
namespace {

class Player {
 public:
  Player(Job& job, const Script& script, const std::function<Bits()>& look,
         const std::function<void()>& pace)
      : job_(job), script_(script), pace_(pace), sightings_(job, script, look) {
    for (const ArrayPlan& plan : script.arrays) {
      arrays_.push_back(ArrayPlayer::declare(job, fmt::format("a{}", arrays_.size()), plan));
    }
    for (const TransferPlan& plan : script.transfers) {
      arrays_[plan.from.array]->transfer_to(job, *arrays_[plan.to.array], plan);
    }
    for (const auto& array : arrays_) {
      if (!script.features.store.empty())
        outputs_.push_back(array->output(job, script.features.store));
    }
    for (const Source source : script.states) states_.push_back(declare(source));
    if (script.mailbox != Access::kClosed) mailbox_ = job.mailbox<Bits>("mail", script.mailbox);
    for (std::size_t array = 0; script.features.fetches && array < arrays_.size(); ++array) {
      arrays_[array]->declare_lists(job, script.arrays[array]);
    }
  }

  // `step` is null outside all loops.
  void play(const Block& block, const Step* step) {
    for (const Op& op : block) std::visit([&](const auto& known) { play(known, step); }, op);
  }

 private:
  using AnyState = std::variant<State<double>, State<std::int64_t>, List<Bits>, List<double>>;

  AnyState declare(Source source) {
    const std::string name = fmt::format("s{}", states_.size());
    if (source == Source::kSumEach) return job_.list<double>(name);
    if (source == Source::kSum || source == Source::kSumBefore) return job_.state<double>(name);
    if (source >= Source::kGather) return job_.list<Bits>(name);
    return job_.state<std::int64_t>(name);
  }

  const Scope& scope(const Step* step) const {
    return step ? static_cast<const Scope&>(*step) : job_;
  }

  void expect(std::string_view what, std::size_t which, std::vector<Bits> seen,
              const std::vector<Bits>& expected, const Step* step) const {
    seen = sightings_.note(std::move(seen), expected, step);
    if (seen == expected) return;
    const auto [got, wanted] = std::ranges::mismatch(seen, expected);
    const auto show = [](auto at, auto end) {
      return at == end ? "nothing" : fmt::format("{:#x}", *at);
    };
    job_.fail(fmt::format("wrong read: {} {} gave {} and not {} as value {} of {}", what, which,
                          show(got, seen.end()), show(wanted, expected.end()), got - seen.begin(),
                          expected.size()));
  }

  void play(const op::Get& get, const Step* step) {
    expect("a get of array", get.array, arrays_[get.array]->get(scope(step), get.cells),
           get.expected, step);
  }

  void play(const op::Look& look, const Step* step) {
    expect("a read view of array", look.array, arrays_[look.array]->look(*step, look.cells),
           look.expected, step);
  }

  void play(const op::Fetch& fetch, const Step* step) {
    arrays_[fetch.array]->fetch(*step, fetch.cells);
  }

  void play(const op::ReadList& read, const Step* step) {
    expect(read.of_ghosts ? "the ghosts of array" : "a fetch from array", read.array,
           arrays_[read.array]->read_list(scope(step), read.of_ghosts), read.expected, step);
  }

  void play(op::Paint paint, const Step* step) {
    paint.values = sightings_.in_place_of_tokens(std::move(paint.values));
    expect("a writable view of array", paint.array, arrays_[paint.array]->paint(*step, paint),
           paint.expected, step);
  }

  void play(op::Write write, const Step* step) {
    write.values = sightings_.in_place_of_tokens(std::move(write.values));
    arrays_[write.array]->write(*step, write);
  }

  void play(op::Give gift, const Step* step) {
    gift.values = sightings_.in_place_of_tokens(std::move(gift.values));
    const AnyState& state = states_[gift.state];
    const auto each = [&](auto give) { std::ranges::for_each(gift.values, give); };
    switch (script_.states[gift.state]) {
      case Source::kSum:
        return each([&](Bits bits) { step->sum(std::get<0>(state), from_bits<double>(bits)); });
      case Source::kMin:
        return each([&](Bits bits) { step->min(std::get<1>(state), bits); });
      case Source::kMax:
        return each([&](Bits bits) { step->max(std::get<1>(state), bits); });
      case Source::kSumBefore:
        return each(
            [&](Bits bits) { step->sum_before(std::get<0>(state), from_bits<double>(bits)); });
      case Source::kArgMax:
        for (std::size_t i = 0; i < gift.values.size(); i += 2) {
          step->arg_max(std::get<1>(state), gift.values[i], from_bits<Index>(gift.values[i + 1]));
        }
        return;
      case Source::kSumEach:
        for (std::size_t i = 0; i < gift.values.size(); i += kRowWidth) {
          std::array<double, kRowWidth> row{};
          std::memcpy(row.data(), &gift.values[i], sizeof row);
          step->sum_each(std::get<3>(state), row);
        }
        return;
      case Source::kGather:
        return step->all_gather(std::get<2>(state), gift.values);
      case Source::kBroadcast:
        return step->broadcast(std::get<2>(state), gift.values, index(gift.root));
      case Source::kOwn:
        if (gift.append) return step->append(std::get<2>(state), gift.values);
        return step->set(std::get<2>(state), gift.values);
    }
  }

  void play(const op::Recall& recall, const Step* step) {
    const auto read = [&]<class Handle>(Handle handle) {
      if constexpr (std::is_same_v<Handle, List<Bits>>) {
        return scope(step).get(handle);
      } else if constexpr (std::is_same_v<Handle, List<double>>) {
        return scope(step).get(List<Bits>{handle.id});
      } else {
        return std::vector{to_bits(scope(step).get(handle))};
      }
    };
    expect("state", recall.state, std::visit(read, states_[recall.state]), recall.expected, step);
  }

  void play(const op::Post& post, const Step* step) {
    step->send(mailbox_, index(post.to), sightings_.in_place_of_tokens(post.values));
  }

  void play(const op::Collect& collect, const Step* step) {
    std::vector<Bits> seen;
    for (const Message<Bits>& message : scope(step).receive(mailbox_)) {
      seen.insert(seen.end(), {static_cast<Bits>(message.from), message.value});
    }
    expect("mailbox", 0, seen, collect.expected, step);
  }

  void play(const op::Print& print, const Step* step) { scope(step).print(print.line); }
  void play(const op::Observe& observe, const Step* step) { sightings_.observe(observe, step); }
  void play(const op::Reconcile&, const Step* step) { sightings_.reconcile(*step); }
  void play(const op::Relayout& relayout, const Step* step) {
    arrays_[relayout.array]->relayout(*step, relayout, [&] {
      if (relayout.recall) play(*relayout.recall, step);
    });
  }
  void play(const op::Locate& locate, const Step* step) {
    if (arrays_[locate.array]->finds(scope(step), locate)) return;
    job_.fail(fmt::format("wrong read: another owner or tile in array {}", locate.array));
  }
  void play(const op::Store& store, const Step*) { outputs_[store.array].write(); }
  void play(const op::Arrive&, const Step* step) {
    // As the first member of a Zarr write does, and the simulator has no stores.
    if (script_.features.observes && job_.rank() % 3 == 0) job_.untyped().await_causes();
    step->arrive();
  }
  void play(const op::Wait&, const Step* step) { step->wait(); }

  // Returns whether it has left the loop early.
  bool run(const op::Loop& loop) {
    const Group group = job_.group(index(loop.level));
    const Index count = std::ssize(loop.supersteps);
    for (const Step& step : loop.count < 0 ? group.supersteps() : group.supersteps(loop.count)) {
      pace_();
      play(loop.supersteps.at(step.number()), &step);
      if (loop.count != count && step.number() + 1 == count) return true;
    }
    return false;
  }

  void play(const op::Loop& loop, const Step*) {
    if (run(loop) == (loop.count != std::ssize(loop.supersteps))) return;
    job_.fail("wrong read: a loop was left in another way");
  }

  Job& job_;
  const Script& script_;
  const std::function<void()>& pace_;
  Sightings sightings_;
  std::vector<std::unique_ptr<ArrayPlayer>> arrays_;
  std::vector<zarr::Output> outputs_;
  std::vector<AnyState> states_;
  Mailbox<Bits> mailbox_;
};

}  // namespace

void play(Job& job, const Script& script, const std::function<Bits()>& look,
          const std::function<void()>& pace) {
  Player(job, script, look, pace).play(script.ranks.at(job.rank()), nullptr);
}

void play(Port& port, const Script& script, const std::function<Bits()>& look) {
  if (run(port, [&](Job& job) { play(job, script, look, [] {}); })) return;
  throw std::runtime_error("the program failed");
}

}  // namespace polder::sim
