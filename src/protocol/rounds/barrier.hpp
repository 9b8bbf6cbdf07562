// One seat's part in combining a group's tallies.
//
// Subtotals go up a BarrierTree, and the total comes down. Nothing here is logged: whatever a crash
// loses is asked for again, and is rebuilt from the seats' own counts, which are.
#pragma once

#include "protocol/context.hpp"
#include "protocol/rounds/barrier_tree.hpp"

namespace polder {

// Addresses one seat's messages at one level.
class RoundPost {
 public:
  RoundPost(Context& context, Seat seat, Level level)
      : context_(context), seat_(seat), level_(level) {}

  void send(Seat to, Round round, RoundMessage::Body body, Lane lane = Lane::kStep) {
    context_.directory.send(to, wrap(to, round, std::move(body)), lane);
  }
  void ask(Seat to, Round round, RoundMessage::Body body) {
    context_.directory.ask(to, wrap(to, round, std::move(body)));
  }

  // The same, for what a seat may have to say to every other.
  void route(Seat to, Round round, RoundMessage::Body body, Lane lane) {
    context_.directory.send(to, wrap(to, round, std::move(body)), lane, seat_);
  }
  void route_question(Seat to, Round round, RoundMessage::Body body, Router::Corner corner) {
    context_.directory.ask(to, wrap(to, round, std::move(body)), seat_, corner);
  }

  // Back the way that a question came.
  void reply(const Contact& asker, Seat to, Round round, RoundMessage::Body body, Lane lane) {
    context_.post.send(asker, wrap(to, round, std::move(body)), lane);
  }
  // The way that an answer came, which is known to work.
  void ask_back(const Contact& answerer, Seat to, Round round, RoundMessage::Body body) {
    context_.post.ask(answerer, wrap(to, round, std::move(body)));
  }

 private:
  RoundMessage wrap(Seat to, Round round, RoundMessage::Body body) const {
    const ViewNumber view = context_.roster->view(context_.seating.pod_of(seat_)).number;
    return {seat_, to, level_, round, view, std::move(body)};
  }

  Context& context_;
  Seat seat_;
  Level level_;
};

class Barrier {
 public:
  Barrier(Context& context, Seat seat, Level level);

  // Whether another seat has started on this round, and still lacks this seat's count.
  bool awaits_own(Round round) const;
  bool has_own(Round round) const;
  // In a closed round only the group's first seat needs the total, so it goes nowhere else unasked.
  void contribute(Round round, const Count& own, bool is_closed);

  // Lines go only towards the group's first seat. The senders are those to this seat and below it.
  const Count* total(Round round) const;

  enum class Need : std::uint8_t { kSubtotal, kTotal };

  // Keep asking for what is missing until the need is met. Patience runs from the own count.
  void want(Round round, Duration patience, Need need = Need::kTotal);

  void receive(const Contact& sender, const RoundMessage& message);
  void chase();
  void trim(Round floor);
  void forget_after(Round round);

 private:
  static constexpr WantCount kUnasked{.again = true};

  struct Sum {
    std::optional<Count> count;
    std::set<Seat> seats;  // whose parts are in it
  };

  struct State {
    Sum below;  // this seat and its children
    Sum top;    // the subtotals of the top seats
    std::optional<Count> total;
    std::optional<Time> contributed;
    Time wanted;
    bool is_closed = false;
    Throttle asking;
    std::map<Seat, std::uint32_t> attempts;  // at getting a large count again
  };

  bool is_tree() const { return group_.count > context_.settings.barrier.top_seats; }
  bool is_child(Seat seat) const { return std::ranges::count(children_, seat) > 0; }
  bool leads_to_first(Seat branch) const { return tree_.is_within(group_.first, branch); }
  Count share_of(Seat branch, const Count& count) const;
  bool add(Sum& sum, Seat from, const Count& count);
  bool is_complete(const Sum& below) const { return below.seats.size() == children_.size() + 1; }
  void add_below(Round round, Seat from, const Count& count);
  void add_top(Round round, Seat from, const Count& count);
  void finish(Round round, Count total);
  void send_total(Seat child, Round round, WantCount want = kUnasked);
  void send_subtotal(Seat to, Round round, WantCount want = kUnasked);
  template <class Message>
  void send(Seat to, Round round, Count count, WantCount want);
  bool answer(Seat asker, Round round, WantCount want);
  bool lacks(const State& state, Seat from) const;
  void ask(Seat whom, Round round, bool again = false);
  void wake_links();

  Context& context_;
  RoundPost post_;
  Seat seat_;
  bool in_pod_;
  Range<Seat> group_;
  BarrierTree tree_;
  std::optional<Seat> parent_ = tree_.parent(seat_);
  std::vector<Seat> above_ = parent_ ? std::vector{*parent_} : tree_.top();
  std::vector<Seat> children_ = tree_.children(seat_);
  bool has_woken_links_ = false;
  Round floor_{};
  std::map<Round, State> rounds_;
  std::map<Round, Need> wanted_;
};

}  // namespace polder
