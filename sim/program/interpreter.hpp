// The meaning of a program, computed serially and in the plainest way. It shares no code with the
// worker library, and knows cells but nothing of arrays.
#pragma once

#include <map>
#include <memory>

#include "program/script.hpp"

namespace polder::sim {

struct Cell {
  Rank owner{};
  std::size_t slot = 0;  // in its owner's memory
  core::Type type{};
};

class Interpreter {
 public:
  Interpreter(Shape shape, const std::vector<std::size_t>& cells_by_rank);

  void declare_transfer(Level level, Cell from, Cell to);
  void forget_transfers();
  std::size_t declare_state(Source source);

  // Right after a boundary of a group that holds both cells. The second must be new.
  void move(Cell from, Cell to);

  Bits read(Rank reader, Cell cell) const;
  Bits ghost(Rank reader,
             Cell cell) const;  // as read(), but its own cells are as a pod-mate sees them
  void write(Rank writer, core::Operation operation, Cell cell, Bits value);

  // A rank's views. Before wait(), they show nothing of what its arrive() has landed further in.
  void take_view(Rank rank);
  Bits look(Rank reader, Cell cell) const;
  Bits look_around(Rank reader,
                   Cell cell) const;  // where a halo wraps, which may show its own cells
  Bits draft(Cell cell) const { return member(cell.owner).draft[cell.slot]; }
  void paint(Cell cell, Bits value, bool in_place);

  const std::vector<Bits>& recall(Rank rank, std::size_t state) const;
  void give(Rank rank, Level level, const op::Give& gift);
  void post(Rank sender, Rank receiver, Bits value);
  std::vector<Bits> collect(Rank rank);
  void print(Rank rank, std::string line) { member(rank).lines.push_back(std::move(line)); }

  // Each acts on the group at `level` that holds `rank`.
  void boundary(Level level, Rank rank);
  void arrive(Level level, Rank rank);
  void wait(Level level, Rank rank);
  void settle(Level level,
              Rank rank);  // where views end: before a loop, and after a superstep

  const std::vector<std::string>& output() const { return output_; }

 private:
  using Memory = std::vector<Bits>;

  struct Write {
    core::Operation operation;
    Cell cell;
    Bits value;
  };
  struct Letter {
    Rank from;
    Rank to;
    Bits value;
  };
  struct Traffic {
    std::vector<Write> writes;
    std::vector<Letter> letters;
    std::map<std::size_t, std::vector<Bits>> gifts;  // by state
  };
  struct Tier {
    Memory seen;       // by readers at this level
    Memory published;  // what they will see once the boundary under way is passed
    Traffic outbound;
    Traffic inbound;
    std::vector<std::pair<Cell, Cell>> transfers;  // to this member
  };
  // A member as it was at arrive(), and the writes that the inner boundaries of that have landed.
  struct Early {
    Memory committed;
    Memory own;
    Memory draft;
    std::shared_ptr<const std::vector<std::vector<Tier>>> seen;  // of all members
    std::vector<Write> writes;
    bool is_viewed = false;
  };
  struct Member {
    Memory committed;  // what its own reads by index see
    Memory own;        // what its views see, with the changes of update()
    Memory draft;      // the same, with all that its views have changed
    std::vector<Tier> tiers;
    std::vector<std::vector<Bits>> states;
    std::vector<Letter> mail;
    std::vector<std::string> lines;
    bool has_view = false;
    std::optional<Early> early;  // from arrive() to the next boundary
  };

  Member& member(Rank rank) { return members_[index(rank)]; }
  const Member& member(Rank rank) const { return members_[index(rank)]; }
  Tier& tier(Rank rank, Level level) { return member(rank).tiers[index(level)]; }

  void inner_boundaries(Level level, Rank rank);
  void send(Level level, Rank rank);
  void land(Level level, Rank rank);
  static void apply(const std::vector<Write>& writes, Memory& memory);

  Shape shape_;
  std::vector<Member> members_;
  std::vector<Source> sources_;
  std::vector<std::string> output_;
  bool is_arriving_ = false;
};

}  // namespace polder::sim
